package io.postrider.cli.command;

import io.postrider.cli.io.ClusterConnection;
import io.postrider.cli.io.ProgressBar;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.model.Target;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code postrider drain}. */
@Command(name = "drain", description = "Move all replicas off a node, machine or site, and retire it.")
public final class DrainCommand implements Runnable {
    private static final class Selection {
        @Parameters(paramLabel = "NAME", description = "A node id or a machine name.")
        private @Nullable String name;

        @Option(names = "--node", paramLabel = "ID", description = "The node to drain.")
        private @Nullable String node;

        @Option(names = "--machine", paramLabel = "MACHINE", description = "The machine whose nodes to drain.")
        private @Nullable String machine;

        @Option(names = "--site", paramLabel = "SITE", description = "The site whose nodes to drain.")
        private @Nullable String site;
    }

    @Mixin
    private final ClusterConnection connection = new ClusterConnection();

    @ArgGroup(multiplicity = "1")
    private Selection selection = new Selection();

    @Override
    public void run() {
        try (connection) {
            ProgressBar progressBar = new ProgressBar(connection.getOutput(), "Relocated replicas");
            ClusterClient client = connection
                    .getClient()
                    .withOptions(CallOptions.DEFAULT.withProgressListener(progressBar::setProgress));
            Target target = selectTarget(client);
            progressBar.awaitResult(client.drain(target));
            connection
                    .getOutput()
                    .out()
                    .println(Objects.toString(target.site(), Objects.toString(target.node(), target.machine()))
                            + " is drained and can be stopped");
        }
    }

    private Target selectTarget(ClusterClient client) {
        String name = selection.name;
        if (name == null) {
            return new Target(selection.site, selection.machine, selection.node);
        }
        boolean isNodeId = client.listNodes().join().stream()
                .anyMatch(node -> node.info().getName().equals(name));
        return isNodeId ? Target.ofNode(name) : Target.ofMachine(name);
    }
}
