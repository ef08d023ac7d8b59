package io.postrider.core.mailbox;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.shard.group.state.DetachFailure;
import io.postrider.core.shard.group.state.Diagnostics;
import io.postrider.core.shard.history.state.RetainedHistory;
import io.postrider.core.shard.inbox.state.Inbox;
import io.postrider.core.shard.operation.state.RequestLog;
import io.postrider.core.shard.outbox.state.OutboxEntry;
import io.postrider.core.shard.outbox.state.Route;
import io.postrider.core.shard.replay.state.Replay;
import io.postrider.core.shard.subscription.state.Subscription;
import io.postrider.core.shard.timer.state.HandOver;
import io.postrider.core.shard.timer.state.RunTime;
import io.postrider.core.shard.timer.state.StagedEvent;
import io.postrider.core.shard.timer.state.Timer;
import io.postrider.core.shard.timer.state.TimerHold;
import io.postrider.core.shard.timer.state.TimerUsage;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.Field;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.DeadLetter;
import io.postrider.protocol.model.HandlerError;
import io.postrider.protocol.model.LogLine;
import io.postrider.protocol.model.MarkInterval;
import io.postrider.protocol.model.RequestId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A piece of a mailbox's state. Snapshots and moves are sequences of parts, beginning with a {@link Header}.
 *
 * <p>Headers, briefcases, channels and events may be repeated to bring an earlier copy up to date. The other parts
 * occur once, at the end.
 */
public sealed interface MailboxPart {
    Codec<MailboxPart> CODEC = Codec.ofStored(MailboxPart.class);

    /** A {@code controllerNumber} above 0 stands for the controller of the first header with that number from one {@link MailboxWriter}. */
    @Tag(1)
    record Header(
            long epoch,
            long firstOffset,
            long retainedOffset,
            long moveId,
            int lastChannelId,
            int lastGroupId,
            long lastTimerGeneration,
            boolean deleting,
            @Nullable String controller,
            List<GroupImage> groups,
            List<Subscription> subscriptions,
            List<PendingMove> moves,
            long specHash,
            List<Long> possibleSpecHashes,
            boolean hasCheckedDeletion,
            long clockOffsetMs,
            @Nullable TimerHold moveHold,
            List<Long> recoveryOffsets,
            long shortestTimeoutMs,
            @Nullable ReleasedMessages released,
            long lastMessageAtMs,
            long missedMessageCount,
            long lastMessageClockMs,
            TimerUsage timerUsage,
            int formatVersion,
            long downstreamTimeoutMs,
            long drainEndOffset,
            long ownControlCount,
            long lastSweepPeriod,
            int controllerNumber,
            int inputPauseCount,
            List<Long> recoveryGaps,
            List<EffectDetach> effectDetaches,
            long inputPauseEndMs,
            long messageEndOffset,
            int restartJumpCount,
            @Field(44) boolean isRelocatable,
            @Field(48) long clockJumpMs,
            @Field(49) @Nullable Times times)
            implements MailboxPart {}

    @Tag(2)
    record BriefcaseUpdate(int groupId, BriefcaseChange change) implements MailboxPart {}

    @Tag(3)
    record Channels(List<Channel.Image> channels) implements MailboxPart {}

    @Tag(4)
    record RemovedChannels(List<Integer> channelIds) implements MailboxPart {}

    @Tag(5)
    record Events(long firstOffset, long nextOffset, Slice records) implements MailboxPart {
        public static Events readEvents(Inbox inbox, long fromOffset, int maxBytes) {
            Inbox.CopiedEvents events = inbox.readEvents(fromOffset, maxBytes);
            return new Events(fromOffset, events.nextOffset(), events.records());
        }
    }

    @Tag(6)
    record Requests(List<RequestLog.Entry> entries) implements MailboxPart {}

    @Tag(7)
    record OutboxRoutes(Outbox.Counters counters, List<Route.Image> routes) implements MailboxPart {}

    @Tag(8)
    record OutboxEntries(List<OutboxEntry> entries) implements MailboxPart {}

    @Tag(9)
    record Log(Diagnostics.Counters counters, List<LogLine> lines) implements MailboxPart {}

    @Tag(10)
    record DeadLetters(List<DeadLetter> letters) implements MailboxPart {}

    /** Continues the briefcase in the {@code Detached} result of a session. */
    @Tag(47)
    record DetachedKeys(long sessionId, List<BriefcaseChange.KeyChange> keys) implements MailboxPart {}

    /** An entry whose result is that of the earlier entry of {@code sourceSessionId}. */
    @Tag(48)
    record SharedResult(RequestId requestId, int ageMinutes, long sourceSessionId) implements MailboxPart {}

    /** Follows a header that omits the timers of this group. */
    @Tag(49)
    record Timers(int groupId, List<Timer> timers) implements MailboxPart {}

    /** The stored form of the times that only a mailbox with event times has. */
    record Times(
            long wallOffsetMs,
            long lastEventTimeMs,
            long lastNowMs,
            int lagMs,
            long arrivalMs,
            long releaseLimitMs,
            int releaseMark,
            long blockedUntilMs,
            boolean hasHadSuppliedTimes,
            long provisionalSinceMs,
            List<HandOver> handOvers,
            @Field(11) List<MarkInterval> pendingMarks,
            @Field(12) List<MarkInterval> passedMarks,
            @Field(13) int firstLagChannelId) {
        static final Times NONE = new Times(0, 0, 0, 0, 0, 0, 0, 0, false, 0, List.of(), List.of(), List.of(), 0);
    }

    @Tag(190)
    record StagedEvents(List<StagedEvent> events) implements MailboxPart {}

    @Tag(220)
    record History(RetainedHistory.Image image) implements MailboxPart {}

    @Tag(221)
    record GroupReplay(int groupId, Replay.Image image) implements MailboxPart {}

    record GroupImage(
            int id,
            DefinitionReference definition,
            long cursor,
            long version,
            int failureCount,
            @Nullable HandlerError error,
            long detachOffset,
            List<RequestId> detachRequests,
            List<ReplacementImage> replacements,
            List<Timer> timers,
            List<RunTime> runTimes,
            boolean hasDetachEffect,
            DetachFailure detachFailure) {}

    record ReplacementImage(long offset, DefinitionReference definition, boolean keepsBriefcase) {}

    /** The definition is present at the first use of {@code index} by one {@link MailboxWriter}. */
    record DefinitionReference(int index, @Nullable GroupDefinition definition) {}
}
