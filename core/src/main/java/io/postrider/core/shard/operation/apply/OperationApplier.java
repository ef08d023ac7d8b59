package io.postrider.core.shard.operation.apply;

import io.postrider.core.collection.ImmutableLists;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.PendingMove;
import io.postrider.core.shard.group.apply.DeadLetterApplier;
import io.postrider.core.shard.inbox.apply.ChannelApplier;
import io.postrider.core.shard.lifecycle.apply.DeletionDrain;
import io.postrider.core.shard.lifecycle.apply.DeletionRules;
import io.postrider.core.shard.lifecycle.apply.Failures;
import io.postrider.core.shard.lifecycle.apply.GroupLifecycle;
import io.postrider.core.shard.move.apply.MoveApplier;
import io.postrider.core.shard.outbox.apply.OutboxApplier;
import io.postrider.core.shard.recovery.apply.RecoveryApplier;
import io.postrider.core.shard.subscription.apply.SubscriptionApplier;
import io.postrider.core.shard.timer.apply.StageApplier;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Applies the operations that change a mailbox, each request id at most once. */
public final class OperationApplier {
    private static final int MAX_PENDING_MOVES = 1024;
    /** Tells the leader to derive the result from the state, now or later. */
    private static final OperationResult IN_PROGRESS = new OperationResult.Pending(0, 0);

    private final ShardState state;
    private final GroupLifecycle groups;
    private final MoveApplier moves;
    private final OutboxApplier outboxes;

    public OperationApplier(ShardState state, GroupLifecycle groups, MoveApplier moves, OutboxApplier outboxes) {
        this.state = state;
        this.groups = groups;
        this.moves = moves;
        this.outboxes = outboxes;
    }

    public DataResponse.Executed apply(DataRequest.OperationGroup group) {
        List<OperationResult> results = new ArrayList<>(group.items().size());
        for (DataRequest.Item item : group.items()) {
            Mailbox mailbox = state.findForUpdate(item.mailboxId());
            OperationResult result = mailbox == null ? null : applyOnce(mailbox, group.operation(), item.requestId());
            results.add(result == null ? IN_PROGRESS : result);
            if (mailbox != null && state.findMailbox(mailbox.id) != null) {
                if (!(group.operation() instanceof Operation.Acknowledge)) {
                    state.heap.measureMailbox(mailbox);
                }
                state.finishUpdate(mailbox);
            }
        }
        return new DataResponse.Executed(results);
    }

    private @Nullable OperationResult applyOnce(Mailbox mailbox, Operation operation, RequestId requestId) {
        // The deletes of format 1 have no request id.
        if (!(operation instanceof Operation.Deduplicated)
                || (state.isFormat1Entry && operation instanceof Operation.Delete)) {
            return applyOperation(mailbox, operation, requestId);
        }
        if (mailbox.requests.find(requestId) == null && !mailbox.isBlockedByDetach(operation)) {
            mailbox.requests.put(requestId, null);
            if (requestId.sessionId() < 0 && !(operation instanceof Operation.Move)) {
                // A repeated effect makes onAttach or onDetach run again.
                RecoveryApplier.checkRepeatedControl(mailbox, requestId);
            }
            OperationResult result = applyOperation(mailbox, operation, requestId);
            if (result != null) {
                mailbox.requests.put(requestId, result);
            }
        }
        return mailbox.requests.findResult(requestId);
    }

