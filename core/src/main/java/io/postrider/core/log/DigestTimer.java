package io.postrider.core.log;

import io.postrider.protocol.cluster.StateDigest;
import io.postrider.protocol.log.ReplicatedLog;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes the leader of a shard without sweeps propose a comparison of the replicas once a period. */
public final class DigestTimer implements Cancellable {
    /** Such a shard hashes its state as one part. */
    public static final int BUCKET = 0;

    private Cancellable timer = Cancellable.NONE;

    /** {@code proposer} gets the leader's previous digest. */
    public DigestTimer(EventLoop loop, ReplicatedLog log, int periodMs, Consumer<@Nullable StateDigest> proposer) {
        repeatTask(loop, periodMs, () -> {
            if (!log.isDiskFull()) {
                proposer.accept(log.findDigest(BUCKET));
            }
        });
    }

    private void repeatTask(EventLoop loop, int periodMs, Runnable task) {
        timer = loop.schedule(periodMs, TimeUnit.MILLISECONDS, () -> {
            repeatTask(loop, periodMs, task);
            task.run();
        });
    }

    @Override
    public void cancel() {
        timer.cancel();
    }
}
