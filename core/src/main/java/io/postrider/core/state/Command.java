package io.postrider.core.state;

import io.postrider.core.code.CodeTable;
import io.postrider.core.handler.Effect;
import io.postrider.core.shard.history.state.ShardHistory;
import io.postrider.core.shard.move.state.Departure;
import io.postrider.core.shard.outbox.state.ChannelClosure;
import io.postrider.core.shard.outbox.state.Silence;
import io.postrider.core.shard.timer.state.HandOver;
import io.postrider.core.shard.timer.state.RunTime;
import io.postrider.core.shard.timer.state.SenderClock;
import io.postrider.core.shard.timer.state.TimerChange;
import io.postrider.core.shard.timer.state.TimerHold;
import io.postrider.core.shard.timer.state.TimerUsage;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.StateDigest;
import io.postrider.protocol.codec.Field;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.history.HistoryGap;
import io.postrider.protocol.history.HistoryTrim;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.LimitsRevision;
import io.postrider.protocol.model.MarkInterval;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.CodeMapper;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Failure;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A change to a data shard. A log entry holds a sequence of commands. */
public sealed interface Command {
    /** Returns this command with other handler code. Most commands have none, and then no mapper is created. */
    default Command mapCode(Supplier<CodeMapper> mapper) {
        return switch (this) {
            case InstallMailboxes install -> new InstallMailboxes(mapper.get().mapInstall(install.request()));
            case ApplyOperation apply
            when CodeMapper.mayHaveCode(apply.group()) ->
                new ApplyOperation(mapper.get().mapOperation(apply.group()));
            case ApplyChunk apply
            when !apply.chunk().codes().isEmpty() -> new ApplyChunk(mapper.get().mapChunk(apply.chunk()));
            default -> this;
        };
    }

    /** A command about a handler run. */
    sealed interface RunCommand extends Command {
        RunId run();
    }

    /** A step of a move. */
    sealed interface MoveCommand extends Command {}

    /** The progress of a replay. It applies only while the group is at that position. */
    sealed interface ReplayCommand extends Command {
        ReplayPosition position();
    }

    record ReplayPosition(long mailboxId, int groupId, long cursor) {}

    /** The progress of an outbox. It applies only in the epoch in which it was observed. */
    sealed interface OutboxCommand extends Command {
        long mailboxId();

        long epoch();
    }

    /**
     * The first command of each leader. Its limits apply until the first {@link SetLimits}.
     *
     * @param mayFollowRestore whether no leader has continued the log since this replica started
     */
    @Tag(1)
    record TakeOwnership(NodeInfo node, Limits limits, boolean isRestarted, boolean mayFollowRestore)
            implements Command {}

    /** Replaces the limits if {@code revision} is newer. It precedes all runs that had these limits. */
    @Tag(210)
    record SetLimits(LimitsRevision revision) implements Command {}

    /**
     * Offers messages to their mailboxes.
     *
     * @param device the name of the sending device's token, which must own the channels, or empty for other roles
     * @param prediction null if no handler has seen any of the messages
     * @param senderClock null unless the messages have a client's stamps
     * @param watermarkMs if not 0, messages without stamps may have been delayed since this time on the shard's clock
     */
    @Tag(2)
    record AppendRuns(
            Slice runs,
            String device,
            @Nullable Prediction prediction,
            @Field(3) @Nullable SenderClock senderClock,
            @Field(4) long watermarkMs)
            implements Command {
        public AppendRuns(Slice runs, String device) {
            this(runs, device, null, null, 0);
        }

        public AppendRuns(Slice runs) {
            this(runs, "");
        }
    }

    /**
     * What the leader's handlers were told about messages before their acceptance.
     *
     * @param timeMs the time of acceptance of the predicted runs
     * @param firstOffsets for each run a varint: the offset of its first message plus 1, or 0 if it is not predicted. From format 4,
     *     it is shifted left, for the ordinal of its {@link RunStamper.Mode}.
     * @param clockMs the same time on the shard's clock
     */
    record Prediction(
            long timeMs, Slice firstOffsets, @Field(2) long clockMs) {}

    @Tag(3)
    record InstallMailboxes(DataRequest.Install request) implements Command {}

    @Tag(4)
    record ApplyOperation(DataRequest.OperationGroup group) implements Command {}

    @Tag(60)
    record ChangeCodes(CodeTable.Change change) implements Command {}

