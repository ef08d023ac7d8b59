package io.postrider.script.javaworker;

import io.postrider.script.jvm.JavaRuntime;
import io.postrider.script.v8.WorkerMain;
import io.postrider.script.v8.WorkerOptions;
import io.postrider.script.v8.WorkerProtocol;
import io.postrider.script.worker.ProcessServices;
import io.postrider.script.worker.Watchdog;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.channels.SocketChannel;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/** The process that runs a node's Java handlers, so that they cannot exhaust the node's heap. See journal/design/java-worker.md. */
public final class JavaWorkerMain {
    private final WorkerOptions options;
    private final ProcessServices services;
    private final Queue<Map.Entry<String, byte[]>> compiledJars = new ConcurrentLinkedQueue<>();
    private int startedSessionCount;
    private int endedSessionCount;

    private JavaWorkerMain(WorkerOptions options, PrintStream nodeOutput) {
        this.options = options;
        Watchdog watchdog = new Watchdog(() -> nodeOutput.println(WorkerProtocol.STUCK_LINE));
        services = new ProcessServices(
                options.limits(),
                watchdog,
                JavaRuntime.createFactory(
                        options.limits(), (codeHash, jar) -> compiledJars.add(Map.entry(codeHash, jar))));
    }

    public static void main(String[] arguments) throws IOException {
        WorkerOptions options = WorkerMain.initializeProcess(arguments);
        PrintStream nodeOutput = System.out;
        // What handlers print belongs in the node's log.
        System.setOut(System.err);
        JavaWorkerMain worker = new JavaWorkerMain(options, nodeOutput);
        worker.exitWhenUnused();
        WorkerMain.acceptConnections(options, nodeOutput, worker::startSession);
    }

    private synchronized void startSession(SocketChannel socket) {
        JavaSession session = new JavaSession(socket, options.largeResultBytes(), services, compiledJars);
        Thread.ofPlatform().name("script-session-" + startedSessionCount++).start(() -> {
            session.serveRequests();
            endSession();
        });
    }

    private synchronized void endSession() {
        if (++endedSessionCount == startedSessionCount) {
            exitWhenUnused();
        }
    }

    private synchronized void exitWhenUnused() {
        int sessionCount = startedSessionCount;
        CompletableFuture.delayedExecutor(WorkerMain.UNUSED_EXIT_DELAY_NS, TimeUnit.NANOSECONDS)
                .execute(() -> exitIfUnused(sessionCount));
    }

    private synchronized void exitIfUnused(int sessionCount) {
        if (startedSessionCount == sessionCount) {
            WorkerMain.exitProcess(options, 0);
        }
    }
}
