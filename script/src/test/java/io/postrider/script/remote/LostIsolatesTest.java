package io.postrider.script.remote;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LostIsolatesTest {
    private final LostIsolates losses = new LostIsolates();

    @Test
    void secondLossExcludesOnlyItsCodeUntilItExpires() {
        losses.recordLoss("faulty", 0);
        losses.recordLoss("other", 0);
        assertThat(losses.listExcludedCodeHashes(0)).isEmpty();

        losses.recordLoss("faulty", SECONDS.toNanos(4));

        assertThat(losses.listExcludedCodeHashes(SECONDS.toNanos(8))).containsExactly("faulty");
        assertThat(losses.listExcludedCodeHashes(SECONDS.toNanos(10))).isEmpty();
    }

    @Test
    void rareLossesExcludeNothing() {
        losses.recordLoss("faulty", 0);
        losses.recordLoss("faulty", SECONDS.toNanos(6));

        assertThat(losses.listExcludedCodeHashes(SECONDS.toNanos(6))).isEmpty();
    }
}