    /**
     * Expires idle state in one of {@link Sweeper#BUCKET_COUNT} parts of the shard.
     *
     * @param keepsNumbering false only in format 1
     * @param period the number of the sweep period on the leader's wall clock, or 0 before format 3
     */
    @Tag(5)
    record Sweep(
            int bucket, boolean keepsNumbering, @Nullable StateDigest previousDigest, long period) implements Command {
        public Sweep(int bucket) {
            this(bucket, true, null, 0);
        }
    }

    /**
     * Precedes all requests after a forced recovery.
     *
     * @param count the number of that recovery
     * @param maxLostDurationMs the wall-clock time since the last entry that survived
     */
    @Tag(110)
    record RecordRecovery(int count, long maxLostDurationMs) implements Command {
        public RecordRecovery(int count) {
            this(count, 0);
        }
    }

    /** Precedes all requests after a restore from a backup. {@code channelIdGap} is random, because a backup may be restored twice. */
    @Tag(115)
    record RecordRestore(long copyTimeMs, int channelIdGap) implements Command {}

    /** Records that a reader has polled from an offset that the mailbox had when its shard restarted. */
    @Tag(118)
    record VerifyReader(long mailboxId, String subscription) implements Command {}

    /** Replaces the lease {@code previousId} of an exclusive subscription. A {@code holderId} of 0 releases it. */
    @Tag(172)
    record GrantLease(long mailboxId, String subscription, long previousId, long leaseId, long holderId)
            implements Command {}

    /** Lets the mailboxes of a recovered shard serve again. */
    @Tag(111)
    record FinishRecovery() implements Command {}

    /** Replaces the mailboxes that the directory does not list. */
    @Tag(112)
    record RecordUnnamed(List<Long> mailboxIds) implements Command {}

    @Tag(113)
    record RestoreReservation(DataRequest.RestoreReservation request) implements MoveCommand {}

    /** Skips the sequences up to {@code lastSequence}, which the route's channel accepted before a forced recovery. {@code otherSendCount} counts the sends on channels of lost histories. */
    @Tag(114)
    record SkipLostSends(
            long mailboxId, long epoch, String destination, long routeId, long lastSequence, long otherSendCount)
            implements OutboxCommand {}

    /**
     * Adds an event at which the groups run the timers that are due before {@code timeMs} on the mailbox's clock.
     *
     * @param uncertainty from format 4 {@code NONE}, because {@code mark} replaces it
     * @param blockedMs the blocked time of the only input, by which {@code timeMs} is behind the true time
     * @param marks what the relays upstream have reported, on the mailbox's clock
     */
    @Tag(40)
    record Tick(
            long mailboxId,
            long timeMs,
            Uncertainty uncertainty,
            @Field(3) int mark,
            @Field(4) long blockedMs,
            @Field(5) List<MarkInterval> marks)
            implements Command {
        public Tick(long mailboxId, long timeMs, int mark, long blockedMs) {
            this(mailboxId, timeMs, Uncertainty.NONE, mark, blockedMs, List.of());
        }
    }

    /** Gives offsets to the staged events up to {@code limitMs}, and lets later messages up to it pass. They get {@code mark}, and {@code marks} are as in {@link Tick}. */
    @Tag(190)
    record RaiseLimit(
            long mailboxId,
            long limitMs,
            int mark,
            @Field(3) List<MarkInterval> marks) implements Command {}

    /**
     * Records that the clock of a channel's sender showed {@code senderNowMs} between two times of the shard's clock.
     *
     * @param minShardClockMs 0 if the sender's clock may be about to step forward
     * @param sequence {@code blockedMs} applies only if this is the channel's last sequence
     * @param blockedMs a client's blocked time since that message, or the total lag of a relay
     * @param promiseMs the promise that has reported it
     * @param blockEndMs when it ended on the sender's clock, or 0 if that is unknown
     */
    @Tag(191)
    record AlignClock(
            long mailboxId,
            int channelId,
            long senderNowMs,
            long minShardClockMs,
            long maxShardClockMs,
            long sequence,
            long blockedMs,
            @Field(7) long promiseMs,
            @Field(8) long blockEndMs)
            implements Command {}

    /** Records that no input's clock leads the mailbox's, so a lead of the wall clock is no time for which that clock has stood still. */
    @Tag(192)
    record ConfirmClock(long mailboxId) implements Command {}

