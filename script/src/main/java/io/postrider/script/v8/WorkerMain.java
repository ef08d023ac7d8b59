package io.postrider.script.v8;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** The process that runs a node's JavaScript. It ends with the node's end of its standard input, or when it is unused. */
public final class WorkerMain {
    private WorkerMain() {}

    public static void main(String[] arguments) throws IOException {
        WorkerOptions options = WorkerOptions.parseArguments(arguments);
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            System.getLogger(WorkerMain.class.getName())
                    .log(System.Logger.Level.ERROR, "the handler worker failed", failure);
            exitProcess(options, 1);
        });
        new Thread(() -> waitForNodeExit(options), "node-monitor").start();
        raiseOutOfMemoryScore();
        Isolate.configureEngine(options);
        SessionWatchdog watchdog = new SessionWatchdog(options);
        new Thread(watchdog, "watchdog").start();
        try (ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
            server.bind(UnixDomainSocketAddress.of(options.socketPath()));
            System.out.println(WorkerProtocol.READY_LINE);
            while (true) {
                new Session(server.accept(), options, watchdog).start();
            }
        }
    }

    static void exitProcess(WorkerOptions options, int status) {
        File socket = options.socketPath().toFile();
        socket.delete();
        socket.getParentFile().delete();
        Runtime.getRuntime().halt(status);
    }

    private static void waitForNodeExit(WorkerOptions options) {
        try {
            System.in.readAllBytes();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        exitProcess(options, 0);
    }

    /** If the machine runs out of memory, Linux then kills this process and not a node. */
    private static void raiseOutOfMemoryScore() {
        try {
            Files.writeString(Path.of("/proc/self/oom_score_adj"), "1000");
        } catch (IOException _) {
            // The system has no such file.
        }
    }
}
