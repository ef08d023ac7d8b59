package io.postrider.client;

import io.postrider.protocol.calls.Call;
import io.postrider.protocol.calls.CallRunner;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.routing.ClusterAccess;
import io.postrider.routing.PendingItem;
import io.postrider.routing.access.Router;
import io.postrider.routing.sending.ChannelRelease;
import io.postrider.routing.sending.Producer;
import io.postrider.routing.sending.SendChannel;
import io.postrider.routing.sending.SenderSession;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Implements {@code sendMessage} on the event loop.
 *
 * <p>Each mailbox has a channel of its own unnamed sender. When a send fails, its channel is closed, and the next
 * message starts another: a sequence number is never used for two messages that the mailbox may save.
 */
final class SingleMessageSender {
    private static final int MAX_IDLE_CHANNELS = 1 << 16;

    /** A check before each message would make it wait for the catalog, which has the controllers of other clients. */
    private static final long VETO_CHECK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    /** The heap of a call apart from its body: its future, timer and callbacks. */
    private static final int CALL_OVERHEAD_BYTES = 700;

    private final Router router;
    private final CallRunner runner;
    private final long limitBytes;
    private final LinkedHashMap<String, Stream> streams = new LinkedHashMap<>(16, 0.75f, true);
    private final List<Runnable> idleCallbacks = new ArrayList<>();

    /** Counts the open calls, also before they reach the loop, and the ended ones whose messages are still buffered. */
    private final AtomicLong pendingBytes = new AtomicLong();

    private int totalOpenCallCount;
    private boolean isClosed;

    SingleMessageSender(Router router, CallRunner runner, long limitBytes) {
        this.runner = runner;
        this.router = router;
        this.limitBytes = limitBytes;
    }

    /** Any thread may call it. */
    CompletableFuture<Void> sendMessage(String mailbox, byte[] body, CallOptions options) {
        long byteCount = measureCall(body);
        long previousBytes = pendingBytes.getAndUpdate(total -> total < limitBytes ? total + byteCount : total);
        if (previousBytes >= limitBytes) {
            String message =
                    "unacknowledged sendMessage calls hold " + previousBytes + " bytes; the limit is " + limitBytes;
            return CompletableFuture.failedFuture(
                    new PostriderException(new Failure(ErrorCode.UNAVAILABLE, message), false));
        }
        Producer producer = router.getSendContext().clock.getProducer();
        CompletableFuture<Void> result =
                runner.runCall("sendMessage", options, call -> startCall(call, producer, mailbox, body));
        var _ = result.whenComplete((_, _) -> pendingBytes.addAndGet(-byteCount));
        return result;
    }

    private static long measureCall(byte[] body) {
        return CALL_OVERHEAD_BYTES + (long) body.length;
    }

    private void startCall(Call<Void> call, Producer producer, String mailbox, byte[] body) {
        if (isClosed) {
            throw new PostriderException(ErrorCode.CANCELLED, "the client is closed");
        }
        PendingMessage message = new PendingMessage(call, producer, body);
        message.mayGetStaleRefusal = streams.containsKey(mailbox);
        Stream stream = getStream(mailbox);
        if (stream.veto != null) {
            call.finish(stream.veto);
            return;
        }
        totalOpenCallCount++;
        stream.addMessage(message);
        call.setAbortHandler(message::describeAbort);
        call.setStep(message);
    }

    /** Refuses further calls, waits until every call has ended, each with its own outcome, and then releases the channels. */
    void close(Call<Void> call) {
        isClosed = true;
        call.cancelTimeout();
        idleCallbacks.add(() -> {
            List<SendChannel> channels =
                    streams.values().stream().map(stream -> stream.channel).toList();
            streams.clear();
            call.setStep(new ChannelRelease(router.getLoop(), channels, () -> call.complete(null)));
        });
        checkIdle();
    }

    private Stream getStream(String mailbox) {
        if (streams.size() > MAX_IDLE_CHANNELS && streams.firstEntry().getValue().openCallCount == 0) {
            streams.firstEntry().getValue().closeStream();
        }
        // A message on a deleted mailbox's channel would be in doubt if its former shard did not answer.
        Stream stream = streams.get(mailbox);
        if (stream != null && stream.openCallCount == 0 && stream.channel.isSuperseded()) {
            stream.closeStream();
        } else if (stream != null && stream.openCallCount == 0 && stream.mayBeVetoed()) {
            stream.reopenChannel();
        }
        return streams.computeIfAbsent(mailbox, Stream::new);
    }

    private void checkIdle() {
        if (totalOpenCallCount == 0) {
            idleCallbacks.forEach(router.getLoop()::execute);
            idleCallbacks.clear();
        }
    }

    private final class PendingMessage implements PendingItem {
        private final Call<Void> call;
        private final Producer producer;
        private final byte[] body;
        private @Nullable Stream stream;
        private boolean ended;
        private boolean isBuffered;

        /** Whether the channel is older than the call, so that its refusal may describe an earlier mailbox or controller. */
        private boolean mayGetStaleRefusal;

        PendingMessage(Call<Void> call, Producer producer, byte[] body) {
            this.producer = producer;
            this.call = call;
            this.body = body;
        }

        @Override
        public boolean isInDoubt() {
            return stream != null && (stream.openCallCount > 1 || stream.channel.isInDoubt());
        }

