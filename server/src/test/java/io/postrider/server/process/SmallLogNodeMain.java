package io.postrider.server.process;

import io.postrider.replication.api.ReplicationSettings;
import io.postrider.server.node.config.NodeSettings;

/** A node with small segments and early snapshots, whose data directory is small enough to commit. */
public final class SmallLogNodeMain {
    private SmallLogNodeMain() {}

    public static void main(String[] arguments) throws InterruptedException {
        NodeSettings defaults = NodeSettings.DEFAULT;
        ReplicationSettings replication = new ReplicationSettings(
                4096, 128 << 10, 256 << 10, 64 << 10, 1 << 20, 512 << 10, 8 << 20, 1 << 20, 300, 1200);
        NodeMain.runNode(
                arguments[0],
                new NodeSettings(defaults.shard(), replication, defaults.repairDelayMs(), defaults.warmUpMs()));
    }
}
