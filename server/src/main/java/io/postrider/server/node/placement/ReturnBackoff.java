package io.postrider.server.node.placement;

import io.postrider.protocol.runtime.EventLoop;
import io.postrider.server.node.support.Stopwatch;
import org.jspecify.annotations.Nullable;

/** Counts how often a shard's preferred node has recently lost the leadership. Every replica counts, since any may succeed it. */
public final class ReturnBackoff {
    private static final int INITIAL_DELAY_MS = 4000;
    private static final int MAX_FAILURE_COUNT = 6;
    /** A saturated machine seems fit as soon as it stops leading, and each return to it delays outputs for seconds. */
    private static final int SATURATION_DELAY_MS = 32_000;

    /** Each such period as the leader cancels one failure. */
    private static final int STABLE_PERIOD_MS = 60_000;

    private static final int RESIGNATION_TIMEOUT_MS = 5000;

    private final EventLoop loop;
    private final Stopwatch leadershipAge;

    private @Nullable Stopwatch slowLeaderAge;
    private long preferredId;
    private long failureCount;
    private boolean isPreferredLeading;
    private boolean wasSlow;

    public ReturnBackoff(EventLoop loop) {
        this.loop = loop;
        leadershipAge = new Stopwatch(loop);
    }

    /** A leader that resigns now is not trusted even once, because its successor needs some seconds to measure its delay. */
    public void observeSlowLeader() {
        slowLeaderAge = new Stopwatch(loop);
    }

    public void observeLeader(long leaderId, long currentPreferredId) {
        if (preferredId != currentPreferredId) {
            preferredId = currentPreferredId;
            failureCount = 0;
            wasSlow = false;
            isPreferredLeading = false;
        }
        if (leaderId == preferredId && !isPreferredLeading) {
            leadershipAge.restart();
        } else if (leaderId != preferredId && isPreferredLeading) {
            wasSlow = slowLeaderAge != null && slowLeaderAge.getElapsedMs() < RESIGNATION_TIMEOUT_MS;
            failureCount = Math.clamp(
                    failureCount + 1 - leadershipAge.getElapsedMs() / STABLE_PERIOD_MS,
                    wasSlow ? 2 : 1,
                    MAX_FAILURE_COUNT);
        }
        isPreferredLeading = leaderId == preferredId;
    }

    /** Returns the delay for a shard whose load may be why the preferred node was slow. */
    long getBusyShardDelayMs() {
        return Math.max(getDelayMs(), wasSlow ? SATURATION_DELAY_MS : 0);
    }

    /** Returns how long the preferred node must follow without a fault before it leads again. */
    long getDelayMs() {
        return failureCount < 2 ? 0 : (long) INITIAL_DELAY_MS << (failureCount - 2);
    }
}
