package io.postrider.bench.mailbox;

import io.postrider.bench.load.LoadChannel;
import io.postrider.bench.load.OutputRequest;
import io.postrider.client.AcknowledgementListener;
import io.postrider.client.Channel;
import io.postrider.client.Sender;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.value.ValueWriter;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A load channel that sends through a Postrider client. Subclasses encode the bodies. */
public abstract class MailboxChannel extends LoadChannel implements AcknowledgementListener {
    private final Sender sender;
    private final Channel handle;
    private final ValueWriter writer;
    private long sentBytes;
    /** The sampled messages that await their acknowledgement, or null if there is none. Changed under the lock. */
    private volatile @Nullable ArrayDeque<AckSample> ackSamples;

    /** What a channel needs from {@link MailboxLoad}. The channels of one thread share {@code writer} and {@code random}. */
    public record Context(
            int device,
            int mailboxIndex,
            DeviceSpec spec,
            Sender sender,
            Channel handle,
            ValueWriter writer,
            SplittableRandom random) {}

    private record AckSample(long sequence, AckCallback callback) {}

    protected MailboxChannel(Context context) {
        super(context.device(), context.mailboxIndex(), context.spec().activity());
        sender = context.sender();
        handle = context.handle();
        writer = context.writer();
    }

    /** Writes the body of the message numbered {@link #getSequence}. */
    protected abstract void writeBody(ValueWriter body, long intendedMicros, OutputRequest output);

    public final Sender getSender() {
        return sender;
    }

    public final String getMailbox() {
        return handle.getMailbox();
    }

    /** Returns the size of all bodies so far. Other threads may call this only between phases. */
    public final long getSentBytes() {
        return sentBytes;
    }

    @Override
    protected final void sendMessage(long intendedMicros, OutputRequest output, @Nullable AckCallback callback) {
        if (callback != null) {
            addAckSample(new AckSample(getSequence(), callback));
        }
        writeBody(writer.reset(), intendedMicros, output);
        ByteWriter bytes = writer.getOutput();
        sentBytes += bytes.getSize();
        handle.send(bytes.getArray(), 0, bytes.getSize());
    }

    @Override
    protected final int prefetchSender() {
        return Objects.isNull(handle.getMailbox()) ? 0 : 1;
    }

    @Override
    public final void onAcknowledged(long sequence) {
        if (ackSamples != null) {
            completeAckSamples(sequence, null);
        }
    }

    @Override
    public final void onFailed(PostriderException error) {
        completeAckSamples(Long.MAX_VALUE, error);
    }

    private synchronized void addAckSample(AckSample sample) {
        ArrayDeque<AckSample> samples = Objects.requireNonNullElseGet(ackSamples, () -> new ArrayDeque<>(2));
        samples.add(sample);
        ackSamples = samples;
    }

    private synchronized void completeAckSamples(long lastSequence, @Nullable Throwable error) {
        ArrayDeque<AckSample> samples = ackSamples;
        while (samples != null && samples.getFirst().sequence() <= lastSequence) {
            samples.removeFirst().callback().onResult(error);
            samples = samples.isEmpty() ? null : samples;
        }
        ackSamples = samples;
    }
}
