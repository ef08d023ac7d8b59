package io.postrider.server.node.config;

import io.postrider.protocol.cluster.ShardLoad;

/**
 * The recent CPU load of a node's machine, in percent.
 *
 * @param busyPercent from all programs
 * @param foreignPercent the part that is known to come from other processes than the node and its workers
 * @param stealPercent the part in which the host of a virtual machine ran others
 * @param coreCount the cores on which the node may run, or 0 if that is unknown
 * @param hasLocalClients whether a client on the machine is connected to the node
 * @param isSaturated whether the latest sample reached {@link #SATURATED_PERCENT}
 */
public record MachineLoad(
        int busyPercent,
        int foreignPercent,
        int stealPercent,
        int coreCount,
        boolean hasLocalClients,
        boolean isSaturated) {
    /** From this load, a machine delays its messages by hundreds of milliseconds. */
    public static final int SATURATED_PERCENT = 85;

    public static final MachineLoad IDLE = new MachineLoad(0, 0);

    public MachineLoad(int busyPercent, int foreignPercent) {
        this(busyPercent, foreignPercent, 0, 0, false, false);
    }

    /**
     * Returns the load that others see. Saturation shows here one sample before it restarts the means, so nodes that share cores
     * see each other busy before one of them gives work away.
     */
    public int getReportedPercent() {
        return isSaturated ? Math.max(busyPercent, SATURATED_PERCENT) : busyPercent;
    }

    /** Returns the duration of work, which is 100 unless the host takes CPU time. */
    public int estimateSlowdownPercent() {
        return (int) (100 * ShardLoad.estimateSlowdown(busyPercent, stealPercent));
    }

    public MachineLoad withMachine(int newCoreCount, boolean hasClients) {
        return new MachineLoad(busyPercent, foreignPercent, stealPercent, newCoreCount, hasClients, isSaturated);
    }
}
