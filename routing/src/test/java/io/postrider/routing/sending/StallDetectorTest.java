package io.postrider.routing.sending;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.routing.ModelCluster;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Under CPU pressure, a client collects its messages every 67 ms and dates them by the first. */
class StallDetectorTest {
    private static final int OFFER_INTERVAL_MS = 3;
    private static final int HANDOFF_INTERVAL_MS = 67;

    private final ModelCluster cluster = new ModelCluster(1);
    private final BatchClock clock = new BatchClock(cluster.loop, true);
    private final StallDetector stalls = new StallDetector(cluster.loop, clock);

    @Test
    void applicationThatKeepsSendingIsNotStalled() {
        sendForSeconds(5);

        assertThat(stalls.getStalledMs()).isZero();
    }

    @Test
    void stallCountsFromTheLastMessage() {
        sendForSeconds(1);

        cluster.loop.runFor(1, TimeUnit.SECONDS);

        assertThat(stalls.getStalledMs()).isBetween(950L, 1000L + OFFER_INTERVAL_MS);
    }

    private void sendForSeconds(int seconds) {
        stalls.addWaitingChannel();
        long handoffStartMs = cluster.loop.getMonotonicMs();
        for (int elapsedMs = 0; elapsedMs < seconds * 1000; elapsedMs++) {
            if (elapsedMs % OFFER_INTERVAL_MS == 0) {
                clock.lastOfferNs.set(cluster.loop.getNanoTime());
            }
            if (elapsedMs % HANDOFF_INTERVAL_MS == 0) {
                stalls.recordSend(handoffStartMs);
                handoffStartMs = cluster.loop.getMonotonicMs();
            }
            cluster.loop.runFor(1, TimeUnit.MILLISECONDS);
        }
    }
}
