package io.postrider.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.replication.api.ReplicationSettings;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Proposals that become several entries. The first node leads. */
class LargeEntryTest {
    @Test
    void followerWithoutHeapSpaceStoresALargeEntryAndAppliesItLater() {
        ReplicaCluster cluster = new ReplicaCluster(1, 1, ReplicationSettings.TINY);
        cluster.waitForConvergence();
        cluster.nodes.forEach(node -> node.shards.get(0).hasHeapSpace = false);
        DigestStateMachine follower = cluster.nodes.get(1).shards.get(0);
        long earlierIndex = follower.getAppliedIndex();
        AtomicBoolean isApplied = new AtomicBoolean();

        cluster.proposeEntry(0, 20_000, () -> isApplied.set(true));
        cluster.scheduler.runFor(1000);

        assertThat(isApplied).isTrue();
        assertThat(follower.getAppliedIndex()).isEqualTo(earlierIndex);

        cluster.nodes.forEach(node -> node.shards.get(0).hasHeapSpace = true);
        cluster.waitForConvergence();

        assertThat(follower.getRestoreCount()).isZero();
        assertThat(follower.reservedBytes).isZero();
    }
}
