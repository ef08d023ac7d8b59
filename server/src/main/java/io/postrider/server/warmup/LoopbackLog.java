package io.postrider.server.warmup;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.log.ReplicatedLog;
import io.postrider.protocol.log.StateMachine;
import io.postrider.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A log without replicas or a disk, which applies each entry after the time that replication might take. */
final class LoopbackLog implements ReplicatedLog {
    static final long TERM = 1;

    /** Batches then arrive during the steps of a move, as they do on a network. */
    private static final int COMMIT_DELAY_MS = 1;

    private final EventLoop loop;
    private final StateMachine leader;
    private final StateMachine follower;
    private long lastIndex;
    private boolean closed;

    LoopbackLog(EventLoop loop, StateMachine leader, StateMachine follower) {
        this.loop = loop;
        this.leader = leader;
        this.follower = follower;
    }

    @Override
    public long getAppendedBytes() {
        return 0;
    }

    @Override
    public void propose(Slice entry, @Nullable Object attachment) {
        confirmLeadership(() -> {
            follower.apply(++lastIndex, TERM, entry, null);
            leader.apply(lastIndex, TERM, entry, attachment);
        });
    }

    @Override
    public void confirmLeadership(Runnable callback) {
        loop.schedule(COMMIT_DELAY_MS, TimeUnit.MILLISECONDS, () -> {
            if (!closed) {
                callback.run();
            }
        });
    }

    @Override
    public long getPendingBytes() {
        return 0;
    }

    @Override
    public boolean isDiskFull() {
        return false;
    }

    void close() {
        closed = true;
        leader.onLeadershipLost();
    }
}
