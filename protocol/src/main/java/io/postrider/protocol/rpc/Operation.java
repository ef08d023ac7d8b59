package io.postrider.protocol.rpc;

import io.postrider.protocol.cluster.ShardLoad;
import io.postrider.protocol.codec.Field;
import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.history.HistoryQuery;
import io.postrider.protocol.history.ReplayOptions;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.model.Webhook;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operation on one mailbox. The result is {@code Completed} unless another is named, or else {@code Pending},
 * {@code NotHere} or a {@code Failure}. Reads are linearizable.
 *
 * <p>An {@code owner} is the name of the principal for which the operation acts. The leader sets it, unless an operator has.
 */
public sealed interface Operation {

    /** An operation that needs a {@code RequestId}. All others take {@code RequestId.NONE}. */
    sealed interface Deduplicated extends Operation {}

    /** An operation that changes nothing. */
    sealed interface Read extends Operation {}

    /**
     * Returns {@code ChannelState}. Opening the same identity again returns the same channel.
     *
     * @param client the client that timers ask from now on, or null to leave that unchanged
     * @param replaced an abandoned channel of this instance. If it is still open, a new channel fences it.
     * @param forgedGenerations the generations of other owners that the directory has not allocated. The leader sets it, and
     *     it is null in logs before format 3.
     */
    @Tag(1)
    record OpenChannel(
            SenderIdentity sender,
            @Nullable ClientId client,
            @Nullable ChannelKey replaced,
            @Nullable List<Long> forgedGenerations)
            implements Operation {
        public OpenChannel(SenderIdentity sender) {
            this(sender, null);
        }

        public OpenChannel(SenderIdentity sender, @Nullable ClientId client) {
            this(sender, client, null, List.of());
        }
    }

    /**
     * Binds sequences of a channel to bodies before they are appended, and returns {@code Claimed}. It fails with
     * {@code SENDER_EXPIRED} unless the channel is the current one of {@code sender} and has saved all earlier sequences.
     *
     * @param hashes the int32 {@code MessageHash} of each body
     * @param itemEnds a {@code BitSet} of the indexes of the bodies with which an item ends. Each item can later be repeated alone.
     * @param firstSentAtMs the supplied time of the first body, which must not run backwards, or 0
     */
    @Tag(60)
    record ClaimSequences(
            SenderIdentity sender,
            int channelId,
            long firstSequence,
            byte[] hashes,
            byte[] itemEnds,
            @Field(5) long firstSentAtMs)
            implements Operation {
        public ClaimSequences(SenderIdentity sender, int channelId, long firstSequence, byte[] hashes) {
            this(sender, channelId, firstSequence, hashes, new byte[0], 0);
        }
    }

    /** Declares that the channel's further messages have supplied times of at least {@code untilMs}. */
    @Tag(241)
    record PromiseTime(int channelId, String owner, long untilMs, Kind kind) implements Operation {
        public enum Kind {
            /** The device was silent. */
            SILENT,
            /** The device could not send since the channel's last time, so timers do not count that interval. */
            BLOCKED,
            /** The channel closes, so timers stop waiting for it. */
            FINAL,
            /** The device cannot send from that time until its next message or later promise. Its timers stand still, and nothing waits for it. */
            SUSPENDED
        }

        public PromiseTime(int channelId, String owner, long untilMs) {
            this(channelId, owner, untilMs, Kind.SILENT);
        }
    }

    /** Makes timers await the named sender {@code successor}, with which a device of the channel continues from the stamp {@code stampMs}. */
    @Tag(242)
    record HandOver(
            int channelId,
            String owner,
            String successor,
            long stampMs,
            @Field(4) @Nullable BlockedTime block) implements Operation {}

    /** Ends a channel, or for a device's named sender only the wait of timers for it. A repeat can add blocked time, and so does a delay since {@code stampMs} unless that is 0. */
    @Tag(2)
    record CloseChannel(
            int channelId,
            String owner,
            @Field(2) @Nullable BlockedTime block,
            @Field(3) long stampMs) implements Operation {
        public CloseChannel(int channelId, String owner) {
            this(channelId, owner, null, 0);
        }

        public CloseChannel(int channelId) {
            this(channelId, "");
        }
    }

