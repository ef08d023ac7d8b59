package io.postrider.routing.sending;

import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.BlockedTime;
import io.postrider.protocol.rpc.ChannelKey;
import io.postrider.protocol.rpc.ChannelPromise;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.rpc.ClientTime;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.MessageRun;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.Backoff;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.routing.ClusterAccess;
import io.postrider.routing.MailboxTracker;
import io.postrider.routing.OperationCall;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of one channel. It numbers messages and keeps each until the mailbox has saved it.
 *
 * <p>A refusal ends the current attempt: the channel pauses, finds out where and when to continue, and sends again from
 * the first unacknowledged message. Refusals of earlier attempts are ignored, but their acknowledgements count.
 */
public final class SendChannel extends MailboxTracker
        implements ClusterAccess.OutboundChannel, ChannelRelease.ClosableChannel {
    /** The bytes that {@link #getBufferedBytes} counts for each message in addition to its body. */
    public static final int MESSAGE_OVERHEAD_BYTES = Integer.BYTES;

    private static final int WINDOW_BYTES = 2 << 20;
    /** The window of a mailbox that refused the last attempt for lack of capacity. */
    private static final int PROBE_WINDOW_BYTES = 16 << 10;

    private static final Backoff THROTTLE_BACKOFF = new Backoff(2, 32);
    private static final int NOT_QUEUED = -1;

    private static final int MAX_ANSWER_WAIT_MS = 1000;
    private static final int ANSWER_CHECK_INTERVAL_MS = 10;

    private final SendContext context;
    private final @Nullable SenderSession session;
    private final ClusterAccess.ChannelListener listener;
    private final MessageBuffer buffer;

    private @Nullable Failure stallReason;
    private Cancellable pendingStep = Cancellable.NONE;
    private int channelId;
    private int queuedShardId = NOT_QUEUED;
    private int attempt;
    private int retryCount;

    /** Shrinks to what a full backlog accepts, because refused messages occupy the log too. */
    private int windowBytes = WINDOW_BYTES;

    /** A throttled channel retries with one message, because a busy leader must still receive all that it refuses. */
    private boolean isThrottled;

    private int unansweredRunCount;
    private long acknowledgedSequence;
    /** The acknowledged sequence at the start of the current attempt. */
    private long attemptStartSequence;
    /** The last message of any transmission whose outcome will never be known. */
    private long inDoubtSequence;

    private long maxTransmittedSequence;
    private boolean needsFiltering;

    /** The client that answers for a resumed channel, once that is determined. An outbox has none. */
    private @Nullable ClientId client;

    /** Whether the mailbox may not know {@link #client} yet. */
    private boolean needsRegistration;

    /** The clock of {@link #client}, if that is another process and stamps its messages, or that of supplied times. */
    private @Nullable RemoteClock remoteClock;

    /** When a gateway got the request with the first buffered message. */
    private long arrivalMs;

    /** The monotonic time before which a gateway's device did not send the first message that is in no batch yet. */
    private long earliestSendMs;

    private final boolean isStamping;
    final ChannelClock clock;

    /** The unacknowledged messages that follow blocked time, oldest first. */
    private @Nullable ArrayDeque<PendingBlock> blocks;

    /** {@code sequence} counts from 1 until the channel is open. */
    private record PendingBlock(long sequence, long blockedMs, long endMs) {}

    /** The hand-overs that the mailbox has not saved yet, oldest first. */
    private @Nullable List<HandOverCall> handOvers;

    /** Whether the current attempt has had an acknowledgement, which shows that the mailbox was on its shard. */
    private boolean isSettled;

    /** The messages up to this one were in flight when another shard asked about the channel, so their acknowledgements show nothing. */
    private long unsettledSequence;

    /** Whether it is one of the {@link DelayedChannels}. */
    private boolean isDelayed;

    private boolean hasHandedOver;
    private boolean paused = true;
    private boolean opened;
    private boolean closed;

    private SendChannel(
            SendContext context,
            @Nullable SenderSession session,
            String mailbox,
            long mailboxId,
            ClusterAccess.ChannelListener listener) {
        super(context.locator, mailbox, mailboxId);
        this.context = context;
        this.session = session;
        this.listener = listener;
        buffer = new MessageBuffer(context.blocks);
        clock = new ChannelClock(context.clock);
        isStamping = context.isStamping();
    }

    /** Implements {@link ClusterAccess#resumeChannel}. */
    public static SendChannel resume(
            SendContext context,
            String mailbox,
            long mailboxId,
            int channelId,
            long nextSequence,
            ClusterAccess.ChannelListener listener) {
        SendChannel channel = resumePaused(context, mailbox, mailboxId, channelId, nextSequence, listener);
        channel.startSending();
        return channel;
    }

    /** Like {@link #resume}, but the channel only buffers its messages until {@link #startSending}. */
    public static SendChannel resumePaused(
            SendContext context,
            String mailbox,
            long mailboxId,
            int channelId,
            long nextSequence,
            ClusterAccess.ChannelListener listener) {
        SendChannel channel = new SendChannel(context, null, mailbox, mailboxId, listener);
        channel.opened = true;
        channel.channelId = channelId;
        channel.acknowledgedSequence = nextSequence - 1;
        return channel;
    }

    public void startSending() {
        if (adoptCachedLocation()) {
            onLocated();
        } else {
            lookUpLocation();
        }
    }

    static SendChannel open(
            SendContext context, SenderSession session, String mailbox, ClusterAccess.ChannelListener listener) {
        SendChannel channel = new SendChannel(context, session, mailbox, 0, listener);
        channel.startOpening(session);
        return channel;
    }

    /** The request names the client, whose id needs the shard of its first mailbox. */
    private void startOpening(SenderSession owner) {
        String site = owner.getIdentity().site();
        ClientId id = owner.findClientId(getName());
        if (id != null) {
            requestChannelId(owner.getOpenOperation(id));
            return;
        }
        pendingStep = context.locator.lookUpOrCreate(getName(), site, result -> {
            MailboxLocation location = result.location();
            if (location == null) {
                retryOrFail(Objects.requireNonNull(result.failure()), () -> startOpening(owner));
            } else {
                requestChannelId(owner.getOpenOperation(context.reporter.getOrCreateId(location.shardId(), site)));
            }
        });
    }

    @Override
    public void send(byte[] body) {
        send(body, 0, body.length);
    }

    public void send(byte[] body, int offset, int length) {
        send(null, body, offset, length);
    }

    /**
     * Copies one encoded body into the buffer. Does nothing after the channel has failed or been cancelled.
     *
     * @param producer the thread that has sent it, or null for the current one
     */
    public void send(@Nullable Producer producer, byte[] body, int offset, int length) {
        if (closed) {
            return;
        }
        int previousBytes = buffer.getByteCount();
        if (isStamping) {
            buffer.addStampedMessage(
                    (int) stampMessage(producer == null ? context.clock.getProducer() : producer),
                    body,
                    offset,
                    length);
        } else {
            arrivalMs = previousBytes == 0 && context.reporter.isGateway
                    ? context.clock.readTime(context.loop.getMonotonicMs())
                    : arrivalMs;
            if (context.reporter.isGateway && buffer.getSentCount() == buffer.getMessageCount()) {
                earliestSendMs = context.loop.getMonotonicMs() - context.pauses.measureWaitMs();
            }
            buffer.addMessage(body, offset, length);
        }
        onMessageAdded(previousBytes);
    }

    /** Like {@link #send}, with the time that a device has supplied. All messages of the channel must have one. */
    public void sendWithTime(long sentAtMs, byte[] body, int offset, int length) {
        if (!closed) {
            int previousBytes = buffer.getByteCount();
            remoteClock = context.suppliedClock;
            buffer.addStampedMessage((int) sentAtMs, body, offset, length);
            onMessageAdded(previousBytes);
        }
    }

    /** Declares that no further message has a time before {@code untilMs}. The channel must be open, and the earlier ones acknowledged. */
    public Cancellable promiseTime(
            long untilMs, Operation.PromiseTime.Kind kind, Consumer<@Nullable Failure> callback) {
        return executeOperation(
                new Operation.PromiseTime(channelId, "", untilMs, kind),
                (_, result) -> callback.accept(result instanceof Failure failure ? failure : null));
    }

    /** Makes the mailbox's timers await the named sender {@code successor} from now on. It is retried like a message. */
    public void handOver(String successor, Consumer<@Nullable Failure> callback) {
        HandOverCall call = new HandOverCall(
                context.loop, this, successor, context.clock.issueTime(context.loop.getMonotonicMs()), callback);
        if (closed) {
            call.failCall(createHandOverFailure());
            return;
        }
        handOvers = handOvers == null ? new ArrayList<>(1) : handOvers;
        handOvers.add(call);
        hasHandedOver = true;
        updateDelay();
        if (opened) {
            call.sendRequest();
        }
    }

    public boolean hasUnsavedHandOver() {
        return handOvers != null;
    }

    void removeHandOver(HandOverCall call) {
        if (handOvers != null && handOvers.remove(call) && handOvers.isEmpty()) {
            handOvers = null;
            updateDelay();
        }
    }

    private void failHandOvers(Supplier<Failure> failure) {
        if (handOvers != null) {
            handOvers.forEach(call -> call.failCall(failure.get()));
            handOvers = null;
        }
    }

    private Failure createHandOverFailure() {
        return createFailure(ErrorCode.SENDER_EXPIRED, "has not confirmed the hand-over, and the channel has ended");
    }

    private void onMessageAdded(int previousBytes) {
        if (queuedShardId == NOT_QUEUED) {
            enqueueIfReady();
        } else {
            getStream(queuedShardId).addReadyBytes(buffer.getByteCount() - previousBytes);
        }
        updateDelay();
    }

    /** Buffers a message of the client that {@link #registerClient} has named, before {@link #startSending}. */
    public void addStampedMessage(long stampMs, long blockedMs, byte[] body) {
        recordBlock(blockedMs, 0);
        buffer.addStampedMessage((int) stampMs, body, 0, body.length);
    }

    private void recordBlock(long blockedMs, long endMs) {
        if (blockedMs > 0) {
            recordBlock(getLastSentSequence() + 1, blockedMs, endMs);
        }
    }

    /** The block of a removed message passes to the next one. */
    private void recordBlock(long sequence, long blockedMs, long endMs) {
        blocks = blocks == null ? new ArrayDeque<>(1) : blocks;
        boolean isMerged = !blocks.isEmpty() && blocks.getLast().sequence() == sequence;
        blocks.add(new PendingBlock(
                sequence, blockedMs + (isMerged ? blocks.removeLast().blockedMs() : 0), endMs));
    }

    private ShardSender getStream(int shardId) {
        return remoteClock == null ? context.getShardSender(shardId) : remoteClock.getStream(shardId);
    }

    private long stampMessage(Producer producer) {
        long sendMs = Math.floorDiv(context.batchClock.getSendTimeNs(), 1_000_000);
        long blockedMs = clock.recordSend(producer, sendMs);
        recordBlock(blockedMs, context.clock.convertTime(clock.getPreviousBlockEndMs()));
        Consumer<Producer> sendListener = context.clock.sendListener;
        if (sendListener != null) {
            producer.unprobedChannel = this;
            sendListener.accept(producer);
        }
        return context.clock.issueTime(sendMs);
    }

    /** Must follow each change of the buffer, the queue or the attempt. */
    private void updateDelay() {
        boolean wasDelayed = isDelayed;
        boolean hasDelayedMessage = !buffer.isEmpty()
                && (!isSettled || (queuedShardId == NOT_QUEUED && buffer.getSentCount() < buffer.getMessageCount()));
        isDelayed = isStamping && remoteClock == null && (hasDelayedMessage || handOvers != null);
        if (isDelayed != wasDelayed) {
            context.delayedChannels.updateChannel(this, isDelayed);
        }
    }

    /** Returns the lower of {@code promiseMs} and the stamp of the first unacknowledged message or hand-over. */
    long limitPromise(long promiseMs) {
        long limitMs = handOvers == null ? promiseMs : Math.min(promiseMs, handOvers.getFirst().stampMs);
        return buffer.isEmpty()
                ? limitMs
                : Math.min(limitMs, isStamping ? context.clock.expandStamp(buffer.getFirstStamp()) : arrivalMs);
    }

    /** Answers the shard {@code askingShardId}, whose stream's promises cover this channel from now on. {@code presentMs} is the client's time. */
    ChannelPromise createPromise(int askingShardId, long presentMs) {
        if (askingShardId != getShardId()) {
            isSettled = false;
            unsettledSequence = acknowledgedSequence + buffer.getSentCount();
            updateDelay();
        }
        if (buffer.isEmpty() && handOvers == null) {
            BlockedTime pending = measureBlock();
            return pending == null
                    ? new ChannelPromise(presentMs, 0, true, true)
                    : new ChannelPromise(presentMs, pending.blockedMs(), pending.endMs(), true, true);
        }
        PendingBlock block = blocks == null ? null : blocks.getFirst();
        long promiseMs = limitPromise(presentMs);
        return block != null && block.sequence() == acknowledgedSequence + 1
                ? new ChannelPromise(promiseMs, block.blockedMs(), block.endMs(), false, true)
                : new ChannelPromise(promiseMs, 0, false, true);
    }

    boolean isOpened() {
        return opened;
    }

    /** Makes the mailbox's timers wait for {@code remoteClient}, whose messages have stamps from {@code clientClock}. */
    public void registerClient(ClientId remoteClient, RemoteClock clientClock) {
        client = remoteClient;
        remoteClock = clientClock;
        needsRegistration = true;
    }

    /** Makes the mailbox's timers wait for the messages that this gateway has just received. */
    public void registerGateway() {
        needsRegistration = true;
        context.reporter.addRequest(this);
    }

    long getArrivalMs() {
        return arrivalMs;
    }

    public ChannelKey getKey() {
        return new ChannelKey(getMailboxId(), channelId);
    }

    long getLastSentSequence() {
        return acknowledgedSequence + buffer.getMessageCount();
    }

    /** Counts the time from {@code sinceMs} on the loop's clock to the next message as blocked. */
    public void startInterruption(long sinceMs) {
        if (!closed) {
            clock.startInterruption(sinceMs);
        }
    }

    public void endInterruption(long untilMs) {
        clock.endInterruption(untilMs);
    }

    /** Records that a call awaits the acknowledgement of all buffered messages. */
    public void markAwaited() {
        clock.markAwaited();
    }

    /** Makes the listener's {@code onFiltering} precede the next transmission. */
    public void requestFiltering() {
        needsFiltering = true;
    }

    /** Returns how many of the first buffered messages must keep their sequences, because the mailbox may save them. */
    public int countUnremovableMessages() {
        long lastSequence = Math.max(inDoubtSequence, unansweredRunCount > 0 ? maxTransmittedSequence : 0);
        return Math.clamp(lastSequence - acknowledgedSequence, buffer.getSentCount(), buffer.getMessageCount());
    }

    /** Removes the buffered messages with the {@code indexes}, and renumbers the later ones. Only for {@code onFiltering}. */
    public void removeMessages(BitSet indexes) {
        buffer.removeUnsent(indexes);
        ArrayDeque<PendingBlock> previousBlocks = blocks;
        blocks = null;
        if (previousBlocks != null) {
            for (PendingBlock block : previousBlocks) {
                int index = (int) (block.sequence() - acknowledgedSequence - 1);
                recordBlock(block.sequence() - indexes.get(0, index).cardinality(), block.blockedMs(), block.endMs());
            }
        }
    }

    /** Sends the buffered messages without waiting for more. */
    public void skipPacing() {
        if (queuedShardId != NOT_QUEUED) {
            getStream(queuedShardId).skipPacing();
        }
    }

    /** Returns the size of the unacknowledged messages. */
    public int getBufferedBytes() {
        return buffer.getByteCount() - (isStamping ? ClientTime.STAMP_BYTES * buffer.getMessageCount() : 0);
    }

    /** Returns the retryable refusal, such as {@code BACKLOG_FULL}, that the channel is waiting out. */
    public @Nullable Failure getStallReason() {
        return stallReason;
    }

    /** Returns whether an unacknowledged message may be saved although the channel sends nothing more. */
    public boolean isInDoubt() {
        return !buffer.isEmpty() && (unansweredRunCount > 0 || inDoubtSequence > acknowledgedSequence);
    }

    @Override
    public void cancel() {
        stopSending();
        stopPromising();
    }

    void stopPromising() {
        if (needsRegistration || client != null || session != null) {
            context.reporter.removeChannel(this);
        }
    }

    private void stopSending() {
        endAttempt();
        closed = true;
        clock.endAcknowledgementWait();
        clock.endInterruption(context.loop.getMonotonicMs());
        blocks = null;
        failHandOvers(this::createHandOverFailure);
        buffer.clear();
        updateDelay();
        if (session != null) {
            session.removeChannel(this);
        }
    }

    /** Holds the next messages of this open, idle channel until the controllers have admitted its sender again. */
    public void repeatOpening() {
        endAttempt();
        Operation opening =
                new Operation.OpenChannel(Objects.requireNonNull(session).getIdentity());
        pendingStep = executeOperation(opening, (_, result) -> {
            if (result instanceof Failure failure && failure.code() == ErrorCode.VETOED) {
                failChannel(failure);
            } else {
                onLocated();
            }
        });
    }

    /** Cancels the channel and releases its state in the mailbox. Until that is saved, its promises still report its blocked time. */
    @Override
    public Cancellable close(Runnable onClosed) {
        BlockedTime block = measureBlock();
        stopSending();
        return opened
                ? new CloseCall(context, this, block, hasHandedOver, onClosed)
                : context.loop.schedule(0, TimeUnit.MILLISECONDS, onClosed);
    }

    /** Returns null unless all messages are acknowledged, and blocked time follows the last one. */
    @Nullable
    BlockedTime measureBlock() {
        long nowMs = context.loop.getMonotonicMs();
        long blockedMs = buffer.isEmpty() ? clock.measureBlockedMs(nowMs) : 0;
        return blockedMs == 0
                ? null
                : new BlockedTime(
                        acknowledgedSequence, blockedMs, context.clock.convertTime(clock.findBlockEndMs(nowMs)));
    }

    /** Returns whether the blocked time exceeds {@code reported} by more than ordinary latency. */
    boolean hasLongerBlock(@Nullable BlockedTime reported) {
        BlockedTime block = measureBlock();
        return block != null
                && (reported == null || block.blockedMs() > reported.blockedMs() + context.clock.getThresholdMs());
    }

    /** Reads this object at depth 0, and otherwise its buffer; see {@link SendContext#PREFETCH_COUNT}. */
    public long prefetchState(int depth) {
        return depth == 0
                ? getMailboxId() + acknowledgedSequence + (closed ? 1 : 0) + (stallReason == null ? 0 : 1)
                : buffer.prefetchFields() + clock.prefetchFields();
    }

    /** Reads what {@link #writeRun} needs, for a depth from 0 to 2. */
    long prefetchForRun(int depth) {
        return depth < 2 ? prefetchState(depth) : buffer.prefetchUnsent();
    }

    /** Reads what {@link #onRunSaved} needs, for a depth from 0 to 3. */
    long prefetchForAcknowledgement(int depth) {
        return prefetchState(depth) + (depth == 0 ? 0 : listener.prefetchState(depth - 1));
    }

    boolean isQueuedAt(int shardId) {
        return queuedShardId == shardId;
    }

    boolean isCurrentAttempt(int runAttempt) {
        return runAttempt == attempt;
    }

    /** Returns whether {@link BacklogOrder} determines its turns. */
    boolean hasStampedBacklog() {
        return isStamping && remoteClock == null && getReadyBytes() > context.clock.settings.minBacklogBytes();
    }

    long getFirstUnsentStampMs() {
        return context.clock.expandStamp(buffer.getFirstUnsentStamp());
    }

    /** Returns the size of the unsent messages up to {@code lastStampMs}, or {@code maxBytes} if that is less. */
    int measureUnsentBytes(long lastStampMs, int maxBytes) {
        return buffer.measureUnsent((int) lastStampMs, maxBytes);
    }

    /** Takes this channel's turn in a batch, and returns the number of messages written. */
    int writeRuns(ByteWriter writer, AppendBatch batch, int targetBytes) {
        queuedShardId = NOT_QUEUED;
        needsFiltering = needsFiltering && listener.onFiltering();
        int endBytes = writer.getSize() + targetBytes;
        int messageCount = 0;
        // A block ends a run. If it ended the turn too, a busy channel would fall further behind with each.
        for (int readyBytes = getReadyBytes(); readyBytes > 0; readyBytes = getReadyBytes()) {
            if (messageCount > 0 && (blocks == null || writer.getSize() >= endBytes)) {
                joinQueue();
                break;
            }
            messageCount += writeRun(writer, batch, Math.min(endBytes - writer.getSize(), readyBytes));
        }
        updateDelay();
        return messageCount;
    }

    private int writeRun(ByteWriter writer, AppendBatch batch, int targetBytes) {
        long firstSequence = acknowledgedSequence + buffer.getSentCount() + 1;
        int position = writer.reserve(MessageRun.HEADER_BYTES);
        long maxCount = blocks == null ? Long.MAX_VALUE : addBlock(blocks, batch, firstSequence);
        int messageCount = buffer.writeUnsent(writer, targetBytes, maxCount);
        MessageRun.putHeader(writer.getArray(), position, getMailboxId(), firstSequence, channelId, messageCount);
        int byteCount = writer.getSize() - position - MessageRun.HEADER_BYTES;
        batch.addRun(new AppendBatch.Run(this, attempt, firstSequence + messageCount - 1, messageCount, byteCount));
        unansweredRunCount++;
        maxTransmittedSequence = Math.max(maxTransmittedSequence, firstSequence + messageCount - 1);
        // The leader's holds cover a refused run, whose wait must not backdate the other runs of the batch.
        if (!isStamping && remoteClock == null && retryCount == 0 && context.reporter.isGateway) {
            batch.gatewayWaitMs = Math.max(batch.gatewayWaitMs, context.loop.getMonotonicMs() - earliestSendMs);
        }
        if (needsRegistration) {
            if (client == null) {
                client = context.reporter.getOrCreateId(getShardId(), "");
            }
            batch.addRegistration(client, getKey());
        }
        return messageCount;
    }

    /** Adds the block that precedes {@code firstSequence}, and returns the number of messages before the next block. */
    private long addBlock(Iterable<PendingBlock> pending, AppendBatch batch, long firstSequence) {
        for (PendingBlock block : pending) {
            if (block.sequence() > firstSequence) {
                return block.sequence() - firstSequence;
            } else if (block.sequence() == firstSequence) {
                batch.blocks.add(new ClientTime.Block(
                        getMailboxId(), channelId, firstSequence, block.blockedMs(), block.endMs()));
            }
        }
        return Long.MAX_VALUE;
    }

    /** Records that a run is no longer in flight. Either sequence may be 0, which says nothing. */
    void finishRun(long savedSequence, long unknownSequence) {
        unansweredRunCount--;
        inDoubtSequence = Math.max(inDoubtSequence, unknownSequence);
        if (buffer.isEmpty() || savedSequence <= acknowledgedSequence) {
            return;
        }
        // An earlier leader of an outbox may have sent more than this channel has been given so far.
        int savedCount = (int) Math.min(savedSequence - acknowledgedSequence, buffer.getMessageCount());
        acknowledgeMessages(savedCount, buffer.measureFirst(savedCount));
    }

    void onRunSaved(AppendBatch.Run run) {
        if (isCurrentAttempt(run.attempt())) {
            confirmLocation();
            isSettled = run.lastSequence() > unsettledSequence;
            needsRegistration = false;
            retryCount = 0;
            isThrottled = false;
            windowBytes = Math.min(WINDOW_BYTES, windowBytes + run.byteCount());
            stallReason = null;
        }
        if (!closed && run.lastSequence() - run.messageCount() == acknowledgedSequence) {
            // The usual case does not read the messages, which have left the processor's cache.
            unansweredRunCount--;
            acknowledgeMessages(run.messageCount(), run.byteCount());
        } else {
            finishRun(run.lastSequence(), 0);
            updateDelay();
        }
    }

    private void acknowledgeMessages(int messageCount, int byteCount) {
        acknowledgedSequence += messageCount;
        int previousReadyBytes = getReadyBytes();
        buffer.removeFirst(messageCount, byteCount);
        while (blocks != null && blocks.getFirst().sequence() <= acknowledgedSequence) {
            blocks.removeFirst();
            blocks = blocks.isEmpty() ? null : blocks;
        }
        if (clock.recordAcknowledgement(buffer.isEmpty())) {
            if (isSettled) {
                context.recordDeliveryBlock(getShardId());
            } else {
                // The mailbox may be on another shard.
                context.clock.recordBlock(context.loop.getMonotonicMs());
            }
        }
        if (queuedShardId == NOT_QUEUED) {
            enqueueIfReady();
        } else if (getReadyBytes() > previousReadyBytes) {
            getStream(queuedShardId).addReadyBytes(getReadyBytes() - previousReadyBytes);
        }
        updateDelay();
        listener.onAcknowledged(acknowledgedSequence);
    }

    void onRunRefused(int runAttempt, DataResponse.RunRefusal refusal) {
        if (!isCurrentAttempt(runAttempt)) {
            return;
        }
        endAttempt();
        if (acknowledgedSequence > attemptStartSequence) {
            // A mailbox that accepts a part of each attempt is draining, so the delay must not keep growing.
            retryCount = 0;
        }
        isThrottled = refusal.reason() == DataResponse.Reason.THROTTLED;
        switch (refusal.reason()) {
            case SEQUENCE_GAP -> onSequenceGap(refusal.lastSequence());
            case REPEATED -> throw new IllegalArgumentException("a repeated run is saved");
            case NOT_HERE -> followRedirect(refusal.hint());
            case NOT_ARRIVED -> pendingStep = context.awaitArrival(getName(), getLocation(), this::onArrival);
            case UNKNOWN_CHANNEL -> onUnknownChannel();
            case DELETING -> {
                // The mailbox accepts nothing more, so a sequence that it reports is final.
                boolean inDoubt = refusal.lastSequence() == 0 && isInDoubt();
                failChannel(createFailure(ErrorCode.MAILBOX_NOT_FOUND, "is being deleted"), inDoubt);
            }
            case BACKLOG_FULL -> {
                windowBytes = Math.clamp(windowBytes * 3L / 4, 1, PROBE_WINDOW_BYTES);
                long limit = context.topology.getSnapshot().getLimits().maxBacklogBytes();
                String detail =
                        "has a full backlog; maxBacklogBytes is " + limit + ", and its node's heap may allow less";
                retryOrFail(createFailure(ErrorCode.BACKLOG_FULL, detail), this::onLocated);
            }
            case DISK_FULL ->
                retryOrFail(createFailure(ErrorCode.DISK_FULL, "is on a node whose disk is full"), this::onLocated);
            case THROTTLED -> {
                pendingStep = THROTTLE_BACKOFF.scheduleRetry(context.loop, retryCount++, this::onLocated);
                if (retryCount == 1) {
                    listener.onFirstThrottling();
                }
            }
        }
    }

    void onBatchFailed(int runAttempt, Failure failure) {
        if (isCurrentAttempt(runAttempt)) {
            endAttempt();
            retryOrFail(failure, this::onLocated);
        }
    }

    void failChannel(Failure failure) {
        failChannel(failure, isInDoubt());
    }

    private void failChannel(Failure failure, boolean inDoubt) {
        if (!closed) {
            failHandOvers(() -> failure);
            cancel();
            if (session != null && failure.code() == ErrorCode.SENDER_FENCED) {
                session.fenceChannels();
            }
            listener.onFailed(failure, inDoubt);
        }
    }

    @Override
    protected void onLocated() {
        endAttempt();
        paused = false;
        attemptStartSequence = acknowledgedSequence;
        enqueueIfReady();
        if (retryCount == 0) {
            skipPacing();
        }
    }

    @Override
    protected void onLost(Failure failure, @Nullable MailboxLocation replacement) {
        endAttempt();
        failAfterAnswers(
                replacement == null ? failure : new Failure(ErrorCode.SENDER_EXPIRED, failure.message()),
                context.loop.getMonotonicMs() + MAX_ANSWER_WAIT_MS);
    }

    /** The directory's answer can overtake the refusal of a run, without which a client's outcome would be unknown. */
    private void failAfterAnswers(Failure failure, long deadlineMs) {
        if (session == null || unansweredRunCount == 0 || context.loop.getMonotonicMs() >= deadlineMs) {
            reopenOrFail(failure);
        } else {
            pendingStep = context.loop.schedule(
                    ANSWER_CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS, () -> failAfterAnswers(failure, deadlineMs));
        }
    }

    /** A template covers messages that the deleted mailbox cannot have saved, as it would for a new sender. */
    private void reopenOrFail(Failure failure) {
        SenderSession owner = session;
        if (owner == null || failure.code() != ErrorCode.MAILBOX_NOT_FOUND || !mayReopen()) {
            failChannel(failure);
            return;
        }
        pendingStep = context.locator.lookUpName(getName(), result -> {
            if (result.templateVersion() == 0 || !mayReopen()) {
                failChannel(failure);
                return;
            }
            context.reporter.removeChannel(this);
            shiftBlocks(-acknowledgedSequence);
            opened = false;
            acknowledgedSequence = 0;
            inDoubtSequence = 0;
            startOpening(owner);
        });
    }

    private boolean mayReopen() {
        return listener.allowsReopening()
                && !buffer.isEmpty()
                && !isInDoubt()
                && remoteClock == null
                && handOvers == null;
    }

    private void shiftBlocks(long sequenceCount) {
        blocks = blocks == null
                ? null
                : blocks.stream()
                        .map(block ->
                                new PendingBlock(block.sequence() + sequenceCount, block.blockedMs(), block.endMs()))
                        .collect(Collectors.toCollection(ArrayDeque::new));
    }

    private void requestChannelId(Operation.OpenChannel operation) {
        pendingStep = context.operations.executeByName(getName(), 0, RequestId.NONE, operation, (_, result) -> {
            if (result instanceof OperationResult.ChannelState state) {
                replaceLocation(((OperationCall) pendingStep).getLocation());
                opened = true;
                channelId = state.channelId();
                acknowledgedSequence = state.lastSequence();
                context.reporter.addChannel(this);
                shiftBlocks(acknowledgedSequence);
                retryCount = 0;
                stallReason = null;
                onLocated();
                if (handOvers != null) {
                    List.copyOf(handOvers).forEach(HandOverCall::sendRequest);
                }
                listener.onOpened(acknowledgedSequence);
            } else {
                retryOrFail((Failure) result, () -> requestChannelId(operation));
            }
        });
    }

    private void onSequenceGap(long lastSequence) {
        if (lastSequence >= attemptStartSequence) {
            onLocated();
        } else {
            // Only a recovery that accepted data loss can remove acknowledged messages.
            String detail = "has saved up to sequence " + lastSequence + " of this sender, but had acknowledged "
                    + attemptStartSequence;
            failChannel(createFailure(ErrorCode.SENDER_EXPIRED, detail));
        }
    }

    private void onArrival(OperationResult result) {
        if (result instanceof OperationResult.Located located) {
            adoptLocation(located.location());
            onLocated();
        } else {
            followRedirect(null);
        }
    }

    private void onUnknownChannel() {
        Failure expired = createFailure(ErrorCode.SENDER_EXPIRED, "no longer has the channel of this sender");
        SenderSession owner = session;
        if (owner == null || owner.getIdentity().kind() != SenderIdentity.Kind.NAMED) {
            failChannel(expired);
            return;
        }
        pendingStep = executeOperation(new Operation.GetChannel(owner.getIdentity()), (_, result) -> {
            boolean fenced = result instanceof OperationResult.ChannelState state
                    && SenderIdentity.isFencedBy(owner.getIdentity().generation(), state.generation());
            failChannel(fenced ? owner.createFencedFailure() : expired);
        });
    }

    private void retryOrFail(Failure failure, Runnable retry) {
        if (failure.code().isRetryable()) {
            stallReason = failure;
            pendingStep = Backoff.DEFAULT.scheduleRetry(context.loop, retryCount++, retry);
            listener.onStalled(failure);
        } else {
            failChannel(failure);
        }
    }

    private void endAttempt() {
        cancelLookup();
        pendingStep.cancel();
        pendingStep = Cancellable.NONE;
        attempt++;
        paused = true;
        queuedShardId = NOT_QUEUED;
        isSettled = false;
        unsettledSequence = 0;
        buffer.markAllUnsent();
        updateDelay();
    }

    /** Returns the unsent bytes that the window admits. A message that starts inside the window is sent whole. */
    private int getReadyBytes() {
        if (paused) {
            return 0;
        }
        int limitBytes = retryCount == 0 ? windowBytes : Math.min(windowBytes, isThrottled ? 1 : PROBE_WINDOW_BYTES);
        return Math.min(buffer.getByteCount(), limitBytes) - buffer.getSentBytes();
    }

    private void enqueueIfReady() {
        int readyBytes = getReadyBytes();
        if (queuedShardId == NOT_QUEUED && readyBytes > 0) {
            joinQueue().addReadyBytes(MessageRun.HEADER_BYTES + readyBytes);
        }
    }

    private ShardSender joinQueue() {
        queuedShardId = getShardId();
        ShardSender sender = getStream(queuedShardId);
        sender.enqueueChannel(this, isStamping ? getFirstUnsentStampMs() : 0);
        return sender;
    }

    Cancellable executeOperation(Operation operation, ClusterAccess.OperationCallback callback) {
        return context.operations.executeAt(getName(), getLocation(), RequestId.NONE, operation, callback);
    }

    private Failure createFailure(ErrorCode code, String detail) {
        return new Failure(code, "mailbox '" + getName() + "' " + detail);
    }
}
