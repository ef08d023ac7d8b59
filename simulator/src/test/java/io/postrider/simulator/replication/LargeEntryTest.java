package io.postrider.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.replication.api.ReplicationSettings;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Proposals that become several entries. The first node leads. */
class LargeEntryTest {
    @Test
    void followerWithoutHeapSpaceStoresALargeEntryAndAppliesItLater() {
        ReplicaCluster cluster = new ReplicaCluster(1, 1, ReplicationSettings.TINY);
        cluster.waitForConvergence();
        List<DigestStateMachine> replicas = cluster.nodes.subList(0, 3).stream()
                .map(node -> node.shards.get(0))
                .toList();
        replicas.forEach(replica -> replica.hasHeapSpace = false);
        DigestStateMachine follower = replicas.get(1);
        long earlierIndex = follower.getAppliedIndex();
        AtomicBoolean isApplied = new AtomicBoolean();

        cluster.proposeEntry(0, 20_000, () -> isApplied.set(true));
        cluster.scheduler.runFor(1000);

        assertThat(isApplied).isTrue();
        assertThat(follower.getAppliedIndex()).isEqualTo(earlierIndex);

        replicas.forEach(replica -> replica.hasHeapSpace = true);
        cluster.waitForConvergence();

        assertThat(follower.getRestoreCount()).isZero();
        assertThat(follower.reservedBytes).isZero();
    }
}
