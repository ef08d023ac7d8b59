package io.postrider.core.shard.timer;

import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.term.ShardClock;
import io.postrider.protocol.runtime.Cancellable;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;

/** One inquiry at other nodes about the time before which no message is still on its way. Times are on the shard's clock. */
abstract class WatermarkQuery {
    /** The wait after an answer that reports a delay. */
    static final int RETRY_DELAY_MS = 500;

    final Leadership leadership;

    /** The calls and tasks that end with the query. */
    final List<Cancellable> steps = new ArrayList<>();

    final LongLinkedOpenHashSet waitingMailboxIds = new LongLinkedOpenHashSet(1);
    Runnable onEnded = () -> {};
    long watermarkMs;
    boolean hasEnded;

    WatermarkQuery(Leadership leadership) {
        this.leadership = leadership;
    }

    abstract void sendRequests();

    /** Ends the query after {@code holdMs}, in which senders can deliver what was delayed. */
    final void publishWatermark(long timeMs, long holdMs) {
        steps.add(leadership.schedule(holdMs, () -> {
            steps.forEach(Cancellable::cancel);
            steps.clear();
            watermarkMs = timeMs + ShardClock.TOLERATED_DELAY_MS;
            hasEnded = true;
            onEnded.run();
        }));
    }
}
