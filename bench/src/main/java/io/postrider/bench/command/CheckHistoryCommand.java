package io.postrider.bench.command;

import io.postrider.bench.history.HistoryChecker;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "check-history",
        description = "Check a file written by 'faults --history' against the promises P1 to P5.")
@SuppressWarnings("NullAway.Init") // The fields are injected by picocli.
final class CheckHistoryCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE")
    Path file;

    @Spec
    CommandSpec spec;

    @Override
    public Integer call() {
        HistoryChecker.Findings findings = HistoryChecker.checkFile(file);
        PrintWriter output = spec.commandLine().getOut();
        output.println("events: " + findings.eventCounts());
        findings.violations()
                .forEach((promise, violations) -> output.println(promise
                        + (violations.isEmpty() ? " holds" : " is violated: " + String.join("; ", violations))));
        return findings.violations().values().stream().allMatch(List::isEmpty) ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
