package io.postrider.agent.forward;

import io.postrider.agent.spool.SpoolQueue;
import io.postrider.client.Sender;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation.PromiseTime.Kind;
import io.postrider.protocol.rpc.Refusals;
import io.postrider.protocol.value.PlainValues;
import io.postrider.protocol.value.Values;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The messages of one sender to one mailbox, on their way through the spool. Only the loop may use it.
 *
 * <p>An item and the {@link Cursor} are durable before the item is sent. After any failure, a new sender instance fences the old
 * one, and the mailbox's sequence and digest show which items it has saved. See journal/design/site-agent.md.
 */
public final class SpooledChannel {
    /** How long a first receipt waits for the cluster to say whether the mailbox exists. */
    private static final long VERIFICATION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

    private static final long RETRY_DELAY_MS = 1000;
    private static final long REPORT_INTERVAL_MS = TimeUnit.MINUTES.toMillis(1);
    private static final long MIN_PROMISE_INTERVAL_MS = 200;
    private static final long MAX_PROMISE_INTERVAL_MS = 1000;
    private static final int SILENCE_PER_PROMISE_INTERVAL = 16;

    /** A longer interruption suspends the channel, so that no other sender's message waits for its end. */
    private static final long MIN_SUSPENSION_MS = 2000;

    private static final long MAX_PERIOD_ERROR_MS = 1000;

    /** A new sender instance resolves these. */
    private static final Set<ErrorCode> INSTANCE_ERRORS =
            Set.of(ErrorCode.SENDER_FENCED, ErrorCode.SENDER_EXPIRED, ErrorCode.CANCELLED);

    private final Forwarder forwarder;
    private final String sender;
    private final String mailbox;
    private final SpoolQueue queue;
    private final Cursor cursor;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private final Device device;
    private final BlockTracker blocks;
    private final InterruptionReporter interruptions;
    private final long verificationDeadlineNs = System.nanoTime() + VERIFICATION_TIMEOUT_NS;
    private @Nullable Delivery delivery;

    /** Why the cluster refuses the kept messages. */
    private @Nullable Failure refusal;

    /** The items before this index are durable. */
    private long syncedIndex;

    /** The items before this index exist nowhere else, so a refusal must not discard them. */
    private long keptIndex;

    /** The tail index at the previous tick. */
    private long previousTailIndex;

    /** The size of the last message, while the spool has had no space for it since, or -1. */
    private int refusedBytes = -1;

    private long savedSinceMs;
    private long savedPeriodMs;
    private long nextOpenMs;
    private long nextReportMs;
    private long lastProgressMs;
    private boolean keepsMessages;
    private boolean isBound;
    private boolean isOpening;
    private boolean isReady;
    private boolean isRemoved;
    private boolean isDelayed;
    private boolean isSuspended;
    private boolean wasMailboxDeleted;

    /** Learns whether a message may be acknowledged to its device. */
    public interface SettlementListener {
        /** {@code refusal} is not null if the message was discarded. That is durable only after the next sync. */
        void onSettled(@Nullable Failure refusal);
    }

    private record Waiter(long index, SettlementListener listener) {}

    /** {@code sender} is null if the channel is not worth opening. */
    private record Opening(@Nullable Sender sender, long sequence, int digest) {}

    SpooledChannel(Forwarder forwarder, Device device, ChannelState state) {
        this.forwarder = forwarder;
        this.device = device;
        sender = state.sender();
        mailbox = state.mailbox();
        queue = forwarder.spool.getQueue(state.queueId());
        cursor = new Cursor(queue.getHeadIndex(), state.sequence(), state.digest());
        keepsMessages = state.keepsMessages() || forwarder.givesReceipts;
        isBound = state.isBound();
        syncedIndex = queue.getTailIndex();
        keptIndex = state.keepsMessages() ? syncedIndex : 0;
        long lastItemMs = getBacklog() == 0
                ? 0
                : Item.decode(queue.readItem(syncedIndex - 1)).timeMs();
        savedSinceMs = state.blockedSinceMs();
        savedPeriodMs = state.periodMs();
        blocks = new BlockTracker(
                device.waits,
                this::appendInterval,
                Math.max(state.lastTimeMs(), lastItemMs),
                savedSinceMs,
                savedPeriodMs);
        interruptions = new InterruptionReporter(blocks);
        if (keepsMessages != state.keepsMessages()) {
            saveState();
        }
    }

