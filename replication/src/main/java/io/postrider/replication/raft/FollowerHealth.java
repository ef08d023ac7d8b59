package io.postrider.replication.raft;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.log.HeapUsage;
import io.postrider.replication.api.ReplicaStatus;
import io.postrider.replication.wire.Message;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What a leader knows about the condition of another member. */
public final class FollowerHealth {
    private static final int RECENT_TICK_COUNT = 3;
    private static final int MAX_COLLECTION_TICKS = 50;
    private static final int MAX_TIMED_SEND_COUNT = 1024;

    private final ReplicaContext context;
    private final NodeInfo node;
    private final long[] recentCommitIndexes = new long[RECENT_TICK_COUNT];
    private final BaseRoundTrips baseRoundTrips;
    private final DelayWindow delays = new DelayWindow();
    private final ArrayDeque<Send> unacknowledgedSends = new ArrayDeque<>();

    private Message.@Nullable Health reported;
    private long responseNanos;
    private long requestNanos;
    private long progressNanos;
    private boolean isResponseDue;
    private boolean isPaused;
    private int silentTickCount;
    private int roundTripMs;
    private long matchIndex;

    private record Send(long lastIndex, long timeNanos) {}

    FollowerHealth(ReplicaContext context, NodeInfo node, BaseRoundTrips baseRoundTrips) {
        this.baseRoundTrips = baseRoundTrips;
        this.context = context;
        this.node = node;
        responseNanos = context.getLoop().getNanoTime();
        Arrays.fill(recentCommitIndexes, context.log().getCommitIndex());
    }

    public NodeInfo getNode() {
        return node;
    }

    /** Returns the last entry that is durable on the member. */
    public long getMatchIndex() {
        return matchIndex;
    }

    /** Returns the last entry that is both durable and applied on the member. */
    public long getAppliedIndex() {
        return reported == null ? 0 : Math.min(matchIndex, reported.appliedIndex());
    }

    int getCpuPercent() {
        return reported == null ? 0 : reported.cpuPercent();
    }

    /** A member that rejects entries has none to store. */
    void onEntriesRejected() {
        progressNanos = context.getLoop().getNanoTime();
    }

    void setMatchIndex(long index) {
        if (index != matchIndex) {
            progressNanos = context.getLoop().getNanoTime();
        }
        matchIndex = index;
        while (!unacknowledgedSends.isEmpty() && unacknowledgedSends.getFirst().lastIndex() <= index) {
            unacknowledgedSends.removeFirst();
        }
    }

    void onEntriesSent(long lastIndex) {
        if (unacknowledgedSends.size() < MAX_TIMED_SEND_COUNT) {
            unacknowledgedSends.add(new Send(lastIndex, context.getLoop().getNanoTime()));
        }
    }

    /** Silence is a failure and not a delay, so it does not count against a member that returns. */
    public void sampleDelay() {
        delays.addSample(isResponsive() ? getUnacknowledgedAgeMs() : 0);
    }

    /** Returns the age of the oldest unacknowledged entry less the base round trip, or 0. */
    long getUnacknowledgedAgeMs() {
        Send oldest = unacknowledgedSends.peekFirst();
        return oldest == null
                ? 0
                : TimeUnit.NANOSECONDS.toMillis(context.getLoop().getNanoTime() - oldest.timeNanos())
                        - getBaseRoundTripMs();
    }

    int getBaseRoundTripMs() {
        return baseRoundTrips.getRoundTripMs(node.id());
    }

    void setReported(Message.Health health) {
        reported = health;
    }

    void setSilenceStart(long timeNanos) {
        responseNanos = timeNanos;
    }

    void onResponseRequested() {
        if (!isResponseDue) {
            isResponseDue = true;
            requestNanos = context.getLoop().getNanoTime();
        }
    }

    public long getOverdueMs() {
        return isResponseDue
                ? Math.max(
                        0,
                        TimeUnit.NANOSECONDS.toMillis(context.getLoop().getNanoTime() - requestNanos)
                                - getBaseRoundTripMs())
                : 0;
    }

    void onResponse() {
        isResponseDue = false;
        responseNanos = context.getLoop().getNanoTime();
        silentTickCount = 0;
    }

