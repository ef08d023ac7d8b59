package io.postrider.core.shard.outbox;

import io.postrider.core.handler.Effect;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.Outbox;
import io.postrider.core.shard.outbox.state.OutboxEntry;
import io.postrider.core.shard.outbox.state.RunningControl;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.state.Command;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.CancellableSlot;
import io.postrider.routing.ClusterAccess;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Turns a committed create, move, attach, detach or delete effect into calls that a new leader can repeat. */
final class ControlEffectRunner {
    /** Each control effect owns this many consecutive request ids. */
    private static final int MAX_MOVE_ATTEMPTS = 4;

    private static final int RETRY_DELAY_MS = 1000;

    /** A target keeps only the result of a session's last request, which a lost history has then made. */
    private static final Failure LOST_RESULT = new Failure(
            ErrorCode.CANCELLED, "a forced recovery has lost the result of this effect, which may have applied", true);

    private final Leadership leadership;

    ControlEffectRunner(Leadership leadership) {
        this.leadership = leadership;
    }

    /** The forced deletion of {@code source} itself cannot wait in place, because it delays the effects of the detaching groups. */
    boolean mustRequeue(Mailbox source, Effect effect) {
        return effect instanceof Effect.DeleteMailbox delete
                && delete.force()
                && delete.mailbox().equals(source.name)
                && DetachWait.checkDetaches(leadership, source, getSessionId(source)) == null;
    }

    private static long getSessionId(Mailbox source) {
        Outbox outbox = source.getOrCreateOutbox();
        return outbox.getRequestId(outbox.getControlSequence()).sessionId();
    }

    private static RequestId getFirstAttemptId(RequestId effectId) {
        return new RequestId(effectId.sessionId(), effectId.sequence() * MAX_MOVE_ATTEMPTS);
    }

    /** Reports null on success. */
    Cancellable runEffect(Mailbox source, RunningControl control, Consumer<@Nullable Failure> callback) {
        RequestId lostId = source.getOrCreateOutbox().findLostRequestId(control.sequence());
        if (lostId != null
                && control.targetId() == 0
                && !control.entry().getTarget().mailbox().equals(source.name)) {
            CancellableSlot slot = new CancellableSlot();
            checkRepeat(
                    control.entry(), lostId, slot, () -> slot.setStep(startCall(source, control, callback)), callback);
            return slot;
        }
        boolean precedesRecovery = source.getOrCreateOutbox().precedesRecovery(control.sequence());
        return startCall(
                source,
                control,
                failure -> callback.accept(
                        precedesRecovery && failure != null && failure.code() == ErrorCode.CANCELLED
                                ? LOST_RESULT
                                : failure));
    }

    /** The target's own record of the effect is gone if it has been deleted since. */
    private void checkRepeat(
            OutboxEntry entry,
            RequestId lostId,
            CancellableSlot slot,
            Runnable onUnapplied,
            Consumer<@Nullable Failure> onRefused) {
        String target = entry.getTarget().mailbox();
        DirectoryRequest request = new DirectoryRequest.CheckRepeat(
                target, getFirstAttemptId(lostId), entry.effect() instanceof Effect.CreateMailbox);
        slot.setStep(leadership.callShard(ShardIds.getDirectoryShard(target), request, response -> {
            if (!(response instanceof Failure failure)) {
                onUnapplied.run();
            } else if (failure.code().isRetryable()) {
                slot.setStep(leadership.schedule(
                        RETRY_DELAY_MS, () -> checkRepeat(entry, lostId, slot, onUnapplied, onRefused)));
            } else {
                onRefused.accept(failure);
            }
        }));
    }

