package io.postrider.cli.api;

import io.postrider.cli.harness.TestMailboxFunctions;
import io.postrider.cli.io.ClusterConnection;
import io.postrider.cli.runtime.ControlRuntime;
import io.postrider.cli.runtime.Namespace;
import java.io.IOException;
import java.util.List;
import org.graalvm.polyglot.PolyglotException;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;

/** Runs control scripts with the globals that {@code postrider.d.ts} declares. */
public final class ScriptApi {
    /** What to do with a runtime. */
    public interface Program {
        void run(ControlRuntime runtime) throws IOException, InterruptedException;
    }

    private ScriptApi() {}

    /** Runs {@code program}, then closes the connection, which flushes the senders. Returns the exit code. */
    public static int runProgram(ClusterConnection connection, List<String> arguments, Program program)
            throws IOException, InterruptedException {
        connection.startConnecting();
        try (connection;
                ControlRuntime runtime = new ControlRuntime(connection, connection.getOutput());
                TestMailboxFunctions testMailboxes = new TestMailboxFunctions(connection::getLimits)) {
            Namespace globals = runtime.getGlobals();
            SenderFunctions.defineFunctions(globals);
            SubscriptionFunctions.defineFunctions(globals);
            SinkFunctions.defineFunctions(globals);
            HistoryFunctions.defineFunctions(globals);
            TokenFunctions.defineFunctions(globals);
            MailboxFunctions.defineFunctions(globals);
            GroupFunctions.defineFunctions(globals);
            UtilityFunctions.defineFunctions(globals);
            testMailboxes.defineFunctions(globals);
            globals.getObject().putMember("args", runtime.getValues().convertTree(arguments));
            runtime.getModules().declareScriptGlobals(globals.getObject().getMemberKeys());
            try {
                program.run(runtime);
                // Throws if the script has caught a write error.
                runtime.getOutput().out().flush();
                return ExitCode.OK;
            } catch (PolyglotException exception) {
                if (exception.isHostException()
                        && exception.asHostException() instanceof ParameterException usageError) {
                    throw usageError;
                }
                runtime.getOutput().err().println("Uncaught " + runtime.describeUncaught(exception));
                return ExitCode.SOFTWARE;
            }
        }
    }
}
