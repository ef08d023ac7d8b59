package io.postrider.client;

import io.postrider.protocol.calls.Arguments;
import io.postrider.protocol.calls.Call;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.routing.ClusterAccess;
import io.postrider.routing.sending.Producer;
import io.postrider.routing.sending.SendChannel;
import io.postrider.routing.sending.SenderSession;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A pipelined sender. It is thread-safe.
 *
 * <p>Each mailbox gets this sender's messages once and in order, through moves and failovers. A failure that discards
 * buffered messages is thrown by the next send to that mailbox, or else by the next flush or close. Only after that
 * does a send to the mailbox start a new channel, so a gap never goes unreported.
 */
public final class Sender {
    private static final Failure CLOSED = new Failure(ErrorCode.CANCELLED, "the sender is closed");
    private static final Failure ABANDONED = new Failure(ErrorCode.CANCELLED, "the channel was abandoned");
    private static final Failure DISCARDED =
            new Failure(ErrorCode.CANCELLED, "the sender was closed before its messages were acknowledged");

    final HandoffQueue queue;
    final BodyEncoder encoder;
    final ClusterTimeBound clusterTime;
    final SenderSession session;
    private final SenderServices services;
    private final CallOptions options;
    private final Map<String, Channel> channels = new ConcurrentHashMap<>();
    /** Released channels that a caller may still hold. A mailbox must never have two, since they would share a numbering. */
    private final Map<String, WeakReference<Channel>> releasedChannels = new ConcurrentHashMap<>();

    private final Set<Channel> unreportedFailures = Collections.synchronizedSet(new LinkedHashSet<>());
    /** Includes every channel with unacknowledged messages. Only the loop uses it. */
    private final List<Channel> trackedChannels = new ArrayList<>();

    private volatile @Nullable Producer deviceProducer;
    private volatile boolean closed;
    private @Nullable ObservedFuture closeFuture;

    Sender(SenderServices services, SenderSession session, CallOptions options) {
        this.services = services;
        this.session = session;
        this.options = options;
        queue = services.queue();
        encoder = services.encoder();
        clusterTime = services.clusterTime();
    }

    /** Returns what handlers see as {@code message.sender}. */
    public String getName() {
        return session.getIdentity().name();
    }

    /** Returns the channel to {@code mailbox}, which opens with its first message. */
    public Channel getChannel(String mailbox) {
        Channel channel = channels.get(mailbox);
        if (channel != null) {
            return channel;
        }
        Arguments.checkMailboxName(mailbox, services.limits().get());
        return channels.computeIfAbsent(
                mailbox,
                _ -> Objects.requireNonNullElseGet(takeReleasedChannel(mailbox), () -> createChannel(mailbox)));
    }

    private Channel createChannel(String mailbox) {
        Channel channel = new Channel(this, mailbox);
        if (deviceProducer != null) {
            channel.producer = deviceProducer;
            channel.producerThreadId = HandoffQueue.ANY_THREAD_ID;
        }
        return channel;
    }

    /**
     * Buffers one message, and blocks only while the buffer of {@code mailbox} is full.
     *
     * @param body an object that {@link Values} can encode, or an {@link EncodedValue}
     */
    public void send(String mailbox, @Nullable Object body) {
        send(mailbox, body, Channel.NO_TIME);
    }

    /**
     * Sends a message that its device produced at {@code sentAtMs}, in milliseconds since the Unix epoch. If the first message to a mailbox
     * has such a time, the mailbox's timers follow this sender's times and {@linkplain #promiseTime promises}, and later messages default to the present.
     * A time that runs backwards or lies over a minute ahead throws {@code INVALID_ARGUMENT}, which affects no other message.
     */
    public void send(String mailbox, @Nullable Object body, long sentAtMs) {
        Slice bytes = BodyEncoder.encodeValue(body);
        getChannel(mailbox).send(bytes.array(), bytes.offset(), bytes.length(), sentAtMs);
    }

    /** Like {@link #send(String, Object)}, but returns false instead of blocking. */
    public boolean trySend(String mailbox, @Nullable Object body) {
        return trySend(mailbox, body, Channel.NO_TIME);
    }

