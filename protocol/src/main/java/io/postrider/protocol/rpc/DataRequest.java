package io.postrider.protocol.rpc;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardLoad;
import io.postrider.protocol.codec.Field;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.history.BulkScan;
import io.postrider.protocol.history.HistoryScan;
import io.postrider.protocol.history.HistoryTrim;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.LimitsRevision;
import io.postrider.protocol.model.MailboxParams;
import io.postrider.protocol.model.RebalancingPolicy;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.runtime.DeviceToken;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Requests to a data shard. */
public sealed interface DataRequest extends Request {
    /**
     * Messages for any number of channels and mailboxes, answered with {@code Appended} after they apply. An overloaded
     * leader delays the answer, so a sender must bound its unanswered bytes per shard.
     *
     * @param runs consecutive runs in the {@link MessageRun} layout
     * @param waitMicros how long the sender has held the oldest of the messages
     * @param isUrgent whether the messages are repeated, flushed or the remainder of a split batch, and so must not wait for those of other senders
     * @param connectingShardIds the announced destinations of moves to which the sender has no connection yet
     * @param registrations the channels that have had no acknowledgement yet, whose owners may not know their clients
     * @param sentAfter a time on the leader's clock before which this request was not created, if that is known
     * @param clientTime null unless the messages have stamps
     * @param gatewayWaitMs for messages without stamps, how long one may have waited for their gateway or in it
     */
    @Tag(1)
    record Append(
            Slice runs,
            long waitMicros,
            boolean isUrgent,
            List<Integer> connectingShardIds,
            List<Registration> registrations,
            DataResponse.@Nullable LeaderTime sentAfter,
            @Nullable ClientTime clientTime,
            long gatewayWaitMs)
            implements DataRequest {}

    /** A linearizable read, answered with the {@code FoundNames} that the shard serves. It replaces an unreachable directory. */
    @Tag(245)
    record FindNames(List<String> names) implements DataRequest {}

    /** Names the client that answers for {@code channels}. */
    record Registration(ClientId client, List<ChannelKey> channels) {}

    /** Answers earlier queries, and waits for {@code PromiseQueries}. It also shows that the client is alive. */
    @Tag(30)
    record PollQueries(long clientKey, List<PromiseAnswer> answers) implements DataRequest {
        public static final int HOLD_MS = 1000;
    }

    /** A promise for each channel of a query, and the time that a batch to the asking shard would have. */
    record PromiseAnswer(long queryId, List<ChannelPromise> promises, ClientTime time) {}

    /** The client will send nothing more. Answered with {@code Done}. */
    @Tag(31)
    record CloseClient(long clientKey) implements DataRequest {}

    /** Nodes only. Asks a client that polls this shard on behalf of {@code shardId}, and is answered with {@code ClientAnswer}. */
    @Tag(32)
    record QueryClient(long clientKey, int shardId, List<ChannelKey> channels, boolean needsRelayedPromises)
            implements DataRequest {}

    /**
     * One operation on many mailboxes, answered with {@code Executed}. The leader holds the answer for a short time
     * while an item waits, and then reports that item as {@code Pending}.
     */
    @Tag(2)
    record Execute(List<OperationGroup> groups) implements DataRequest {}

    /**
     * Asks for a subscription's messages from {@code fromOffset}, or from its cursor if that is higher. It is answered with a stream of
     * {@code Page} responses, which a failure or {@code NotHere} can end.
     *
     * @param owner the reader on whose behalf a node asks, or empty
     * @param creditBytes the size of the records after which the stream ends. Its last message may exceed it.
     * @param holdMs how long the leader waits for the first message. It waits {@link #HOLD_MS} for each later one.
     * @param durationMs the time after which the next page ends the stream; 0 asks for a single page
     */
    @Tag(170)
    record Fetch(
            long mailboxId,
            String subscription,
            String owner,
            long fromOffset,
            int creditBytes,
            int holdMs,
            int durationMs)
            implements DataRequest {
        public static final int HOLD_MS = 250;
        public static final int LONG_HOLD_MS = 2000;
    }

