package io.postrider.server.node.config;

/**
 * The recent CPU load of a node's machine, in percent.
 *
 * @param busyPercent from all programs
 * @param foreignPercent the part that is known to come from other processes than the node and its workers
 */
public record MachineLoad(int busyPercent, int foreignPercent) {
    public static final MachineLoad IDLE = new MachineLoad(0, 0);
}