    /** Returns the {@code ChannelState} or {@code SavedDigest} of any generation of the sender, with zeros if there is none. */
    @Tag(3)
    record GetChannel(SenderIdentity sender, boolean returnsDigest) implements Read {
        public GetChannel(SenderIdentity sender) {
            this(sender, false);
        }
    }

    /** Returns {@code Located}, and waits for a mailbox that is about to arrive. */
    @Tag(4)
    record Locate() implements Read {}

    /** Returns the {@code Ticket} for a change whose arguments the caller has yet to determine. */
    @Tag(143)
    record GetTicket() implements Read {}

    /** Nodes only. Returns {@code Completed} unless the mailbox has applied {@code requestId} or a later request of its session. */
    @Tag(187)
    record CheckUnapplied(RequestId requestId) implements Read {}

    /** Nodes only. Returns {@code Counted}: the messages that the mailbox of {@code outbox} has sent on its other channels after {@code afterChannelId}. */
    @Tag(154)
    record CountOtherSends(SenderIdentity outbox, int afterChannelId) implements Read {}

    /** Nodes only. Says that a history which a forced recovery has lost may have had the channel's messages up to {@code lastSequence}, in another order if {@code isMixed}. */
    @Tag(155)
    record AnnounceRepeats(int channelId, long lastSequence, boolean isMixed) implements Operation {}

    /** Nodes only. Says that such a history may have had the control effect on the mailbox whose attempts end with {@code lastAttemptId}. */
    @Tag(156)
    record AnnounceRepeatedControl(RequestId lastAttemptId) implements Operation {}

    /** Unused. The schemas of the released formats list it. */
    @Tag(40)
    record AwaitForwarding(
            String destination,
            int maxUpstreamCount,
            int maxHubSourceCount,
            long maxIdleMinutes,
            long ageMs,
            boolean awaitsClients,
            long minSentMs)
            implements Read {}

    /** Returns once the mailbox has recorded that a timer with {@code timeoutMs} lies downstream. */
    @Tag(140)
    record AnnounceTimeout(long timeoutMs) implements Read {}

    /**
     * Nodes only. Returns {@code Promised}, or {@code Completed} if the mailbox no longer uses that channel to {@code destination}.
     *
     * @param targetMs the time, on the mailbox's clock, for which it should ask its own inputs
     * @param timeoutMs as in {@link AnnounceTimeout}
     */
    @Tag(190)
    record GetPromise(String destination, int channelId, long targetMs, long timeoutMs) implements Read {}

    /** Unused. The schemas of the released formats list it. */
    @Tag(141)
    record AdvanceWatermark(long timeMs, Uncertainty uncertainty) implements Read {}

    /** Returns {@code Described}. */
    @Tag(5)
    record Describe(boolean isDetailed) implements Read {}

    /** If the groups would miss retained messages that were discarded, it fails, or with {@code force} returns {@code Counted}. */
    @Tag(6)
    record AttachGroups(
            List<GroupSpec> groups,
            boolean force,
            @Field(2) @Nullable ReplayOptions replay) implements Deduplicated {
        public AttachGroups(List<GroupSpec> groups, boolean force) {
            this(groups, force, null);
        }

        public AttachGroups(List<GroupSpec> groups) {
            this(groups, false);
        }
    }

    /** A {@code replay} that skips offsets which are not retained returns {@code Counted}, here and in {@link AttachGroups}. */
    @Tag(7)
    record ReplaceGroup(
            GroupSpec group,
            boolean immediate,
            @Field(2) @Nullable ReplayOptions replay) implements Deduplicated {
        public ReplaceGroup(GroupSpec group, boolean immediate) {
            this(group, immediate, null);
        }
    }

    /** Returns {@code Detached}, or without {@code awaitResult} possibly {@code Completed} once it is accepted. */
    @Tag(8)
    record DetachGroup(String group, boolean force, boolean awaitResult) implements Deduplicated {}

    @Tag(9)
    record ResumeGroup(String group, boolean skip) implements Deduplicated {}

