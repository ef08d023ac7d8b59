package io.postrider.replication.raft;

import io.postrider.protocol.runtime.BackgroundWindow;
import io.postrider.replication.store.EntryIndex;
import java.util.ArrayDeque;

/**
 * Paces the committed entries that a member has missed. Beyond its {@link BackgroundWindow} it may always send a quarter more
 * than the log grows, so that the member catches up also on a link or disk that always has a queue.
 */
final class CatchUp {
    private final EntryIndex index;
    private final BackgroundWindow window;
    private final int maxCreditBytes;
    private final ArrayDeque<Frame> frames = new ArrayDeque<>();
    private long creditedIndex;
    private long creditBytes;

    private record Frame(long lastIndex, BackgroundWindow.Permit permit) {}

    CatchUp(ReplicaContext context) {
        index = context.log().getIndex();
        window = new BackgroundWindow(context.getLoop(), context.getSettings().frameBytes());
        maxCreditBytes = 2 * context.getSettings().frameBytes();
        creditedIndex = index.getLastIndex();
    }

    /** Returns the size for the next frame, or 0 if it must wait. */
    int getFrameBytes() {
        long addedBytes = index.countBytes(Math.max(creditedIndex, index.getBaseIndex()), index.getLastIndex());
        creditedIndex = index.getLastIndex();
        creditBytes = Math.min(creditBytes + addedBytes * 5 / 4, maxCreditBytes);
        return (int) Math.max(creditBytes, window.hasSpace() ? window.getRequestBytes() : 0);
    }

    void onEntriesSent(long lastIndex, long byteCount) {
        creditBytes -= creditBytes > 0 ? byteCount : 0;
        frames.add(new Frame(lastIndex, window.acquirePermit(byteCount)));
    }

    void onEntriesSaved(long matchIndex) {
        while (!frames.isEmpty() && frames.getFirst().lastIndex() <= matchIndex) {
            frames.removeFirst().permit().complete();
        }
    }
}
