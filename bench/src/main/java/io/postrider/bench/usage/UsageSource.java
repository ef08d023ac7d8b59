package io.postrider.bench.usage;

import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The recorded usage of a cluster's machines. */
public interface UsageSource {
    Set<String> listMachines();

    /** Completes with an empty usage if the machine does not answer. */
    CompletableFuture<Usage> fetchUsage(String machine, Period period);
}
