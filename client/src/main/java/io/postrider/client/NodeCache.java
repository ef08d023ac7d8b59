package io.postrider.client;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.transport.Addresses;
import io.postrider.transport.ClusterFile;
import io.postrider.transport.JsonFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The addresses from which a client starts besides the seeds, saved for the next process. The Python client shares the file, which has
 * one address per line. It is only a hint: every failure to read or write it is ignored, and each address must pass the handshake.
 */
final class NodeCache {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeCache.class);
    private static final int MAX_FILE_BYTES = 16 << 10;

    private final Path path;
    private final Set<String> seeds;
    private volatile List<String> addresses;
    private volatile CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);

    /** Another cluster, or a cluster file with other seeds, has another file in {@code directory}. */
    NodeCache(Path directory, ClusterFile cluster) {
        String identity = cluster.clusterId() + "\n" + String.join("\n", cluster.seeds());
        CRC32 checksum = new CRC32();
        checksum.update(identity.getBytes(StandardCharsets.UTF_8));
        path = directory.resolve(
                "nodes-" + cluster.clusterId().replaceAll("\\W", "") + "-" + Long.toHexString(checksum.getValue()));
        seeds = Set.copyOf(formatAddresses(cluster.listSeedNodes()));
        addresses = readAddresses();
    }

    static Path getDefaultDirectory() {
        String cacheHome = Objects.requireNonNullElse(System.getenv("XDG_CACHE_HOME"), "");
        return (cacheHome.isEmpty() ? Path.of(System.getProperty("user.home"), ".cache") : Path.of(cacheHome))
                .resolve("postrider");
    }

    /** Returns nodes with id 0, so that a later node at the same address serves as well. */
    List<NodeInfo> listNodes() {
        return addresses.stream().map(Addresses::parseAnyNode).toList();
    }

    /** Writes in the background. */
    void saveNodes(List<NodeInfo> nodes) {
        List<String> current = formatAddresses(nodes);
        if (!current.isEmpty() && !current.equals(addresses) && !(addresses.isEmpty() && seeds.containsAll(current))) {
            addresses = current;
            lastWrite = lastWrite.thenRunAsync(
                    () -> {
                        if (current.equals(addresses)) {
                            writeAddresses(current);
                        }
                    },
                    Thread::startVirtualThread);
        }
    }

    CompletableFuture<Void> getLastWrite() {
        return lastWrite.copy();
    }

    private static List<String> formatAddresses(List<NodeInfo> nodes) {
        return nodes.stream()
                .map(node -> Addresses.formatAddress(node.host(), node.port()))
                .toList();
    }

    private List<String> readAddresses() {
        try (InputStream input = Files.newInputStream(path)) {
            return new String(input.readNBytes(MAX_FILE_BYTES), StandardCharsets.US_ASCII)
                    .lines()
                    .filter(line -> line.matches("([\\w.-]+|\\[[\\p{XDigit}:.]+]):\\d+"))
                    .map(Addresses::parseAnyNode)
                    .map(node -> Addresses.formatAddress(node.host(), node.port()))
                    .toList();
        } catch (IOException | IllegalArgumentException exception) {
            LOGGER.debug("Ignoring {}: {}", path, exception.toString());
            return List.of();
        }
    }

    private void writeAddresses(List<String> lines) {
        try {
            // A power loss must not leave an empty file, because the seeds may be unreachable after it.
            JsonFiles.writeText(path, String.join("\n", lines) + "\n");
        } catch (IOException exception) {
            LOGGER.debug("Cannot write {}: {}", path, exception.toString());
        }
    }
}
