package io.postrider.cli.console;

import io.postrider.cli.api.ScriptApi;
import io.postrider.cli.io.ClusterConnection;
import io.postrider.cli.io.Utf8LineReader;
import io.postrider.cli.runtime.ControlRuntime;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code postrider console}. */
@Command(name = "console", description = "Open an interactive JavaScript console.")
public final class ConsoleCommand implements Callable<Integer> {
    private static final int MAX_LINE_BYTES = 64 << 20;

    @Mixin
    private final ClusterConnection connection = new ClusterConnection();

    @Option(names = "--history-file", paramLabel = "FILE", description = "Default: ~/.postrider_history.")
    private Path historyFile =
            Path.of(System.getenv().getOrDefault("HOME", System.getProperty("user.home")), ".postrider_history");

    @Override
    public Integer call() throws IOException, InterruptedException {
        return ScriptApi.runProgram(connection, List.of(), this::runConsole);
    }

    private void runConsole(ControlRuntime runtime) throws IOException {
        connection.requireCluster();
        if (runtime.getOutput().isTerminal()) {
            new TerminalSession(runtime).runUntilExit(historyFile);
            return;
        }
        Evaluator evaluator = new Evaluator(runtime);
        Utf8LineReader reader = new Utf8LineReader(System.in, MAX_LINE_BYTES);
        StringBuilder input = new StringBuilder();
        for (String line = reader.readLine(); line != null; line = reader.readLine()) {
            input.append(line);
            if (evaluator.isIncomplete(input.toString())) {
                input.append('\n');
            } else if (evaluator.evaluateInput(input.toString())) {
                input.setLength(0);
            } else {
                return;
            }
        }
        // Reports the syntax error of an unfinished input.
        evaluator.evaluateInput(input.toString());
    }
}
