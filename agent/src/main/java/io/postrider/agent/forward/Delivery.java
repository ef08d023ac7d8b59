package io.postrider.agent.forward;

import io.postrider.agent.spool.SpoolQueue;
import io.postrider.client.AcknowledgementListener;
import io.postrider.client.Channel;
import io.postrider.client.Sender;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.SuppliedTimes;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation.PromiseTime.Kind;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Sends the queue of a {@link SpooledChannel} through one sender instance, until the first failure. */
final class Delivery implements AcknowledgementListener {
    private static final int WINDOW_BYTES = 256 << 10;
    private static final int MAX_ITEMS_PER_TURN = 256;

    /** Leaves the call time to reach the cluster. */
    private static final long MAX_AGE_MS = SuppliedTimes.MAX_AGE_MS - TimeUnit.DAYS.toMillis(1);

    private final Forwarder forwarder;
    private final SpooledChannel owner;
    private final SpoolQueue queue;
    private final Cursor cursor;
    private final Sender sender;
    private final Channel channel;

    /** The hash and the size of each unacknowledged message. */
    private final IntArrayFIFOQueue unacknowledged = new IntArrayFIFOQueue();

    private final AtomicBoolean isAcknowledgementScheduled = new AtomicBoolean();
    private volatile long acknowledgedSequence;
    private volatile boolean isInDoubt;
    private int unacknowledgedBytes;
    private long lastSentTimeMs;

    /** The last time that the client has got, on the cluster's clock. */
    private long lastSuppliedTimeMs;

    private boolean isPromising;
    private boolean isSkipping;
    private boolean hasEnded;

    /** Whether a damaged item follows the last time that was sent. Its time is unknown, so the gap around it is no silence. */
    private boolean hasLostItem;

    Delivery(Forwarder forwarder, SpooledChannel owner, SpoolQueue queue, Cursor cursor, Sender sender) {
        this.forwarder = forwarder;
        this.owner = owner;
        this.queue = queue;
        this.cursor = cursor;
        this.sender = sender;
        channel = sender.getChannel(owner.getMailbox());
        channel.setListener(this);
    }

    Channel getChannel() {
        return channel;
    }

    /** Returns the time of the last message or promise. */
    long getLastSentTimeMs() {
        return lastSentTimeMs;
    }

    boolean isIdle() {
        return unacknowledged.isEmpty() && !isPromising && !isSkipping;
    }

    /** Returns the number of unacknowledged messages. */
    int countSentItems() {
        return unacknowledged.size() / 2;
    }

    boolean canSendItem(long endIndex) {
        return !hasEnded
                && !isSkipping
                && cursor.index + countSentItems() < endIndex
                && unacknowledgedBytes < WINDOW_BYTES;
    }

    /** Sends some of the items before {@code endIndex}, and returns whether it could send more. */
    boolean sendItems(long endIndex) {
        for (int count = 0; count < MAX_ITEMS_PER_TURN; count++) {
            if (!canSendItem(endIndex)) {
                return false;
            }
            int sentCount = countSentItems();
            Item item = Item.decode(queue.readItem(cursor.index + sentCount));
            if (item.isLost()) {
                if (isIdle()) {
                    hasLostItem = forwarder.givesReceipts;
                    owner.skipLostItem();
                }
                return false;
            }
            if (hasLostItem) {
                if (isIdle()) {
                    promiseTime(item.timeMs(), Kind.BLOCKED, owner::onCursorAdvanced);
                }
                return false;
            }
            if (!item.isMessage()) {
                if (isIdle()) {
                    skipInterval(item);
                }
                return false;
            }
            if (!trySendMessage(item)) {
                return false;
            }
            unacknowledged.enqueue(item.computeHash(cursor.sequence + sentCount + 1));
            unacknowledged.enqueue(item.body().length());
            unacknowledgedBytes += item.body().length();
        }
        return true;
    }

