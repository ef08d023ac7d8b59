package io.postrider.server.node.leader;

import io.postrider.protocol.runtime.EventLoop;
import io.postrider.server.node.config.LeaderSettings;
import io.postrider.server.node.support.Stopwatch;
import org.jspecify.annotations.Nullable;

/**
 * Counts a shard's recent failures, which are resignations and changes to a more distant leader, and derives how long a voter
 * must rank higher before a transfer. Every replica counts, since any may lead next.
 */
final class Hysteresis {
    /** A successor needs some seconds to measure the delay of the leader that has resigned. */
    private static final int RESIGNATION_FAILURE_COUNT = 2;

    /** A saturated machine seems healthy as soon as it stops leading, and each return to it delays outputs for seconds. */
    private static final int SATURATION_FAILURE_COUNT = 5;

    private static final int MAX_FAILURE_COUNT = 6;
    private static final int RESIGNATION_TIMEOUT_MS = 5000;

    private final EventLoop loop;
    private final LeaderSettings settings;
    private final Stopwatch leaderAge;

    private @Nullable Stopwatch announcementAge;
    private long preferredId;
    private long leaderId;
    private Locality leaderLocality = Locality.ELSEWHERE;
    private long failureCount;
    private boolean followsResignation;

    Hysteresis(EventLoop loop, LeaderSettings settings) {
        this.loop = loop;
        this.settings = settings;
        leaderAge = new Stopwatch(loop);
    }

    /** The leader is looking for a successor because of its delay. */
    void expectResignation() {
        announcementAge = new Stopwatch(loop);
    }

    void observeLeader(long currentLeaderId, Locality locality, long currentPreferredId) {
        if (preferredId != currentPreferredId) {
            preferredId = currentPreferredId;
            failureCount = 0;
            followsResignation = false;
        } else if (leaderId != currentLeaderId) {
            followsResignation = announcementAge != null && announcementAge.getElapsedMs() < RESIGNATION_TIMEOUT_MS;
            failureCount = countRecentFailures();
            if (followsResignation || locality.compareTo(leaderLocality) > 0) {
                failureCount = Math.clamp(
                        failureCount + 1, followsResignation ? RESIGNATION_FAILURE_COUNT : 1, MAX_FAILURE_COUNT);
            }
        }
        if (leaderId != currentLeaderId) {
            leaderId = currentLeaderId;
            leaderAge.restart();
        }
        leaderLocality = locality;
    }

    /** With {@code isShardBusy}, the shard's own load may have caused a resignation. */
    long getHoldMs(boolean isShardBusy) {
        long count = countRecentFailures();
        if (isShardBusy && followsResignation) {
            count = Math.max(count, SATURATION_FAILURE_COUNT);
        }
        return count < RESIGNATION_FAILURE_COUNT
                ? 0
                : (long) settings.initialHoldMs() << (count - RESIGNATION_FAILURE_COUNT);
    }

    /** Only the preferred node's own terms show that it has become stable. */
    private long countRecentFailures() {
        return leaderLocality == Locality.PREFERRED
                ? Math.max(0, failureCount - leaderAge.getElapsedMs() / settings.stablePeriodMs())
                : failureCount;
    }
}
