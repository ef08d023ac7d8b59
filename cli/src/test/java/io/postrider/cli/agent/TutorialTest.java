package io.postrider.cli.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.cli.support.Commands;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Runs the code blocks of the agent's page in their order, on a free port. */
class TutorialTest extends AgentFixture {
    @Test
    void codeBlocksProduceTheDocumentedOutput() throws Exception {
        String output = "";
        int comparisonCount = 0;
        Matcher block =
                Pattern.compile("(?ms)^```(\\w+)\n(.*?)^```").matcher(Files.readString(Path.of("../docs/agent.md")));
        while (block.find()) {
            switch (block.group(1)) {
                case "js" ->
                    output = Commands.runWithInput(block.group(2), "console", sharedCluster.getOption())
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
                    assertThat(output).contains(block.group(2));
                    comparisonCount++;
                }
            }
        }
        assertThat(comparisonCount).isPositive();
    }
}