    /** Records that the successor of {@code handOver} is an ordinary input now. */
    @Tag(193)
    record EndHandOver(long mailboxId, HandOver handOver) implements Command {}

    /** Records that the client of a channel has closed without closing it, unless the channel has had another message or client since. */
    @Tag(194)
    record RecordClientClose(long mailboxId, int channelId, long sequence, long clientKey) implements Command {}

    /** Counts the time up to the near future as blocked for a channel that is still suspended. */
    @Tag(195)
    record ExtendSuspension(long mailboxId, int channelId) implements Command {}

    /** Gives offsets to all staged events, with a mark, because an operation has waited too long for them. */
    @Tag(196)
    record ReleaseStage(long mailboxId) implements Command {}

    /** Has no effect beyond the clock of its entry. */
    @Tag(41)
    record AdvanceClock() implements Command {}

    /** Occurs only in entries of format 1. */
    @Tag(6)
    record ExpireTimer(long mailboxId, int groupId, String name, long generation) implements Command {}

    /** The directory no longer lists the deleted mailbox. */
    @Tag(7)
    record ForgetDeletion(long mailboxId) implements Command {}

    @Tag(8)
    record ForgetClosure(ChannelClosure closure) implements Command {}

    /**
     * Removes a stale copy. The name and the outbox's channels stay, because they belong to the current copy.
     *
     * @param hasNewMessages whether the current copy lacks a message of this one, which is then only suspended
     */
    @Tag(9)
    record DiscardCopy(long mailboxId, long epoch, boolean hasNewMessages) implements Command {}

    /** Makes a stale copy supersede the later epochs that a forced recovery has lost. */
    @Tag(10)
    record RaiseEpoch(long mailboxId, long epoch, long newEpoch) implements Command {}

    /** Stops a copy that cannot be compared with the directory, or with the copy that the directory lists. */
    @Tag(116)
    record SuspendCopy(long mailboxId, long epoch) implements Command {}

    @Tag(117)
    record ResumeCopy(long mailboxId, long epoch) implements Command {}

    /** The committed state from which handlers ran. */
    record RunId(long mailboxId, long epoch, int groupId, long version) {}

    /**
     * Consumes the events below {@code nextOffset}, changes the briefcase and releases the effects, all or nothing.
     *
     * @param handler the lifecycle handler that ran, or {@code MESSAGE} after events of any kind
     * @param deliversLocally whether a mailbox of this shard accepts a send at once, if it is the next one of its channel
     */
    @Tag(11)
    record Commit(
            RunId run,
            Handler handler,
            long nextOffset,
            @Nullable BriefcaseChange briefcase,
            List<Effect> effects,
            List<TimerChange> timers,
            boolean deliversLocally)
            implements RunCommand {}

    /** Counts the last failed attempt at the message at the cursor, which becomes a dead letter. Later commits stay valid. */
    @Tag(42)
    record SkipMessage(RunId run, String message, String stack) implements RunCommand {}

    /** Occurs only in entries of format 3, and only changes the version. */
    @Tag(140)
    record RecordRunTimes(RunId run, List<RunTime> ranges) implements RunCommand {}

    /** Gives the backlog of a failing group to its pending replacements. */
    @Tag(130)
    record AdvanceReplacements(RunId run) implements RunCommand {}

    /**
     * Counts a failed attempt at the group's cursor, unless a replacement now precedes {@code handler}, which format 1 lacks.
     *
     * @param isCommitFailure whether the run completed but could not be committed. With another timing of commits it might have
     *     succeeded, so its event is never skipped.
     */
    @Tag(12)
    record FailRun(
            RunId run,
            String message,
            String stack,
            @Nullable Handler handler,
            boolean isCommitFailure) implements RunCommand {}

    @Tag(13)
    record ReserveMailbox(
            long mailboxId,
            long moveId,
            String name,
            int sourceShardId,
            @Field(4) long heapBytes) implements MoveCommand {}

    @Tag(14)
    record ApplyChunk(DataRequest.CopyChunk chunk) implements MoveCommand {}

    @Tag(15)
    record CancelReservation(long mailboxId, long reservationId) implements MoveCommand {}

    /** Starts a move within the site for the sake of its load, if the mailbox can relocate. No caller waits for it. */
    @Tag(180)
    record Relocate(long mailboxId, int destinationShardId) implements MoveCommand {}

    @Tag(16)
    record AbortMove(long mailboxId, long moveId, Failure failure) implements MoveCommand {}

