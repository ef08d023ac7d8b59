package io.postrider.bench.usage;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The recorded usage of a cluster's machines. */
public interface UsageSource {
    Set<String> listMachines();

    /** Returns the machines of the site of {@code machine}, or nothing if that is unknown. */
    List<String> listSiteMachines(String machine);

    /** Completes with no lines if the machine does not answer. */
    CompletableFuture<List<LogLine>> fetchLog(String machine, Period period);

    /** Completes with an empty usage if the machine does not answer. */
    CompletableFuture<Usage> fetchUsage(String machine, Period period);
}
