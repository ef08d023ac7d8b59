package io.postrider.cli.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.postrider.cli.support.Commands;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Runs the code blocks of the agent's page in their order, on free ports. */
class TutorialTest extends AgentFixture {
    @Test
    void codeBlocksProduceTheDocumentedOutput() throws Exception {
        assumeTrue(Commands.hasTool("python3"), "python3 is not installed");
        Path webhookOutput = directory.resolve("webhook.txt");
        int comparisonCount = 0;
        String page = Files.readString(Path.of("../docs/agent.md")).replace("8080", Integer.toString(findFreePort()));
        Matcher block = Pattern.compile("(?ms)^```(\\w+)\n(.*?)^```").matcher(page);
        while (block.find()) {
            switch (block.group(1)) {
                case "python" -> {
                    Process webhook = new ProcessBuilder("python3", "-c", block.group(2))
                            .redirectOutput(webhookOutput.toFile())
                            .start();
                    addResource(webhook::destroyForcibly);
                }
                case "js" ->
                    Commands.runWithInput(block.group(2), "console", sharedCluster.getOption())
                            .requireSuccess();
                case "sh" -> {
                    for (String line : block.group(2).replace("'", "").lines().toList()) {
                        if (line.startsWith("postrider agent ")) {
                            startAgent(line.replace("postrider agent --mqtt 1883 ", "")
                                    .split(" ", -1));
                        } else {
                            assertThat(runMosquitto(line.replace(" -p 1883", "")))
                                    .isEmpty();
                        }
                    }
                }
                default -> {
                    waitUntil(() -> Files.readString(webhookOutput).endsWith("\n"));
                    assertThat(Files.readString(webhookOutput)).startsWith(block.group(2));
                    comparisonCount++;
                }
            }
        }
        assertThat(comparisonCount).isPositive();
    }

    private static int findFreePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }
}
