package io.postrider.cli.agent;

import io.postrider.cli.support.Commands;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A {@code postrider agent} whose last route is {@code lab/#=$1}. */
final class AgentProcess implements AutoCloseable {
    final int port;
    private final Path directory;
    private final List<String> command;
    private Process process;

    /** {@code wrapper} precedes the command. */
    AgentProcess(Path directory, Path clusterFile, List<String> wrapper, String... options) throws IOException {
        this.directory = directory;
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = socket.getLocalPort();
        }
        command = new ArrayList<>(wrapper);
        command.addAll(Commands.createProcessCommand("agent", "--cluster=" + clusterFile, "--mqtt=" + port));
        command.addAll(List.of(options));
        command.add("--route=lab/#=$1");
    }

    AgentProcess startProcess() throws IOException, InterruptedException {
        int logLength = readLog().length();
        process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
                .start();
        Commands.waitForText(
                () -> {
                    if (!process.isAlive()) {
                        throw new IllegalStateException("the agent has exited: " + readLog());
                    }
                    return readLog().substring(logLength);
                },
                "is ready");
        return this;
    }

    long getPid() {
        return process.pid();
    }

    void killProcess() {
        process.destroyForcibly().onExit().join();
    }

    void stopProcess() {
        process.destroy();
        process.onExit().join();
    }

    void waitForLog(String expected) throws InterruptedException {
        Commands.waitForText(this::readLog, expected);
    }

    String readLog() {
        try {
            return Files.exists(getLogFile()) ? Files.readString(getLogFile()) : "";
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private Path getLogFile() {
        return directory.resolve("agent-" + port + ".txt");
    }

    @Override
    public void close() {
        killProcess();
        System.out.print(readLog());
    }
}
