package io.postrider.routing.sending;

import io.postrider.protocol.rpc.BlockedTime;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.runtime.Cancellable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Closes a channel in its mailbox, with its blocked time. After a cancellation it continues for a while, or that time would be lost. */
final class CloseCall implements Cancellable {
    private static final int BACKGROUND_TIMEOUT_MS = 60_000;

    private final SendContext context;
    private final SendChannel channel;
    private final Runnable onClosed;
    private Cancellable step = Cancellable.NONE;
    private @Nullable Cancellable backgroundTimeout;
    private boolean isFinished;

    /** {@code isRepeatable} says that a successor's first message waits for this call, so that the call's own wait must be exact. */
    CloseCall(
            SendContext context,
            SendChannel channel,
            @Nullable BlockedTime block,
            boolean isRepeatable,
            Runnable onClosed) {
        this.context = context;
        this.channel = channel;
        this.onClosed = onClosed;
        sendRequest(block, isRepeatable);
    }

    private void sendRequest(@Nullable BlockedTime block, boolean isRepeatable) {
        long stampMs = context.isStamping() ? context.clock.readTime(context.loop.getMonotonicMs()) : 0;
        step = channel.executeOperation(
                new Operation.CloseChannel(channel.getKey().channelId(), "", block, stampMs), (_, _) -> {
                    if (isRepeatable && channel.hasLongerBlock(block)) {
                        sendRequest(channel.measureBlock(), false);
                        return;
                    }
                    finishCall();
                    if (backgroundTimeout == null) {
                        onClosed.run();
                    } else {
                        backgroundTimeout.cancel();
                    }
                });
    }

    private void finishCall() {
        isFinished = true;
        step.cancel();
        channel.stopPromising();
    }

    @Override
    public void cancel() {
        if (!isFinished && backgroundTimeout == null) {
            backgroundTimeout = context.loop.schedule(BACKGROUND_TIMEOUT_MS, TimeUnit.MILLISECONDS, this::finishCall);
        }
    }
}
