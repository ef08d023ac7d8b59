package io.postrider.cli;

import io.postrider.bench.command.BenchCommand;
import io.postrider.bench.command.DevicesCommand;
import io.postrider.cli.cluster.ClusterCommand;
import io.postrider.cli.cluster.InitCommand;
import io.postrider.cli.cluster.NodeCommand;
import io.postrider.cli.command.AgentCommand;
import io.postrider.cli.command.ConfigCommand;
import io.postrider.cli.command.DrainCommand;
import io.postrider.cli.command.HistoryCommand;
import io.postrider.cli.command.LogsCommand;
import io.postrider.cli.command.PrepareCommand;
import io.postrider.cli.command.RecoverCommand;
import io.postrider.cli.command.RunCommand;
import io.postrider.cli.command.SendCommand;
import io.postrider.cli.command.StatusCommand;
import io.postrider.cli.command.TailCommand;
import io.postrider.cli.command.TokenCommand;
import io.postrider.cli.console.ConsoleCommand;
import io.postrider.cli.demo.DemoCommand;
import io.postrider.cli.io.StandardOutputStream;
import io.postrider.transport.FileErrors;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ScopeType;

/** The {@code postrider} command. It exits with 0 on success, 1 on failure and 2 on a usage error. */
@Command(
        name = "postrider",
        description = "Replicated mailboxes that move between machines.",
        version = "postrider 0.7.0",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT)
public final class Main {
    private static final List<Class<?>> COMMAND_TYPES = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            InitCommand.class,
            NodeCommand.class,
            AgentCommand.class,
            PrepareCommand.class,
            DevicesCommand.class,
            BenchCommand.class,
            ConsoleCommand.class,
            RunCommand.class,
            SendCommand.class,
            TailCommand.class,
            HistoryCommand.class,
            LogsCommand.class,
            StatusCommand.class,
            ConfigCommand.class,
            DrainCommand.class,
            RecoverCommand.class,
            TokenCommand.class,
            CommandLine.HelpCommand.class);

    private Main() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine(arguments.length > 0 ? arguments[0] : "").execute(arguments));
    }

    /** Omits the commands that {@code commandName} does not need, whose parsers would take half of the start-up time. */
    static CommandLine createCommandLine(String commandName) {
        List<Class<?>> types = COMMAND_TYPES.stream()
                .filter(type -> type != CommandLine.HelpCommand.class)
                .filter(type -> type.getAnnotation(Command.class).name().equals(commandName)
                        // 'bench machine' executes 'node'.
                        || (type == NodeCommand.class && commandName.equals("bench")))
                .toList();
        return createCommandLine(types.isEmpty() ? COMMAND_TYPES : types);
    }

    /** Returns the parser, which reports each error in one line unless {@code POSTRIDER_DEBUG} is set. */
    public static CommandLine createCommandLine() {
        return createCommandLine(COMMAND_TYPES);
    }

    private static CommandLine createCommandLine(List<Class<?>> commandTypes) {
        CommandLine commandLine = new CommandLine(new Main());
        // Only the constructor applies a model transformer.
        commandTypes.forEach(type -> commandLine.addSubcommand(new CommandLine(type)));
        return commandLine
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setOut(createWriter(new StandardOutputStream()))
                .setErr(createWriter(new FileOutputStream(FileDescriptor.err)))
                .setParameterExceptionHandler((exception, arguments) -> {
                    CommandLine command = exception.getCommandLine();
                    String name = command.getCommandSpec().qualifiedName();
                    command.getErr()
                            .println("postrider: " + describeUsageError(exception) + " (see '" + name + " --help')");
                    return ExitCode.USAGE;
                })
                .setExecutionExceptionHandler((exception, command, parseResult) -> {
                    command.getErr().println("postrider: " + describeFailure(exception));
                    if (System.getenv("POSTRIDER_DEBUG") != null) {
                        exception.printStackTrace(command.getErr());
                    }
                    return ExitCode.SOFTWARE;
                });
    }

    /** Unlike {@code System.out}, the writer uses UTF-8 in any locale. */
    private static PrintWriter createWriter(OutputStream stream) {
        return new PrintWriter(stream, true, StandardCharsets.UTF_8);
    }

    private static String describeUsageError(CommandLine.ParameterException exception) {
        String message = String.valueOf(exception.getMessage()).replaceFirst("^Error: ", "");
        Set<String> commandNames = exception.getCommandLine().getSubcommands().keySet();
        return commandNames.isEmpty() ? message : message + "; expected one of " + String.join(", ", commandNames);
    }

    private static String describeFailure(Throwable failure) {
        Throwable cause = failure.getCause();
        boolean wrapper = failure instanceof CompletionException
                || failure instanceof ExecutionException
                || String.valueOf(cause).equals(failure.getMessage());
        if (wrapper && cause != null) {
            return describeFailure(cause);
        }
        return failure instanceof IOException fileFailure
                ? FileErrors.describeFailure(fileFailure)
                : Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    }
}
