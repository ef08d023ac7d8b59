package io.postrider.server.node.config;

/**
 * The CPU load of a node's machine from all programs, in percent.
 *
 * @param meanPercent of the last seconds
 * @param latestPercent of the last second
 * @param stealPercent the part of {@link #getReportedPercent} in which the host of a virtual machine ran others
 * @param coreCount the cores on which the node may run, or 0 if that is unknown
 * @param hasLocalClients whether a client on the machine is connected to the node
 */
public record MachineLoad(
        int meanPercent, int latestPercent, int stealPercent, int coreCount, boolean hasLocalClients) {
    public static final MachineLoad IDLE = new MachineLoad(0);

    public MachineLoad(int steadyPercent) {
        this(steadyPercent, steadyPercent, 0, 0, false);
    }

    /** Returns the load that others see. A rise shows at once, and a fall gradually. */
    public int getReportedPercent() {
        return Math.max(meanPercent, latestPercent);
    }

    public MachineLoad withMachine(int newCoreCount, boolean hasClients) {
        return new MachineLoad(meanPercent, latestPercent, stealPercent, newCoreCount, hasClients);
    }
}
