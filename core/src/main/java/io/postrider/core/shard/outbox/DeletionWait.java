package io.postrider.core.shard.outbox;

import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.CancellableSlot;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.routing.ClusterAccess;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Awaits a step of a delete effect: the earlier detaches, or the deletion until the name is free. Both wait for the target's
 * outbox, which may in turn wait for the source of the effect, so the wait ends with a failure if the target makes no progress.
 */
final class DeletionWait implements ClusterAccess.OperationCallback {
    static final int STALL_TIMEOUT_MS = 30_000;

    /** Applies while the source is being deleted too, as when two mailboxes delete each other. */
    private static final int MUTUAL_STALL_TIMEOUT_MS = 3000;

    final CancellableSlot call = new CancellableSlot();
    private final EventLoop loop;
    private final BooleanSupplier isMutual;
    private final String stepName;
    private final Consumer<@Nullable Failure> callback;
    private long progressNanos;

    DeletionWait(EventLoop loop, String stepName, BooleanSupplier isMutual, Consumer<@Nullable Failure> callback) {
        this.loop = loop;
        this.stepName = stepName;
        this.isMutual = isMutual;
        this.callback = callback;
        restartTimeout();
    }

    void restartTimeout() {
        progressNanos = loop.getNanoTime();
    }

    @Override
    public void onResult(long mailboxId, OperationResult result) {
        callback.accept(
                result instanceof Failure failure && failure.code() != ErrorCode.MAILBOX_NOT_FOUND ? failure : null);
    }

    @Override
    public void onPending(boolean advanced) {
        int timeoutMs = isMutual.getAsBoolean() ? MUTUAL_STALL_TIMEOUT_MS : STALL_TIMEOUT_MS;
        if (advanced) {
            restartTimeout();
        } else if (loop.getNanoTime() - progressNanos > TimeUnit.MILLISECONDS.toNanos(timeoutMs)) {
            call.cancel();
            callback.accept(new Failure(
                    ErrorCode.TIMEOUT,
                    "the " + stepName + " has begun but made no progress for " + timeoutMs
                            + " ms; later effects no longer wait for it",
                    true));
        }
    }
}