    public String getMailbox() {
        return mailbox;
    }

    public long getId() {
        return queue.getId();
    }

    /** Returns whether the {@link Forwarder} has forgotten this channel, which then takes no message. */
    public boolean isRemoved() {
        return isRemoved;
    }

    /** Returns why {@link #appendMessage} must not be called with {@code body}, or null. */
    public @Nullable Failure checkMessage(byte[] body) {
        Limits limits = forwarder.link.getLimits();
        if (refusal != null) {
            recordRefusal();
            return refusal;
        }
        Failure failure = Refusals.checkMessageSize("message body", body.length, limits);
        if (failure != null) {
            return failure;
        }
        try {
            if (!PlainValues.isPlainValue(body, 0, body.length, limits.maxNestingDepth())) {
                Values.validate(Slice.of(body), limits.maxNestingDepth());
            }
        } catch (MalformedDataException exception) {
            return new Failure(ErrorCode.LIMIT_EXCEEDED, "invalid message body: " + exception.getMessage());
        }
        String shortage = forwarder.spool.checkSpace(queue, body.length);
        if (shortage == null) {
            return null;
        }
        // A message that no spool of this size could take must not stop the device's timers forever.
        refusedBytes = (int) Math.min(body.length, forwarder.spool.getCapacityBytes() / 2);
        recordRefusal();
        return new Failure(ErrorCode.DISK_FULL, shortage);
    }

    /** Adds a message and returns its index. With {@code isKept}, no refusal discards it. */
    public long appendMessage(byte[] body, boolean isKept) {
        long nowMs = forwarder.readTimeMs();
        recordPublication(nowMs);
        blocks.recordMessage(nowMs);
        appendItem(nowMs, 0, Slice.of(body));
        refusedBytes = -1;
        saveInterruption();
        if (isKept) {
            keptIndex = queue.getTailIndex();
            if (!keepsMessages) {
                keepsMessages = true;
                saveState();
            }
        }
        openIfNeeded(nowMs);
        return queue.getTailIndex() - 1;
    }

    /** Calls {@code listener} when the message at {@code index} is saved or has a receipt, or is refused. */
    public void awaitSettlement(long index, SettlementListener listener) {
        waiters.add(new Waiter(index, listener));
        if (index < syncedIndex) {
            settleMessages();
        }
    }

    long getBacklog() {
        return queue.getTailIndex() - cursor.index;
    }

    /** Returns for how long messages have waited without an acknowledgement or a refusal. */
    long measureStallMs(long nowMs) {
        return refusal == null && getBacklog() > 0 ? nowMs - lastProgressMs : 0;
    }

    /** Returns the latest time that the spool has of this channel. */
    long findLatestTimeMs() {
        return Math.max(blocks.getLastTimeMs(), blocks.getSinceMs());
    }

    /** Returns whether a stop has nothing more to tell the mailbox. */
    boolean isDrained() {
        boolean needsSuspension =
                forwarder.givesReceipts && blocks.getSinceMs() != 0 && isBound && refusal == null && !isSuspended;
        return getBacklog() == 0 && !(needsSuspension && forwarder.link.hasConnected());
    }

    /** Records an interval in which the agent could not accept the device's messages. */
    void recordInterruption(long sinceMs, long untilMs) {
        if (queue.getTailIndex() > 0) {
            blocks.recordInterruption(sinceMs, untilMs);
            if (!forwarder.givesReceipts) {
                interruptions.recordInterruption();
            }
            saveInterruption();
        }
    }

    void saveProgress(long nowMs) {
        boolean hasAdvanced = cursor.index > queue.getHeadIndex();
        lastProgressMs = hasAdvanced || getBacklog() == 0 || lastProgressMs == 0 ? nowMs : lastProgressMs;
        if (hasAdvanced || Math.abs(blocks.getPeriodMs() - savedPeriodMs) > MAX_PERIOD_ERROR_MS) {
            saveState();
        }
    }