        /** Reports a timeout as the refusal that the channel was waiting out, if any. */
        PostriderException describeAbort(Failure reason) {
            Failure stallReason =
                    stream == null || reason.code() != ErrorCode.TIMEOUT ? null : stream.channel.getStallReason();
            return new PostriderException(stallReason == null ? reason : stallReason, isInDoubt());
        }

        /** Runs when the call ends for any reason. */
        @Override
        public void cancel() {
            ended = true;
            totalOpenCallCount--;
            if (stream != null && isBuffered) {
                pendingBytes.addAndGet(measureCall(body));
                stream.channel.requestFiltering();
            }
            if (stream != null && --stream.openCallCount == 0 && !stream.messages.isEmpty()) {
                stream.closeStream();
            }
            checkIdle();
        }

        /** Follows its removal from the stream. */
        void releaseBuffer() {
            isBuffered = false;
            if (ended) {
                pendingBytes.addAndGet(-measureCall(body));
            }
        }
    }

    private final class Stream implements ClusterAccess.ChannelListener {
        private final SenderSession session = SenderSession.createUnnamed(router.getSendContext(), "");
        private final SendChannel channel;
        private final ArrayDeque<PendingMessage> messages = new ArrayDeque<>(1);
        private int openCallCount;
        private long acknowledgedSequence;
        private long controllerChangeCount =
                router.getSendContext().controllerChangeCount.get();
        private long checkedAtNs = router.getLoop().getNanoTime();
        private @Nullable Cancellable vetoCheck;
        private @Nullable Failure veto;

        Stream(String mailbox) {
            channel = session.openChannel(mailbox, this);
        }

        void addMessage(PendingMessage message) {
            message.stream = this;
            message.isBuffered = true;
            messages.add(message);
            openCallCount++;
            channel.send(message.producer, message.body, 0, message.body.length);
            channel.markAwaited();
        }

        boolean mayBeVetoed() {
            return veto != null
                    || controllerChangeCount
                            != router.getSendContext().controllerChangeCount.get();
        }

        /** The next message then waits for the controllers. The sender keeps its name and numbering. */
        void reopenChannel() {
            Objects.requireNonNullElse(vetoCheck, Cancellable.NONE).cancel();
            vetoCheck = null;
            veto = null;
            controllerChangeCount =
                    router.getSendContext().controllerChangeCount.get();
            channel.repeatOpening();
        }

        /** Repeats the opening, which asks the controllers again. Messages continue meanwhile. */
        private void checkVetoIfDue() {
            long nowNs = router.getLoop().getNanoTime();
            if (vetoCheck == null && nowNs - checkedAtNs >= VETO_CHECK_INTERVAL_NS) {
                checkedAtNs = nowNs;
                vetoCheck = router.getOperations()
                        .executeAt(
                                channel.getName(),
                                channel.getLocation(),
                                RequestId.NONE,
                                new Operation.OpenChannel(session.getIdentity()),
                                (_, result) -> {
                                    vetoCheck = null;
                                    veto = result instanceof Failure failure && failure.code() == ErrorCode.VETOED
                                            ? failure
                                            : null;
                                });
            }
        }

        /** Returns the unacknowledged messages whose calls have not ended. */
        List<PendingMessage> closeStream() {
            streams.remove(channel.getName(), this);
            Objects.requireNonNullElse(vetoCheck, Cancellable.NONE).cancel();
            channel.close(() -> {});
            List<PendingMessage> remaining =
                    messages.stream().filter(message -> !message.ended).toList();
            messages.forEach(PendingMessage::releaseBuffer);
            messages.clear();
            return remaining;
        }

        /** Removes the messages of ended calls, unless the mailbox may have them: later messages then need their sequences. */
        @Override
        public boolean onFiltering() {
            int unremovableCount = channel.countUnremovableMessages();
            BitSet indexes = new BitSet();
            int messageCount = messages.size();
            for (int index = 0; index < messageCount; index++) {
                PendingMessage message = messages.removeFirst();
                if (message.ended && index >= unremovableCount) {
                    indexes.set(index);
                    message.releaseBuffer();
                } else {
                    messages.add(message);
                }
            }
            if (!indexes.isEmpty()) {
                channel.removeMessages(indexes);
            }
            return messages.size() > openCallCount;
        }

        @Override
        public void onAcknowledged(long sequence) {
            checkVetoIfDue();
            while (acknowledgedSequence < sequence && !messages.isEmpty()) {
                acknowledgedSequence++;
                PendingMessage message = messages.removeFirst();
                message.releaseBuffer();
                message.call.complete(null);
            }
        }

        @Override
        public void onFirstThrottling() {
            messages.forEach(message -> message.call.recordProgress());
        }

        @Override
        public void onStalled(Failure reason) {
            // While an earlier transmission is unanswered, the next refusal can give a definite outcome.
            if (!channel.isInDoubt()) {
                onFailed(reason, false);
            }
        }

        @Override
        public void onFailed(Failure failure, boolean inDoubt) {
            for (PendingMessage message : closeStream()) {
                boolean isStale = message.mayGetStaleRefusal
                        && (failure.code() == ErrorCode.MAILBOX_NOT_FOUND || failure.code() == ErrorCode.VETOED);
                if ((isStale || failure.code() == ErrorCode.SENDER_EXPIRED) && !inDoubt) {
                    message.mayGetStaleRefusal = false;
                    getStream(channel.getName()).addMessage(message);
                } else {
                    message.call.fail(new PostriderException(failure, inDoubt));
                }
            }
        }
    }
}
