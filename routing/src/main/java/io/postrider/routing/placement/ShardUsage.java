package io.postrider.routing.placement;

import io.postrider.protocol.cluster.ShardLoad;

/** A shard's last reported load, and what one caller has assigned to it since. */
public final class ShardUsage {
    /** A mailbox without traffic counts as 10 messages/s until it is measured. */
    private static final double NOMINAL_MAILBOX_PERCENT =
            (double) PlacementRule.MAX_BUSY_PERCENT / PlacementRule.MAX_PACKED_MAILBOX_COUNT;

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

    /** Returns whether the shard has traffic, or will have with the assigned mailboxes. */
    public boolean isActive() {
        return load.isActive() || isOpened;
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

    /** Returns the expected load and penalty of the leader's machine with another mailbox that takes {@code costPercent} of a core. */
    public double predictPercent(double costPercent) {
        return load.cpuPercent()
                + PlacementRule.computePenaltyPercent(load)
                + addedPercent
                + estimateAddedPercent(costPercent);
    }

    /** Returns whether the mailboxes that were assigned since the report, with one of {@code costPercent}, add only noise to the load. */
    public boolean isAdditionNegligible(double costPercent) {
        return load.isActive()
                && load.cpuPercent() < PlacementRule.SATURATED_PERCENT
                && addedPercent
                                + load.scaleCost(costPercent)
                                + load.scaleCost(addedMailboxCount * NOMINAL_MAILBOX_PERCENT)
                        <= PlacementRule.MARGIN_PERCENT;
    }

    /** The load of an inactive shard's machine, such as that of a node's start, says little about the time of the first message. */
    double predictPercentAfterCreation() {
        return load.isActive() ? predictPercent(0) : load.scaleCost(getMailboxCount() * NOMINAL_MAILBOX_PERCENT);
    }

    /** Records a mailbox that takes {@code costPercent} of a core. */
    public void addMailbox(double costPercent) {
        addedMailboxCount++;
        if (costPercent > 0) {
            addedPercent += estimateAddedPercent(costPercent);
            isOpened = true;
        }
    }

    void addUnmeasuredMailbox() {
        assignmentCount++;
        addedMailboxCount++;
        addedPercent += load.scaleCost(NOMINAL_MAILBOX_PERCENT);
    }

    private double estimateAddedPercent(double costPercent) {
        double openingPercent = isActive() ? 0 : PlacementRule.ACTIVE_SHARD_PERCENT;
        return load.scaleCost(costPercent + openingPercent);
    }
}