    public boolean trySend(String mailbox, @Nullable Object body, long sentAtMs) {
        Slice bytes = BodyEncoder.encodeValue(body);
        return getChannel(mailbox).trySend(bytes.array(), bytes.offset(), bytes.length(), sentAtMs);
    }

    /** Declares that no further message to {@code mailbox} has a {@code sentAtMs} before {@code untilMs}, so that earlier timers can expire. */
    public CompletableFuture<Void> promiseTime(String mailbox, long untilMs) {
        return promiseTime(mailbox, untilMs, Operation.PromiseTime.Kind.SILENT);
    }

    /** For a gateway, whose {@code kind} says why its device has not sent. After {@code FINAL}, the channel fails with {@code SENDER_EXPIRED}. */
    public CompletableFuture<Void> promiseTime(String mailbox, long untilMs, Operation.PromiseTime.Kind kind) {
        Channel channel = getChannel(mailbox);
        queue.recordPromise(channel, untilMs);
        return runReportingCall("promiseTime", options, (call, result) -> {
            queue.drainSegments();
            Runnable onSaved = () -> {
                if (channel.getFailure() == null) {
                    channel.sendPromise(call, untilMs, kind);
                } else {
                    reportFailures(call, result, List.of(channel));
                }
            };
            ChannelBarrier.awaitChannels(call, List.of(channel), onSaved, () -> {});
        });
    }

    /**
     * Declares that a device continues with the named sender {@code successor}, which may be at another site or a later instance of this
     * one. The timers of {@code mailbox} await that sender from now on, for up to their {@code maxLagMs}, also if a partition keeps it from
     * opening its channel. After a timeout the declaration is still retried, until this sender is closed.
     */
    public CompletableFuture<Void> handOver(String mailbox, String successor) {
        Objects.requireNonNull(successor, "successor");
        return runReportingCall("handOver", options, (call, result) -> {
            checkOpen();
            Channel channel = getChannel(mailbox);
            queue.drainSegments();
            if (channel.getFailure() == null) {
                channel.handOver(call, successor);
            } else {
                reportFailures(call, result, List.of(channel));
            }
        });
    }

    /** For a gateway: this sender stands for one device, and shares no blocked time with other senders of its thread. Call it before the first use of a channel. */
    public synchronized void representDevice() {
        deviceProducer = deviceProducer == null ? new Producer() : deviceProducer;
        queue.runBeforeLaterMessages(queue.clock::representDevices);
    }

    /** For a gateway, after {@link #representDevice}: the device waits for the cluster from now on, which blocks all channels of this sender. */
    public DeviceWait startDeviceWait() {
        return queue.startDeviceWait(
                Objects.requireNonNull(deviceProducer, "representDevice must precede startDeviceWait"));
    }

    /** Opens channels in bulk, so that their first messages do not wait for it. */
    public CompletableFuture<Void> openChannels(Collection<String> mailboxes) {
        List<String> names = List.copyOf(mailboxes);
        return runReportingCall("openChannels", options, (call, result) -> {
            checkOpen();
            List<Channel> opening = names.stream().map(this::getChannel).toList();
            ChannelBarrier.awaitChannels(call, opening, () -> reportFailures(call, result, opening), () -> {});
        });
    }

    /**
     * For a gateway that has its own copy of the messages: forgets {@code channel} with its failure and its unacknowledged messages, so
     * that the next use opens a new one. It fences nothing, so the channel's mailbox must have been deleted.
     */
    public CompletableFuture<Void> abandonChannel(Channel channel) {
        return services.runner().runCall("abandonChannel", options, call -> {
            queue.drainSegments();
            channel.cancelChannel(ABANDONED);
            discardChannel(channel);
            call.complete(null);
        });
    }

    /** Completes when all earlier messages are acknowledged. After a timeout they stay buffered and are still retried. */
    public CompletableFuture<Void> flush() {
        return flush(options);
    }

    public CompletableFuture<Void> flush(CallOptions callOptions) {
        return runReportingCall("flush", callOptions, (call, result) -> {
            List<Channel> flushing = listUnflushedChannels();
            ChannelBarrier.awaitChannels(call, flushing, () -> reportFailures(call, result, flushing), () -> {});
        });
    }

