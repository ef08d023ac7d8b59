package io.postrider.replication.host;

import io.postrider.protocol.cluster.StateDigest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A replica's recent state digests. It compares them with the leader's, and a recovery with those of the other replicas. */
final class DigestHistory {
    /** Four sweep periods of a data shard. */
    private static final int MAX_DIGEST_COUNT = 64;

    private final ArrayDeque<StateDigest> digests = new ArrayDeque<>();

    /** Kept apart, because a replica that catches up may apply many more entries before it stops. */
    private @Nullable StateDigest disputed;

    /** One entry can hash a bucket twice. Only its last digest counts, because the first would contradict it. */
    void addDigest(StateDigest digest) {
        digests.removeIf(digest::isComparableTo);
        if (digests.size() == MAX_DIGEST_COUNT) {
            digests.removeLast();
        }
        digests.addFirst(digest);
    }

    @Nullable
    StateDigest findLatest(int bucket) {
        return digests.stream()
                .filter(digest -> digest.bucket() == bucket)
                .findFirst()
                .orElse(null);
    }

    /** Returns false if this replica has computed another hash in place of {@code expected}. */
    boolean verifyDigest(StateDigest expected) {
        for (StateDigest own : digests) {
            if (own.contradicts(expected)) {
                if (disputed == null) {
                    disputed = new StateDigest(own.entryIndex(), own.bucket(), own.hash(), own.recoveryCount(), true);
                }
                return false;
            }
        }
        return true;
    }

    List<StateDigest> listDigests() {
        List<StateDigest> result = new ArrayList<>(digests);
        if (disputed != null) {
            result.add(disputed);
        }
        return result;
    }

    void clear() {
        digests.clear();
        disputed = null;
    }
}
