package io.postrider.cli.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.cli.support.Commands;
import org.junit.jupiter.api.Test;

/** The benchmark starts {@code postrider agent}, which the tests of its own module lack. */
class MqttBenchmarkTest {
    @Test
    void shortRunIsExact() {
        Commands.Result result = Commands.runCommand(
                "bench mqtt --mailboxes 20 --rate 200 --warm-up-seconds 1 --duration-seconds 2 --json".split(" ", -1));
        assertThat(result.out()).as(result.err()).contains("\"exact\":true", "latencyP99Ms");
    }
}
