package io.postrider.protocol.history;

/** How much of its shard's history a replica has. */
public enum HistoryState {
    /** It may lack history that it will still copy, or its state is unknown. */
    COPYING,
    /** It has all that fits on its disk, and a peer has more. */
    SHORT_OF_SPACE,
    /** It has all that any replica has. */
    COMPLETE
}
