package io.postrider.core.shard.operation;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.DetachPreview;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.group.HandlerScheduler;
import io.postrider.core.shard.group.state.Diagnostics;
import io.postrider.core.shard.history.HistoryServer;
import io.postrider.core.shard.lifecycle.apply.DeletionRules;
import io.postrider.core.shard.lifecycle.apply.Failures;
import io.postrider.core.shard.lifecycle.apply.ReplayApplier;
import io.postrider.core.shard.move.MoveDriver;
import io.postrider.core.shard.move.OutgoingMove;
import io.postrider.core.shard.operation.HeldRequest.Item;
import io.postrider.core.shard.outbox.DetachWait;
import io.postrider.core.shard.report.Descriptions;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.state.Ownership;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.model.DeadLetter;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.LogLine;
import io.postrider.protocol.model.RecordedEffects;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Derives the results of reads, and of changes that finish later, from the applied state. */
public final class OperationEvaluator {
    private static final int MAX_PAGE_BYTES = 1 << 20;

    private final Leadership leadership;
    private final ShardState state;
    private final HandlerScheduler scheduler;
    private final MoveDriver moves;
    private final HistoryServer history;
    private final CreationVerifier creations;

    public OperationEvaluator(
            Leadership leadership, HandlerScheduler scheduler, MoveDriver moves, HistoryServer history) {
        this.history = history;
        this.leadership = leadership;
        this.scheduler = scheduler;
        this.moves = moves;
        state = leadership.state;
        creations = new CreationVerifier(leadership);
    }

    /** Finishes the item, or leaves it open with the result to report if the answer cannot wait any longer. */
    void evaluate(Item item) {
        item.requiredBytes = 0;

        Mailbox mailbox = state.findMailbox(item.request.mailboxId());
        OperationResult result = item.isResponseFull()
                ? requestRetry(item, leadership.context.loop().getNanoTime())
                : evaluateOperation(item, mailbox);
        if (result != null && item.tryFinish(result)) {
            if (result instanceof OperationResult.HistoryPage) {
                history.endRead(item.resumeToken);
            }
            return;
        }
        if (item.requiredBytes > 0) {
            item.result = requestRetry(item, leadership.context.loop().getNanoTime());
        } else if (mailbox != null) {
            item.result = requestRetry(item, measureProgress(item, mailbox));
            if (mailbox.history != null && mailbox.hasReplayingGroup()) {
                item.recordReplayWait();
            }
        }
    }

    private @Nullable OperationResult evaluateOperation(Item item, @Nullable Mailbox mailbox) {
        if (item.operation instanceof Operation.ReadMessages read
                && history.hasRead(item.resumeToken, item.request.mailboxId(), read.query())) {
            // The read continues after a move, so that it also ends for a mailbox that keeps moving.
            return history.findPage(item.resumeToken);
        }
        return mailbox == null ? evaluateAbsent(item) : evaluatePresent(item, mailbox);
    }

    private @Nullable OperationResult startRead(Item item, Mailbox mailbox, Operation.ReadMessages read) {
        if (mailbox.history == null) {
            return new Failure(
                    ErrorCode.INVALID_ARGUMENT,
                    "mailbox '" + mailbox.name + "' has no retention, and so no history; use setRetention");
        }
        item.resumeToken = history.startRead(mailbox, mailbox.history, read);
        return history.findPage(item.resumeToken);
    }

    private static OperationResult requestRetry(Item item, long progress) {
        return new OperationResult.Pending(item.resumeToken, progress);
    }

    private long measureProgress(Item item, Mailbox mailbox) {
        if (item.operation instanceof Operation.Move) {
            OutgoingMove move = moves.findMove(mailbox);
            return mailbox.moveId + (move == null ? 0 : move.getLastProgressMs());
        }
        if (item.operation instanceof Operation.AwaitDetaches(long sessionId)) {
            return DetachWait.measureProgress(leadership, mailbox, sessionId);
        }
        String groupName = switch (item.operation) {
            case Operation.DetachGroup detach -> detach.group();
            case Operation.GetBriefcase get -> get.group();
            case Operation.ListRecordedEffects list -> list.group();
            default -> null;
        };
        long endOffset = item.resumeToken <= 0 ? Long.MAX_VALUE : item.resumeToken - 1;
        long progress = mailbox.outbox == null || groupName != null ? 0 : mailbox.outbox.getCompletedCount();
        for (Group group : mailbox.groups) {
            progress += groupName == null || groupName.equals(group.getName()) ? measureProgress(group, endOffset) : 0;
        }
        return progress;
    }

