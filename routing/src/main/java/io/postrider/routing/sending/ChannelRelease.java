package io.postrider.routing.sending;

import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Closes channels, and times out when no mailbox responds for a short time: a channel that stays open expires. */
public final class ChannelRelease implements Cancellable {
    private static final int PROGRESS_TIMEOUT_MS = 3000;

    private final EventLoop loop;
    private final Runnable onFinished;
    private final Map<ClosableChannel, Cancellable> calls = new LinkedHashMap<>();
    private Cancellable timer = Cancellable.NONE;

    /** A channel that a mailbox may have opened. */
    public interface ClosableChannel {
        Cancellable close(Runnable onClosed);
    }

    /** Starts closing {@code channels}. {@code onFinished} runs later. */
    public ChannelRelease(EventLoop loop, List<? extends ClosableChannel> channels, Runnable onFinished) {
        this.loop = loop;
        this.onFinished = onFinished;
        for (ClosableChannel channel : channels) {
            calls.put(channel, channel.close(() -> {
                calls.remove(channel);
                if (calls.isEmpty()) {
                    finishRelease();
                }
            }));
        }
        scheduleProgressCheck();
    }

    @Override
    public void cancel() {
        timer.cancel();
        calls.values().forEach(Cancellable::cancel);
    }

    private void scheduleProgressCheck() {
        int openCount = calls.size();
        timer = loop.schedule(openCount == 0 ? 0 : PROGRESS_TIMEOUT_MS, TimeUnit.MILLISECONDS, () -> {
            if (calls.size() == openCount) {
                finishRelease();
            } else {
                scheduleProgressCheck();
            }
        });
    }

    private void finishRelease() {
        cancel();
        onFinished.run();
    }
}