    private Cancellable startCall(Mailbox source, RunningControl control, Consumer<@Nullable Failure> callback) {
        RequestId requestId = getFirstAttemptId(source.getOrCreateOutbox().getRequestId(control.sequence()));
        Effect effect = control.entry().effect();
        ClusterAccess cluster = leadership.context.cluster();
        ClusterAccess.OperationCallback onResult =
                (_, result) -> callback.accept(result instanceof Failure failure ? failure : null);
        return switch (effect) {
            case Effect.MoveMailbox move ->
                executeOnBoundTarget(
                        source,
                        control,
                        move.mailbox(),
                        false,
                        targetId -> attemptMove(move, targetId, requestId, new CancellableSlot(), callback),
                        callback);
            case Effect.CreateMailbox create -> {
                Outbox outbox = source.getOrCreateOutbox();
                long doubtMs = outbox.mayRepeatControl(control.sequence()) ? outbox.getLostDurationMs() + 1 : 0;
                yield cluster.createMailbox(create.spec(), requestId, doubtMs, callback);
            }
            case Effect.AttachGroups attach -> {
                Operation operation = new Operation.AttachGroups(attach.groups(), true);
                ClusterAccess.OperationCallback onAttached = (targetId, result) -> onResult.onResult(
                        targetId,
                        result instanceof OperationResult.Counted(long count) ? describeMissedMessages(count) : result);
                yield executeOnBoundTarget(
                        source,
                        control,
                        attach.mailbox(),
                        false,
                        targetId -> executeUntilDecided(attach.mailbox(), targetId, requestId, operation, onAttached),
                        callback);
            }
            case Effect.DetachGroup detach -> {
                Operation operation = new Operation.DetachGroup(detach.group(), detach.force(), false);
                yield executeOnBoundTarget(
                        source,
                        control,
                        detach.mailbox(),
                        false,
                        targetId -> executeUntilDecided(detach.mailbox(), targetId, requestId, operation, onResult),
                        callback);
            }
            case Effect.DeleteMailbox delete -> deleteMailbox(source, control, delete, requestId, callback);
            default -> throw new IllegalArgumentException("not a control effect: " + effect);
        };
    }

    /** A refusal would make the group miss even more, because a handler cannot repeat its effect with force. */
    private static Failure describeMissedMessages(long count) {
        return new Failure(
                ErrorCode.MISSED_MESSAGES,
                "the group is attached, but has missed " + count + " messages that subscribers had acknowledged",
                true);
    }

    private Cancellable deleteMailbox(
            Mailbox source,
            RunningControl control,
            Effect.DeleteMailbox delete,
            RequestId requestId,
            Consumer<@Nullable Failure> callback) {
        String target = delete.mailbox();
        // A mailbox cannot await its own deletion, which waits for its outbox.
        Operation operation = new Operation.Delete(delete.force(), !target.equals(source.name));
        DeletionWait wait = new DeletionWait(leadership.context.loop(), "deletion", () -> source.deleting, callback);
        wait.call.setStep(executeOnBoundTarget(
                source,
                control,
                target,
                delete.force(),
                targetId -> {
                    wait.restartTimeout();
                    return executeUntilDecided(target, targetId, requestId, operation, wait);
                },
                failure -> {
                    // A bulk delete may have removed more mailboxes before the source than the directory remembers.
                    if (source.deleting || failure.code() != ErrorCode.MAILBOX_NOT_FOUND) {
                        wait.onResult(0, failure);
                    } else {
                        wait.call.setStep(checkTombstone(target, failure, callback));
                    }
                }));
        return wait.call;
    }

    /** Reports {@code failure} unless {@code name} was deleted recently, which a handler cannot test. */
    private Cancellable checkTombstone(String name, Failure failure, Consumer<@Nullable Failure> callback) {
        return leadership.callShard(
                ShardIds.getDirectoryShard(name), new DirectoryRequest.ListTombstones(List.of(name)), response -> {
                    boolean isDeleted = response instanceof DirectoryResponse.Tombstones page
                            && page.tombstones().stream()
                                    .anyMatch(tombstone -> tombstone.name().equals(name));
                    callback.accept(isDeleted ? null : failure);
                });
    }

    /**
     * Chooses a destination again after an aborted move. Attempts are not replicated: a new leader starts with the first,
     * which is answered with its recorded result, or with {@code CANCELLED} if a later attempt has superseded it.
     */
    private Cancellable attemptMove(
            Effect.MoveMailbox move,
            long targetId,
            RequestId requestId,
            CancellableSlot slot,
            Consumer<@Nullable Failure> callback) {
        RequestId nextId = new RequestId(requestId.sessionId(), requestId.sequence() + 1);
        slot.setStep(leadership
                .context
                .cluster()
                .moveMailbox(move.mailbox(), targetId, move.target(), requestId, (_, result) -> {
                    Failure failure = result instanceof Failure refusal ? refusal : null;
                    if (failure != null
                            && (failure.code() == ErrorCode.MOVE_ABORTED || failure.code() == ErrorCode.CANCELLED)
                            && nextId.sequence() % MAX_MOVE_ATTEMPTS != 0) {
                        attemptMove(move, targetId, nextId, slot, callback);
                    } else if (isUndecided(result)) {
                        slot.setStep(leadership.schedule(
                                RETRY_DELAY_MS, () -> attemptMove(move, targetId, requestId, slot, callback)));
                    } else {
                        callback.accept(failure);
                    }
                }));
        return slot;
    }

