package io.postrider.routing.placement;

import io.postrider.protocol.cluster.ShardLoad;

/** A shard's last reported load, and what one caller has assigned to it since. */
public final class ShardUsage {
    /** A mailbox without traffic counts as 10 messages/s, so that 5,000 fill a shard. */
    private static final double NOMINAL_MAILBOX_PERCENT = PlacementRule.MAX_BUSY_PERCENT / 5000.0;

    private ShardLoad load;
    private long assignmentCount;
    private int addedMailboxCount;
    private double addedPercent;
    private boolean isOpened;

    public ShardUsage(ShardLoad load) {
        this.load = load;
    }

    public ShardLoad getLoad() {
        return load;
    }

    public int getShardId() {
        return load.shardId();
    }

    public int getMailboxCount() {
        return load.mailboxCount() + addedMailboxCount;
    }

    long getAssignmentCount() {
        return assignmentCount;
    }

    void replaceLoad(ShardLoad sample) {
        load = sample;
        addedMailboxCount = 0;
        addedPercent = 0;
        isOpened = false;
    }

    /** Returns the expected load of the leader's machine with another mailbox that takes {@code costPercent} of a core. */
    public double predictPercent(double costPercent) {
        double openingPercent = load.isActive() || isOpened ? 0 : PlacementRule.ACTIVE_SHARD_PERCENT;
        return Math.max(
                getNominalPercent(), load.cpuPercent() + addedPercent + load.scaleCost(costPercent + openingPercent));
    }

    /** The load of an inactive shard's machine, such as that of a node's start, says little about the time of the first message. */
    double predictPercentAfterCreation() {
        return load.isActive() ? predictPercent(0) : getNominalPercent();
    }

    public void addMailbox(double costPercent) {
        assignmentCount++;
        addedMailboxCount++;
        if (costPercent > 0) {
            addedPercent += load.scaleCost(
                    costPercent + (load.isActive() || isOpened ? 0 : PlacementRule.ACTIVE_SHARD_PERCENT));
            isOpened = true;
        }
    }

    private double getNominalPercent() {
        return (getMailboxCount() + 1) * NOMINAL_MAILBOX_PERCENT;
    }
}
