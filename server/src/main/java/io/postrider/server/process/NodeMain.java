package io.postrider.server.process;

import io.postrider.server.node.config.NodeSettings;
import io.postrider.transport.FileErrors;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The entry point of a node process. Its only argument comes from {@link NodeLauncher}. */
public final class NodeMain {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeMain.class);

    private NodeMain() {}

    public static void main(String[] arguments) throws InterruptedException {
        runNode(arguments[0], NodeSettings.DEFAULT);
    }

    static void runNode(String argument, NodeSettings settings) throws InterruptedException {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> haltProcess(failure));
        NodeProcess node;
        try {
            node = new NodeProcess(NodeOptions.parseArgument(argument), settings, NodeMain::haltProcess);
        } catch (IOException | UncheckedIOException | IllegalArgumentException | IllegalStateException exception) {
            LOGGER.debug("The node cannot start", exception);
            System.err.println("postrider: "
                    + (exception instanceof IOException failure
                            ? FileErrors.describeFailure(failure)
                            : exception.getMessage()));
            System.exit(1);
            return;
        }
        Runtime.getRuntime().addShutdownHook(new Thread(node::handOverLeadership));
        node.runMaintenance();
    }

    /** The state in memory may be inconsistent, so nothing more may be sent or written. The other replicas take over. */
    private static void haltProcess(Throwable failure) {
        try {
            LOGGER.error("Halting after an uncaught exception", failure);
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }
}
