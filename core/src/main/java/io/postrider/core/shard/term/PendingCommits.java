package io.postrider.core.shard.term;

import io.postrider.core.handler.Effect;
import io.postrider.core.heap.HeapBudget;
import io.postrider.core.mailbox.Group;
import io.postrider.core.shard.outbox.state.OutboxEntry;
import io.postrider.protocol.topology.Membership;
import java.util.ArrayDeque;
import java.util.List;

/** Counts the proposed commits that have not applied, because handlers can be much faster than the log. */
public final class PendingCommits {
    private final EntryBuffer entries;
    private final HeapBudget budget;
    private final ArrayDeque<Charge> charges = new ArrayDeque<>();
    private long pendingBytes;
    private long growthBytes;
    private long nextGrowthBytes;

    private record Charge(long entryCount, Group group, long byteCount, long effectBytes, long growthBytes) {}

    PendingCommits(EntryBuffer entries, HeapBudget budget) {
        this.entries = entries;
        this.budget = budget;
    }

    /** Returns whether the shard must start no batch. */
    public boolean isFull() {
        return pendingBytes > budget.getCommitWindowBytes();
    }

    /** Records the state that the next commit adds. */
    void addGrowth(long byteCount) {
        nextGrowthBytes += byteCount;
    }

    /** Returns what the leaders of the node's other replicas may be admitting at the same time, which no account shows yet. */
    long estimateConcurrentGrowthBytes() {
        return Math.min((Membership.REPLICA_COUNT - 1) * growthBytes, budget.getMaxConcurrentGrowthBytes());
    }

    /** Records the command that was proposed last. {@code byteCount} includes its {@code effects}. */
    public void addCommit(Group group, long byteCount, List<Effect> effects) {
        long effectBytes = 0;
        for (int index = 0; index < effects.size(); index++) {
            effectBytes += effects.get(index) instanceof Effect.Log ? 0 : OutboxEntry.measureEffect(effects.get(index));
        }
        Charge charge = new Charge(entries.getStartedEntryCount(), group, byteCount, effectBytes, nextGrowthBytes);
        nextGrowthBytes = 0;
        charges.add(charge);
        countCharge(charge, 1);
    }

    public void removeApplied() {
        while (!charges.isEmpty() && charges.getFirst().entryCount <= entries.getAppliedEntryCount()) {
            countCharge(charges.removeFirst(), -1);
        }
    }

    void removeAll() {
        charges.forEach(charge -> countCharge(charge, -1));
        charges.clear();
    }

    private void countCharge(Charge charge, int sign) {
        pendingBytes += sign * charge.byteCount;
        growthBytes += sign * charge.growthBytes;
        if (charge.effectBytes != 0) {
            charge.group.proposedEffectBytes += sign * charge.effectBytes;
            charge.group.mailbox.proposedEffectBytes += sign * charge.effectBytes;
        }
        if (charge.byteCount > budget.getLargeResultBytes()) {
            budget.largeResults.addUsedBytes(sign * charge.byteCount);
        }
    }
}
