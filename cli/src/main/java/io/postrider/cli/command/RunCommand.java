package io.postrider.cli.command;

import io.postrider.cli.api.ScriptApi;
import io.postrider.cli.io.ClusterConnection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;

/** {@code postrider run}. */
@Command(
        name = "run",
        description = "Run a control script, which is an ES module.",
        modelTransformer = RunCommand.ScriptOptions.class)
public final class RunCommand implements Callable<Integer> {
    /** Passes the options that this command does not define to the script. */
    static final class ScriptOptions implements IModelTransformer {
        @Override
        public CommandSpec transform(CommandSpec spec) {
            spec.parser().unmatchedOptionsArePositionalParams(true).posixClusteredShortOptionsAllowed(false);
            return spec;
        }
    }

    @Mixin
    private final ClusterConnection connection = new ClusterConnection();

    @Parameters(index = "0", paramLabel = "FILE", description = "The script.")
    private Path file = Path.of("");

    @Parameters(index = "1..*", paramLabel = "ARG", description = "The elements of the script's args array.")
    private List<String> arguments = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        return ScriptApi.runProgram(connection, arguments, runtime -> runtime.runModule(file));
    }
}
