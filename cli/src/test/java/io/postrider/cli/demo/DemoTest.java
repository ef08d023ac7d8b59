package io.postrider.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.cli.support.Commands;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoTest {
    @Test
    void campaignIsExactThroughMovesAndMachineCrash(@TempDir Path directory) {
        Path report = directory.resolve("campaign.xml");

        String summary = Commands.runCommand("demo", "--rigs=60", "--seed=3", "--report=" + report)
                .requireSuccess();

        assertThat(summary).contains("Moved 40 mailboxes", "machine-1 killed", "Result    exact");
        assertThat(report)
                .content(StandardCharsets.UTF_8)
                .contains("tests=\"60\"", "above 85 °C", "failed step-", "heartbeat missing");
    }
}
