package io.postrider.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** What the replicas of one shard have applied. It fails as soon as two of them disagree. */
final class LogHistory {
    private final Map<Long, Long> digestsByIndex = new HashMap<>();
    private final Set<Long> termsWithLeader = new HashSet<>();
    private long highestIndex;

    long getHighestIndex() {
        return highestIndex;
    }

    int getElectionCount() {
        return termsWithLeader.size();
    }

    void recordState(long index, long digest) {
        if (digestsByIndex.computeIfAbsent(index, _ -> digest) != digest) {
            throw new AssertionError("two replicas differ at index " + index);
        }
        highestIndex = Math.max(highestIndex, index);
    }

    void recordLeader(long term) {
        assertThat(termsWithLeader.add(term)).as("term %d has one leader", term).isTrue();
    }

    /** Forgets what a forced recovery may lose. */
    void discardAfter(long index) {
        digestsByIndex.keySet().removeIf(key -> key > index);
        termsWithLeader.clear();
        highestIndex = Math.min(highestIndex, index);
    }
}