    /**
     * Returns {@code Located} once the mailbox serves on one of {@code acceptableShardIds}. If it is on none of them
     * when this move's turn comes, it moves to {@code destinationShardId}. A leader outside {@code target} removes its
     * own shard from the list. It may also prefer one of {@code candidates} for the mailbox's cost, and logs none of them.
     */
    @Tag(10)
    record Move(
            int destinationShardId,
            List<Integer> acceptableShardIds,
            Target target,
            @Field(3) List<ShardLoad> candidates)
            implements Deduplicated {
        public Move(int destinationShardId, List<Integer> acceptableShardIds) {
            this(destinationShardId, acceptableShardIds, Target.ANY, List.of());
        }

        public boolean acceptsShard(int shardId) {
            return destinationShardId == shardId || acceptableShardIds.contains(shardId);
        }
    }

    /**
     * With {@code awaitResult}, stays {@code Pending} until the name is free. It then returns {@code NotHere}, and the
     * directory no longer maps the name to this mailbox id.
     */
    @Tag(11)
    record Delete(boolean force, boolean awaitResult) implements Deduplicated {}

    @Tag(12)
    record SetController(@Nullable String source) implements Deduplicated {}

    /** Returns {@code BriefcaseValue}. */
    @Tag(13)
    record GetBriefcase(String group) implements Read {}

    /**
     * Returns {@code Handled} once every group is suspended or has committed what was accepted, and its effects are done.
     *
     * @param reportsPausedGroups whether a group that its dead letters pause is treated like a suspended one, instead of failing the wait
     */
    @Tag(14)
    record WaitUntilHandled(boolean reportsPausedGroups) implements Read {}

    /** Like {@link WaitUntilHandled}, for a sender that may await a reply. It reveals nothing, and returns {@code Completed}. */
    @Tag(240)
    record AwaitOutputs() implements Read {}

    /**
     * Like {@link WaitUntilHandled}, but fails like a delete on a suspended group or a dead letter, whose repair can cause sends.
     * The call yields {@code Completed} if another party deletes the mailbox meanwhile.
     *
     * @param previewsDetach whether to run each onDetach, roll it back, and report its targets
     */
    @Tag(150)
    record PrepareDeletion(boolean previewsDetach) implements Read {}

    /** Returns once the detaches that the outbox with {@code sessionId} has begun are finished, and fails if one cannot finish. */
    @Tag(153)
    record AwaitDetaches(long sessionId) implements Read {}

    /** Fails as a delete without force would, but ignores the unread messages from {@code endOffset} on. */
    @Tag(151)
    record CheckDeletion(long endOffset) implements Read {}

    /** Starts, renews or ends a delay of the mailbox's timers and clients, during which its destinations can be deleted. */
    @Tag(152)
    record PauseInputs(boolean isPaused) implements Operation {
        /** A leader ends a pause that was not renewed for this long, which is less than the default timeout of a send. */
        public static final long DURATION_MS = 45_000;
    }

    /**
     * Returns {@code Messages} without records, whose {@code nextOffset} is the durable cursor.
     *
     * @param temporary for {@code tail}: starts at the end, takes no retained messages, and expires when idle for minutes
     * @param reader if not empty, the name of the device token that may use the subscription from now on
     * @param startsAtOldest whether a temporary subscription starts at the oldest event that the mailbox still has
     * @param webhook operators only. It creates a sink, or changes the webhook of one.
     * @param isExclusive whether its readers need a lease. It must equal that of an existing subscription.
     * @param holderId if not 0, the gateway that holds the subscription from now on
     */
    @Tag(15)
    record OpenSubscription(
            String name,
            boolean temporary,
            String owner,
            String reader,
            boolean startsAtOldest,
            @Field(5) @Nullable Webhook webhook,
            @Field(6) boolean isExclusive,
            @Field(7) long holderId)
            implements Deduplicated {
        public OpenSubscription(
                String name,
                boolean temporary,
                String owner,
                String reader,
                boolean startsAtOldest,
                @Nullable Webhook webhook,
                boolean isExclusive) {
            this(name, temporary, owner, reader, startsAtOldest, webhook, isExclusive, 0);
        }

        public OpenSubscription(String name, boolean temporary, String owner, String reader, boolean startsAtOldest) {
            this(name, temporary, owner, reader, startsAtOldest, null, false);
        }

        public OpenSubscription(String name, boolean temporary, String owner, String reader) {
            this(name, temporary, owner, reader, false);
        }

        public OpenSubscription(String name, boolean temporary) {
            this(name, temporary, "", "");
        }
    }