    /** The channel must be idle, and no later item may have an earlier time. */
    void promiseTime(long untilMs, Kind kind, Runnable onSaved) {
        Kind sentKind = hasLostItem && kind == Kind.SILENT ? Kind.BLOCKED : kind;
        CompletableFuture<Void> promise;
        try {
            // It must be called here, because the client checks that the channel's times ascend.
            promise = sender.promiseTime(owner.getMailbox(), advanceTime(untilMs), sentKind);
        } catch (PostriderException exception) {
            promise = CompletableFuture.failedFuture(exception);
        }
        isPromising = true;
        var _ = promise.whenComplete((_, exception) -> forwarder.loop.execute(() -> {
            isPromising = false;
            Failure failure = exception == null ? null : ClusterLink.describeFailure(exception);
            if (failure == null) {
                hasLostItem = false;
                if (!hasEnded) {
                    onSaved.run();
                }
            } else if (failure.code() != ErrorCode.MAILBOX_NOT_FOUND || unacknowledged.isEmpty()) {
                // With later messages, the channel reports the deletion after their acknowledgements.
                endDelivery(failure);
            }
        }));
    }

    @Override
    public void onAcknowledged(long sequence) {
        acknowledgedSequence = sequence;
        if (isAcknowledgementScheduled.compareAndSet(false, true)) {
            forwarder.loop.execute(this::advanceCursor);
        }
    }

    @Override
    public void onFailed(PostriderException exception) {
        isInDoubt = exception.getOutcome() == PostriderException.Outcome.UNKNOWN;
        forwarder.loop.execute(() -> endDelivery(ClusterLink.describeFailure(exception)));
    }

    void cancel() {
        hasEnded = true;
    }

    private boolean trySendMessage(Item item) {
        Slice body = item.body();
        try {
            return forwarder.givesReceipts
                    ? channel.trySend(body.array(), body.offset(), body.length(), advanceTime(item.timeMs()))
                    : channel.trySend(body.array(), body.offset(), body.length());
        } catch (PostriderException exception) {
            endDelivery(ClusterLink.describeFailure(exception));
            return false;
        }
    }

    /** Returns the nearest time on the cluster's clock that the client accepts. */
    private long advanceTime(long timeMs) {
        long minTimeMs = forwarder.clock.readClusterTimeMs() - MAX_AGE_MS;
        lastSentTimeMs = Math.max(lastSentTimeMs, timeMs);
        lastSuppliedTimeMs = Math.max(lastSuppliedTimeMs, Math.max(minTimeMs, forwarder.clock.convertTime(timeMs)));
        return lastSuppliedTimeMs;
    }

    /** The first promise lets the timers expire that were due before the interval. */
    private void skipInterval(Item item) {
        Runnable onSkipped = () -> {
            isSkipping = false;
            cursor.index++;
            owner.onCursorAdvanced();
        };
        if (forwarder.givesReceipts) {
            isSkipping = true;
            promiseTime(
                    item.timeMs() - item.blockedMs(),
                    Kind.SILENT,
                    () -> promiseTime(item.timeMs(), Kind.BLOCKED, onSkipped));
        } else {
            onSkipped.run();
        }
    }

    private void advanceCursor() {
        isAcknowledgementScheduled.set(false);
        if (!hasEnded) {
            for (long sequence = acknowledgedSequence; cursor.sequence < sequence && !unacknowledged.isEmpty(); ) {
                cursor.passMessage(unacknowledged.dequeueInt());
                unacknowledgedBytes -= unacknowledged.dequeueInt();
            }
            owner.onCursorAdvanced();
        }
    }

    private void endDelivery(Failure failure) {
        if (!hasEnded) {
            advanceCursor();
            hasEnded = true;
            if (failure.code() == ErrorCode.MAILBOX_NOT_FOUND) {
                // A deleted mailbox needs no fence, and a new instance would lose the other channels' acknowledgements.
                forwarder.link.runCall(_ -> sender.abandonChannel(channel), _ -> {}, _ -> {});
                owner.onMailboxDeleted(isInDoubt ? countSentItems() : 0);
            } else {
                forwarder.senders.discardSender(sender);
            }
            owner.onDeliveryFailed(failure);
        }
    }
}
