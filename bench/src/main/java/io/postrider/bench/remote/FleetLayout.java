package io.postrider.bench.remote;

/** Divides machines among sites in consecutive blocks. The first machine of each site also runs its devices. */
public record FleetLayout(int machineCount, int siteCount) {
    public int getSiteIndex(int machineIndex) {
        return (int) ((long) machineIndex * siteCount / machineCount);
    }

    public boolean hasDevices(int machineIndex) {
        return machineIndex == 0 || getSiteIndex(machineIndex - 1) != getSiteIndex(machineIndex);
    }
}