    void addRoundTripSample(long roundTripSampleMs) {
        baseRoundTrips.addSample(node.id(), roundTripSampleMs);
        roundTripMs =
                Math.clamp(roundTripSampleMs, roundTripMs, context.getSettings().electionTimeoutMs());
    }

    void onTick() {
        silentTickCount++;
        roundTripMs = roundTripMs * 7 / 8;
        System.arraycopy(recentCommitIndexes, 1, recentCommitIndexes, 0, RECENT_TICK_COUNT - 1);
        recentCommitIndexes[RECENT_TICK_COUNT - 1] = context.log().getCommitIndex();
    }

    /** Returns a decaying maximum, which includes the queueing and pauses of overloaded machines. */
    int getRoundTripMs() {
        return roundTripMs;
    }

    boolean isSilentFor(int timeoutCount) {
        return silentTickCount > timeoutCount * context.getTimeoutTicks(roundTripMs);
    }

    public boolean isResponsive() {
        return reported != null && !isSilentFor(1);
    }

    public boolean isVoter() {
        return Memberships.isVoter(context.log().getEffectiveMembership(), node.id());
    }

    /** Goes by the member's last report, because its directory may have moved since it joined the shard. */
    public boolean isInLeaderDomain() {
        NodeInfo leader = context.environment().node();
        return isInDomain(leader.machine(), leader.site());
    }

    private boolean isInDomain(String machine, String site) {
        return reported != null
                && context.getFailureDomain().isShared(reported.machine(), reported.site(), machine, site);
    }

    private boolean isColocated(List<FollowerHealth> voters) {
        return isInLeaderDomain()
                || voters.stream()
                        .takeWhile(voter -> voter != this)
                        .anyMatch(voter ->
                                voter.reported != null && isInDomain(voter.reported.machine(), voter.reported.site()));
    }

    public boolean isDiskFull() {
        return reported != null && reported.isDiskFull();
    }

    /** The report outlasts the silence of the long collections that a full heap causes. */
    public HeapUsage getHeapUsage() {
        return reported != null && silentTickCount < MAX_COLLECTION_TICKS ? reported.heapUsage() : HeapUsage.UNLIMITED;
    }

    public boolean isReserveLow() {
        return reported != null && reported.snapshotSpaceBytes() != null;
    }

    /** Returns whether the leader withholds entries, because they would use up the member's reserve. */
    public boolean isPaused() {
        return isPaused;
    }

    void setPaused(boolean isPaused) {
        this.isPaused = isPaused;
    }

    boolean hasSpaceFor(long byteCount) {
        Long spaceBytes = reported == null ? null : reported.snapshotSpaceBytes();
        return spaceBytes == null || byteCount <= spaceBytes;
    }

    /** Returns whether the member can take the place of a paused one in a quorum. */
    boolean canStoreEntries() {
        return isResponsive()
                && !isReserveLow()
                && !isInLeaderDomain()
                && getStallMs() < context.getSettings().electionTimeoutMs();
    }

    public boolean isCaughtUp() {
        return reported != null
                && isResponsive()
                && !reported.isRecovering()
                && matchIndex >= Math.max(1, recentCommitIndexes[0])
                && reported.appliedIndex() >= recentCommitIndexes[0];
    }

    /** Unlike {@link #isCaughtUp}, it does not depend on how long reports take to reach this leader. */
    public boolean hasAllCommittedEntries() {
        return reported != null
                && isResponsive()
                && !reported.isRecovering()
                && matchIndex >= context.log().getCommitIndex();
    }

    private long getStallMs() {
        Send oldest = unacknowledgedSends.peekFirst();
        long nowNanos = context.getLoop().getNanoTime();
        return oldest == null || isDiskFull()
                ? 0
                : TimeUnit.NANOSECONDS.toMillis(Math.min(nowNanos - oldest.timeNanos(), nowNanos - progressNanos));
    }

    /** {@code voters} are the responsive voters other than the leader. */
    public ReplicaStatus.Follower getStatus(List<FollowerHealth> voters) {
        long silenceMs = TimeUnit.NANOSECONDS.toMillis(context.getLoop().getNanoTime() - responseNanos);

        return new ReplicaStatus.Follower(
                node,
                isVoter(),
                silenceMs,
                getStallMs(),
                getBaseRoundTripMs(),
                delays.getDelay(),
                isCaughtUp(),
                getCpuPercent(),
                isColocated(voters));
    }
}