    private static boolean isUndecided(OperationResult result) {
        return result instanceof Failure failure && failure.code() == ErrorCode.UNAVAILABLE && failure.pending();
    }

    /** Repeats an operation whose code check or controllers could not run, or whose result had no space. */
    private Cancellable executeUntilDecided(
            String target,
            long targetId,
            RequestId requestId,
            Operation operation,
            ClusterAccess.OperationCallback callback) {
        CancellableSlot slot = new CancellableSlot();
        slot.setStep(leadership
                .context
                .cluster()
                .execute(target, targetId, requestId, operation, new ClusterAccess.OperationCallback() {
                    @Override
                    public void onResult(long mailboxId, OperationResult result) {
                        if (isUndecided(result)) {
                            slot.setStep(leadership.schedule(
                                    RETRY_DELAY_MS,
                                    () -> slot.setStep(
                                            executeUntilDecided(target, targetId, requestId, operation, callback))));
                        } else {
                            callback.onResult(mailboxId, result);
                        }
                    }

                    @Override
                    public void onPending(boolean advanced) {
                        callback.onPending(advanced);
                    }
                }));
        return slot;
    }

    /** Commits the target's id first, so that a retry cannot act on a later mailbox of the same name. */
    private Cancellable executeOnBoundTarget(
            Mailbox source,
            RunningControl control,
            String target,
            boolean awaitsDetaches,
            LongFunction<Cancellable> call,
            Consumer<@Nullable Failure> onRefused) {
        ClusterAccess cluster = leadership.context.cluster();
        Outbox outbox = source.getOrCreateOutbox();
        LongFunction<Cancellable> action = outbox.mayRepeatControl(control.sequence())
                ? targetId -> announceRepeat(target, targetId, outbox.getRequestId(control.sequence()), call)
                : call;
        long boundId = target.equals(source.name) ? source.id : control.targetId();
        if (boundId != 0) {
            return action.apply(boundId);
        }
        CancellableSlot slot = new CancellableSlot();
        RequestId lostId = outbox.findLostRequestId(control.sequence());
        Operation query =
                lostId == null ? new Operation.Locate() : new Operation.CheckUnapplied(getFirstAttemptId(lostId));
        slot.setStep(cluster.execute(target, 0, RequestId.NONE, query, (targetId, result) -> {
            if (result instanceof Failure failure) {
                onRefused.accept(failure);
                return;
            }
            Runnable onBound = () -> slot.setStep(action.apply(targetId));
            Consumer<@Nullable Failure> bind = detachFailure -> slot.setStep(leadership.track(complete -> {
                leadership.propose(
                        new Command.BindControl(source.id, source.epoch, control.sequence(), targetId, detachFailure),
                        0,
                        _ -> complete.accept(onBound));
                return Cancellable.NONE;
            }));
            if (awaitsDetaches) {
                slot.setStep(awaitDetaches(source, target, targetId, bind));
            } else {
                bind.accept(null);
            }
        }));
        return slot;
    }

    /** A recovered target must doubt the handlers that the effect makes it run again. If it is gone, {@code call} reports that. */
    private Cancellable announceRepeat(
            String target, long targetId, RequestId effectId, LongFunction<Cancellable> call) {
        RequestId lastAttemptId =
                new RequestId(effectId.sessionId(), getFirstAttemptId(effectId).sequence() + MAX_MOVE_ATTEMPTS - 1);
        CancellableSlot slot = new CancellableSlot();
        slot.setStep(leadership.callMailbox(
                target,
                targetId,
                RequestId.NONE,
                new Operation.AnnounceRepeatedControl(lastAttemptId),
                (_, _) -> slot.setStep(call.apply(targetId))));
        return slot;
    }

    /** Reports null once the detaches that {@code source} has begun in {@code target} are finished. */
    private Cancellable awaitDetaches(
            Mailbox source, String target, long targetId, Consumer<@Nullable Failure> callback) {
        DeletionWait wait = new DeletionWait(
                leadership.context.loop(),
                "detach",
                () -> false,
                failure -> callback.accept(
                        failure == null
                                ? null
                                : new Failure(
                                        failure.code(),
                                        "a forced delete interrupts the detach: " + failure.message(),
                                        true)));
        Operation operation = new Operation.AwaitDetaches(getSessionId(source));
        wait.call.setStep(leadership.context.cluster().execute(target, targetId, RequestId.NONE, operation, wait));
        return wait.call;
    }
}
