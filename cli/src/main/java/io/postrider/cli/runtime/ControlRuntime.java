package io.postrider.cli.runtime;

import com.google.javascript.jscomp.parsing.parser.trees.IdentifierExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.LiteralExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.NewExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ObjectLiteralExpressionTree;
import com.google.javascript.jscomp.parsing.parser.trees.ParseTree;
import io.postrider.cli.io.ClusterConnection;
import io.postrider.cli.io.Output;
import io.postrider.cli.io.TextFiles;
import io.postrider.cli.module.ModuleFileSystem;
import io.postrider.cli.module.ModuleLoader;
import io.postrider.cli.value.ScriptCodec;
import io.postrider.client.PostriderClient;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.graalvm.polyglot.Context;
import org.graalvm.polyglot.PolyglotException;
import org.graalvm.polyglot.Source;
import org.graalvm.polyglot.SourceSection;
import org.graalvm.polyglot.Value;
import org.graalvm.polyglot.io.IOAccess;
import org.graalvm.polyglot.proxy.ProxyExecutable;
import org.jspecify.annotations.Nullable;

/** The JavaScript context of a control script or console. One thread uses it. */
public final class ControlRuntime implements AutoCloseable {
    private final ClusterConnection connection;
    private final Output output;
    private final Context context;
    private final ModuleLoader modules = new ModuleLoader();
    private final ScriptValues values;
    private final Namespace globals;
    private final TimerQueue timers = new TimerQueue();
    private @Nullable Value formatter;

    public ControlRuntime(ClusterConnection connection, Output output) {
        this.connection = connection;
        this.output = output;
        context = Context.newBuilder("js")
                .allowIO(IOAccess.newBuilder()
                        .fileSystem(new ModuleFileSystem(modules))
                        .build())
                .allowHostAccess(ScriptCodec.HOST_ACCESS)
                .allowExperimentalOptions(true)
                .option("engine.WarnInterpreterOnly", "false")
                .option("js.performance", "true")
                .option("js.text-encoding", "true")
                .option("js.unhandled-rejections", "throw")
                .build();
        modules.attachContext(context);
        values = new ScriptValues(context, modules, connection);
        globals = new Namespace(this, context.eval("js", "globalThis"));
        timers.defineFunctions(globals);
        defineConsole();
    }

    public Context getContext() {
        return context;
    }

    public ScriptValues getValues() {
        return values;
    }

    public ModuleLoader getModules() {
        return modules;
    }

    public Namespace getGlobals() {
        return globals;
    }

    public Output getOutput() {
        return output;
    }

    public PostriderClient getClient() {
        return connection.getClient();
    }

    /** Runs an ES module and then its timers. */
    public void runModule(Path file) throws InterruptedException {
        Source source = Source.newBuilder("js", file.toAbsolutePath().toFile())
                .content(modules.readEntryModule(file))
                .name(file.toString())
                .mimeType("application/javascript+module")
                .buildLiteral();
        Value result = context.eval(source);
        if (result.canInvokeMember("then")) {
            awaitPromise(result);
        }
        runTimers();
    }

    /** Runs all timers and returns the promise's value. A rejection is thrown as unhandled. */
    public Value awaitPromise(Value promise) throws InterruptedException {
        List<Value> results = new ArrayList<>();
        promise.invokeMember("then", (ProxyExecutable) arguments -> results.add(arguments[0]));
        runTimers();
        if (results.isEmpty()) {
            throw new IllegalStateException("a top-level await waits for a promise that never settles");
        }
        return results.getFirst();
    }

    public void runTimers() throws InterruptedException {
        timers.runTimers();
    }

    /** Calls an export of {@code format.js}, which is loaded on first use. */
    public String formatValues(String formatName, Object... arguments) {
        if (formatter == null) {
            formatter = evaluateResource(context, "format.js");
        }
        return formatter.invokeMember(formatName, arguments).asString();
    }

    /** Returns an uncaught error as text, with the file and line of each script frame. */
    public String describeUncaught(PolyglotException exception) {
        Value thrown = exception.getGuestObject();
        String text = thrown == null ? String.valueOf(exception.getMessage()) : formatValues("formatUncaught", thrown);
        if (exception.isSyntaxError() || text.contains("\n    at ")) {
            return ModuleLoader.removeRegistration(text).strip();
        }
        for (PolyglotException.StackFrame frame : exception.getPolyglotStackTrace()) {
            SourceSection location = frame.getSourceLocation();
            if (frame.isGuestFrame() && location != null) {
                return text + "\n    at " + location.getSource().getName() + ":" + location.getStartLine();
            }
        }
        // GraalJS passes a module's thrown value through a promise, after which only an Error object has a location.
        List<String> locations =
                thrown == null ? List.of() : modules.listThrowLocations(operand -> canEvaluateTo(operand, thrown));
        return text + "\n    "
                + (locations.isEmpty()
                        ? "(only an Error object records its file and line)"
                        : "at " + String.join(" or ", locations));
    }

    @Override
    public void close() {
        context.close();
    }

    static Value evaluateResource(Context context, String name) {
        String text = TextFiles.readResource("runtime/" + name);
        return context.eval(Source.newBuilder("js", text, "<postrider>").buildLiteral());
    }

    private static boolean canEvaluateTo(ParseTree expression, Value value) {
        return switch (expression) {
            case NewExpressionTree creation ->
                value.hasMembers()
                        && !(creation.operand instanceof IdentifierExpressionTree type
                                && type.identifierToken.toString().endsWith("Error"));
            case ObjectLiteralExpressionTree _ -> value.hasMembers();
            case LiteralExpressionTree literal -> {
                String text = literal.literalToken.toString();
                yield text.contains("\\") || text.contains(value.toString());
            }
            default -> true;
        };
    }

    private void defineConsole() {
        Namespace console = new Namespace(this, globals.getObject().getMember("console"));
        for (String name : List.of("log", "info", "debug", "dir")) {
            console.defineProcedure(name, Namespace.VARIADIC, call -> printLine(output.out(), call.getArguments()));
        }
        console.defineProcedure("assert", Namespace.VARIADIC, call -> {
            String failure = formatValues("formatAssertion", call.getArguments().toArray());
            if (!failure.isEmpty()) {
                output.err().println(failure);
            }
        });
        for (String name : List.of("warn", "error")) {
            console.defineProcedure(name, Namespace.VARIADIC, call -> printLine(output.err(), call.getArguments()));
        }
        console.defineProcedure(
                "table",
                2,
                call -> output.out()
                        .println(formatValues("formatTable", call.getArguments().toArray())));
    }

    private void printLine(PrintWriter writer, List<Value> arguments) {
        boolean isText = arguments.size() == 1 && arguments.getFirst().isString();
        writer.println(isText ? arguments.getFirst().asString() : formatValues("formatLine", arguments.toArray()));
    }
}