    /**
     * Reads an exclusive subscription in all mailboxes of the shard that match {@code patterns}. Answered with {@code Leased}.
     *
     * @param receipt that of the last response which the reader has kept, or 0. After any other, the leader starts again at the cursors.
     * @param maxBytes one message may exceed it
     * @param token that of the device for which a node reads, or null
     * @param needsAdmission whether the reader's opening has left out mailboxes, so that the leader must ask their controllers
     * @param skippedNames the mailboxes that it leaves to other readers
     */
    @Tag(172)
    record PollLeases(
            String subscription,
            long readerId,
            List<String> patterns,
            long receipt,
            Kind kind,
            int maxBytes,
            @Nullable DeviceToken token,
            boolean needsAdmission,
            List<String> skippedNames)
            implements DataRequest {
        public static final int HOLD_MS = 1000;

        public enum Kind {
            /** Waits up to {@link #HOLD_MS} for messages. */
            FETCH,
            /** Shows that the reader is alive. The response has the receipt of the last pages, unless one of their leases has ended. */
            RENEW,
            /** Gets the receipt of the last pages, once the leader has sent all that it has. */
            PROBE,
            /** Ends the reader's leases. */
            RELEASE
        }
    }

    /** Answered with {@code Reported}. */
    @Tag(3)
    record GetReport() implements DataRequest {}

    /**
     * Nodes only. Creates the mailboxes whose ids exceed all that this directory shard installed here before. The
     * request must therefore list, in id order, a prefix of the directory shard's unconfirmed creations for this shard.
     */
    @Tag(4)
    record Install(int directoryShardId, List<Installation> installations) implements DataRequest {}

    /**
     * Nodes only. Step 2 of a move, answered with {@code Reserved} or a refusal.
     *
     * @param samples runs that warm the groups' code; empty unless the mailbox is busy
     * @param destinations some of the mailboxes to which the groups send, where the source believes them to be
     * @param costPercent the part of a core that the mailbox takes at the source
     * @param isUrgent whether the source already refuses the mailbox's messages, so that the response awaits no preparation
     * @param heapBytes the heap that each replica needs for the mailbox
     */
    @Tag(5)
    record Reserve(
            long mailboxId,
            long moveId,
            String name,
            int sourceShardId,
            NodeInfo sourceNode,
            List<GroupSpec> groups,
            @Nullable String controller,
            List<RunSample> samples,
            List<DirectoryRequest.NamedLocation> destinations,
            int costPercent,
            boolean isUrgent,
            long heapBytes)
            implements DataRequest {
        Reserve withGroups(List<GroupSpec> newGroups) {
            return new Reserve(
                    mailboxId,
                    moveId,
                    name,
                    sourceShardId,
                    sourceNode,
                    newGroups,
                    controller,
                    samples,
                    destinations,
                    costPercent,
                    isUrgent,
                    heapBytes);
        }
    }

    /**
     * Nodes only. Steps 3 and 5 of a move, answered with {@code Copied}. Chunk 0 of a higher {@code streamId} restarts
     * the copy, and the last chunk is sent only after the mailbox has departed.
     *
     * @param codes the code that the headers in {@code parts} omit
     * @param mayUseReserve whether a full disk accepts it, because the source can no longer abort
     * @param hasDeparted whether a full disk accepts it while half of its reserve remains
     * @param limits those of the source, in the last chunk
     * @param heapBytes replaces that of {@link Reserve}. The destination can refuse it only before the departure.
     */
    @Tag(6)
    record CopyChunk(
            long mailboxId,
            long reservationId,
            long streamId,
            int chunkIndex,
            boolean last,
            Slice parts,
            List<GroupCode> codes,
            boolean mayUseReserve,
            boolean hasDeparted,
            @Field(9) @Nullable LimitsRevision limits,
            @Field(10) long heapBytes)
            implements DataRequest {
        CopyChunk withCodes(List<GroupCode> newCodes) {
            return new CopyChunk(
                    mailboxId,
                    reservationId,
                    streamId,
                    chunkIndex,
                    last,
                    parts,
                    newCodes,
                    mayUseReserve,
                    hasDeparted,
                    limits,
                    heapBytes);
        }
    }

    /** Nodes only. Asks the source whether a reservation can still be used; answered with {@code MoveState}. */
    @Tag(7)
    record QueryMove(long mailboxId, long moveId, long reservationId) implements DataRequest {}