    private @Nullable OperationResult applyOperation(Mailbox mailbox, Operation operation, RequestId requestId) {
        if (mailbox.deleting
                && (operation instanceof Operation.AttachGroups
                        || (operation instanceof Operation.OpenChannel opening
                                && DeletionDrain.refusesSender(mailbox, opening.sender())))) {
            return new Failure(ErrorCode.MAILBOX_NOT_FOUND, "mailbox '" + mailbox.name + "' is being deleted");
        }
        if (mailbox.stage != null && StageApplier.releasesStage(state, operation, requestId)) {
            StageApplier.releaseAllEvents(state, mailbox);
            state.listener.onMessagesAccepted(mailbox, 0);
        }
        return switch (operation) {
            case Operation.OpenChannel open -> ChannelApplier.openChannel(state, mailbox, open);
            case Operation.ClaimSequences claim -> ChannelApplier.claimSequences(state, mailbox, claim);
            case Operation.PromiseTime promise -> ChannelApplier.promiseTime(state, mailbox, promise);
            case Operation.HandOver handOver -> ChannelApplier.addHandOver(state, mailbox, handOver);
            case Operation.CloseChannel close -> ChannelApplier.closeChannel(state, mailbox, close);
            case Operation.AttachGroups attach -> groups.attach(mailbox, attach);
            case Operation.ReplaceGroup replace ->
                updateGroup(
                        mailbox,
                        replace.group().name(),
                        group -> replace.replay() == null
                                ? groups.replace(group, replace.group(), replace.immediate())
                                : groups.replays.addSuccessor(group, replace.group(), replace.replay()));
            case Operation.ResumeGroup resume ->
                updateGroup(mailbox, resume.group(), group -> groups.resume(group, resume.skip()));
            case Operation.DetachGroup detach ->
                updateGroup(mailbox, detach.group(), group -> groups.detach(group, detach, requestId));
            case Operation.Move move -> queueMove(mailbox, new PendingMove(requestId, move));
            case Operation.Delete delete -> deleteMailbox(mailbox, delete, requestId);
            case Operation.ReleaseRoute release -> outboxes.releaseRoute(mailbox, release);
            case Operation.AnnounceRepeats repeats -> RecoveryApplier.recordRepeats(mailbox, repeats);
            case Operation.AnnounceRepeatedControl announcement ->
                RecoveryApplier.recordRepeatedControl(mailbox, announcement.lastAttemptId());
            case Operation.SetController controller -> {
                mailbox.controller = state.interner.internController(controller.source());
                yield OperationResult.COMPLETED;
            }
            case Operation.SetRetention set
            when set.retention() == null && mailbox.hasReplayingGroup() ->
                new Failure(
                        ErrorCode.INVALID_ARGUMENT,
                        "a group of mailbox '" + mailbox.name
                                + "' is replaying its history; wait for it, or detach it with force");
            case Operation.SetRetention set -> {
                state.history.setRetention(
                        mailbox, set.retention(), false, Math.max(state.timeMs, mailbox.lastMessageAtMs));
                yield OperationResult.COMPLETED;
            }
            case Operation.OpenSubscription open -> SubscriptionApplier.openSubscription(mailbox, open);
            case Operation.Acknowledge acknowledge ->
                SubscriptionApplier.acknowledgeOffset(state, mailbox, acknowledge);
            case Operation.DeleteSubscription delete -> SubscriptionApplier.deleteSubscription(state, mailbox, delete);
            case Operation.DeleteDeadLetters delete -> DeadLetterApplier.deleteLetters(mailbox, delete.selection());
            case Operation.ReplayDeadLetters replay -> DeadLetterApplier.replayLetters(state, mailbox, replay);
            case Operation.SetParams set -> updateGroup(mailbox, set.group(), group -> groups.setParams(group, set));
            case Operation.PauseInputs pause -> {
                mailbox.inputPauseCount = pause.isPaused() ? mailbox.inputPauseCount + 1 : 0;
                mailbox.inputPauseEndMs = state.clockMs + mailbox.clockOffsetMs + Operation.PauseInputs.DURATION_MS;
                yield OperationResult.COMPLETED;
            }
            case Operation.Refuse refusal -> refusal.failure();
            case Operation.Read _ -> null;
        };
    }

    private static @Nullable OperationResult updateGroup(
            Mailbox mailbox, String name, Function<Group, @Nullable OperationResult> update) {
        Group group = mailbox.findGroup(name);
        return group == null ? Failures.describeMissingGroup(mailbox, name) : update.apply(group);
    }

    private @Nullable OperationResult queueMove(Mailbox mailbox, PendingMove move) {
        if (mailbox.moves.size() >= MAX_PENDING_MOVES) {
            return new Failure(
                    ErrorCode.MOVE_ABORTED,
                    "mailbox '" + mailbox.name + "' already has " + MAX_PENDING_MOVES + " pending moves");
        }
        mailbox.moves = ImmutableLists.append(mailbox.moves, move);
        moves.completeSatisfiedMoves(mailbox);
        return null;
    }

    private @Nullable OperationResult deleteMailbox(Mailbox mailbox, Operation.Delete delete, RequestId requestId) {
        boolean isChecked = !requestId.equals(RequestId.NONE);
        // A mailbox that deletes itself has no caller who could try again, so its deletion begins and then waits.
        // It could not wait for a future group, because a mailbox that is being deleted refuses an attach.
        boolean isRefusable = mailbox.findSuspendedGroup() != null
                || (isChecked && (delete.awaitResult() || DeletionRules.hasRetainedMessage(mailbox)));
        Failure obstacle = isRefusable && !delete.force() ? DeletionRules.findObstacle(mailbox) : null;
        if (obstacle != null) {
            return obstacle;
        }
        mailbox.hasCheckedDeletion |= isChecked;
        if (delete.force()) {
            state.deleteMailbox(mailbox);
        } else if (!mailbox.deleting) {
            mailbox.deleting = true;
            if (state.getFormatVersion() >= 3) {
                DeletionDrain.beginDrain(mailbox);
            } else {
                List.of(mailbox.groups).forEach(GroupLifecycle::beginDetach);
            }
        }
        return delete.awaitResult() ? null : OperationResult.COMPLETED;
    }
}
