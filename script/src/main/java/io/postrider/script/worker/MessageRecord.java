package io.postrider.script.worker;

import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.Handler;
import java.nio.charset.StandardCharsets;

/** A view of one message in the {@link EventRecord} layout, which starts at {@code position} of {@code array}. */
public record MessageRecord(byte[] array, int position, long offset) {
    public int getLength() {
        return LittleEndian.getInt(array, position + EventRecord.LENGTH);
    }

    public long getAcceptedAtMs() {
        return LittleEndian.getLong(array, position + EventRecord.ACCEPTED_AT_MS);
    }

    long getEventTimeMs() {
        return EventRecord.getEventTimeMs(array, position);
    }

    long getNowMs() {
        return EventRecord.getNowMs(array, position);
    }

    public long getSequence() {
        return LittleEndian.getLong(array, position + EventRecord.SEQUENCE);
    }

    public int getSenderPosition() {
        return EventRecord.getSenderPosition(array, position);
    }

    public int getSenderLength() {
        return EventRecord.getSenderLength(array, position);
    }

    public String decodeSender() {
        return new String(array, getSenderPosition(), getSenderLength(), StandardCharsets.UTF_8);
    }

    public int getBodyPosition() {
        return getSenderPosition() + getSenderLength();
    }

    public int getBodyLength() {
        return position + getLength() - getBodyPosition();
    }

    boolean isMessage() {
        return array[position + EventRecord.KIND] == Handler.MESSAGE.ordinal();
    }
}