    /** A replay that waits for its turn advances with those before it. */
    private long measureProgress(Group group, long endOffset) {
        boolean awaitsTurn = group.replay != null && group.isAtReleasedEvent() && group.replay.unreachableGap == null;
        return Math.min(group.cursor, endOffset) + (awaitsTurn ? leadership.counters.replayedWindows : 0);
    }

    private @Nullable OperationResult evaluateAbsent(Item item) {
        long mailboxId = item.request.mailboxId();
        if (item.operation instanceof Operation.Delete delete && state.deletions.containsKey(mailboxId)) {
            return delete.awaitResult() ? null : OperationResult.COMPLETED;
        }
        if (item.operation instanceof Operation.ReleaseRoute && state.deletions.containsKey(mailboxId)) {
            // The names of two deleted mailboxes that sent to each other must not wait for each other.
            return OperationResult.COMPLETED;
        }
        item.result = new OperationResult.NotHere(state.findHint(mailboxId));
        return state.reservations.containsKey(mailboxId) ? null : item.result;
    }

    private @Nullable OperationResult evaluatePresent(Item item, Mailbox mailbox) {
        return switch (item.operation) {
            case Operation.Deduplicated operation -> {
                if (mailbox.requests.find(item.request.requestId()) == null) {
                    yield mailbox.isBlockedByDetach(operation)
                                    || scheduler.timers.stages.blocksOperation(
                                            mailbox, operation, item.request.requestId())
                            ? null
                            : requestRetry(item, 0);
                }
                OperationResult result = mailbox.requests.findResult(item.request.requestId());
                yield result == null && operation instanceof Operation.Delete
                        ? DeletionRules.findObstacle(mailbox)
                        : result;
            }
            case Operation.VerifyCreation creation -> creations.verifyMailbox(mailbox, creation);
            case Operation.GetChannel get -> readChannel(mailbox, get.sender(), get.returnsDigest());
            case Operation.CheckUnapplied check ->
                mailbox.requests.find(check.requestId()) == null
                        ? OperationResult.COMPLETED
                        : Failures.describeRepeat(mailbox.name);
            case Operation.CountOtherSends count ->
                new OperationResult.Counted(
                        mailbox.channels.countOtherMessages(count.outbox(), count.afterChannelId()));
            case Operation.Locate _ ->
                new OperationResult.Located(state.getLocation(mailbox), leadership.context.node());
            case Operation.GetPromise query -> scheduler.timers.outboxPromises.answerQuery(mailbox, query);
            case Operation.AnnounceTimeout(long timeoutMs) ->
                scheduler.timers.announcer.awaitRecord(mailbox, timeoutMs) ? OperationResult.COMPLETED : null;

            case Operation.Describe(boolean isDetailed) ->
                new OperationResult.Described(
                        Descriptions.describeMailbox(leadership, mailbox, moves.findMove(mailbox), isDetailed));
            case Operation.GetBriefcase get -> readBriefcase(item, mailbox, get.group());
            case Operation.WaitUntilHandled wait -> checkHandled(item, mailbox, wait.reportsPausedGroups(), false);
            case Operation.AwaitOutputs _ ->
                checkHandled(item, mailbox, true, false) == null ? null : OperationResult.COMPLETED;
            case Operation.PrepareDeletion(boolean previewsDetach) -> prepareDeletion(item, mailbox, previewsDetach);
            case Operation.AwaitDetaches(long sessionId) -> DetachWait.checkDetaches(leadership, mailbox, sessionId);
            case Operation.CheckDeletion check -> {
                Failure obstacle = DeletionRules.findObstacle(mailbox, check.endOffset());
                yield obstacle == null ? OperationResult.COMPLETED : obstacle;
            }
            case Operation.ListDeadLetters list -> listDeadLetters(mailbox.getDeadLetters(), list.afterId());
            case Operation.ListSuspensions list ->
                listDeadLetters(
                        Arrays.stream(mailbox.groups)
                                .filter(group -> group.error != null)
                                .map(Failures::describeFailedEvent)
                                .toList(),
                        list.afterId());
            case Operation.ReadMessages read -> startRead(item, mailbox, read);
            case Operation.ListRecordedEffects list -> listRecordedEffects(mailbox, list.group());
            case Operation.ReadLog read -> readLog(mailbox, read.afterId());
            // The mailbox arrived after the request, so the change has not been logged.
            default -> requestRetry(item, 0);
        };
    }