    /** Unused. The schemas of the released formats list it. */
    @Tag(16)
    record Poll(String name, long fromOffset, int maxBytes, int longHoldMs, String owner) implements Read {}

    /** Cumulative and inclusive. {@code leaseId} is 0 unless the subscription is exclusive. */
    @Tag(17)
    record Acknowledge(
            String name,
            long offset,
            String owner,
            @Field(3) long leaseId) implements Operation {
        public Acknowledge(String name, long offset, String owner) {
            this(name, offset, owner, 0);
        }

        public Acknowledge(String name, long offset) {
            this(name, offset, "");
        }
    }

    /**
     * With {@code requiresSink}, it refuses a subscription that is not a sink. With {@code isExclusive}, it keeps one that is not exclusive.
     * With a {@code holderId} other than 0, it keeps one that another gateway holds.
     */
    @Tag(18)
    record DeleteSubscription(
            String name,
            String owner,
            @Field(2) boolean requiresSink,
            @Field(3) boolean isExclusive,
            @Field(4) long holderId)
            implements Deduplicated {
        public DeleteSubscription(String name, String owner, boolean requiresSink, boolean isExclusive) {
            this(name, owner, requiresSink, isExclusive, 0);
        }

        public DeleteSubscription(String name, String owner) {
            this(name, owner, false, false);
        }

        public DeleteSubscription(String name) {
            this(name, "");
        }
    }

    /** Returns {@code DeadLetters}: a page with ids above {@code afterId}, which is empty after the last. */
    @Tag(19)
    record ListDeadLetters(long afterId) implements Read {}

    /** Returns {@code Counted}. A null {@code selection} deletes all. */
    @Tag(20)
    record DeleteDeadLetters(@Nullable DeadLetterSelection selection) implements Deduplicated {}

    /**
     * Queues skipped messages for their own groups, and failed sends in the outbox. Returns {@code Counted}.
     *
     * @param selection null selects all
     * @param force whether to repeat a send that may have been accepted
     */
    @Tag(41)
    record ReplayDeadLetters(@Nullable DeadLetterSelection selection, boolean force) implements Deduplicated {}

    /** Like {@link ListDeadLetters}, for the events at which groups are suspended. The ids are those of the groups. */
    @Tag(42)
    record ListSuspensions(long afterId) implements Read {}

    /** Like {@link ReplaceGroup} with the group's own code, but does not migrate the briefcase. */
    @Tag(43)
    record SetParams(String group, byte[] params, boolean immediate) implements Deduplicated {}

    /** The dead letters that a client has listed, and the mailbox that had them. */
    record DeadLetterSelection(long mailboxId, List<Long> ids) {}

    /** Returns the retained {@code LogLines} with ids above {@code afterId}. It never waits, so it can be batched. */
    @Tag(21)
    record ReadLog(long afterId) implements Read {}

    /** Makes {@code failure} the result of the request id, unless another copy of the request was logged first. */
    @Tag(22)
    record Refuse(Failure failure) implements Deduplicated {}

    /** Tells a source of sends that {@code destination} was deleted after it had accepted those up to {@code lastSequence}. */
    @Tag(24)
    record ReleaseRoute(String destination, long destinationId, int channelId, long lastSequence)
            implements Operation {}

    /** Fails unless a creation with {@code groups} and {@code controller} may report success for this existing mailbox. */
    @Tag(23)
    record VerifyCreation(
            List<GroupSpec> groups,
            @Nullable String controller,
            @Field(2) @Nullable Retention retention) implements Read {}

    /** Starts or changes the mailbox's history. A null {@code retention} discards it. */
    @Tag(220)
    record SetRetention(@Nullable Retention retention) implements Deduplicated {}

    /** Returns a {@code HistoryPage}. It does not wait again for {@code silentShardIds}, which earlier pages have reported. */
    @Tag(221)
    record ReadMessages(HistoryQuery query, List<Integer> silentShardIds) implements Read {}

    /** Returns {@code Recorded} once the group's replay is finished or suspended. */
    @Tag(222)
    record ListRecordedEffects(String group) implements Read {}
}
