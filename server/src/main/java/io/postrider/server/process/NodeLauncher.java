package io.postrider.server.process;

import io.postrider.script.resource.ClassArchive;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Builds the command lines of node processes, which get the class path of this JVM. */
public final class NodeLauncher {
    /** Names further JVM options for nodes, separated by spaces. */
    public static final String JVM_OPTIONS_VARIABLE = "POSTRIDER_NODE_JAVA_OPTIONS";

    /** A separate process waits for the end of the parent's pipe, because a stopped node could not notice it. */
    private static final String KILL_WITH_PARENT =
            "exec 3<&0; (trap '' HUP INT TERM; read -r _ <&3; kill -KILL $$) >/dev/null 2>&1 & exec \"$@\" 3<&-";

    private NodeLauncher() {}

    /** {@code label} comes first on the command line, where {@code ps} and {@link ProcessHandle} show it. */
    public static List<String> createCommand(
            String label, NodeOptions options, MachineShare share, List<String> jvmOptions) throws IOException {
        // Nodes without a log file share their launcher's standard error.
        String logLabel = options.logFile().isEmpty() ? " '" + label + "'" : "";
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                formatLabelOption(label),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Dio.netty.leakDetection.level=disabled",
                "-Dstderr.encoding=UTF-8",
                "-Dorg.slf4j.simpleLogger.showDateTime=true",
                "-Dorg.slf4j.simpleLogger.dateTimeFormat=yyyy-MM-dd'T'HH:mm:ss.SSSXXX" + logLabel,
                "-Dorg.slf4j.simpleLogger.showShortLogName=true",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=info"));
        Stream<String> inherited = Arrays.stream(
                        System.getenv().getOrDefault(JVM_OPTIONS_VARIABLE, "").split("\\s+"))
                .filter(option -> !option.isEmpty());
        List<String> overrides = Stream.concat(inherited, jvmOptions.stream()).toList();
        command.addAll(ClassArchive.NODE.listJvmOptions());
        command.addAll(share.createJvmOptions(overrides, DataDirectory.hasLog(Path.of(options.dataDirectory()))));
        command.addAll(List.of(
                "-cp", System.getProperty("java.class.path"), NodeMain.class.getName(), options.formatArgument()));
        if (share.isSecondary()) {
            // Its start and its exit would otherwise take half of the core from the primary node.
            command.addAll(0, List.of("nice", "-n", "10"));
        }
        return command;
    }

    public static String formatLabelOption(String label) {
        return "-Dpostrider.node=" + label;
    }

    /** Returns a builder for a process that is killed when this JVM ends. Its standard input must remain a pipe. */
    public static ProcessBuilder createAttachedProcess(List<String> command) {
        return prefixCommand(List.of("sh", "-c", KILL_WITH_PARENT, "postrider-watchdog"), command);
    }

    /** Returns a builder for a process that outlives this JVM and its terminal. */
    public static ProcessBuilder createDetachedProcess(List<String> command) {
        String program = System.getProperty("os.name").equals("Linux") ? "setsid" : "nohup";
        return prefixCommand(List.of(program), command).redirectInput(new File("/dev/null"));
    }

    private static ProcessBuilder prefixCommand(List<String> prefix, List<String> command) {
        return new ProcessBuilder(
                Stream.concat(prefix.stream(), command.stream()).toList());
    }
}
