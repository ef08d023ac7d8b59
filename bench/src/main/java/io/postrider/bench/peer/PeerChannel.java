package io.postrider.bench.peer;

import io.postrider.bench.load.OutputRequest;
import io.postrider.bench.mailbox.MailboxChannel;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.value.ValueTag;
import io.postrider.protocol.value.ValueWriter;
import java.util.Map;
import java.util.SplittableRandom;

/** One key of the peer workload. A body is {@code [key, senderId, sequence, reading, sentAt, padding]}. */
public final class PeerChannel extends MailboxChannel {

    private static final int PADDING_HEADER_BYTES = 2;

    private final SplittableRandom random;
    private double sum;

    PeerChannel(Context context) {
        super(context);
        random = context.random();
    }

    /** Returns the briefcase that the handler must have after this channel's messages. */
    public Map<String, ?> computeBriefcase() {
        return Map.of("count", getSequence(), "sum", sum, "lastSequence", getSequence(), "gapCount", 0);
    }

    @Override
    protected void writeBody(ValueWriter body, long intendedMicros, OutputRequest output) {

        double reading = PeerTraffic.drawReading(output, random);
        sum += reading;
        body.beginArray(6)
                .writeInt(getId())
                .writeInt(getId() % PeerTraffic.SENDER_COUNT)
                .writeLong(getSequence())
                .writeDouble(reading)
                .writeLong(intendedMicros);
        ByteWriter bytes = body.getOutput();
        int paddingLength = PeerTraffic.MESSAGE_BYTES - PADDING_HEADER_BYTES - bytes.getSize();
        bytes.writeByte(ValueTag.BYTES);
        bytes.writeVarInt(paddingLength);
        while (bytes.getSize() < PeerTraffic.MESSAGE_BYTES) {
            bytes.writeLong(random.nextLong());
        }
        bytes.truncate(PeerTraffic.MESSAGE_BYTES);
    }
}
