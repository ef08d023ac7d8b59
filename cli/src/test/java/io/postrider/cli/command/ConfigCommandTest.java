package io.postrider.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.cli.support.Commands;
import io.postrider.protocol.model.Limits;
import io.postrider.server.local.LocalCluster;
import io.postrider.server.local.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigCommandTest {
    @TempDir
    Path directory;

    @Test
    void runningWorkersAndClientsWithOldFilesGetRaisedLimits() throws IOException {
        Limits limits = Limits.DEFAULT.withValues(Map.of("maxBriefcaseBytes", 100_000L, "handlerTimeoutMs", 60_000L));
        try (LocalCluster cluster =
                LocalCluster.start(new LocalClusterOptions(directory.resolve("cluster")).setLimits(limits))) {
            String option = "--cluster=" + cluster.getOperatorFile();
            assertThat(runScript(option, """
                            const grow = defineGroup('grow', { onMessage({ body }, ctx) { ctx.briefcase.text = body; } });
                            createMailbox('rig', { groups: grow });
                            sendMessage('rig', 'x'.repeat(200_000));
                            console.log(waitUntilHandled('rig', { onSuspended: 'report' })[0].error.message);
                            try { sendMessage('rig', 'x'.repeat(5e6)); } catch (error) { console.log(error.code); }
                            """)).contains("100000", "LIMIT_EXCEEDED");

            String printed = Commands.runCommand(
                            "config", "set", option, "maxBriefcaseBytes=6000000", "maxMessageBytes=6000000")
                    .requireSuccess();

            assertThat(Commands.runCommand("config", "show", option).requireSuccess())
                    .isEqualTo(printed)
                    .contains("maxBriefcaseBytes=6000000\n", "handlerTimeoutMs=60000\n");
            assertThat(runScript(option, """
                            resumeGroup('rig', 'grow');
                            sendMessage('rig', 'x'.repeat(5e6));
                            waitUntilHandled('rig');
                            console.log(getBriefcase('rig', 'grow').text.length);
                            """)).isEqualTo("5000000\n");
            assertThat(Commands.runCommand("config", "set", option, "maxMessageBytes=5000000")
                            .requireFailure())
                    .contains("maxMessageBytes is 6000000 and cannot fall to 5000000");
        }
    }

    private String runScript(String option, String source) throws IOException {
        Path script = Files.writeString(directory.resolve("script.js"), source);
        return Commands.runCommand("run", option, script.toString()).requireSuccess();
    }
}
