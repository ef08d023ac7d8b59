package io.postrider.routing;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.CoalescedTask;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.topology.Topology;
import io.postrider.protocol.topology.TopologySnapshot;
import io.postrider.protocol.topology.TopologySource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Finds mailboxes at the caller's own sites while their directory shard is silent. A leader that serves a name has the directory's
 * mailbox for it, because the directory lists a mailbox before its installation and after its deletion. Only the directory can say that
 * a name does not exist. See journal/design/cut-off-sites.md.
 */
public final class SiteLookup {
    private static final int MAX_REQUEST_NAMES = 1000;
    private static final int CHECK_INTERVAL_MS = 250;
    private static final int ROUND_TIMEOUT_MS = 1000;
    private static final int MAX_ROUND_TIMEOUT_MS = 8000;

    /** In a site of hundreds of machines, all callers would otherwise connect to all shards whenever the directory stalls. */
    private static final int MAX_PROMPT_SHARD_COUNT = 64;

    private static final int DELAY_MS_PER_SHARD = 20;

    private final EventLoop loop;
    private final ShardCaller shards;
    private final TopologySource topology;
    private final Set<Search> queue = new LinkedHashSet<>();
    private final CoalescedTask flush;

    /** One lookup. */
    interface Search {
        String getName();

        /** Returns whether it is unfinished. */
        boolean isOpen();

        /** Returns whether the caller only verifies a location, usually because that is at an unreachable site. */
        boolean hasLocation();

        void onFound(MailboxLocation location);
    }

    public SiteLookup(EventLoop loop, ShardCaller shards, TopologySource topology) {
        this.loop = loop;
        this.shards = shards;
        this.topology = topology;
        flush = new CoalescedTask(loop::execute, this::flushQueue);
    }

    void addSearch(Search search) {
        queue.add(search);
        flush.request();
    }

    private void flushQueue() {
        List<Search> searches = List.copyOf(queue);
        queue.clear();
        long delayMs = DELAY_MS_PER_SHARD * Math.max(0L, listShardIds().size() - MAX_PROMPT_SHARD_COUNT);
        for (int start = 0; start < searches.size(); start += MAX_REQUEST_NAMES) {
            List<Search> batch = searches.subList(start, Math.min(searches.size(), start + MAX_REQUEST_NAMES));
            loop.schedule(delayMs, TimeUnit.MILLISECONDS, new Batch(batch)::startRound);
        }
    }

    /** Searches that are sent together. A mailbox may be between two shards, and the caller may learn of further shards, so they repeat. */
    private final class Batch {
        private final Map<String, List<Search>> searchesByName = new LinkedHashMap<>();
        private final List<Cancellable> calls = new ArrayList<>();
        private long timeoutMs;
        private long roundStartMs;

        Batch(List<Search> searches) {
            timeoutMs = searches.stream().allMatch(Search::hasLocation) ? MAX_ROUND_TIMEOUT_MS : ROUND_TIMEOUT_MS;
            searches.forEach(search -> searchesByName
                    .computeIfAbsent(search.getName(), _ -> new ArrayList<>(1))
                    .add(search));
        }

        void startRound() {
            if (!removeFinishedSearches()) {
                return;
            }
            roundStartMs = loop.getMonotonicMs();
            Request request = new DataRequest.FindNames(List.copyOf(searchesByName.keySet()));
            listShardIds().forEach(shardId -> calls.add(shards.callShard(shardId, request, this::onResponse)));
            scheduleCheck();
        }

        private void onResponse(Response response) {
            if (response instanceof DataResponse.FoundNames found) {
                found.entries()
                        .forEach(entry -> searchesByName
                                .getOrDefault(entry.name(), List.of())
                                .forEach(search -> search.onFound(entry.location())));
            }
        }

        private void scheduleCheck() {
            loop.schedule(CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS, this::checkRound);
        }

        /** A call to an unreachable shard costs pings for as long as it is open. */
        private void checkRound() {
            boolean isOpen = removeFinishedSearches();
            if (isOpen && loop.getMonotonicMs() - roundStartMs < timeoutMs) {
                scheduleCheck();
                return;
            }
            calls.forEach(Cancellable::cancel);
            calls.clear();
            if (isOpen) {
                if (timeoutMs < MAX_ROUND_TIMEOUT_MS) {
                    topology.refreshLocally();
                }
                timeoutMs = Math.min(MAX_ROUND_TIMEOUT_MS, timeoutMs * 3 / 2);
                startRound();
            }
        }

        /** Returns whether any is left. */
        private boolean removeFinishedSearches() {
            searchesByName.values().removeIf(searches -> searches.stream().noneMatch(Search::isOpen));
            return !searchesByName.isEmpty();
        }
    }

    /** Returns the data shards that have a majority of their voters, or their preferred leader, at the caller's sites. */
    private List<Integer> listShardIds() {
        List<String> sites = topology.listLocalSites();
        TopologySnapshot snapshot = topology.getSnapshot();
        List<Integer> shardIds = new ArrayList<>();
        for (Topology.ShardEntry shard : snapshot.getShards()) {
            List<NodeInfo> voters = shard.membership().voters();
            List<NodeInfo> localVoters = voters.stream()
                    .filter(voter -> sites.contains(voter.site()))
                    .toList();
            if (ShardIds.isDataShard(shard.membership().shardId())
                    && (2 * localVoters.size() > voters.size()
                            || NodeInfo.listIds(localVoters).contains(shard.preferredLeaderId()))) {
                shardIds.add(shard.membership().shardId());
            }
        }
        return shardIds;
    }
}
