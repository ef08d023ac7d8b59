package io.postrider.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.postrider.cli.support.Commands;
import io.postrider.cli.support.SharedCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class ConsoleTest {
    @RegisterExtension
    final SharedCluster cluster = new SharedCluster();

    @TempDir
    Path directory;

    @Test
    void pipedInputIsEvaluatedStatementByStatement() {
        String input = """
                function add(first, second) {

                  return first + second;
                }
                add(1,
                  2)
                _ * 2
                undefinedVariable
                { a: 1,
                  b: `é
                ` }
                const awaited = await new Promise((resolve) =>
                  setTimeout(resolve, 1, 7));
                await (awaited + 1)
                describeMailbox('missing')
                .exit
                'not evaluated'
                """;
        Commands.Result result =
                Commands.runWithInput("\uFEFF" + input.replace("\n", "\r\n"), "console", cluster.getOption());

        assertThat(result.requireSuccess()).isEqualTo("3\n6\n{ a: 1, b: 'é\\n' }\n8\nnull\n");
        assertThat(result.err())
                .startsWith("Uncaught ReferenceError: undefinedVariable")
                .containsOnlyOnce("Uncaught");
    }

    @Test
    void inputWithAwaitKeepsAllItsDeclarations() {
        String input = """
                const max = await 85, min = 5
                const first = await 1; const second = 2
                let { count } = await { count: 3 }; function addOne() { return ++count; } class Limit {}
                for (var index = 0; index < 2; index++) { var last = await index; let local = 1; }
                addOne()
                console.log(max, min, first, second, count, Limit.name, index, last, typeof local)
                """;

        assertThat(Commands.runWithInput(input, "console", cluster.getOption()).requireSuccess())
                .isEqualTo("4\n85 5 1 2 4 Limit 2 1 undefined\n");
    }

    @Test
    void awaitIsAnOperatorBeforeAnyOperand() {
        String input = """
                const sum = await (1 + 2)
                const list = await [4, 5]
                const negative = await -1
                await(6)
                let stale = await 1; var kept = 2
                let stale; var kept; await 0
                let count = 7; count + [async () => await 0].length
                console.log(sum, list.length, negative, stale, kept)
                """;

        assertThat(Commands.runWithInput(input, "console", cluster.getOption()).requireSuccess())
                .isEqualTo("6\n8\n3 2 -1 undefined 2\n");
    }

    @Test
    void terminalHasCompletionHistoryAndInterrupts() throws Exception {
        assumeTrue(Commands.hasTool("tmux"), "tmux is not installed");
        cluster.getClient().createMailbox("ovens/north").join();
        Path historyFile = directory.resolve("history");
        Path launcher = Files.writeString(
                directory.resolve("console.sh"),
                "exec '"
                        + String.join(
                                "' '",
                                Commands.createProcessCommand(
                                        "console", cluster.getOption(), "--history-file=" + historyFile))
                        + "'");
        runTmux("new-session", "-d", "-x", "150", "-y", "80", "sh", launcher.toString());
        try {
            Commands.waitForText(this::captureScreen, "postrider>");
            sendKeys("listMailboxes('ovens/north", "listMailboxe", "Tab", "('ov", "Tab");
            sendKeys("│ 0 │ ovens/north │", "')", "Enter");
            sendKeys("... ]", "const counts = [40,", "Enter", "]", "Enter");
            sendKeys("\n41\n", "++coun", "Tab", "['\\n'.length - 1]", "Enter");
            sendKeys("\n42\n", "Up", "Enter");
            for (String statement :
                    List.of("for (;;) {}", "openSubscription('ovens/north', 'reader').poll({ timeoutMs: 1e9 })")) {
                sendKeys("\nSTARTED", "C-l", "console.log('started'.toUpperCase()); " + statement, "Enter");
                sendKeys("may have taken effect.\npostrider>", "C-c");
                sendKeys("postrider> counts\n[ 42 ]", "C-l", "counts", "Enter");
            }
            assertThat(historyFile).content().contains("listMailboxes('ovens/north')");
        } finally {
            runTmux("kill-server");
        }
    }

    private void sendKeys(String expectedText, String... keys) throws InterruptedException {
        for (String key : keys) {
            runTmux("send-keys", key);
        }
        Commands.waitForText(this::captureScreen, expectedText);
    }

    private String captureScreen() {
        return runTmux("capture-pane", "-p");
    }

    private String runTmux(String... arguments) {
        List<String> command = new ArrayList<>(List.of(
                "tmux",
                "-u",
                "-f",
                "/dev/null",
                "-S",
                directory.resolve("socket").toString()));
        command.addAll(List.of(arguments));
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
