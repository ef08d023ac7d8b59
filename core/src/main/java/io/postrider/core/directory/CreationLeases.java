package io.postrider.core.directory;

import io.postrider.protocol.model.Glob;
import io.postrider.protocol.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The names whose fences wait for a repeated creation, so that a loop of deletes cannot starve a distant caller. */
final class CreationLeases {
    private static final int MAX_COUNT = 4096;

    /** A slow caller cannot be told from one that has ended. */
    private static final long MAX_DURATION_MS = 30_000;

    private final EventLoop loop;
    private final SequencedMap<String, Lease> leasesByName = new LinkedHashMap<>();

    /** No fence after {@code deletionCount} has matched the name. */
    private record Lease(long expiresAtMs, long deletionCount) {}

    CreationLeases(EventLoop loop) {
        this.loop = loop;
    }

    void addLease(String name, long durationMs, long deletionCount) {
        leasesByName.putLast(
                name, new Lease(loop.getMonotonicMs() + Math.min(durationMs, MAX_DURATION_MS), deletionCount));
        if (leasesByName.size() > MAX_COUNT) {
            leasesByName.pollFirstEntry();
        }
    }

    void removeLease(String name) {
        leasesByName.remove(name);
    }

    boolean hasLease(String name) {
        return hasLeaseSince(name, Long.MAX_VALUE);
    }

    /** Returns whether the lease of {@code name} has blocked every fence after {@code deletionCount}. */
    boolean hasLeaseSince(String name, long deletionCount) {
        Lease lease = leasesByName.get(name);
        return lease != null && lease.deletionCount() <= deletionCount && loop.getMonotonicMs() < lease.expiresAtMs();
    }

    boolean hasMatchingLease(Glob glob) {
        long nowMs = loop.getMonotonicMs();
        leasesByName.values().removeIf(lease -> lease.expiresAtMs() <= nowMs);
        return leasesByName.keySet().stream().anyMatch(glob::matchesName);
    }
}
