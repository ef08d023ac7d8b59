package io.postrider.simulator.history;

import io.postrider.protocol.rpc.ChannelKey;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.routing.ClusterAccess;
import io.postrider.routing.sending.ClientClock;
import io.postrider.routing.sending.Producer;
import io.postrider.routing.sending.SendChannel;
import io.postrider.routing.sending.SenderSession;
import io.postrider.simulator.harness.SimulatedClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The messages of one client sender to one mailbox, sent through the production sender. */
public final class SendStream implements ClusterAccess.ChannelListener {
    public final SenderHistory sender;
    public final String mailbox;
    public final List<SentMessage> messages = new ArrayList<>();

    /** The mailbox that certainly had the name when the stream opened. */
    public final @Nullable MailboxHistory expectedMailbox;

    public final long openedAtMs;

    /** When the client learned that its channel is open, or 0. No batch is older. */
    public long confirmedAtMs;

    /** The number of messages that the mailbox has accepted. */
    public int acceptedCount;

    /** The simulated thread that sends. By default, a client has only one. */
    public Producer producer;

    private final History history;
    private SendChannel channel;
    private ClientClock.@Nullable Wait flush;
    private long baseSequence;
    private int answeredCount;
    private @Nullable Failure failure;

    SendStream(History history, SenderHistory sender, SenderSession session, String mailbox) {
        this.history = history;
        this.sender = sender;
        this.mailbox = mailbox;
        expectedMailbox = history.findConfirmedMailbox(mailbox);
        openedAtMs = history.getNowMs();
        producer = sender.client.router().getSendContext().clock.getProducer();
        channel = session.openChannel(mailbox, this);
    }

    public SentMessage sendMessage(int paddingBytes) {
        return sendMessage(history.createMessage(mailbox, paddingBytes, this, null));
    }

    public void sendIncompressibleMessage(int paddingBytes) {
        SentMessage message = history.createMessage(mailbox, paddingBytes, this, null);
        byte[] padding = new byte[paddingBytes];
        history.scheduler.getRandom().nextBytes(padding);
        System.arraycopy(
                padding, 0, message.body, message.body.length - 2 * SentMessage.TAG_BYTES - paddingBytes, paddingBytes);
        sendMessage(message);
    }

    private SentMessage sendMessage(SentMessage message) {
        messages.add(message);
        // The waits are those of the client's first thread.
        boolean isFirstThread =
                producer == sender.client.router().getSendContext().clock.getProducer();
        message.waits = isFirstThread ? sender.waits.recordSend() : ClientWaits.Totals.NONE;
        channel.send(producer, message.body.clone(), 0, message.body.length);
        return message;
    }

    /** Sends a message that the device has produced {@code ageMs} ago. */
    public SentMessage sendBufferedMessage(long ageMs) {
        SentMessage message = history.createMessage(mailbox, 20, this, null);
        history.setSendTimeMs(message, history.getNowMs() - ageMs);
        messages.add(message);
        channel.sendWithTime(getWallClockMs() - ageMs, message.body.clone(), 0, message.body.length);
        return message;
    }

    /** Promises that no further message is older than {@code ageMs}. All messages must be answered. */
    public void promiseTime(long ageMs, Operation.PromiseTime.Kind kind) {
        channel.promiseTime(getWallClockMs() - ageMs, kind, _ -> {});
    }

    /** Returns the failure, or null once the mailbox has saved that the device continues with {@code successor}. */
    public CompletableFuture<@Nullable Failure> handOver(String successor) {
        CompletableFuture<@Nullable Failure> result = new CompletableFuture<>();
        channel.handOver(successor, failure -> {
            MailboxHistory target = history.mailboxes.get(getKey().mailboxId());
            if (target != null
                    && target.state.getHandOvers().stream()
                            .anyMatch(handOver -> handOver.successor().equals(successor))) {
                target.handOverTimesMs.putIfAbsent(successor, history.getNowMs());
            }
            result.complete(failure);
        });
        return result;
    }

    /** Sends one message as a plain HTTP request through {@code gateway}, which the returned handle ends. All earlier ones must be answered. */
    public Cancellable sendRequest(SimulatedClient gateway) {
        ChannelKey key = getKey();
        channel.cancel();
        channel = SendChannel.resumePaused(
                gateway.router().getSendContext(),
                mailbox,
                key.mailboxId(),
                key.channelId(),
                baseSequence + messages.size() + 1,
                this);
        channel.registerGateway();
        sendMessage(20);
        channel.startSending();
        return channel;
    }

    public ChannelKey getKey() {
        return channel.getKey();
    }

    private long getWallClockMs() {
        return sender.client.router().getLoop().getWallClockMs();
    }

    /** Blocks the client's thread until all messages are answered, as a flush does. */
    public void startFlush() {
        if (flush == null && getUnansweredCount() > 0) {
            ClientClock clock = sender.client.router().getSendContext().clock;
            channel.markAwaited();
            flush = clock.startWait(producer, sender.client.router().getLoop().getMonotonicMs());
            sender.awaitsAcknowledgements = true;
            sender.waits.startFlush();
        }
    }

    private void checkFlush() {
        if (flush != null && getUnansweredCount() == 0) {
            flush.confirm();
            flush.end();
            flush = null;
            sender.waits.endFlush();
        }
    }

    public int getUnansweredCount() {
        return messages.size() - answeredCount;
    }

    public @Nullable Failure getStallReason() {
        return channel.getStallReason();
    }

    public @Nullable Failure getFailure() {
        return failure;
    }

    @Override
    public void onOpened(long lastSequence) {
        baseSequence = lastSequence;
        confirmedAtMs = history.getNowMs();
    }

    @Override
    public void onAcknowledged(long sequence) {
        history.scheduler.trace(() -> this + " to " + mailbox + " acknowledged up to " + sequence);
        while (baseSequence + answeredCount < sequence) {
            SentMessage message = messages.get(answeredCount++);
            message.outcome = SentMessage.Outcome.ACKNOWLEDGED;
            history.publish(listener -> listener.onSendAnswered(message));
        }
        checkFlush();
    }

    @Override
    public void onFailed(Failure cause, boolean inDoubt) {
        history.scheduler.trace(() -> this + " to " + mailbox + " failed: " + cause + ", inDoubt " + inDoubt);
        failure = cause;
        history.publish(listener -> listener.onStreamFailed(this, cause));
        while (answeredCount < messages.size()) {
            SentMessage message = messages.get(answeredCount++);
            message.outcome = inDoubt ? SentMessage.Outcome.IN_DOUBT : SentMessage.Outcome.REFUSED;
            history.publish(listener -> listener.onSendAnswered(message));
        }
        checkFlush();
    }

    @Override
    public String toString() {
        return sender.toString();
    }
}
