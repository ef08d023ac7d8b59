package io.postrider.server.process;

import io.postrider.server.node.config.NodeSettings;
import io.postrider.transport.FileErrors;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The entry point of a node process. Its only argument comes from {@link NodeLauncher}. */
public final class NodeMain {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeMain.class);

    private static final long LOG_TIMEOUT_MS = 2000;
    private static final AsyncLogStream LOG_STREAM = new AsyncLogStream(new FileOutputStream(FileDescriptor.err));

    private static final byte[] OUT_OF_MEMORY_LINE =
            "\npostrider: halting after an OutOfMemoryError: the node's heap is exhausted\n"
                    .getBytes(StandardCharsets.UTF_8);

    private NodeMain() {}

    public static void main(String[] arguments) throws InterruptedException {
        runNode(arguments[0], NodeSettings.DEFAULT);
    }

    static void runNode(String argument, NodeSettings settings) throws InterruptedException {
        System.setErr(new PrintStream(LOG_STREAM, false, StandardCharsets.UTF_8));
        // Linking needs heap, so the code that reports an exhausted heap runs once in advance.
        LOG_STREAM.write(OUT_OF_MEMORY_LINE, 0, 0);
        LOG_STREAM.awaitWritten(LOG_TIMEOUT_MS);
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> haltProcess(failure));
        HeapExhaustionGuard.start();
        NodeProcess node;
        try {
            node = new NodeProcess(NodeOptions.parseArgument(argument), settings, NodeMain::haltProcess);
        } catch (IOException | UncheckedIOException | IllegalArgumentException | IllegalStateException exception) {
            LOGGER.debug("The node cannot start", exception);
            System.err.println("postrider: "
                    + (exception instanceof IOException failure
                            ? FileErrors.describeFailure(failure)
                            : exception.getMessage()));
            LOG_STREAM.awaitWritten(LOG_TIMEOUT_MS);
            System.exit(1);
            return;
        }
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            node.handOverLeadership();
            LOG_STREAM.awaitWritten(LOG_TIMEOUT_MS);
        }));
        node.runMaintenance();
    }

    /** The state in memory may be inconsistent, so nothing more may be sent or written. The other replicas take over. */
    private static void haltProcess(Throwable failure) {
        try {
            logFailure(failure);
            LOG_STREAM.awaitWritten(LOG_TIMEOUT_MS);
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }

    private static void logFailure(Throwable failure) {
        try {
            LOGGER.error("Halting after an uncaught exception", failure);
        } catch (OutOfMemoryError _) {
            LOG_STREAM.write(OUT_OF_MEMORY_LINE, 0, OUT_OF_MEMORY_LINE.length);
        }
    }
}
