package io.postrider.core.directory;

import io.postrider.protocol.model.Glob;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DirectoryRequest.NamedLocation;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.topology.TopologySource;
import io.postrider.routing.ClusterAccess;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** For one term of a directory leader, asks the data shards for the mailbox of each name, one page at a time. */
final class LostNameScan {
    private final ClusterAccess cluster;
    private final TopologySource topology;
    private final DirectoryState state;
    private final BiConsumer<DirectoryCommand, Runnable> proposer;
    private final Set<Consumer<Response>> responders = new LinkedHashSet<>();
    private final List<Cancellable> queries = new ArrayList<>();
    private final List<NamedLocation> lostEntries = new ArrayList<>();
    private Set<Integer> skippedShardIds = Set.of();
    private int pendingQueryCount;

    LostNameScan(
            ClusterAccess cluster,
            TopologySource topology,
            DirectoryState state,
            BiConsumer<DirectoryCommand, Runnable> proposer) {
        this.cluster = cluster;
        this.topology = topology;
        this.state = state;
        this.proposer = proposer;
    }

    /** A request that arrives during a scan shares it. The scan restarts if it may be waiting for one of {@code shardIdsToSkip}. */
    void scanNames(List<Integer> shardIdsToSkip, Consumer<Response> responder) {
        if (responders.add(responder) && (responders.size() == 1 || !skippedShardIds.containsAll(shardIdsToSkip))) {
            stop();
            lostEntries.clear();
            skippedShardIds = new HashSet<>(shardIdsToSkip);
            queryPage("");
        }
    }

    void stop() {
        queries.forEach(Cancellable::cancel);
    }

    /** A mailbox that has moved or was deleted is absent too, but only once its name no longer has the queried location. */
    private void queryPage(String afterName) {
        DirectoryResponse.Names page = state.getNames().listNames(new Glob("*"), afterName);
        queries.clear();
        pendingQueryCount = 1;
        for (NamedLocation entry : page.entries()) {
            if (state.isInstalled(entry.location())
                    && !skippedShardIds.contains(entry.location().shardId())
                    && topology.getSnapshot().getShard(entry.location().shardId()) != null) {
                pendingQueryCount++;
                queries.add(cluster.callShard(
                        entry.location().shardId(),
                        new DataRequest.QueryMailbox(entry.location().mailboxId()),
                        response -> {
                            if (response instanceof DataResponse.MailboxPresence answer
                                    && answer.presence() == DataResponse.Presence.ABSENT) {
                                lostEntries.add(entry);
                            }
                            finishQuery(page);
                        }));
            }
        }
        finishQuery(page);
    }

    private void finishQuery(DirectoryResponse.Names page) {
        if (--pendingQueryCount > 0) {
            return;
        }
        String afterName = page.nextAfterName();
        if (afterName != null) {
            queryPage(afterName);
            return;
        }
        List<Consumer<Response>> answered = List.copyOf(responders);
        proposer.accept(
                new DirectoryCommand.RecordLostNames(List.copyOf(lostEntries)),
                () -> answered.forEach(responder -> responder.accept(Response.DONE)));
        responders.clear();
        lostEntries.clear();
    }
}
