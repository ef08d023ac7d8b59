package io.postrider.core.mailbox;

import java.util.List;

/**
 * Converts between the offsets of an inbox and those that handlers and clients see. After a forced recovery the inbox uses lost
 * offsets again, which a reader may have passed, so the readers' offsets jump there.
 *
 * @param recoveryOffsets the end of the inbox at each recovery
 */
public record ReaderOffsets(List<Long> recoveryOffsets) {
    static final ReaderOffsets IDENTITY = new ReaderOffsets(List.of());

    private static final long GAP = 1_000_000_000_000L;

    ReaderOffsets addRecovery(long endOffset) {
        return new ReaderOffsets(ImmutableLists.append(recoveryOffsets, endOffset));
    }

    long getTotalGap() {
        return recoveryOffsets.size() * GAP;
    }

    /** Returns the inbox offset of the first jump after {@code inboxOffset}, or {@code Long.MAX_VALUE}. */
    public long findNextJump(long inboxOffset) {
        int count = countJumps(inboxOffset);
        return count < recoveryOffsets.size() ? recoveryOffsets.get(count) : Long.MAX_VALUE;
    }

    public long toReaderOffset(long inboxOffset) {
        return inboxOffset + countJumps(inboxOffset) * GAP;
    }

    private int countJumps(long inboxOffset) {
        int count = 0;
        while (count < recoveryOffsets.size() && recoveryOffsets.get(count) <= inboxOffset) {
            count++;
        }
        return count;
    }

    /** Maps an offset inside a gap to the first event after that gap. */
    public long toInboxOffset(long readerOffset) {
        long offset = readerOffset;
        for (int index = 0; index < recoveryOffsets.size() && recoveryOffsets.get(index) <= offset; index++) {
            offset = Math.max(recoveryOffsets.get(index), offset - GAP);
        }
        return offset;
    }
}
