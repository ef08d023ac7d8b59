package io.postrider.cli.console;

import io.postrider.cli.io.Output;
import io.postrider.cli.module.ModuleLoader;
import io.postrider.cli.module.TopLevelAwait;
import io.postrider.cli.runtime.ControlRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.graalvm.polyglot.PolyglotException;
import org.graalvm.polyglot.Source;
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;

/** Evaluates the console's inputs and prints their results. */
final class Evaluator {
    private static final Pattern AWAIT = Pattern.compile("\\bawait\\b");
    /** The parser does not classify an open template literal, comment or try statement as incomplete. */
    private static final List<String> TERMINATORS = List.of("", "`", "*/", "finally {}");

    private static final String INTERRUPTED_MESSAGE = "Interrupted. A cancelled call may have taken effect.";

    /** One way to read an input. */
    private record Interpretation(String code, boolean isAsync) {}

    private final ControlRuntime runtime;
    private final Output output;

    Evaluator(ControlRuntime runtime) {
        this.runtime = runtime;
        this.output = runtime.getOutput();
    }

    /** Returns whether further lines could make {@code input} valid. */
    boolean isIncomplete(String input) {
        if (listInterpretations(input).stream().anyMatch(candidate -> findSyntaxError(candidate.code()) == null)) {
            return false;
        }
        for (Interpretation candidate : listInterpretations(AWAIT.matcher(input).replaceAll(""))) {
            for (String terminator : TERMINATORS) {
                PolyglotException error = findSyntaxError(candidate.code() + "\n" + terminator);
                if (error == null ? !terminator.isEmpty() : error.isIncompleteSource()) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns false if {@code input} asks to leave the console. */
    boolean evaluateInput(String input) {
        if (input.strip().equals(".exit")) {
            return false;
        }
        try {
            Value result = evaluateCode(input.strip().equals(".help") ? "help()" : input);
            if (!result.equals(runtime.getValues().getUndefined())) {
                runtime.getGlobals().getObject().putMember("_", result);
                output.out().println(runtime.formatValues("formatResult", result));
            }
        } catch (PolyglotException exception) {
            output.err()
                    .println(
                            exception.isInterrupted()
                                    ? INTERRUPTED_MESSAGE
                                    : "Uncaught " + runtime.describeUncaught(exception));
        } catch (InterruptedException exception) {
            output.err().println(INTERRUPTED_MESSAGE);
        } catch (IllegalStateException exception) {
            output.err().println(exception.getMessage());
        }
        return true;
    }

    private Value evaluateCode(String input) throws InterruptedException {
        Interpretation interpretation = listInterpretations(input).stream()
                .filter(candidate -> findSyntaxError(candidate.code()) == null)
                .findFirst()
                .orElse(new Interpretation(input, false));
        Value result =
                runtime.getContext().eval(createSource(runtime.getModules().adaptConsoleInput(interpretation.code())));
        if (!interpretation.isAsync()) {
            runtime.runTimers();
            return result;
        }
        return runtime.awaitPromise(result);
    }

    /** An object literal is preferred to a block, and {@code await} needs an enclosing function. */
    private static List<Interpretation> listInterpretations(String input) {
        String expression = input.strip().replaceFirst(";$", "");
        List<Interpretation> interpretations = new ArrayList<>();
        if (expression.startsWith("{") && !hasAwaitOperator("0, " + expression)) {
            interpretations.add(new Interpretation("0, " + expression, false));
        }
        if (!expression.startsWith("await ") && !hasAwaitOperator(input)) {
            interpretations.add(new Interpretation(input, false));
        }
        if (AWAIT.matcher(input).find()) {
            interpretations.add(new Interpretation("(async () => (" + expression + "\n))()", true));
            try {
                interpretations.add(new Interpretation(TopLevelAwait.wrapStatements(input), true));
            } catch (IllegalArgumentException _) {
                // The engine reports the syntax error.
            }
        }
        return interpretations;
    }

    private static boolean hasAwaitOperator(String code) {
        return AWAIT.matcher(code).find() && TopLevelAwait.hasAwaitOperator(code);
    }

    private @Nullable PolyglotException findSyntaxError(String code) {
        try {
            runtime.getContext().parse(createSource(code));
            return null;
        } catch (PolyglotException exception) {
            return exception;
        }
    }

    private static Source createSource(String code) {
        return Source.newBuilder("js", code, ModuleLoader.CONSOLE_SOURCE_NAME)
                .cached(false)
                .buildLiteral();
    }
}
