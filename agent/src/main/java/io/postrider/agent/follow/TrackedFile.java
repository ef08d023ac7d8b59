package io.postrider.agent.follow;

import io.postrider.protocol.codec.Slice;
import java.util.List;

/**
 * What the spool stores for one generation of a followed log. It changes in the same frame as the lines before its position.
 *
 * @param id ascends in the order of the generations
 * @param entry where the content was last seen
 * @param isNamed false once only a descriptor reaches the file
 * @param sourceId if not 0, the generation of which this file is a copy
 */
record TrackedFile(long id, State state, FileEntry entry, boolean isNamed, long sourceId, Position position) {
    /** The ordinals are stored, so only append to this list. */
    enum State {
        /** The followed path leads to it. */
        LIVE,
        /** Its writer may still append, until a later generation has content. */
        RENAMED,
        /** It is the copy of a file that was then truncated, so its last line continues in the next generation. */
        COPIED,
        /** It no longer delays later generations. Lines that it still gets are sent. */
        FINISHED,
        /** It is never read, such as a file from before the first start. */
        IGNORED
    }

    /**
     * @param marks earlier line ends, ascending, at which a file that has lost its end can continue
     * @param carry the start of the next line, from the previous generation
     * @param sentHash the {@link ContentHash} of the sent bytes
     */
    record Position(Prefix sent, List<Prefix> marks, Slice carry, long sentHash) {
        static final Position START = createAt(Prefix.EMPTY);

        static Position createAt(Prefix sent) {
            return new Position(
                    sent, List.of(), Slice.EMPTY, sent.length() == 0 ? ContentHash.EMPTY : ContentHash.UNKNOWN);
        }

        Position withCarry(Slice newCarry) {
            return new Position(sent, marks, newCarry, sentHash);
        }
    }

    Prefix getSent() {
        return position.sent();
    }

    boolean isPending() {
        return state != State.FINISHED && state != State.IGNORED;
    }

    TrackedFile withState(State newState) {
        return new TrackedFile(id, newState, entry, isNamed, sourceId, position);
    }

    TrackedFile withEntry(FileEntry newEntry) {
        return new TrackedFile(id, state, newEntry, true, sourceId, position);
    }

    TrackedFile withPosition(Position newPosition) {
        return new TrackedFile(id, state, entry, isNamed, sourceId, newPosition);
    }

    TrackedFile withoutName() {
        return new TrackedFile(id, state == State.LIVE ? State.RENAMED : state, entry, false, sourceId, position);
    }

    TrackedFile withoutSource() {
        return new TrackedFile(id, state, entry, isNamed, 0, position);
    }
}
