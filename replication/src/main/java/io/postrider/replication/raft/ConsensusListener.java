package io.postrider.replication.raft;

import io.postrider.protocol.runtime.Peer;
import io.postrider.replication.store.LogPosition;
import io.postrider.replication.wire.Message;

/** What the consensus protocol needs from the rest of its replica. */
public interface ConsensusListener {
    /** This replica has won an election. The first entry of its term is at {@code firstIndex}. */
    void onElected(long firstIndex);

    void onSteppedDown();

    /** Entries up to {@code commitIndex}, which is above the log's commit index, are committed. */
    void onCommitted(long commitIndex);

    /** A follower has acknowledged more entries. */
    void onFollowerProgress();

    /** Returns whether a log that ends at {@code last} has all that this replica may have acknowledged and lost. */
    boolean isElectable(LogPosition last);

    Message.Health getHealth();

    /** Returns whether the state machine has so much to restore or apply that another replica could serve sooner. */
    boolean hasApplyBacklog();

    /** A follower needs entries that are no longer in the log. */
    void offerSnapshot(Peer follower);

    /** Entries up to {@code lastIndex} could not be read for a follower. */
    void onEntriesDamaged(long lastIndex);
}
