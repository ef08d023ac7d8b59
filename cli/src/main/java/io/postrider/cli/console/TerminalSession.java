package io.postrider.cli.console;

import io.postrider.cli.runtime.ControlRuntime;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeoutException;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.UserInterruptException;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;

/** The console on a terminal, with line editing, history, completion and Ctrl-C. */
final class TerminalSession {
    private final ControlRuntime runtime;
    private final Evaluator evaluator;
    private final Thread thread = Thread.currentThread();
    private boolean isEvaluating;

    TerminalSession(ControlRuntime runtime) {
        this.runtime = runtime;
        this.evaluator = new Evaluator(runtime);
    }

    void runUntilExit(Path historyFile) throws IOException {
        // Probing for grapheme support would consume what the user has already typed.
        try (Terminal terminal = TerminalBuilder.builder()
                .encoding(StandardCharsets.UTF_8)
                .graphemeCluster(false)
                .build()) {
            terminal.handle(Terminal.Signal.INT, _ -> interruptEvaluation());
            LineReader reader = LineReaderBuilder.builder()
                    .terminal(terminal)
                    .parser(new InputParser(evaluator::isIncomplete))
                    .completer(new InputCompleter(runtime))
                    .variable(LineReader.HISTORY_FILE, historyFile)
                    .variable(LineReader.SECONDARY_PROMPT_PATTERN, "... ")
                    .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
                    .option(LineReader.Option.COMPLETE_MATCHER_TYPO, false)
                    .option(LineReader.Option.INSERT_TAB, true)
                    .build();
            runtime.getOutput()
                    .out()
                    .println("Postrider console. help() lists the functions, Tab completes, Ctrl-D exits.");
            readInputs(reader);
        }
    }

    private void readInputs(LineReader reader) {
        boolean exitsOnInterrupt = false;
        while (true) {
            try {
                if (!evaluateInput(reader.readLine("postrider> "))) {
                    return;
                }
                exitsOnInterrupt = false;
            } catch (UserInterruptException exception) {
                boolean isEmpty = exception.getPartialLine().isEmpty();
                if (isEmpty && exitsOnInterrupt) {
                    return;
                }
                exitsOnInterrupt = isEmpty;
                if (isEmpty) {
                    runtime.getOutput().out().println("(To exit, press Ctrl-C again or Ctrl-D, or type .exit)");
                }
            } catch (EndOfFileException exception) {
                return;
            }
        }
    }

    private boolean evaluateInput(String input) {
        setEvaluating(true);
        try {
            return evaluator.evaluateInput(input);
        } finally {
            setEvaluating(false);
            // An interrupt that came too late for this input must not hit the next one.
            Thread.interrupted();
        }
    }

    private synchronized void setEvaluating(boolean isEvaluating) {
        this.isEvaluating = isEvaluating;
    }

    private synchronized void interruptEvaluation() {
        if (!isEvaluating) {
            return;
        }
        try {
            runtime.getContext().interrupt(Duration.ofSeconds(5));
            // The wait for a timer happens outside the context.
            thread.interrupt();
        } catch (TimeoutException exception) {
            runtime.getOutput().err().println("The script has not stopped yet; press Ctrl-C again.");
        }
    }
}