    /** Waits for the runs that had started at the first attempt, but not for the backlog. */
    private @Nullable OperationResult readBriefcase(Item item, Mailbox mailbox, String groupName) {
        Group group = mailbox.findGroup(groupName);
        if (group == null) {
            return Failures.describeMissingGroup(mailbox, groupName);
        }
        if (group.isReplaying()) {
            // The briefcase of a partial replay must not pass for a verdict.
            return group.error == null ? null : Failures.describeSuspension(group);
        }
        long targetOffset = fixTargetOffset(item, mailbox, group.getStartedOffset());
        if (!awaitCommit(group, targetOffset)
                && !(group.briefcase != null
                        && (isPaused(group) || (group.awaitsHeapSpace && group.cursor == group.getStartedOffset())))) {
            return null;
        }
        return group.briefcase == null
                ? Failures.describeSuspension(group)
                : new OperationResult.BriefcaseValue(group.briefcase.read());
    }

    private static @Nullable OperationResult listRecordedEffects(Mailbox mailbox, String groupName) {
        Group current = mailbox.findGroup(groupName);
        if (current == null) {
            return Failures.describeMissingGroup(mailbox, groupName);
        }
        Group group = Objects.requireNonNullElse(mailbox.findSuccessor(current), current);
        if (group.isReplaying()) {
            return group.error == null ? null : Failures.describeSuspension(group);
        }
        return new OperationResult.Recorded(group.replay == null ? RecordedEffects.NONE : group.replay.listEffects());
    }

    private boolean isPaused(Group group) {
        return group.cursor == group.getStartedOffset() && leadership.growth.isPausedByAppliedState(group);
    }

    private @Nullable OperationResult prepareDeletion(Item item, Mailbox mailbox, boolean previewsDetach) {
        if (mailbox.findSuspendedGroup() != null || !mailbox.getDeadLetters().isEmpty()) {
            return DeletionRules.findObstacle(mailbox);
        }
        // A redirect has no resume token, so a mailbox that keeps moving itself would get a later target on each shard.
        boolean mustReturnToken = item.resumeToken == 0 && mailbox.ownControlCount > 0;
        OperationResult result = checkHandled(item, mailbox, false, previewsDetach);
        return result == null && mustReturnToken ? requestRetry(item, 0) : result;
    }

    private @Nullable OperationResult checkHandled(
            Item item, Mailbox mailbox, boolean reportsPausedGroups, boolean previewsDetach) {
        if (!awaitStage(item, mailbox)) {
            // A deletion does not wait for an absent sender.
            scheduler.timers.stages.blocksOperation(mailbox, item.operation, item.request.requestId());
            return null;
        }
        long targetOffset = fixTargetOffset(item, mailbox, mailbox.inbox.getNextOffset());
        boolean isHandled = true;
        for (Group group : mailbox.groups) {
            // A reply does not come from a replay.
            boolean isAwaited = group.sendsInOrder() || !(item.operation instanceof Operation.AwaitOutputs);
            if (isAwaited && !(awaitCommit(group, targetOffset) && !awaitsReplay(group))) {
                if (!isPaused(group) || group.getOutboxBytes() != 0) {
                    isHandled = false;
                } else if (!reportsPausedGroups) {
                    return Failures.describeDeadLetters(mailbox, "that pause group '" + group.getName() + "'");
                }
            }
        }

        if (!isHandled || (mailbox.outbox != null && mailbox.outbox.hasEffectCausedBefore(targetOffset))) {
            return null;
        }
        List<DetachPreview> previews = previewsDetach ? previewDetaches(mailbox, targetOffset) : List.of();
        if (previews == null) {
            return null;
        }
        return new OperationResult.Handled(
                targetOffset,
                Arrays.stream(mailbox.groups)
                        .filter(group -> group.error != null)
                        .map(group -> Descriptions.describeGroup(
                                group, leadership.context.loop().getWallClockMs()))
                        .toList(),
                mailbox.getRoutes().stream().map(route -> route.destination).toList(),
                Descriptions.summarizeDeadLetters(
                        mailbox, leadership.context.loop().getWallClockMs()),
                mailbox.outbox == null ? 0 : mailbox.outbox.getCompletedCount(),
                mailbox.hasHandler(Handler.DETACH),
                mailbox.ownControlCount,
                previews.stream()
                        .flatMap(preview -> preview.destinations().stream())
                        .toList(),
                previews.stream()
                        .flatMap(preview -> preview.discardedNames().stream())
                        .toList());
    }

