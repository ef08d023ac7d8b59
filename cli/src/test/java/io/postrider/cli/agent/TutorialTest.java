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
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Runs the code blocks of the agent's page in their order, after those of the tutorial, on free ports. */
class TutorialTest extends AgentFixture {
    @Test
    void codeBlocksProduceTheDocumentedOutput() throws Exception {
        assumeTrue(Commands.hasTool("python3"), "python3 is not installed");
        Path webhookOutput = directory.resolve("webhook.txt");
        int comparisonCount = 0;
        String page = Files.readString(Path.of("../docs/agent.md")).replace("8080", Integer.toString(findFreePort()));
        Pattern blockPattern = Pattern.compile("(?ms)^```(\\w+)\n(.*?)^```");
        String tutorial = blockPattern
                .matcher(Files.readString(Path.of("../docs/tutorial.md")))
                .results()
                .filter(result -> result.group(1).equals("js"))
                .map(result -> result.group(2))
                .collect(Collectors.joining());
        Commands.runWithInput(tutorial, "console", sharedCluster.getOption()).requireSuccess();
        Matcher block = blockPattern.matcher(page);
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
