package io.postrider.bench.mailbox;

import io.postrider.bench.load.Gate;
import io.postrider.client.PostriderClient;
import java.nio.file.Path;

/**
 * The surroundings of one process's share of a workload.
 *
 * @param client serves control operations and subscriptions; each sender thread connects its own
 */
public record LoadContext(Path clusterFile, PostriderClient client, int threadCount, long seed, Gate gate) {}
