package io.postrider.simulator.check;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.MailboxSizes;
import io.postrider.core.mailbox.Outbox;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.simulator.engine.SimulatedEngine;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.harness.ObservedReplica;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedNode;
import io.postrider.simulator.history.History;
import io.postrider.simulator.history.ShadowShard;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An idle cluster keeps nothing of finished moves, deleted mailboxes or removed replicas. */
final class LeakChecker extends Checker {
    /** A message store keeps the page that it appends to and the page that it compacts into. */
    private static final int OPEN_PAGE_COUNT = 2;

    LeakChecker(SimulatedCluster cluster, History history) {
        super(Property.LEAKS, cluster, history);
    }

    @Override
    @Nullable
    String findUnfinishedWork() {
        boolean hasMailboxes = false;
        for (ShadowShard shadow : history.getShadows()) {
            ShardState state = shadow.getState();
            hasMailboxes |= !state.getMailboxes().isEmpty();
            if (state.reservations.size() + state.departures.size() + state.deletions.size() + state.closures.size()
                    > 0) {
                return "shard " + state.shardId + " keeps the reservations " + state.reservations.keySet()
                        + ", departures " + state.departures.keySet() + ", deletions " + state.deletions.keySet()
                        + " and closures " + state.closures;
            }
            checkHeapAccount(state);
            long inboxBytes = state.getMailboxes().stream()
                    .mapToLong(mailbox -> mailbox.inbox.getByteCount())
                    .sum();
            require(
                    state.store.getLiveBytes() == inboxBytes,
                    () -> "shard " + state.shardId + " stores " + state.store.getLiveBytes() + " bytes for inboxes of "
                            + inboxBytes);
        }
        for (SimulatedNode node : cluster.getNodes()) {
            String leak = findRemovedReplica(node);
            leak = leak != null || hasMailboxes ? leak : findMailboxResource(node);
            if (leak != null) {
                return leak;
            }
        }
        return null;
    }

    private void checkHeapAccount(ShardState state) {
        for (Mailbox mailbox : state.getMailboxes()) {
            long byteCount = MailboxSizes.measureMailbox(mailbox);
            require(
                    mailbox.isResized || byteCount < mailbox.chargedHeapBytes + Outbox.MAX_UNCHARGED_BYTES,
                    () -> "'" + mailbox.name + "' has " + byteCount + " bytes, and a charge of "
                            + mailbox.chargedHeapBytes);
        }
        require(
                !state.getMailboxes().isEmpty() || state.heap.getBytes() == 0,
                () -> "shard " + state.shardId + " has no mailbox, and a charge of " + state.heap.getBytes());
    }

    private @Nullable String findRemovedReplica(SimulatedNode node) {
        for (ObservedReplica replica : List.copyOf(node.getReplicas())) {
            ObservedReplica leader = cluster.findLeader(replica.getShardId());
            if (leader == null
                    || leader.getReplica().getMembership().voters().stream()
                            .noneMatch(voter -> voter.id() == node.getInfo().id())) {
                return replica + " is not a voter: " + replica.getReplica().getStatus();
            }
        }
        return null;
    }

    private static @Nullable String findMailboxResource(SimulatedNode node) {
        long storeCount = node.getReplicas().stream()
                .filter(replica -> ShardIds.isDataShard(replica.getShardId()))
                .count();
        if (node.getPages().getAllocatedCount() > OPEN_PAGE_COUNT * storeCount) {
            return node + " has " + node.getPages().getAllocatedCount() + " pages for " + storeCount + " empty shards";
        }
        long chargedBytes = node.getPages().getHeapBudget().getStateBytes();
        if (chargedBytes
                != node.getReplicas().stream()
                        .mapToLong(ObservedReplica::getStateBytes)
                        .sum()) {
            return node + " has a heap charge of " + chargedBytes + " bytes, which its replicas do not account for";
        }
        if (node.getDisks().stream()
                .anyMatch(disk -> disk.getOpenFileCount() > disk.listFiles().size())) {
            return node + " has more open handles than files";
        }
        if (node.getEngines().stream()
                        .mapToInt(SimulatedEngine::getOpenWorkerCount)
                        .sum()
                > storeCount) {
            return node + " has more handler workers than shards";
        }
        int slotCount = node.getEngines().stream()
                .mapToInt(SimulatedEngine::countLoadedSlots)
                .sum();
        return slotCount == 0 ? null : node + " has " + slotCount + " live briefcases without a mailbox";
    }
}