    /** A replacement that starts after the cursor of its suspended predecessor cannot take over, unless that cursor is in the history. */
    private static boolean awaitsReplay(Group group) {
        if (group.error != null || !group.isReplaying()) {
            return false;
        }
        Group predecessor = group.mailbox.findGroup(Objects.requireNonNull(group.replay).predecessorId);
        return predecessor == null
                || predecessor.error == null
                || predecessor.isAtReleasedEvent()
                || ReplayApplier.getDeliveryOffset(predecessor) >= group.cursor;
    }

    /** Returns null until all previews are complete. */
    private @Nullable List<DetachPreview> previewDetaches(Mailbox mailbox, long offset) {
        List<DetachPreview> previews = new ArrayList<>();
        boolean isComplete = true;
        for (Group group : mailbox.groups) {
            if (group.briefcase != null
                    && !group.isShadow()
                    && group.definition.code().hasHandler(Handler.DETACH)) {
                DetachPreview preview = scheduler.requestDetachPreview(group, offset);
                if (preview == null) {
                    isComplete = false;
                } else {
                    previews.add(preview);
                }
            }
        }
        return isComplete ? previews : null;
    }

    /** The resume token keeps the target fixed across attempts, so that continuous traffic cannot prolong the wait. */
    private static long fixTargetOffset(Item item, Mailbox mailbox, long offset) {
        if (item.resumeToken == 0) {
            item.resumeToken = offset + 1;
        }
        return Math.clamp(item.resumeToken - 1, 0, mailbox.inbox.getNextOffset());
    }

    /** Returns whether the messages that were staged at the first attempt have offsets. Until then, the resume token is their negated time. */
    private static boolean awaitStage(Item item, Mailbox mailbox) {
        if (item.resumeToken == 0) {
            item.resumeToken = -mailbox.getStageEnd();
        }
        if (item.resumeToken < 0 && mailbox.hasReleasedStage(-item.resumeToken)) {
            item.resumeToken = 0;
        }
        return item.resumeToken >= 0;
    }

    /** Returns true if the group is suspended or has committed up to {@code offset}, and otherwise asks it to commit. */
    private boolean awaitCommit(Group group, long offset) {
        if (group.error != null || group.hasCommitted(offset) || group.isSuccessor()) {
            return true;
        }
        // A replay commits when it leaves the history. A request now would make each of its tasks commit.
        if (group.replay == null || !group.isAtReleasedEvent()) {
            scheduler.requestCommit(group, offset);
        }
        return false;
    }

    private static OperationResult readChannel(Mailbox mailbox, SenderIdentity sender, boolean returnsDigest) {
        Channel channel = mailbox.channels.findBySender(sender);
        if (channel == null) {
            return returnsDigest ? new OperationResult.SavedDigest(0, 0) : new OperationResult.ChannelState(0, 0, 0);
        }
        SenderIdentity current = channel.sender.identity();
        OperationResult refusal = Ownership.checkInstance(current, sender);
        if (refusal != null) {
            return refusal;
        }
        return returnsDigest
                ? channel.getSavedDigest()
                : new OperationResult.ChannelState(
                        channel.isExpired() ? 0 : channel.id, current.generation(), channel.getLastSequence());
    }

    private static OperationResult listDeadLetters(List<DeadLetter> letters, long afterId) {
        int fromIndex = 0;
        while (fromIndex < letters.size() && letters.get(fromIndex).id() <= afterId) {
            fromIndex++;
        }
        int toIndex = fromIndex;
        for (long byteCount = 0; toIndex < letters.size() && byteCount < MAX_PAGE_BYTES; toIndex++) {
            byteCount += Diagnostics.measureDeadLetter(letters.get(toIndex));
        }
        return new OperationResult.DeadLetters(List.copyOf(letters.subList(fromIndex, toIndex)));
    }

    private static OperationResult readLog(Mailbox mailbox, long afterId) {
        List<LogLine> lines = mailbox.diagnostics == null
                ? List.of()
                : mailbox.diagnostics.getLogLines().stream()
                        .filter(line -> line.id() > afterId)
                        .toList();
        return new OperationResult.LogLines(lines);
    }
}