    void saveState() {
        queue.removeItems(cursor.index);
        savedSinceMs = blocks.getSinceMs();
        savedPeriodMs = blocks.getPeriodMs();
        forwarder.states.put(
                Long.toString(queue.getId()),
                new ChannelState(
                        queue.getId(),
                        sender,
                        mailbox,
                        keepsMessages,
                        isBound,
                        cursor.sequence,
                        cursor.digest,
                        blocks.getLastTimeMs(),
                        savedSinceMs,
                        savedPeriodMs));
    }

    void sendItems() {
        isReady = false;
        if (!forwarder.givesReceipts && delivery != null && delivery.canSendItem(syncedIndex)) {
            interruptions.prepareMessages(delivery.getChannel(), forwarder.readTimeMs());
            if (isDelayed) {
                device.confirmClientWait();
            }
        }
        if (delivery != null && delivery.sendItems(syncedIndex)) {
            requestTurn();
        }
    }

    void onCursorAdvanced() {
        settleMessages();
        requestTurn();
    }

    /** A device that still waits for the item's answer gets a refusal. */
    void skipLostItem() {
        long index = cursor.index++;
        forwarder.log.printLine("lost a message of '" + sender + "' to '" + mailbox + "' after sequence "
                + cursor.sequence + ", because its record in the spool is damaged");
        List<Waiter> refused =
                waiters.stream().filter(waiter -> waiter.index() == index).toList();
        waiters.removeAll(refused);
        Failure failure = new Failure(ErrorCode.INTERNAL, "the message was damaged in the agent's spool");
        refused.forEach(waiter -> waiter.listener().onSettled(failure));
        onCursorAdvanced();
    }

    void onMailboxDeleted(int doubtfulCount) {
        wasMailboxDeleted = true;
        if (doubtfulCount > 0) {
            forwarder.log.printLine("'" + mailbox + "' was deleted before it answered " + doubtfulCount
                    + " messages of '" + sender + "', so they may be handled twice");
        }
    }

    void onDeliveryFailed(Failure failure) {
        delivery = null;
        nextOpenMs = failure.code().isRetryable() ? forwarder.readTimeMs() + RETRY_DELAY_MS : 0;
    }

    void runTick(long nowMs) {
        if (refusedBytes >= 0 && forwarder.spool.checkSpace(queue, refusedBytes) == null) {
            refusedBytes = -1;
        }
        if (refusedBytes >= 0 || refusal != null) {
            recordInterruption(nowMs, nowMs);
        }
        blocks.expireInterruption(forwarder.clock::convertTime, nowMs);
        saveInterruption();
        settleMessages();
        openIfNeeded(nowMs);
        requestTurn();
        if (!forwarder.givesReceipts) {
            detectDelay();
        }
        if (getBacklog() > 0 || isOpening || (delivery != null && !delivery.isIdle())) {
            return;
        }
        boolean isExpired = nowMs - blocks.getLastTimeMs() > forwarder.getIdleTimeoutMs();
        if (!forwarder.givesReceipts || !isBound) {
            if (delivery != null) {
                interruptions.updateChannel(delivery.getChannel(), nowMs);
            }
            if ((isExpired || delivery == null) && !needsIdleDelivery()) {
                removeChannel();
            }
        } else if (delivery != null && blocks.getSinceMs() != 0) {
            suspendIfNeeded(delivery, nowMs);
        } else if (delivery != null) {
            promiseIfNeeded(delivery, nowMs, isExpired);
        }
    }

    /** Without a spool, a message gets its time when it is sent, so its time in the queue must count as blocked. The client measures the wait of a full window. */
    private void detectDelay() {
        isDelayed = refusal == null
                && (delivery == null ? cursor.index < previousTailIndex : delivery.canSendItem(previousTailIndex));
        previousTailIndex = queue.getTailIndex();
        if (isDelayed) {
            device.markDelayedChannel();
        }
    }

    private void suspendIfNeeded(Delivery idle, long nowMs) {
        long sinceMs = blocks.getSinceMs();
        if (!isSuspended && (forwarder.isStopping() || nowMs - sinceMs >= MIN_SUSPENSION_MS)) {
            idle.promiseTime(sinceMs, Kind.SUSPENDED, () -> isSuspended = blocks.getSinceMs() == sinceMs);
        }
    }

