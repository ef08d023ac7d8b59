package io.postrider.simulator.history;

import io.postrider.protocol.model.SenderIdentity;
import io.postrider.routing.sending.SenderSession;
import io.postrider.simulator.harness.SimulatedClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One instance of a client's sender. */
public final class SenderHistory {
    public final SimulatedClient client;

    /** Null for an unnamed sender. */
    public final @Nullable String name;

    public final List<SendStream> streams = new ArrayList<>();

    public final ClientWaits waits;

    private final History history;
    private final long openStartTime;
    private long openEndTime = Long.MAX_VALUE;
    private @Nullable SenderSession session;
    boolean awaitsAcknowledgements;

    SenderHistory(History history, SimulatedClient client, @Nullable String name) {
        this.history = history;
        this.client = client;
        this.name = name;
        waits = history.getWaits(client);
        openStartTime = history.scheduler.getNowNanos();
        SenderSession.open(
                client.router().getSendContext(),
                name,
                "site-0",
                opened -> {
                    session = opened;
                    openEndTime = history.scheduler.getNowNanos();
                },
                failure -> {
                    throw new IllegalStateException("openSender was refused: " + failure);
                });
    }

    /** Declares that the application may wait for its acknowledgements, so that overdue ones block it. */
    public SenderHistory assumeAcknowledgementWaits() {
        client.router().getSendContext().clock.assumeAcknowledgementWaits();
        awaitsAcknowledgements = true;
        waits.isComplete = false;
        return this;
    }

    public boolean awaitsAcknowledgements() {
        return awaitsAcknowledgements;
    }

    public boolean isOpen() {
        return session != null;
    }

    public SenderSession getSession() {
        return Objects.requireNonNull(session, "the sender is not open yet");
    }

    /** Returns the stream to {@code mailbox}, and opens a new one if there is none or it has failed. */
    public SendStream getStream(String mailbox) {
        for (SendStream stream : streams) {
            if (stream.mailbox.equals(mailbox) && stream.getFailure() == null) {
                return stream;
            }
        }
        streams.add(new SendStream(history, this, getSession(), mailbox));
        return streams.getLast();
    }

    /** Returns whether this instance was open before {@code other} began to open, and the directory has ordered them. */
    public boolean precedesSender(SenderHistory other) {
        return openEndTime < other.openStartTime && !isProvisional() && !other.isProvisional();
    }

    public boolean isProvisional() {
        return session != null
                && SenderIdentity.isProvisional(session.getIdentity().generation());
    }

    @Override
    public String toString() {
        return "sender " + history.senders.indexOf(this) + (name == null ? "" : " '" + name + "'") + " on "
                + client.process();
    }
}