    @Tag(17)
    record Depart(
            long mailboxId,
            long moveId,
            long reservationId,
            @Nullable TimerHold hold) implements MoveCommand {}

    @Tag(18)
    record Release(Departure.Key key) implements MoveCommand {}

    /** {@code hasMessages} means that a history which a forced recovery has lost sent on the channel. */
    @Tag(19)
    record BindRoute(
            long mailboxId,
            long epoch,
            String destination,
            long routeId,
            long destinationId,
            int channelId,
            boolean hasMessages)
            implements OutboxCommand {}

    @Tag(20)
    record ConfirmSends(long mailboxId, long epoch, String destination, long routeId, long sequence)
            implements OutboxCommand {}

    /**
     * Turns the sends up to {@code sequence} into dead letters. Later ones use a new channel.
     *
     * @param keepsRoute false in format 1, which removes a route that has no more sends
     */
    @Tag(21)
    record FailSends(
            long mailboxId,
            long epoch,
            String destination,
            long routeId,
            long sequence,
            Failure failure,
            boolean keepsRoute)
            implements OutboxCommand {}

    /** Replaces the idle route to a deleted mailbox with routes to that mailbox's own destinations. */
    @Tag(43)
    record BypassRoute(
            long mailboxId, long epoch, String destination, long routeId, long destinationId, List<String> successors)
            implements OutboxCommand {}

    /** Occurs only in entries of format 3, and has no effect. */
    @Tag(142)
    record RecordSilence(long mailboxId, long epoch, String destination, long routeId, Silence silence)
            implements OutboxCommand {}

    /** Lets a control effect pass those of other groups that wait for sends, or from format 3 one that is running. */
    @Tag(120)
    record PromoteControl(long mailboxId, long epoch) implements OutboxCommand {}

    /** Moves the first control effect, which deletes its own mailbox, to the end of the outbox, and drops its repeats. */
    @Tag(150)
    record RequeueControl(long mailboxId, long epoch, long sequence) implements OutboxCommand {}

    /** A {@code detachFailure} tells why a forced delete interrupts an earlier detach effect, and becomes a dead letter. */
    @Tag(22)
    record BindControl(
            long mailboxId,
            long epoch,
            long sequence,
            long targetId,
            @Nullable Failure detachFailure) implements OutboxCommand {}

    @Tag(23)
    record CompleteControl(
            long mailboxId,
            long epoch,
            long sequence,
            @Nullable Failure failure,
            boolean addsRoute) implements OutboxCommand {}

    /** Precedes the first messages of a client on its channels. {@code device} is as in {@link AppendRuns}. */
    @Tag(91)
    record RegisterClient(DataRequest.Registration registration, String device) implements Command {}

    /** Lowers the mailbox's shortest timeout to {@code timeoutMs} unless that is 0, and advances its {@link TimerUsage}. */
    @Tag(92)
    record RecordTimeout(long mailboxId, long timeoutMs, TimerUsage usage) implements Command {}

    /** Lowers the shortest timeout of the timers downstream of the mailbox. */
    @Tag(141)
    record RecordDownstreamTimeout(long mailboxId, long timeoutMs) implements Command {}

    /** Lets the archive free the events that mailboxes of other shards no longer retain. */
    @Tag(220)
    record TrimHistory(List<HistoryTrim> trims) implements Command {}

    @Tag(221)
    record ForgetTrims(ShardHistory.TrimBatch batch) implements Command {}

    /** Decides whether the inbox keeps its events until the group has reached them. */
    @Tag(222)
    record HoldInbox(ReplayPosition position, boolean holdsInbox) implements ReplayCommand {}

    /** Skips the events that precede the time at which a replay starts. With {@code isFound}, {@code nextOffset} is that start. */
    @Tag(223)
    record SeekReplay(ReplayPosition position, long nextOffset, boolean isFound) implements ReplayCommand {}

    /** Suspends the group at {@code gap}, or with {@code force} skips it. */
    @Tag(224)
    record RecordGap(ReplayPosition position, HistoryGap gap) implements ReplayCommand {}

    /** Precedes the failure of a run at an event that only the leader has. */
    @Tag(225)
    record RecordDueEvent(ReplayPosition position, byte[] record) implements ReplayCommand {}

    /** Frees the acknowledged messages that a mailbox keeps for its first group. */
    @Tag(90)
    record DiscardKeptMessages(long mailboxId) implements Command {}
}
