package io.postrider.server.node.placement;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.topology.ShardPlan;
import io.postrider.replication.api.Replica;
import io.postrider.replication.api.ReplicaStatus;
import io.postrider.replication.api.ReplicaStatus.Follower;
import io.postrider.server.node.config.MachineLoad;
import io.postrider.server.node.support.Stopwatch;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Decides, on a data shard's preferred node, when another machine of its site should lead because other programs fill this one.
 * On a leader at another site, it finds such a machine while the preferred node is down.
 * A follower costs a fraction of a leader. See journal/design/delegation.md.
 */
public final class Delegation {
    /** Above this load, batches grow. Delegating earlier would take the headroom that hot mailboxes need. */
    private static final int MIN_BUSY_PERCENT = 75;

    /** If the node causes most of the load, a delegate would only be overloaded in its place. */
    private static final int MIN_FOREIGN_PERCENT = 45;

    /** Keeps small changes of the loads from moving the leadership back and forth. */
    private static final int RETURN_MARGIN_PERCENT = 5;

    /** Each change of leader delays the shard's messages. */
    private static final int MIN_DELEGATION_INTERVAL_MS = 60_000;

    /** A substitute that keeps resigning must not keep pausing the shard. */
    private static final int MIN_SUBSTITUTION_INTERVAL_MS = 600_000;

    private final LoopContext loop;
    private final Replica replica;
    private @Nullable Stopwatch delegationAge;
    private @Nullable Stopwatch substitutionAge;
    private boolean isDelegated;
    private boolean isClaimed;
    private int leaderCostPercent;

    public Delegation(LoopContext loop, Replica replica) {
        this.loop = loop;
        this.replica = replica;
    }

    /** A caller has placed mailboxes on this machine by its name, so they stay here for the life of the process. */
    public void claimLeadership() {
        isClaimed = true;
    }

    /** Returns whether the delegate, whose machine has a load of {@code leaderPercent}, should keep the leadership. */
    public boolean declinesLeadership(int leaderPercent) {
        int expectedPercent = getLoad().busyPercent() + leaderCostPercent;
        NodeInfo leader = replica.getLeader();
        // After the delegate has failed, a voter at another site may lead.
        isDelegated &= !isClaimed
                && (leader == null || isAtOwnSite(leader))
                && expectedPercent + RETURN_MARGIN_PERCENT >= Math.max(MIN_BUSY_PERCENT, leaderPercent);
        return isDelegated;
    }

    /** Requires leadership. Returns the voter that should take it over, if any. */
    @Nullable
    NodeInfo findDelegate(ShardPlan plan) {
        if (!needsDelegate(plan)) {
            return null;
        }
        return replica.getStatus().followers().stream()
                .filter(follower -> follower.isCaughtUp()
                        && follower.cpuPercent() + estimateLeaderCostPercent()
                                < getLoad().busyPercent())
                .sorted(Comparator.comparingInt(Follower::cpuPercent))
                .map(follower -> loop.getAddresses().resolveNode(follower.node()))
                .filter(node -> isAtOwnSite(node) && !node.isSecondary())
                .findFirst()
                .orElse(null);
    }

    /** Returns whether the transfer is still useful, and if so records its start. */
    boolean tryStartDelegation(ShardPlan plan) {
        if (!needsDelegate(plan)) {
            return false;
        }
        leaderCostPercent = estimateLeaderCostPercent();
        delegationAge = new Stopwatch(loop.getRouter().getLoop());
        isDelegated = true;
        return true;
    }

    /** Requires leadership. Returns the voter that would bring the shard back to the site of its silent preferred node, if any. */
    @Nullable
    Follower findSubstitute(ShardPlan plan, ReplicaStatus status) {
        NodeInfo preferred = status.followers().stream()
                .filter(follower -> follower.node().id() == plan.getDesiredLeaderId() && isSilent(follower))
                .map(follower -> loop.getAddresses().resolveNode(follower.node()))
                .findAny()
                .orElse(null);
        if (preferred == null
                || isAtOwnSite(preferred)
                || !ShardIds.isDataShard(replica.getShardId())
                || (substitutionAge != null && substitutionAge.getElapsedMs() < MIN_SUBSTITUTION_INTERVAL_MS)) {
            return null;
        }
        return status.followers().stream()
                .filter(follower -> follower.isVoter() && !isSilent(follower))
                .filter(follower -> {
                    NodeInfo node = loop.getAddresses().resolveNode(follower.node());
                    return node.isIn(plan.desired()) && node.site().equals(preferred.site()) && !node.isSecondary();
                })
                .findFirst()
                .orElse(null);
    }

    void recordSubstitution() {
        substitutionAge = new Stopwatch(loop.getRouter().getLoop());
    }

    private static boolean isSilent(Follower follower) {
        return follower.silenceMs() >= ReplicaStatus.SILENCE_TIMEOUT_MS;
    }

    /** After any later term here, the next leader is no delegate. */
    public void endDelegation() {
        isDelegated = false;
    }

    private boolean needsDelegate(ShardPlan plan) {
        MachineLoad load = getLoad();
        return load.busyPercent() >= MIN_BUSY_PERCENT
                && load.foreignPercent() >= MIN_FOREIGN_PERCENT
                && !isClaimed
                && !loop.isStopping()
                && ShardIds.isDataShard(replica.getShardId())
                && !loop.getConfig().node().isSecondary()
                && plan.isReachedBy(
                        replica.getMembership(), loop.getConfig().node().id())
                && (delegationAge == null || delegationAge.getElapsedMs() >= MIN_DELEGATION_INTERVAL_MS);
    }

    /** The rest of the node's time is that of its followers. */
    private int estimateLeaderCostPercent() {
        MachineLoad load = getLoad();
        return (load.busyPercent() - load.foreignPercent()) * 2 / 3;
    }

    private boolean isAtOwnSite(NodeInfo node) {
        return node.site().equals(loop.getConfig().node().site());
    }

    private MachineLoad getLoad() {
        return loop.getConfig().load().get();
    }
}
