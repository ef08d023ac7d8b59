package io.postrider.routing.admin;

import io.postrider.protocol.cluster.StateDigest;
import io.postrider.routing.admin.StatusBuilder.LocatedReplica;
import java.util.List;

/** Decides from their state digests which replicas of a diverged shard a forced recovery may keep. */
final class StateMajority {
    private StateMajority() {}

    /** Returns the replicas that a majority of {@code replicas} confirms and never contradicts. There may be none. */
    static List<LocatedReplica> selectReplicas(List<LocatedReplica> replicas) {
        List<StateDigest> digests = replicas.stream()
                .flatMap(replica -> replica.report().digests().stream())
                .toList();
        List<StateDigest> disputed = digests.stream()
                .filter(digest -> digest.isDisputed() || digests.stream().anyMatch(digest::contradicts))
                .toList();
        if (disputed.isEmpty()) {
            return replicas;
        }
        // A replica may have stopped before the later ones, so a digest without a majority decides nothing.
        List<StateDigest> confirmed = disputed.stream()
                .filter(digest -> replicas.stream()
                                .filter(replica -> hasDigest(replica, digest))
                                .count()
                        > replicas.size() / 2)
                .toList();
        return replicas.stream()
                .filter(replica -> confirmed.stream().anyMatch(digest -> hasDigest(replica, digest))
                        && replica.report().digests().stream()
                                .noneMatch(own -> confirmed.stream().anyMatch(own::contradicts)))
                .toList();
    }

    private static boolean hasDigest(LocatedReplica replica, StateDigest digest) {
        return replica.report().digests().stream()
                .anyMatch(own -> own.isComparableTo(digest) && own.hash() == digest.hash());
    }
}