    private void promiseIfNeeded(Delivery idle, long nowMs, boolean isExpired) {
        blocks.recordWaits();
        long untilMs = device.waits.findUnblockedUntilMs(nowMs);
        long intervalMs = Math.clamp(
                (nowMs - blocks.getLastTimeMs()) / SILENCE_PER_PROMISE_INTERVAL,
                MIN_PROMISE_INTERVAL_MS,
                MAX_PROMISE_INTERVAL_MS);
        if (getBacklog() == 0 && untilMs - idle.getLastSentTimeMs() >= intervalMs) {
            idle.promiseTime(untilMs, isExpired ? Kind.FINAL : Kind.SILENT, () -> {
                if (isExpired && getBacklog() == 0) {
                    removeChannel();
                }
            });
        }
    }

    private void recordPublication(long nowMs) {
        device.recordPublication(nowMs);
        blocks.recordPublication(nowMs);
    }

    private void recordRefusal() {
        long nowMs = forwarder.readTimeMs();
        recordPublication(nowMs);
        recordInterruption(nowMs, nowMs);
    }

    /** The start and the end of an interruption are saved in the same frame as their items. */
    private void saveInterruption() {
        if (blocks.getSinceMs() != savedSinceMs) {
            isSuspended = false;
            saveState();
        }
    }

    private void appendInterval(long endMs, long lengthMs) {
        if (forwarder.givesReceipts && queue.getTailIndex() > 0) {
            appendItem(endMs, lengthMs, Slice.EMPTY);
        }
    }

    private void appendItem(long timeMs, long blockedMs, Slice body) {
        queue.appendItem(new Item(timeMs, blockedMs, body).encode(forwarder.itemWriter));
        long tailIndex = queue.getTailIndex();
        forwarder.spool.runAfterSync(() -> {
            syncedIndex = tailIndex;
            settleMessages();
            requestTurn();
        });
    }

    private void requestTurn() {
        if (!isReady && delivery != null && cursor.index < syncedIndex) {
            isReady = true;
            forwarder.addReadyChannel(this);
        }
    }

    private void settleMessages() {
        if (forwarder.givesReceipts && keptIndex < syncedIndex && mayGiveReceipts()) {
            keptIndex = syncedIndex;
        }
        long settledIndex = Math.max(cursor.index, forwarder.givesReceipts ? Math.min(keptIndex, syncedIndex) : 0);
        while (!waiters.isEmpty() && waiters.getFirst().index() < settledIndex) {
            waiters.removeFirst().listener().onSettled(null);
        }
    }

    private boolean mayGiveReceipts() {
        return isBound
                || keptIndex > 0
                || !forwarder.link.hasConnected()
                || System.nanoTime() - verificationDeadlineNs >= 0;
    }

    /** Returns whether the mailbox needs promises, or must learn of an interruption. */
    private boolean needsIdleDelivery() {
        return isBound && (forwarder.givesReceipts || blocks.getSinceMs() != 0);
    }

    private void openIfNeeded(long nowMs) {
        boolean isIdle = getBacklog() == 0;
        if (delivery != null
                || isOpening
                || nowMs < nextOpenMs
                || (forwarder.givesReceipts && !forwarder.clock.isAligned())
                || (isIdle && !needsIdleDelivery())) {
            return;
        }
        isOpening = true;
        int digest = cursor.digest;
        long interruptedMs = interruptions.measureUnreportedMs(nowMs);
        long sequence = wasMailboxDeleted ? 0 : cursor.sequence;
        CompletableFuture<Sender> opened = forwarder.senders.getSender(sender);
        forwarder.link.runCall(
                _ -> opened.thenCompose(instance -> isIdle
                        ? openIfUnchanged(instance, digest, sequence, interruptedMs)
                        : openChannel(instance, interruptedMs)),
                this::startDelivery,
                failure -> {
                    if (!opened.isCompletedExceptionally() && INSTANCE_ERRORS.contains(failure.code())) {
                        forwarder.senders.discardSender(opened.join());
                    }
                    onOpeningFailed(failure);
                });
    }

