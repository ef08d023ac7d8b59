package io.postrider.cli.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.postrider.cli.support.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Rotates one log for each common configuration with the real logrotate, while Mosquitto's clients use the same agent. */
class LogrotateTest extends AgentFixture {
    /** The names are prefixes of each other, and all logs start with the same line. */
    private static final Map<String, String> OPTIONS_BY_NAME = new TreeMap<>(Map.of(
            "rig1", "copytruncate",
            "rig10", "create",
            "rig11", "nocreate",
            "rig12", "create, compress, delaycompress",
            "rig1-copy", "copytruncate, compress, delaycompress",
            "rig1-dated", "create, dateext, dateformat -%Y%m%d-%s",
            "rig1-extension", "copytruncate, dateext, dateformat -%Y%m%d-%s, extension .log",
            "rig1-renamecopy", "renamecopy",
            "rig1-start", "create, start 0"));

    private final Map<String, List<Object>> expected = new TreeMap<>();

    @Test
    void eachLineArrivesOnceThroughRotationsAndRestarts() throws Exception {
        assumeTrue(Commands.hasTool("logrotate"), "logrotate is not installed");
        Path logs = Files.createDirectory(directory.resolve("logs"));
        List<String> options = new ArrayList<>(List.of(SPOOL));
        StringBuilder configuration = new StringBuilder("rotate 20\nmissingok\n");
        for (Map.Entry<String, String> log : OPTIONS_BY_NAME.entrySet()) {
            client.createMailbox(log.getKey()).join();
            Path file = logs.resolve(log.getKey() + ".log");
            Path followed =
                    log.getKey().equals("rig10") ? Files.createSymbolicLink(directory.resolve("link.log"), file) : file;
            options.add("--follow=" + followed + "=" + log.getKey());
            configuration.append("%s {\n%s\n}\n".formatted(file, log.getValue().replace(", ", "\n")));
            expected.put(log.getKey(), new ArrayList<>());
        }
        Files.writeString(directory.resolve("logrotate.conf"), configuration);
        startAgent(options.toArray(String[]::new));
        for (int round = 0; round < 6; round++) {
            appendLines(logs, true);
            assertThat(runMosquitto("mosquitto_pub -i probe -q 2 -t lab/rig -m " + round))
                    .isEmpty();
            // delaycompress leaves the agent one rotation to read a file.
            waitForLines();
            if (round == 2) {
                agent.stopProcess();
            } else if (round == 4) {
                agent.killProcess();
            }
            // The dated names differ by their seconds.
            Thread.sleep(1000);
            appendLines(logs, false);
            runLogrotate();
            if (round == 2 || round == 4) {
                agent.startProcess();
            }
        }
        appendLines(logs, true);
        waitForLines();
        assertThat(runMosquitto("mosquitto_sub -i reader -q 2 -t lab/rig -C 6")).isEqualTo("0\n1\n2\n3\n4\n5\n");
        assertThat(agent.readLog()).doesNotContain("are not sent", "repeat");
    }

    private void appendLines(Path logs, boolean startsFile) throws IOException {
        for (Map.Entry<String, List<Object>> log : expected.entrySet()) {
            List<String> lines = new ArrayList<>(startsFile ? List.of("firmware 2.1 ready") : List.of());
            for (int count = 0; count < 100; count++) {
                lines.add(log.getKey() + " " + (log.getValue().size() + lines.size()));
            }
            Files.write(
                    logs.resolve(log.getKey() + ".log"), lines, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            log.getValue().addAll(lines);
        }
    }

    private void waitForLines() {
        expected.forEach((name, lines) ->
                assertThat(readBodies(name, lines.size())).as(name).isEqualTo(lines));
    }

    private void runLogrotate() throws Exception {
        Process process = new ProcessBuilder("logrotate", "--force", "--state", "logrotate.state", "logrotate.conf")
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        assertThat(readOutput(process)).isEmpty();
        assertThat(process.waitFor()).isZero();
    }
}
