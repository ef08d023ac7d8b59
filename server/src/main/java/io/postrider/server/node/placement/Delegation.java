package io.postrider.server.node.placement;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.topology.ShardPlan;
import io.postrider.replication.api.Replica;
import io.postrider.replication.api.ReplicaStatus.Follower;
import io.postrider.server.node.config.MachineLoad;
import io.postrider.server.node.support.Stopwatch;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Decides, on a data shard's preferred node, when another machine of its site should lead because other programs fill this one.
 * A follower costs a fraction of a leader. See journal/delegation.md.
 */
public final class Delegation {
    /** Above this load, threads often wait for each other. */
    private static final int MIN_BUSY_PERCENT = 70;

    /** If the node causes most of the load, a delegate would only be overloaded in its place. */
    private static final int MIN_FOREIGN_PERCENT = 45;

    /** Far enough below {@link #MIN_FOREIGN_PERCENT}, which includes kernel threads that work for the leader. */
    private static final int RETURN_PERCENT = 30;

    private static final int MIN_GAIN_PERCENT = 10;

    /** Each change of leader delays the shard's messages. */
    private static final int MIN_DELEGATION_INTERVAL_MS = 60_000;

    private final LoopContext loop;
    private final Replica replica;
    private @Nullable Stopwatch delegationAge;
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
        int busyPercent = getLoad().busyPercent();
        NodeInfo leader = replica.getLeader();
        // After the delegate has failed, a voter at another site may lead.
        isDelegated &= !isClaimed
                && (leader == null || isAtOwnSite(leader))
                && busyPercent >= RETURN_PERCENT
                && leaderPercent <= busyPercent + leaderCostPercent + MIN_GAIN_PERCENT;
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
                        && follower.cpuPercent() + MIN_GAIN_PERCENT <= getLoad().foreignPercent())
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
        MachineLoad load = getLoad();
        leaderCostPercent = load.busyPercent() - load.foreignPercent();
        delegationAge = new Stopwatch(loop.getRouter().getLoop());
        isDelegated = true;
        return true;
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

    private boolean isAtOwnSite(NodeInfo node) {
        return node.site().equals(loop.getConfig().node().site());
    }

    private MachineLoad getLoad() {
        return loop.getConfig().load().get();
    }
}