    /**
     * Nodes only. Answered with {@code MailboxPresence}.
     *
     * @param messageEndOffset the reader offset after the last message of the caller's copy, or 0
     */
    @Tag(8)
    record QueryMailbox(long mailboxId, long messageEndOffset) implements DataRequest {
        public QueryMailbox(long mailboxId) {
            this(mailboxId, 0);
        }
    }

    /**
     * Gives the directory the locations of the shard's mailboxes, and is then answered with {@code Done}.
     *
     * @param resolvesConflicts whether to also discard or restore the mailboxes that the directory does not list here. Set it
     *     only after every data shard has answered without it.
     * @param leaderlessIds the shards that must not be awaited
     */
    @Tag(9)
    record Reconcile(boolean resolvesConflicts, List<Integer> leaderlessIds) implements DataRequest {}

    /** Leaves each mailbox one owner after the return of a shard that missed a reconciliation. Answered with {@code Done}. */
    @Tag(139)
    record CompareCopies(int returnedShardId) implements DataRequest {}

    /** Sends the shard's mailboxes to the directory in {@code RestoreNames}, and is then answered with {@code Done}. */
    @Tag(10)
    record ReclaimNames(List<Integer> leaderlessIds) implements DataRequest {}

    /** Ends the suspension that follows a forced recovery. Answered with {@code Done} once the shard's departures have arrived. */
    @Tag(133)
    record ResumeShard() implements DataRequest {}

    /**
     * Nodes only. Grants a reservation again if a forced recovery has lost it. Answered with {@code Done}.
     *
     * @param epoch that of the departed mailbox
     */
    @Tag(134)
    record RestoreReservation(
            long mailboxId, long moveId, String name, int sourceShardId, long reservationId, long epoch)
            implements DataRequest {}

    /** Nodes only. Answered with {@code Gains}: the best moves of the shard's mailboxes, except for {@code excludedNames}. */
    @Tag(12)
    record FindGains(RebalancingPolicy policy, List<String> liveSites, List<String> excludedNames, int maxCount)
            implements DataRequest {}

    /** Nodes only. Starts moves of up to {@code maxCount} mailboxes that match {@code patterns}. Answered with {@code Shared}. */
    @Tag(115)
    record ShareMailboxes(List<String> patterns, ShardLoad destination, int maxCount) implements DataRequest {}

    /** Nodes only. Answered with {@code Done} if the leader has heap for new mailboxes. */
    @Tag(11)
    record CheckHeapSpace(long byteCount) implements DataRequest {}

    /** Nodes only. Reads the events that a mailbox has left in this shard's archive. Answered with {@code Scanned}. */
    @Tag(220)
    record ScanHistory(HistoryScan scan) implements DataRequest {}

    /** Nodes only. Answered with {@code Done} once the trims have applied. */
    @Tag(221)
    record TrimHistory(List<HistoryTrim> trims) implements DataRequest {}

    /** Nodes only. Like {@link ScanHistory} for replays. Answered with {@code BulkScanned}. */
    @Tag(226)
    record ScanHistoryInBulk(BulkScan scan) implements DataRequest {}

    /** Items that share an operation, which is then encoded once. */
    record OperationGroup(Operation operation, List<Item> items) {}

    /**
     * One mailbox of an {@link OperationGroup}.
     *
     * @param resumeToken 0 at first, and afterwards the token of the latest {@code Pending} result, on any shard
     */
    record Item(long mailboxId, RequestId requestId, long resumeToken) {}

    /** {@code specHash} identifies the groups and the controller, or is 0 if it is unknown. */
    record Installation(
            List<NamedId> mailboxes,
            List<GroupSpec> groups,
            @Nullable String controller,
            long specHash,
            @Field(4) List<GlobSubscription.Admitted> subscriptions) {
        public Installation(List<NamedId> mailboxes, List<GroupSpec> groups, @Nullable String controller) {
            this(mailboxes, groups, controller, 0, List.of());
        }
    }

    /** The components after {@code mailboxId} are those of {@link DirectoryRequest.NewMailbox}. */
    record NamedId(
            String name,
            long mailboxId,
            long doubtMs,
            @Field(3) boolean isRelocatable,
            @Field(4) @Nullable MailboxParams params,
            @Field(10) @Nullable Retention retention) {
        public NamedId(String name, long mailboxId) {
            this(name, mailboxId, 0, false, null, null);
        }
    }
}
