package io.postrider.core.catalog;

import io.postrider.core.policy.RequestValidator;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.BulkException;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.MailboxMove;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.cluster.ShardLoad;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MoveGain;
import io.postrider.protocol.model.RebalancingPolicy;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Refusals;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.routing.access.Router;
import io.postrider.routing.admin.ClusterAdmin;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Applies one rebalancing policy for one term of the catalog's leader. Each round collects the best moves of all data shards
 * and starts them at the policy's rate. A round without such moves levels the shards of each site. See journal/design/rebalancing.md.
 */
final class Rebalancer {
    private static final int MAX_PATTERN_COUNT = 100;
    private static final int MS_PER_MINUTE = 60_000;
    private static final int MIN_ROUND_INTERVAL_MS = 10_000;
    /** A round calls every node, so a large cluster has fewer. */
    private static final int ROUND_INTERVAL_MS_PER_NODE = 30;

    private static final int MAX_ROUND_MOVES = 5000;
    private static final int BATCH_INTERVAL_MS = 250;
    private static final int TIMEOUT_MS = 10_000;

    private final Router router;
    private final EventLoop loop;
    private final CatalogState state;
    private final RebalancingPolicy policy;
    private final ClusterClient client;
    private final MoveCooldowns cooldowns = new MoveCooldowns();
    private final List<Cancellable> steps = new ArrayList<>();
    private long moveCount;
    private long failureCount;
    private @Nullable String lastFailure;

    Rebalancer(Router router, CatalogState state, RebalancingPolicy policy) {
        this.router = router;
        this.state = state;
        this.policy = policy;
        loop = router.getLoop();
        client = new ClusterClient(router)
                .withOptions(CallOptions.DEFAULT.withAllowEmpty(true).withTimeoutMs(TIMEOUT_MS));
        scheduleStep(0, this::startRound);
    }

    /** Returns null for a valid {@code policy}. */
    static @Nullable Failure validatePolicy(RebalancingPolicy policy, RequestValidator validator) {
        int patternCount = policy.patterns().size();
        if (patternCount == 0 || patternCount > MAX_PATTERN_COUNT) {
            return new Failure(
                    ErrorCode.INVALID_ARGUMENT,
                    "selector has " + patternCount + " names or globs; expected 1 to " + MAX_PATTERN_COUNT);
        }
        if (policy.maxMovesPerMinute() < 1) {
            return new Failure(
                    ErrorCode.INVALID_ARGUMENT,
                    "maxMovesPerMinute is " + policy.maxMovesPerMinute() + "; the minimum is 1");
        }
        for (String pattern : policy.patterns()) {
            Failure failure = validator.validateName("mailbox", pattern);
            if (failure != null) {
                return failure;
            }
        }
        return Refusals.checkMinGain(policy.minGain());
    }

    ClusterResponse.Rebalancing getStatus() {
        return new ClusterResponse.Rebalancing(
                policy, state.getRebalancing().version(), moveCount, failureCount, lastFailure);
    }

    /** Moves that a shard has accepted still finish. */
    void cancelSteps() {
        steps.forEach(Cancellable::cancel);
        steps.clear();
    }

    private void startRound() {
        steps.add(new ClusterAdmin(router).listLiveSites(this::collectGains));
    }

    private void collectGains(Set<String> liveSites) {
        List<ShardRecord> shards = state.listDataShards().stream()
                .filter(ShardRecord::isInTopology)
                .toList();
        Request request = new DataRequest.FindGains(
                policy,
                List.copyOf(liveSites),
                cooldowns.listExcludedNames(loop.getNanoTime()),
                countMoves(getRoundIntervalMs()));
        List<MoveGain> gains = new ArrayList<>();
        SiteLeveling leveling = new SiteLeveling();
        int[] remainingCount = {shards.size()};
        scheduleStep(TIMEOUT_MS, () -> startMoves(gains, leveling));
        for (ShardRecord shard : shards) {
            steps.add(router.callShard(shard.shardId(), request, response -> {
                if (response instanceof DataResponse.Gains found) {
                    gains.addAll(found.gains());
                    addLoad(leveling, shard, found);
                }
                if (gains.size() > 2 * MAX_ROUND_MOVES) {
                    keepBest(gains);
                }
                if (--remainingCount[0] == 0) {
                    scheduleStep(0, () -> startMoves(gains, leveling));
                }
            }));
        }
    }

