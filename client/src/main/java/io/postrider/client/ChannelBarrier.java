package io.postrider.client;

import io.postrider.protocol.calls.Call;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.Cancellable;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Waits, on the event loop, until each of some channels is open and has its current messages acknowledged, or has failed. */
final class ChannelBarrier implements Cancellable {
    private final Call<?> call;
    private final Set<Channel> pendingChannels;
    private final Runnable onPassed;

    private ChannelBarrier(Call<?> call, Collection<Channel> channels, Runnable onPassed) {
        this.call = call;
        this.onPassed = onPassed;
        pendingChannels = new LinkedHashSet<>(channels);
    }

    /** Runs {@code onPassed} after the last channel, or {@code onAborted} if {@code call} ends before that. */
    static void awaitChannels(Call<?> call, Collection<Channel> channels, Runnable onPassed, Runnable onAborted) {
        if (channels.isEmpty()) {
            onPassed.run();
            return;
        }
        ChannelBarrier barrier = new ChannelBarrier(call, channels, onPassed);
        List.copyOf(barrier.pendingChannels).forEach(channel -> channel.addWaiter(barrier));
        if (!barrier.pendingChannels.isEmpty()) {
            call.setAbortHandler(barrier::describeStall);
            call.setStep(() -> {
                if (!barrier.pendingChannels.isEmpty()) {
                    barrier.cancel();
                    onAborted.run();
                }
            });
        }
    }

    void recordProgress() {
        call.recordProgress();
    }

    void finishChannel(Channel channel) {
        recordProgress();
        if (pendingChannels.remove(channel) && pendingChannels.isEmpty()) {
            onPassed.run();
        }
    }

    @Override
    public void cancel() {
        pendingChannels.forEach(channel -> channel.removeWaiter(this));
    }

    private PostriderException describeStall(Failure reason) {
        for (Channel channel : pendingChannels) {
            Failure stallReason = channel.getStallReason();
            if (stallReason != null && reason.code() == ErrorCode.TIMEOUT) {
                return new PostriderException(stallReason, true);
            }
        }
        String detail = pendingChannels.stream()
                .findFirst()
                .map(channel -> "; mailbox '" + channel.getMailbox() + "' has not acknowledged")
                .orElse("");
        return new PostriderException(new Failure(reason.code(), reason.message() + detail), true);
    }
}
