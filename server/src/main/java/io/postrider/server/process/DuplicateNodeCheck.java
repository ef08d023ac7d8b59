package io.postrider.server.process;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.NodeReport;
import io.postrider.protocol.cluster.ProcessInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Response;
import io.postrider.replication.api.SupersededException;
import io.postrider.routing.access.Router;
import io.postrider.transport.ClusterFile;
import io.postrider.transport.JsonFiles;
import io.postrider.transport.Transport;
import io.postrider.transport.TransportLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses to start a copy of a data directory whose original still runs. Safety does not depend on it: a copy that
 * passes, because the original is unreachable, fences the original.
 */
final class DuplicateNodeCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(DuplicateNodeCheck.class);
    private static final String ADDRESS_FILE = "address.json";
    private static final String SUPERSEDED_FILE = "superseded";
    private static final String ABANDONED_FILE = "abandoned";
    private static final int PROBE_TIMEOUT_MS = 3000;

    /** The address that the node last advertised. */
    record Address(String host, int port) {}

    private DuplicateNodeCheck() {}

    /** Keeps a service manager's restart of this process from superseding its successor in turn, or from serving abandoned data. */
    static void markSuperseded(Path directory, SupersededException cause) {
        try {
            Files.write(directory.resolve(cause.isAbandoned() ? ABANDONED_FILE : SUPERSEDED_FILE), new byte[0]);
        } catch (IOException exception) {
            LOGGER.warn("Cannot mark {} as superseded: {}", directory, exception.toString());
        }
    }

    /** Throws if the directory is superseded, or the node answers at its previous address. Call it before this process listens. */
    static void requireOriginalStopped(ClusterFile cluster, Path directory, NodeInfo self) {
        Path marker = directory.resolve(SUPERSEDED_FILE);
        if (Files.exists(directory.resolve(ABANDONED_FILE))) {
            throw new IllegalStateException(
                    SupersededException.ofAbandonedSite(self).getMessage());
        }
        if (Files.exists(marker)) {
            throw new IllegalStateException("another process has started as " + self.getName() + " on a copy of "
                    + directory + "; use an empty directory to join as a new node, or stop that process and delete "
                    + marker);
        }
        Path file = directory.resolve(ADDRESS_FILE);
        Address current = new Address(self.host(), self.port());
        try {
            Address previous = Files.exists(file) ? JsonFiles.readFile(file, Address.class) : null;
            if (current.equals(previous)) {
                return;
            }
            if (previous != null
                    && requestReport(cluster, previous)
                            instanceof ClusterResponse.NodeReports(List<NodeReport> reports, long _)
                    && reports.getFirst().nodeId() == self.id()) {
                ProcessInfo original = reports.getFirst().process();
                throw new IllegalStateException("data directory " + directory + " is a copy of " + self.getName()
                        + ", which runs at " + original.httpUrl() + " with pid " + original.pid()
                        + "; stop that process, or use an empty directory to join as a new node");
            }
            JsonFiles.writeFile(file, current);
        } catch (UncheckedIOException | IllegalArgumentException exception) {
            LOGGER.warn("Ignoring {}: {}", ADDRESS_FILE, exception.getMessage());
        }
    }

    private static Response requestReport(ClusterFile cluster, Address address) {
        NodeInfo node = new NodeInfo(0, address.host(), address.port(), 1, "", "", "");
        try (Transport transport = Transport.openClient(cluster, 1)) {
            TransportLoop loop = transport.getLoop(0);
            CompletableFuture<Response> response = new CompletableFuture<>();
            loop.execute(() -> Router.createForClient(loop, loop, List.of(node))
                    .callNode(
                            node,
                            ShardIds.CATALOG,
                            new ClusterRequest.GetNodeReport(false),
                            PROBE_TIMEOUT_MS,
                            response::complete));
            return response.join();
        }
    }
}
