package io.postrider.script.remote;

/** Gives the tests of other packages access to {@link WorkerMemoryGuard}. */
public final class MemoryShortage {
    private MemoryShortage() {}

    /** Acts as if a machine with 8 GiB had no memory left. */
    public static void reportShortage() {
        WorkerMemoryGuard.checkSpace(new MemorySpace(8L << 30, 0));
    }

    public static boolean isLarge(ProcessHandle process) {
        return MemorySpace.readResidentBytes(process.pid()) > 512 << 20;
    }
}
