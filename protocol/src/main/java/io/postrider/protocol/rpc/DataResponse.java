package io.postrider.protocol.rpc;

import io.postrider.protocol.cluster.ShardLoad;
import io.postrider.protocol.cluster.ShardReport;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.history.BulkScan;
import io.postrider.protocol.history.Excerpt;
import io.postrider.protocol.history.HistoryFileName;
import io.postrider.protocol.history.HistoryState;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.MoveGain;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers to {@link DataRequest}. */
public sealed interface DataResponse extends Response {
    @Tag(220)
    record Scanned(Excerpt excerpt) implements DataResponse {}

    @Tag(226)
    record BulkScanned(BulkScan.Result result) implements DataResponse {}

    @Tag(221)
    record HistoryFiles(List<ListedFile> files) implements DataResponse {}

    record ListedFile(HistoryFileName name, long byteCount) {}

    @Tag(223)
    record HistoryChecked(HistoryState state) implements DataResponse {}

    @Tag(222)
    record HistoryBytes(byte[] bytes) implements DataResponse {}

    /**
     * Every run that is not in {@code refusals} is saved in full, and had only new messages.
     *
     * @param destinationShardIds where mailboxes of the batch are about to move, so that the sender can connect early
     * @param wallOffsetMs the next {@link ClientTime#wallOffsetMs}
     */
    @Tag(11)
    record Appended(
            List<RunRefusal> refusals,
            List<Integer> destinationShardIds,
            @Nullable LeaderTime time,
            long wallOffsetMs) implements DataResponse {
        public Appended(List<RunRefusal> refusals, List<Integer> destinationShardIds) {
            this(refusals, destinationShardIds, null, 0);
        }

        public Appended(List<RunRefusal> refusals) {
            this(refusals, List.of());
        }
    }

    /** One result for each item, in the order of the request. */
    @Tag(12)
    record Executed(List<OperationResult> results) implements DataResponse {}

    /**
     * One response to a {@code Fetch}.
     *
     * @param fromOffset that of the request, or the {@code nextOffset} of the previous page
     * @param records for each message, its int64 offset and then its {@code EventRecord}. Offsets increase, with gaps.
     */
    @Tag(170)
    record Page(long fromOffset, long nextOffset, Slice records, Status status) implements DataResponse {
        /** Whether a page ends its stream. */
        public enum Status {
            PARTIAL,
            /** Further messages may be waiting. */
            LAST,
            /** The last page, without records. The mailbox had no further message at some time after the request. */
            EMPTY
        }

        /** Returns whether further responses to the same request follow {@code response}. */
        public static boolean isPartialPage(Response response) {
            return response instanceof Page page && page.isPartial();
        }

        public boolean isPartial() {
            return status == Status.PARTIAL;
        }
    }

    /**
     * Answers {@code PollLeases}.
     *
     * @param unopened matching mailboxes in which the reader has yet to open the subscription
     * @param hasAcknowledged whether one of the reader's leases was acknowledged since the last response, perhaps through another node
     * @param maxDestinationShardId the newest shard to which a mailbox has left, or 0
     */
    @Tag(173)
    record Leased(
            long receipt,
            List<LeasedPage> pages,
            List<DirectoryRequest.NamedLocation> unopened,
            boolean hasAcknowledged,
            int maxDestinationShardId)
            implements DataResponse {}

    /** {@code records} has the layout of a {@link Page}. */
    record LeasedPage(DirectoryRequest.NamedLocation mailbox, long leaseId, Slice records) {}

    /** Ends a {@code Fetch} whose mailbox this shard does not host. */
    @Tag(171)
    record NotHere(@Nullable MailboxLocation hint) implements DataResponse {}

    @Tag(13)
    record Reported(ShardReport report) implements DataResponse {}

    @Tag(14)
    record Reserved(long reservationId) implements DataResponse {}

    /** The index of the next chunk that the stream needs, or -1 if the reservation no longer exists. */
    @Tag(15)
    record Copied(int nextChunkIndex) implements DataResponse {}

    /** A forced recovery has lost the reservation of a chunk, so the mailbox has not arrived. */
    @Tag(131)
    record ReservationLost() implements DataResponse {}

    @Tag(16)
    record MoveState(boolean active) implements DataResponse {}

    /**
     * Answers a {@code QueryMailbox}.
     *
     * @param hasLeft whether the shard has a departure or a deletion of the mailbox
     * @param lacksMessage whether the shard has a copy that never accepted the last message of the caller's copy
     */
    @Tag(17)
    record MailboxPresence(Presence presence, boolean hasLeft, boolean lacksMessage) implements DataResponse {}

    @Tag(245)
    record FoundNames(List<DirectoryRequest.NamedLocation> entries) implements DataResponse {}

    /** {@code load} is null in the first second of the term of the node {@code leaderId}. */
    @Tag(18)
    record Gains(
            List<MoveGain> gains, long leaderId, @Nullable ShardLoad load) implements DataResponse {}

    @Tag(115)
    record Shared(int startedCount) implements DataResponse {}

    @Tag(30)
    record PromiseQueries(List<PromiseQuery> queries) implements DataResponse {}

    /** Asks for the promises of {@code channels}, and for that of the stream to {@code shardId}. */
    record PromiseQuery(long id, int shardId, List<ChannelKey> channels) {
        /** JSON carries smaller numbers exactly. */
        public static final long MAX_ID = 1L << 53;
    }

    /**
     * The content of a {@link DataRequest.PromiseAnswer}. {@code time} is null if the client has closed or timed out.
     *
     * @param absentMs a lower bound for the time since the last poll of a client that has timed out
     * @param relayedPromises the promises of other clients, if the query has asked for them
     */
    @Tag(31)
    record ClientAnswer(
            List<ChannelPromise> promises,
            @Nullable ClientTime time,
            boolean hasTimedOut,
            long absentMs,
            List<SharedPromise.Relayed> relayedPromises)
            implements DataResponse {}

    /** What a shard holds of a mailbox. */
    enum Presence {
        SERVED,
        /** A reservation, a departure or a deletion, each of which ends by itself. */
        TRANSIENT,
        ABSENT
    }

    /**
     * A run of which the mailbox did not accept every message.
     *
     * @param lastSequence the messages up to this number are saved; 0 says nothing
     * @param hint for {@code NOT_HERE}, where the mailbox went
     */
    record RunRefusal(
            int runIndex,
            Reason reason,
            long lastSequence,
            @Nullable MailboxLocation hint) {}

    /** Why a run was refused. */
    enum Reason {
        /** An earlier message is missing: send again from {@code lastSequence + 1}. */
        SEQUENCE_GAP,
        NOT_HERE,
        /** The mailbox is reserved here. A {@code Locate} operation is answered as soon as it arrives. */
        NOT_ARRIVED,
        /** The channel was closed, fenced or expired. */
        UNKNOWN_CHANNEL,
        /** The mailbox is being deleted and accepts no new message. */
        DELETING,
        BACKLOG_FULL,
        DISK_FULL,
        /** The mailbox accepts again after a few milliseconds. */
        THROTTLED,
        /** The run is saved, but the mailbox ignored its messages up to {@code lastSequence}, which it had before. */
        REPEATED
    }

    /** A reading of the shard's clock by the leader of {@code term}. */
    record LeaderTime(long term, long clockMs) {}
}
