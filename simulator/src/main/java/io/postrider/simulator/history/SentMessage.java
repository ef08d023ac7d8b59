package io.postrider.simulator.history;

import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.value.Values;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One message and what happened to it. Its body contains its id, so that it can be recognized anywhere. */
public final class SentMessage {
    /** Precedes the id in a body. It is unlikely to occur by chance in a log segment. */
    private static final long MARKER = 0x9d3c_71e5_a4b8_c6f7L;

    /** The size of the marker and the id. */
    static final int TAG_BYTES = Long.BYTES + Integer.BYTES;

    public final int id;
    public final String mailbox;
    public final byte[] body;

    /** The client's stream; null for the message of a handler. */
    public final @Nullable SendStream stream;

    /** The run that emitted the message; null for the message of a client. */
    public final @Nullable Run origin;

    /** Null until a mailbox has accepted the message. */
    public @Nullable Acceptance acceptance;

    /** The mailbox that has saved the message without giving it an offset yet. */
    public @Nullable MailboxHistory stagingMailbox;

    /** The waits of the client until it sent the message. */
    public ClientWaits.Totals waits = ClientWaits.Totals.NONE;

    public Outcome outcome = Outcome.PENDING;

    /** Whether the outbox that held the message of a handler gave up on it. */
    public boolean isDeadLetter;

    /** What the sender was told. */
    public enum Outcome {
        PENDING,
        ACKNOWLEDGED,
        REFUSED,
        IN_DOUBT
    }

    /**
     * The mailbox that accepted a message, and the record that it stored.
     *
     * @param readerOffset the offset that handlers and subscribers must see, which jumps at each forced recovery
     */
    public record Acceptance(MailboxHistory mailbox, ReceivedMessage record, long readerOffset) {}

    SentMessage(int id, String mailbox, int paddingBytes, @Nullable SendStream stream, @Nullable Run origin) {
        this.id = id;
        this.mailbox = mailbox;
        this.stream = stream;
        this.origin = origin;
        byte[] content = new byte[paddingBytes + 2 * TAG_BYTES];
        Arrays.fill(content, (byte) id);
        // The end of a log segment can split one tag, but not both.
        for (int position = paddingBytes; position < content.length; position += TAG_BYTES) {
            LittleEndian.putLong(content, position, MARKER);
            LittleEndian.putInt(content, position + Long.BYTES, id);
        }
        body = Values.encode(content);
    }

    public boolean isSaved() {
        return acceptance != null || stagingMailbox != null;
    }

    /** Returns whether {@code seen} is the record that a mailbox stored for this message. */
    public boolean isAcceptedAs(ReceivedMessage seen) {
        return acceptance != null && acceptance.readerOffset() == seen.offset() && hasEnvelopeOf(seen);
    }

    /** Like {@link #isAcceptedAs}, but ignores the offset, which a replay changes. */
    public boolean hasEnvelopeOf(ReceivedMessage seen) {
        ReceivedMessage stored = acceptance == null ? null : acceptance.record();
        return stored != null
                && stored.sender().equals(seen.sender())
                && stored.sequence() == seen.sequence()
                && stored.acceptedAtMs() == seen.acceptedAtMs();
    }

    /** Reports the id of each message whose body occurs in {@code content}. */
    public static void findIds(Slice content, IntConsumer consumer) {
        byte[] bytes = content.array();
        int lastPosition = content.offset() + content.length() - TAG_BYTES;
        for (int position = content.offset(); position <= lastPosition; position++) {
            if (bytes[position] == (byte) MARKER && LittleEndian.getLong(bytes, position) == MARKER) {
                consumer.accept(LittleEndian.getInt(bytes, position + Long.BYTES));
            }
        }
    }

    /** Returns the id in {@code body}, or -1 if it is too short to have one. */
    static int readId(byte[] body) {
        return body.length < Integer.BYTES ? -1 : LittleEndian.getInt(body, body.length - Integer.BYTES);
    }

    @Override
    public String toString() {
        return "message " + id + " from " + (origin == null ? stream : origin) + " to " + mailbox
                + (acceptance == null ? "" : " (offset " + acceptance.record().offset() + ")");
    }
}