    /** Promises alone must not fence another agent, to which the device has moved. A mailbox with fewer messages was restored, and awaits this one. */
    private CompletableFuture<Opening> openIfUnchanged(Sender instance, int digest, long sequence, long interruptedMs) {
        return instance.getSavedDigest(mailbox)
                .thenCompose(saved ->
                        saved.digest() == digest || (saved.messageCount() > 0 && saved.messageCount() < sequence)
                                ? openChannel(instance, interruptedMs)
                                : CompletableFuture.completedFuture(new Opening(null, saved.messageCount(), 0)));
    }

    /** The mailbox asks the new instance about its timers as soon as the channel is open, so the client must know of an interruption first. */
    private CompletableFuture<Opening> openChannel(Sender instance, long interruptedMs) {
        if (interruptedMs >= 0) {
            instance.getChannel(mailbox).startInterruption(interruptedMs);
        }
        return instance.openChannels(List.of(mailbox))
                .thenCompose(_ -> instance.getLastSequence(mailbox)
                        .thenCombine(
                                instance.getSavedDigest(mailbox),
                                (sequence, saved) -> new Opening(instance, sequence, saved.digest())));
    }

    private void startDelivery(Opening opening) {
        Sender instance = opening.sender();
        if (instance == null) {
            isOpening = false;
            if (getBacklog() == 0) {
                reportMissingMessages(opening.sequence(), cursor.sequence);
                cursor.sequence = Math.min(cursor.sequence, opening.sequence());
                removeChannel();
            }
            return;
        }
        long expectedSequence = cursor.sequence;
        boolean isMatch = cursor.adoptState(queue, isBound ? syncedIndex : 0, opening.sequence(), opening.digest());
        reportMissingMessages(opening.sequence(), expectedSequence);
        if (isBound && !isMatch && opening.sequence() > expectedSequence) {
            forwarder.log.printLine("another process has sent as '" + sender + "' to '" + mailbox
                    + "', so unacknowledged messages may arrive twice");
        } else if (refusal != null) {
            forwarder.log.printLine("mailbox '" + mailbox + "' accepts the messages of '" + sender + "' again");
        }
        refusal = null;
        nextReportMs = 0;
        isBound = true;
        isSuspended = false;
        saveState();
        forwarder.spool.runAfterSync(() -> {
            isOpening = false;
            delivery = new Delivery(forwarder, this, queue, cursor, instance);
            onCursorAdvanced();
        });
    }

    private void reportMissingMessages(long savedSequence, long expectedSequence) {
        if (savedSequence < expectedSequence && !wasMailboxDeleted) {
            forwarder.log.printLine("mailbox '" + mailbox + "' lacks the acknowledged messages " + (savedSequence + 1)
                    + " to "
                    + expectedSequence + " of '" + sender
                    + "', which are not sent again; it was restored from a backup or"
                    + " created again"
                    + (isBound && getBacklog() > 0 ? ", and unacknowledged messages may be handled twice" : ""));
        }
        wasMailboxDeleted = false;
    }

    private void onOpeningFailed(Failure failure) {
        long nowMs = forwarder.readTimeMs();
        isOpening = false;
        nextOpenMs = nowMs + RETRY_DELAY_MS;
        if (!failure.code().isRetryable() && !INSTANCE_ERRORS.contains(failure.code())) {
            if (keptIndex <= cursor.index) {
                removeChannel();
                while (!waiters.isEmpty()) {
                    waiters.removeFirst().listener().onSettled(failure);
                }
                return;
            }
            refusal = failure;
        }
        if (getBacklog() > 0 && nowMs >= nextReportMs) {
            nextReportMs = nowMs + REPORT_INTERVAL_MS;
            forwarder.log.printLine("keeping " + getBacklog() + " messages of '" + sender + "' for '" + mailbox + "': "
                    + failure.code() + ": " + failure.message());
        }
    }

    private void removeChannel() {
        isRemoved = true;
        if (delivery != null) {
            delivery.cancel();
            delivery = null;
        }
        queue.deleteQueue();
        forwarder.states.remove(Long.toString(queue.getId()));
        forwarder.removeChannel(sender, mailbox, cursor.sequence);
    }
}
