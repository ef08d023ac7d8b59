package io.postrider.script.v8;

import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The process that runs a node's JavaScript. It ends with the node's end of its standard input, or when it is unused. */
public final class WorkerMain {
    public static final long UNUSED_EXIT_DELAY_NS = TimeUnit.SECONDS.toNanos(60);
    private static final int SEND_BUFFER_BYTES = 4 << 20;

    private WorkerMain() {}

    public static void main(String[] arguments) throws IOException {
        WorkerOptions options = initializeProcess(arguments);
        // ICU uses the default locale for a language that it lacks.
        Locale.setDefault(Locale.US);
        Isolate.configureEngine(options);
        SessionWatchdog watchdog = new SessionWatchdog(options);
        new Thread(watchdog, "watchdog").start();
        watchdog.sessions
                .ensureSpareSessions(options.spareIsolateCount())
                .forEach(session -> session.createdIsolate.join());
        acceptConnections(options, System.out, watchdog.sessions::serveConnection);
    }

    /** Makes a worker process of any language end with its node, or after an uncaught exception. */
    public static WorkerOptions initializeProcess(String[] arguments) {
        WorkerOptions options = WorkerOptions.parseArguments(arguments);
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            try {
                System.getLogger(WorkerMain.class.getName())
                        .log(System.Logger.Level.ERROR, "the handler worker failed", failure);
            } finally {
                exitProcess(options, 1);
            }
        });
        new Thread(() -> waitForNodeExit(options), "node-monitor").start();
        raiseOutOfMemoryScore();
        return options;
    }

    public static void acceptConnections(
            WorkerOptions options, PrintStream nodeOutput, Consumer<SocketChannel> listener) throws IOException {
        try (ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
            server.bind(UnixDomainSocketAddress.of(options.socketPath()));
            nodeOutput.println(WorkerProtocol.READY_LINE);
            while (true) {
                listener.accept(server.accept().setOption(StandardSocketOptions.SO_SNDBUF, SEND_BUFFER_BYTES));
            }
        }
    }

    public static void exitProcess(WorkerOptions options, int status) {
        try {
            File socket = options.socketPath().toFile();
            socket.delete();
            socket.getParentFile().delete();
        } finally {
            Runtime.getRuntime().halt(status);
        }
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
