package io.postrider.routing.sending;

import io.postrider.protocol.rpc.BlockedTime;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.runtime.Backoff;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells a mailbox that a device continues with another sender. Until that is saved, its channel promises nothing after {@link #stampMs}. */
final class HandOverCall {
    final long stampMs;

    private final EventLoop loop;
    private final SendChannel channel;
    private final String successor;
    private final Consumer<@Nullable Failure> callback;
    private Cancellable step = Cancellable.NONE;
    private int retryCount;
    private boolean hasReportedWait;

    HandOverCall(
            EventLoop loop, SendChannel channel, String successor, long stampMs, Consumer<@Nullable Failure> callback) {
        this.loop = loop;
        this.channel = channel;
        this.successor = successor;
        this.stampMs = stampMs;
        this.callback = callback;
    }

    /** The channel must be open. */
    void sendRequest() {
        BlockedTime block = channel.measureBlock();
        Operation operation = new Operation.HandOver(channel.getKey().channelId(), "", successor, stampMs, block);
        step = channel.executeOperation(operation, (_, result) -> {
            if (result instanceof Failure failure && failure.code().isRetryable()) {
                step = Backoff.DEFAULT.scheduleRetry(loop, retryCount++, this::sendRequest);
            } else if (!(result instanceof Failure) && !hasReportedWait && channel.hasLongerBlock(block)) {
                // The application has waited for this call, and the channel may end before another query.
                hasReportedWait = true;
                sendRequest();
            } else {
                channel.removeHandOver(this);
                callback.accept(result instanceof Failure failure ? failure : null);
            }
        });
    }

    void failCall(Failure failure) {
        step.cancel();
        loop.execute(() -> callback.accept(failure));
    }
}
