package io.postrider.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.cli.Main;
import io.postrider.cli.support.Commands;
import io.postrider.cli.support.SharedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Types a page's {@code js} blocks into one console, runs its {@code sh} blocks, and finds each {@code text} block in
 * the output. Commands that do not end by themselves, or that change the cluster's nodes, are only parsed.
 */
class DocumentationTest {
    private static final Pattern COMMAND =
            Pattern.compile("(?m)^(?:echo '(?<input>.*)' \\| )?postrider (?<arguments>[^#\\n]*)");
    private static final Pattern RUNNABLE_ARGUMENTS = Pattern.compile("(send|status).*|logs .*--no-follow");

    @RegisterExtension
    final SharedCluster cluster = new SharedCluster();

    @ParameterizedTest
    @ValueSource(strings = {"tutorial", "scripting", "maintenance", "history", "commands"})
    void codeBlocksProduceTheDocumentedOutput(String pageName) throws IOException {
        String page = Files.readString(Path.of("../docs", pageName + ".md"));
        if (!pageName.equals("tutorial")) {
            // A reader has the tutorial's cluster.
            String tutorial = Files.readString(Path.of("../docs/tutorial.md"));
            Commands.runWithInput(String.join("", listBlocks(tutorial, "js")), "console", cluster.getOption())
                    .requireSuccess();
        }
        Commands.Result console =
                Commands.runWithInput(String.join("", listBlocks(page, "js")), "console", cluster.getOption());
        assertThat(console.err()).doesNotContain("Uncaught");
        StringBuilder output = new StringBuilder(console.requireSuccess());

        Matcher command = COMMAND.matcher(String.join("", listBlocks(page, "sh")));
        while (command.find()) {
            String arguments = command.group("arguments").strip();
            Main.createCommandLine().parseArgs(arguments.split(" ", -1));
            if (RUNNABLE_ARGUMENTS.matcher(arguments).matches()) {
                String input = Objects.requireNonNullElse(command.group("input"), "");
                output.append(Commands.runWithInput(input, (arguments + " " + cluster.getOption()).split(" ", -1))
                        .requireSuccess());
            }
        }
        listBlocks(page, "text").forEach(expected -> assertThat(output).contains(expected));
    }

    private static List<String> listBlocks(String page, String language) {
        return Pattern.compile("(?ms)^```" + language + "\n(.*?)^```")
                .matcher(page)
                .results()
                .map(block -> block.group(1))
                .toList();
    }
}