    /** Only a shard that its active primary owner leads stays at its site. */
    private void addLoad(SiteLeveling leveling, ShardRecord shard, DataResponse.Gains found) {
        NodeRecord owner = state.findNode(shard.goal().ownerId());
        ShardLoad load = found.load();
        if (load != null
                && owner != null
                && owner.isActive()
                && owner.getInfo().id() == found.leaderId()
                && !owner.getInfo().isSecondary()) {
            leveling.addShard(
                    new SiteLeveling.Scope(owner.getInfo().site(), ShardIds.isCrossSiteShard(shard.shardId())), load);
        }
    }

    private void levelSites(SiteLeveling leveling, int maxCount) {
        for (SiteLeveling.Transfer transfer : leveling.planTransfers(policy.minGain(), maxCount)) {
            Request request =
                    new DataRequest.ShareMailboxes(policy.patterns(), transfer.destination(), transfer.mailboxCount());
            steps.add(router.callShard(transfer.sourceShardId(), request, response -> {
                if (response instanceof DataResponse.Shared shared) {
                    moveCount += shared.startedCount();
                }
            }));
        }
    }

    private void keepBest(List<MoveGain> gains) {
        gains.sort(MoveGain.LARGEST_FIRST);
        gains.subList(Math.min(gains.size(), countMoves(getRoundIntervalMs())), gains.size())
                .clear();
    }

    private void startMoves(List<MoveGain> gains, SiteLeveling leveling) {
        keepBest(gains);
        boolean hasMore = gains.size() == countMoves(getRoundIntervalMs());
        gains.removeIf(gain -> !cooldowns.admitMove(gain.mailbox(), loop.getNanoTime()));
        if (gains.isEmpty() && !hasMore) {
            levelSites(leveling, countMoves(getRoundIntervalMs()));
        }
        moveBatch(gains, hasMore);
    }

    private void moveBatch(List<MoveGain> gains, boolean hasMore) {
        if (gains.isEmpty()) {
            scheduleStep(hasMore ? 0 : getRoundIntervalMs(), this::startRound);
            return;
        }
        int count = Math.min(gains.size(), countMoves(BATCH_INTERVAL_MS));
        long startNs = loop.getNanoTime();
        List<MailboxMove> moves = gains.subList(0, count).stream()
                .map(gain -> new MailboxMove(gain.mailbox(), Target.ofSite(gain.site())))
                .toList();
        moves.forEach(move -> cooldowns.startPeriod(move.name(), startNs));
        var call = client.moveMailboxes(moves);
        steps.add(() -> call.cancel(false));
        var _ = call.whenComplete((results, error) -> {
            if (!call.isCancelled()) {
                int succeededCount = error == null
                        ? results.size()
                        : error instanceof BulkException bulk
                                ? bulk.getPartialResults().size()
                                : 0;
                moveCount += succeededCount;
                if (error != null) {
                    failureCount += count - succeededCount;
                    lastFailure = error.getMessage();
                }
                long elapsedMs = TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - startNs);
                long intervalMs = Math.ceilDiv((long) count * MS_PER_MINUTE, policy.maxMovesPerMinute());
                scheduleStep(
                        Math.max(0, intervalMs - elapsedMs),
                        () -> moveBatch(gains.subList(count, gains.size()), hasMore));
            }
        });
    }

    private int countMoves(long durationMs) {
        return Math.clamp(policy.maxMovesPerMinute() * durationMs / MS_PER_MINUTE, 1, MAX_ROUND_MOVES);
    }

    private int getRoundIntervalMs() {
        return Math.max(
                MIN_ROUND_INTERVAL_MS,
                ROUND_INTERVAL_MS_PER_NODE * state.listNodes().size());
    }

    private void scheduleStep(long delayMs, Runnable step) {
        steps.add(loop.schedule(delayMs, TimeUnit.MILLISECONDS, () -> {
            cancelSteps();
            step.run();
        }));
    }
}