    /** Returns the sequence number of the last message that {@code mailbox} has saved from this sender, or 0. */
    public CompletableFuture<Long> getLastSequence(String mailbox) {
        return services.runner().runCall("getLastSequence", options, call -> {
            checkOpen();
            Arguments.checkMailboxName(mailbox, services.limits().get());
            call.setStep(session.getLastSequence(mailbox, (_, result) -> {
                if (result instanceof OperationResult.ChannelState state) {
                    call.complete(state.lastSequence());
                } else {
                    call.finish((Failure) result);
                }
            }));
        });
    }

    /** Returns the digest of the messages that {@code mailbox} has saved from this sender name, for {@code send --resume}. It is empty for an unnamed sender. */
    public CompletableFuture<OperationResult.SavedDigest> getSavedDigest(String mailbox) {
        return services.runner().runCall("getSavedDigest", options, call -> {
            checkOpen();
            Arguments.checkMailboxName(mailbox, services.limits().get());
            call.setStep(session.getSavedDigest(mailbox, (_, result) -> {
                if (result instanceof OperationResult.SavedDigest digest) {
                    call.complete(digest);
                } else {
                    call.finish((Failure) result);
                }
            }));
        });
    }

    /** Flushes, and then releases the sender's state. After a timeout, unacknowledged messages are discarded. */
    public CompletableFuture<Void> close() {
        return close(options);
    }

    public CompletableFuture<Void> close(CallOptions callOptions) {
        return startClose(callOptions);
    }

    /** The result does not depend on what the application does with the future of {@link #close}. */
    CompletableFuture<Void> closeAndGetOutcome() {
        return startClose(options).outcome;
    }

    private synchronized ObservedFuture startClose(CallOptions callOptions) {
        closed = true;
        queue.wakeProducers();
        if (closeFuture == null) {
            closeFuture = runReportingCall("close", callOptions, (call, result) -> {
                List<Channel> flushing = listUnflushedChannels();
                services.openSenders().trackClosure(result);
                Runnable onFlushed = () -> {
                    call.cancelTimeout();
                    cancelAwaitedChannels();
                    Cancellable release = session.close(() -> reportFailures(call, result, flushing));
                    call.setStep(() -> {
                        release.cancel();
                        services.openSenders().removeSender(this);
                    });
                };
                ChannelBarrier.awaitChannels(call, flushing, onFlushed, () -> discardMessages(flushing));
            });
            ObservedFuture closure = closeFuture;
            closure.runWhenCancelled(() -> reportCancellation(closure));
        }
        return closeFuture;
    }

    private void discardMessages(List<Channel> unflushed) {
        unflushed.forEach(channel -> channel.discardMessages(DISCARDED));
        cancelAwaitedChannels();
        session.close(() -> {});
        services.openSenders().removeSender(this);
    }

    /** Ends the calls that wait for a channel without messages to open, which the closed session would never report. */
    private void cancelAwaitedChannels() {
        channels.values().stream()
                .filter(Channel::isOpeningAwaited)
                .toList()
                .forEach(channel -> channel.cancelChannel(CLOSED));
    }

    /** The caller of a cancelled close receives no failure, so the client's close must report it. */
    private void reportCancellation(ObservedFuture closure) {
        var _ = services.runner()
                .<Void>runCall("close", options, call -> {
                    List<Channel> unflushed = listUnflushedChannels();
                    services.openSenders().trackClosure(closure);
                    discardMessages(unflushed);
                    reportFailures(call, closure, unflushed);
                })
                .whenComplete((_, failure) -> closure.endOutcome(failure));
    }

    boolean isClosed() {
        return closed;
    }

    void checkOpen() {
        if (closed) {
            throw new PostriderException(CLOSED.code(), CLOSED.message());
        }
        if (session.isFenced()) {
            throw new PostriderException(
                    ErrorCode.SENDER_FENCED, session.createFencedFailure().message());
        }
    }

