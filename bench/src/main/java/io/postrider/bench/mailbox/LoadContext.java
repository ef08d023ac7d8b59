package io.postrider.bench.mailbox;

import io.postrider.bench.load.Gate;
import io.postrider.client.PostriderClient;
import java.nio.file.Path;
import java.util.List;

/**
 * The surroundings of one process's share of a workload.
 *
 * @param client serves control operations and subscriptions; each sender thread connects its own
 * @param senderFiles the cluster files that the sender threads use in turn
 */
public record LoadContext(
        Path clusterFile, PostriderClient client, int threadCount, long seed, Gate gate, List<Path> senderFiles) {
    public LoadContext(Path clusterFile, PostriderClient client, int threadCount, long seed, Gate gate) {
        this(clusterFile, client, threadCount, seed, gate, List.of(clusterFile));
    }

    /** Makes the thread count a multiple of the files. With one file per location, each thread then serves one location. */
    public LoadContext withSenderFiles(List<Path> files) {
        return new LoadContext(
                clusterFile, client, Math.ceilDiv(threadCount, files.size()) * files.size(), seed, gate, files);
    }
}
