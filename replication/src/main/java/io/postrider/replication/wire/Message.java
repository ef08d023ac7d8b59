package io.postrider.replication.wire;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.log.HeapUsage;
import io.postrider.protocol.topology.Membership;
import io.postrider.replication.store.LogPosition;
import io.postrider.replication.store.SnapshotInfo;
import io.postrider.replication.store.TermStart;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the replicas of one shard say to each other. */
public sealed interface Message {
    /** A message of the consensus protocol. */
    sealed interface RaftMessage extends Message {
        long term();
    }

    /**
     * Precedes the entries of its envelope. Without entries it is a heartbeat, which is answered without an fsync.
     *
     * @param sequence the microseconds since the leader's election, made unique
     * @param replicatedIndex the last index that all members have
     * @param roundTripMs the leader's estimate, by twice which the follower extends its election timeout
     * @param isDeferrable marks an idle heartbeat, whose response may wait for the follower's own heartbeats
     * @param baseRoundTripMs the lowest round-trip time between the two nodes
     * @param idleDelayMs the time by which the leader lengthens its heartbeat period
     * @param previousDigest the digest of the leader's log at {@code previous}
     */
    @Tag(1)
    record Append(
            long term,
            long sequence,
            LogPosition previous,
            long commitIndex,
            long replicatedIndex,
            int roundTripMs,
            boolean isDeferrable,
            int baseRoundTripMs,
            int idleDelayMs,
            int previousDigest)
            implements RaftMessage {}

    /**
     * Answers the {@link Append} with {@code sequence} and, if accepted, all before it.
     *
     * @param index if accepted, the last durable entry that matches the leader's log; else where to try next
     */
    @Tag(2)
    record AppendResponse(long term, long sequence, boolean isAccepted, long index, Health health)
            implements RaftMessage {}

    /**
     * Asks for a vote. A pre-vote changes no state.
     *
     * @param nonce tells this candidacy from one in the same term that a rolled-back disk has forgotten
     */
    @Tag(3)
    record VoteRequest(long term, long nonce, boolean isPreVote, LogPosition last) implements RaftMessage {}

    @Tag(4)
    record VoteResponse(long term, long nonce, boolean isPreVote, boolean isGranted) implements RaftMessage {}

    /** Tells a follower whose log ends at {@code last} to start an election without a pre-vote. */
    @Tag(5)
    record TimeoutNow(long term, LogPosition last) implements RaftMessage {}

    /** Asks the leader for a heartbeat now, because a caller has had no response from it. */
    @Tag(20)
    record HeartbeatRequest(long term) implements RaftMessage {}

    /** Spreads a committed membership, which creates or deletes the receiver's replica, and asks for its state. */
    @Tag(6)
    record StateQuery(long nonce, Membership committed) implements Message {}

    /** {@code history} is present only for a removed member, which compares its entries before it deletes them. */
    @Tag(7)
    record StateResponse(
            long nonce,
            long term,
            LogPosition last,
            Membership committed,
            List<Membership> pending,
            @Nullable History history)
            implements Message {}

    /** The latest terms up to {@code commitIndex}. */
    record History(long commitIndex, List<TermStart> termStarts) {}

    /** Tells a follower that the entries it needs are gone, and what to download instead. */
    @Tag(8)
    record SnapshotOffer(SnapshotInfo snapshot, Membership committed) implements Message {}

    @Tag(9)
    record SnapshotRead(long fileId, long position, int length) implements Message {}

    /** Answers a {@link SnapshotRead}. {@code bytes} is empty if the file is no longer available. */
    @Tag(10)
    record SnapshotData(long fileId, long position, Slice bytes) implements Message {}

    /** Reports that a downloaded snapshot failed verification. */
    @Tag(11)
    record SnapshotDamaged(long fileId) implements Message {}

    /** Reports that two members have different histories, which stops the receiver too. */
    @Tag(12)
    record Diverged() implements Message {}

    /** Announces that the sender's process is about to end on its operator's request. */
    @Tag(21)
    record Stopping() implements Message {}

    /**
     * The condition of a follower.
     *
     * @param cpuPercent the load of its machine
     * @param machine where it runs now, which its membership may not show
     * @param site empty unless sites are the failure domains
     * @param snapshotSpaceBytes null unless half of the disk's reserve is used, and then the space that is left for snapshots
     */
    record Health(
            long appliedIndex,
            boolean isRecovering,
            boolean isDiskFull,
            int cpuPercent,
            String machine,
            String site,
            @Nullable Long snapshotSpaceBytes,
            HeapUsage heapUsage) {}
}
