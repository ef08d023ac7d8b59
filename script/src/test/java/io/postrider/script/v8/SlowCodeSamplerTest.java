package io.postrider.script.v8;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SlowCodeSamplerTest {
    private static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(WorkerProtocol.TICK_MS);

    @Test
    void onlyCodeWithFewRunsPerSampleIsSlow() {
        SlowCodeSampler sampler = new SlowCodeSampler();
        for (int sampleCount = 1; sampleCount <= 3; sampleCount++) {
            assertThat(sampler.addSample(1, 100 * sampleCount, 100 * TICK_NS)).isFalse();
            assertThat(sampler.addSample(2, 8 * sampleCount, TICK_NS)).isEqualTo(sampleCount == 3);
        }
    }
}
