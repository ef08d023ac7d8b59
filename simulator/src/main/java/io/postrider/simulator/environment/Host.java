package io.postrider.simulator.environment;

import java.util.BitSet;

/** A machine: the unit of power loss, partitions and wall clock errors. */
public final class Host {
    final int index;
    final BitSet blockedDestinations = new BitSet();
    final BitSet rejectedDestinations = new BitSet();
    long wallClockOffsetMs;
    long pressureDelayNs;
    boolean powered = true;
    String region = "";

    long addedDiskLatencyMs;

    private final String name;

    Host(int index, String name) {
        this.index = index;
        this.name = name;
    }

    public int getIndex() {
        return index;
    }

    public String getName() {
        return name;
    }

    public String getRegion() {
        return region;
    }

    public void setRegion(String region) {
        this.region = region;
    }

    public void setWallClockOffsetMs(long offsetMs) {
        wallClockOffsetMs = offsetMs;
    }

    /** Sets what {@code EventLoop.getPressureDelayNs} returns on this host. */
    public void setPressureDelayMs(long delayMs) {
        pressureDelayNs = delayMs * Scheduler.NANOS_PER_MS;
    }

    /** Slows every later disk task by the same time. */
    public void setAddedDiskLatencyMs(long latencyMs) {
        addedDiskLatencyMs = latencyMs;
    }

    /** A host without power does not even refuse connections. */
    public void setPowered(boolean powered) {
        this.powered = powered;
    }

    /** Drops all frames from this host to {@code destination}, in that direction only. */
    public void blockFramesTo(Host destination) {
        blockedDestinations.set(destination.index);
    }

    /** Makes new connections to {@code destination} fail at once, as an ICMP error does. */
    public void rejectConnectionsTo(Host destination) {
        rejectedDestinations.set(destination.index);
    }
}