    void awaitSpace(Channel channel) {
        if (services.isLoopThread().getAsBoolean()) {
            throw new IllegalStateException("send would block the client's event loop; use trySend in callbacks");
        }
        try {
            if (queue.awaitSpace(channel, options.timeoutMs())) {
                return;
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new PostriderException(ErrorCode.CANCELLED, "send was interrupted");
        }
        Failure timeout = new Failure(
                ErrorCode.TIMEOUT,
                "the buffer of mailbox '" + channel.getMailbox() + "' stayed full for timeoutMs "
                        + options.timeoutMs());
        Failure reason = services.runner()
                .<Failure>runCall(
                        "send",
                        options,
                        call -> call.complete(
                                Objects.requireNonNullElse(channel.getStallReason(), call.explainFailure(timeout))))
                .exceptionally(_ -> timeout)
                .join();
        throw new PostriderException(reason.code(), reason.message());
    }

    int getChannelCount() {
        return channels.size();
    }

    /** Returns whether this instance is fenced and has no failure to report. */
    boolean isObsolete() {
        return session.isFenced() && listUnflushedChannels().isEmpty();
    }

    SendChannel openChannel(String mailbox, ClusterAccess.ChannelListener listener) {
        channels.computeIfAbsent(mailbox, this::takeReleasedChannel);
        return session.openChannel(mailbox, listener);
    }

    void onChannelOpened() {
        services.openSenders().countChannel();
    }

    void releaseIdleChannels() {
        releasedChannels.values().removeIf(reference -> reference.refersTo(null));
        trackedChannels.removeIf(Channel::untrackIfIdle);
        for (Channel channel : List.copyOf(channels.values())) {
            if (channel.releaseIfIdle()) {
                releasedChannels.put(channel.getMailbox(), new WeakReference<>(channel));
                channels.remove(channel.getMailbox());
            }
        }
    }

    private @Nullable Channel takeReleasedChannel(String mailbox) {
        WeakReference<Channel> reference = releasedChannels.remove(mailbox);
        return reference == null ? null : reference.get();
    }

    void trackChannel(Channel channel) {
        trackedChannels.add(channel);
        // A sender that never flushes must not keep its failed channels.
        if (trackedChannels.size() > 2 * channels.size() + 16) {
            trackedChannels.removeIf(Channel::untrackIfIdle);
        }
    }

    /** Notes that a failed channel has discarded messages, unless its failure has been reported. */
    void recordFailure(Channel channel) {
        if (channels.get(channel.getMailbox()) == channel) {
            unreportedFailures.add(channel);
        }
    }

    /** Forgets a channel whose failure has been reported. */
    void discardChannel(Channel channel) {
        unreportedFailures.remove(channel);
        channels.remove(channel.getMailbox(), channel);
    }

    private List<Channel> listUnflushedChannels() {
        queue.drainSegments();
        trackedChannels.removeIf(Channel::untrackIfIdle);
        List<Channel> unflushed = new ArrayList<>(unreportedFailures);
        unflushed.addAll(trackedChannels);
        return unflushed;
    }

    private ObservedFuture runReportingCall(
            String name, CallOptions callOptions, BiConsumer<Call<Void>, ObservedFuture> body) {
        ObservedFuture result = new ObservedFuture();
        return result.followCall(services.runner().runCall(name, callOptions, call -> body.accept(call, result)));
    }

    private void reportFailures(Call<Void> call, ObservedFuture result, List<Channel> awaited) {
        List<PostriderException> failures = new ArrayList<>();
        List<Channel> failedChannels = new ArrayList<>();
        for (Channel channel : awaited) {
            PostriderException failure = channel.getFailure();
            if (failure != null) {
                failures.add(failure);
                failedChannels.add(channel);
            }
        }
        if (failures.isEmpty()) {
            call.complete(null);
            return;
        }
        PostriderException first = failures.getFirst();
        String suffix = failures.size() == 1 ? "" : "; sends to " + (failures.size() - 1) + " more mailboxes failed";
        boolean inDoubt =
                failures.stream().anyMatch(failure -> failure.getOutcome() == PostriderException.Outcome.UNKNOWN);
        result.runWhenObserved(() -> failedChannels.forEach(this::discardChannel));
        call.fail(new PostriderException(new Failure(first.getCode(), first.getMessage() + suffix), inDoubt));
    }
}
