package io.postrider.client;

import io.postrider.protocol.calls.Call;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.SuppliedTimeCheck;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.SuppliedTimes;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.routing.ClusterAccess;
import io.postrider.routing.sending.Producer;
import io.postrider.routing.sending.SendChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One sender's messages to one mailbox: the lowest-cost way to send. It is thread-safe.
 *
 * <p>Bodies are encoded values, as {@link ValueWriter} produces them, and are copied before a call returns. After a
 * failure the channel stays unusable, and {@link Sender#getChannel} returns a new one once that failure was reported.
 */
public final class Channel {
    /** Stands for an omitted time. A time of 0 is refused. */
    static final long NO_TIME = Long.MIN_VALUE;

    private static final Logger LOGGER = LoggerFactory.getLogger(Channel.class);
    private static final AtomicLongFieldUpdater<Channel> RELEASED_BYTES =
            AtomicLongFieldUpdater.newUpdater(Channel.class, "releasedBytes");

    private final Sender sender;
    private final String mailbox;
    private volatile @Nullable AcknowledgementListener listener;
    private volatile @Nullable PostriderException failure;
    private volatile long releasedBytes;
    /** Guarded by the lock of the {@link HandoffQueue}. */
    long acceptedBytes;

    // The thread that has sent last. The lock of the HandoffQueue guards their changes.
    long producerThreadId;

    @Nullable
    Producer producer;

    /** The last supplied time or promise, or 0. The lock of the HandoffQueue guards its changes, and it is 0 for all messages or none. */
    private volatile long suppliedTimeMs;

    /** Converts monotonic time to the default time of a message, which a step of the wall clock must not change. */
    private long defaultTimeOffsetMs;

    // Only the loop uses the remaining fields.
    private @Nullable SendChannel channel;
    private @Nullable List<Waiter> waiters;
    private long deliveredBytes;
    private boolean opened;
    private boolean tracked;
    private boolean idle;

    private record Waiter(long releasedBytes, ChannelBarrier barrier) {}

    Channel(Sender sender, String mailbox) {
        this.sender = sender;
        this.mailbox = mailbox;
    }

    public String getMailbox() {
        return mailbox;
    }

    public void setListener(AcknowledgementListener listener) {
        sender.queue.clock.assumeAcknowledgementWaits();
        this.listener = listener;
    }

    /** Buffers one message, and blocks while the buffer is full. If it throws, this message was not buffered. */
    public void send(byte[] body, int offset, int length) {
        send(body, offset, length, NO_TIME);
    }

    /** See {@link Sender#send(String, Object, long)}. */
    public void send(byte[] body, int offset, int length, long sentAtMs) {
        sender.encoder.checkBody(body, offset, length);
        while (!sender.queue.offerMessage(this, body, offset, length, sentAtMs)) {
            sender.awaitSpace(this);
        }
    }

    /** Buffers one message, or returns false if the buffer is full. */
    public boolean trySend(byte[] body, int offset, int length) {
        return trySend(body, offset, length, NO_TIME);
    }

    public boolean trySend(byte[] body, int offset, int length, long sentAtMs) {
        sender.encoder.checkBody(body, offset, length);
        return sender.queue.offerMessage(this, body, offset, length, sentAtMs);
    }

    /**
     * For a gateway: it has been unable to accept the device's messages for {@code elapsedMs}, which may precede this process. That time is
     * blocked, and lasts until the next message or {@link #endInterruption}. The channel must have no unacknowledged message.
     */
    public void startInterruption(long elapsedMs) {
        long sinceMs = sender.queue.readMonotonicMs() - elapsedMs;
        sender.queue.runBeforeLaterMessages(() -> {
            if (failure == null && !sender.isClosed()) {
                openChannel().startInterruption(sinceMs);
            }
        });
    }

    /** Makes the last {@code elapsedMs} of an open interruption a silence, and ends it. */
    public void endInterruption(long elapsedMs) {
        long untilMs = sender.queue.readMonotonicMs() - elapsedMs;
        sender.queue.runBeforeLaterMessages(() -> {
            if (channel != null) {
                channel.endInterruption(untilMs);
            }
        });
    }

    boolean hasSuppliedTimes() {
        return suppliedTimeMs != SuppliedTimes.NONE;
    }

    /** Checks and records a supplied time, and returns it. {@link #NO_TIME} stands for the present. */
    long advanceTime(String name, long timeMs, long nowMs) {
        if (!hasSuppliedTimes() && acceptedBytes > 0) {
            throw new PostriderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "this sender's first message to mailbox '" + mailbox + "' had no sentAtMs, so it cannot supply "
                            + name);
        }
        long monotonicMs = Math.floorDiv(System.nanoTime(), 1_000_000);
        if (timeMs == NO_TIME && hasSuppliedTimes()) {
            long defaultTimeMs = Math.max(monotonicMs + defaultTimeOffsetMs, suppliedTimeMs);
            suppliedTimeMs = defaultTimeMs;
            return defaultTimeMs;
        }
        SuppliedTimeCheck.checkTime(name, timeMs, suppliedTimeMs, nowMs);
        sender.clusterTime.checkTime(name, timeMs);
        // A supplied time that follows a forward step takes the default along, which would otherwise stand still.
        defaultTimeOffsetMs = hasSuppliedTimes()
                ? Math.max(defaultTimeOffsetMs, Math.min(timeMs, nowMs) - monotonicMs)
                : nowMs - monotonicMs;
        suppliedTimeMs = timeMs;
        return timeMs;
    }

    /** Must follow a barrier that this channel has passed without a failure. */
    void sendPromise(Call<Void> call, long untilMs, Operation.PromiseTime.Kind kind) {
        call.setStep(openChannel().promiseTime(untilMs, kind, call::finish));
    }

    void handOver(Call<Void> call, String successor) {
        openChannel().handOver(successor, call::finish);
    }

    long getReleasedBytes() {
        return releasedBytes;
    }

    @Nullable
    PostriderException getFailure() {
        return failure;
    }

    void checkUsable() {
        sender.checkOpen();
        PostriderException exception = failure;
        if (exception != null) {
            sender.discardChannel(this);
            throw new PostriderException(exception.getCode(), exception.getMessage(), exception.getOutcome());
        }
    }

    /** Reads what {@link #deliverMessage} needs, for a depth from 0 to 2. The result has no meaning. */
    long prefetchState(int depth) {
        return channel == null || depth == 0 ? releasedBytes : channel.prefetchState(depth - 1);
    }

    void deliverMessage(long sendTime, byte[] body, int offset, int length) {
        deliveredBytes += SendChannel.MESSAGE_OVERHEAD_BYTES + length;
        if (hasSuppliedTimes()) {
            openChannel().sendWithTime(sendTime, body, offset, length);
        } else {
            openChannel().send(producer, body, offset, length);
        }
        if (failure != null) {
            sender.recordFailure(this);
            releaseBytes();
        } else if (!tracked) {
            tracked = true;
            idle = false;
            sender.trackChannel(this);
        }
    }

    /** Returns true, and expects to be tracked again on its next message, if the channel has nothing to flush. */
    boolean untrackIfIdle() {
        tracked = failure == null && releasedBytes < deliveredBytes;
        return !tracked;
    }

    /**
     * Drops the state on the loop if the channel had no message since the previous call, and returns whether it did. The mailbox
     * keeps the numbering, and the next message opens the channel again. Call {@link #untrackIfIdle} first.
     */
    boolean releaseIfIdle() {
        boolean wasIdle = idle;
        idle = !tracked
                && waiters == null
                && failure == null
                && listener == null
                && (channel == null || !channel.hasUnsavedHandOver());
        if (!wasIdle || !idle) {
            return false;
        }
        if (channel != null) {
            channel.cancel();
        }
        channel = null;
        opened = false;
        return true;
    }

    /** Tells {@code barrier} when the channel is open and its current messages are acknowledged, or has failed. */
    void addWaiter(ChannelBarrier barrier) {
        openChannel();
        if (waiters == null) {
            waiters = new ArrayList<>(1);
        }
        waiters.add(new Waiter(deliveredBytes, barrier));
        if (channel != null) {
            channel.skipPacing();
            channel.markAwaited();
        }
        notifyWaiters();
    }

    void removeWaiter(ChannelBarrier barrier) {
        if (waiters != null) {
            waiters.removeIf(waiter -> waiter.barrier() == barrier);
        }
    }

    @Nullable
    Failure getStallReason() {
        return channel == null ? null : channel.getStallReason();
    }

    /** Fails the channel if it has unacknowledged messages. */
    void discardMessages(Failure reason) {
        if (channel != null && failure == null && releasedBytes < deliveredBytes) {
            failChannel(new PostriderException(reason, channel.isInDoubt()));
        }
    }

    boolean isOpeningAwaited() {
        return !opened && waiters != null && !waiters.isEmpty();
    }

    void cancelChannel(Failure reason) {
        if (failure == null) {
            boolean isInDoubt = channel != null && channel.isInDoubt();
            if (channel != null) {
                channel.cancel();
            }
            failChannel(new PostriderException(reason, isInDoubt));
        }
    }

    private SendChannel openChannel() {
        if (channel == null) {
            channel = sender.openChannel(mailbox, new Events());
        }
        return channel;
    }

    private void releaseBytes() {
        long total = deliveredBytes - (channel == null || failure != null ? 0 : channel.getBufferedBytes());
        sender.queue.releaseBytes(total - releasedBytes);
        // No fence per acknowledgement: the queue publishes the release under its lock.
        RELEASED_BYTES.lazySet(this, total);
    }

    private void failChannel(PostriderException exception) {
        if (releasedBytes < deliveredBytes) {
            sender.recordFailure(this);
        }
        failure = exception;
        releaseBytes();
        AcknowledgementListener current = listener;
        if (current != null) {
            try {
                current.onFailed(exception);
            } catch (Throwable listenerException) {
                LOGGER.error("onFailed threw for mailbox {}", mailbox, listenerException);
            }
        }
        notifyWaiters();
    }

    private void notifyWaiters() {
        while (waiters != null) {
            if (waiters.isEmpty()) {
                waiters = null;
            } else if (failure != null || (opened && waiters.getFirst().releasedBytes() <= releasedBytes)) {
                waiters.removeFirst().barrier().finishChannel(this);
            } else {
                return;
            }
        }
    }

    private final class Events implements ClusterAccess.ChannelListener {
        @Override
        public void onOpened(long lastSequence) {
            opened = true;
            notifyWaiters();
            sender.onChannelOpened();
        }

        /** A listener expects consecutive sequences. */
        @Override
        public boolean allowsReopening() {
            return listener == null;
        }

        @Override
        public void onAcknowledged(long sequence) {
            releaseBytes();
            AcknowledgementListener current = listener;
            if (current != null) {
                try {
                    current.onAcknowledged(sequence);
                } catch (Throwable exception) {
                    LOGGER.error("onAcknowledged threw for mailbox {}", mailbox, exception);
                }
            }
            recordProgress();
            notifyWaiters();
        }

        @Override
        public void onFirstThrottling() {
            recordProgress();
        }

        private void recordProgress() {
            if (waiters != null) {
                waiters.forEach(waiter -> waiter.barrier().recordProgress());
            }
        }

        @Override
        public void onFailed(Failure reason, boolean inDoubt) {
            failChannel(new PostriderException(reason, inDoubt));
        }

        @Override
        public long prefetchState(int depth) {
            return switch (depth) {
                case 0 -> 0;
                case 1 -> releasedBytes + (waiters == null ? 0 : 1);
                // The type check reads the header of the application's listener.
                default -> (Object) listener instanceof Channel ? 1 : 0;
            };
        }
    }
}
