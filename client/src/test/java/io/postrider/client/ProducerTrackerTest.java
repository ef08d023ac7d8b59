package io.postrider.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ProducerTrackerTest {
    private final ProducerTracker tracker = new ProducerTracker();

    @Test
    void reportsASecondLiveProducer() {
        assertThat(tracker.recordProducer()).isFalse();
        assertThat(tracker.recordProducer()).isFalse();

        assertThat(CompletableFuture.supplyAsync(tracker::recordProducer, Thread::startVirtualThread)
                        .join())
                .isTrue();
    }

    @Test
    void ignoresATerminatedProducer() throws InterruptedException {
        Thread.startVirtualThread(tracker::recordProducer).join();

        assertThat(tracker.recordProducer()).isFalse();
    }
}
