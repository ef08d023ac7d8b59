package io.postrider.core.shard.inbox.state;

import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.Handler;
import java.nio.charset.StandardCharsets;

/** The header of a stored event. For a tick, the kind is {@code TIMER} and the sequence is its time. */
public record Event(Handler kind, long acceptedAtMs, long sequence, String name) {
    /** Returns whether this arrival or failover happened before the attachment of the group with {@code groupId}. */
    public boolean precedesGroup(int groupId) {
        return sequence != 0 && sequence < groupId;
    }

    public boolean isPostponement() {
        return kind == Handler.TIMER && sequence == 0 && name.isEmpty();
    }

    public static Event parse(byte[] record) {
        int kindAndNameLength = LittleEndian.getInt(record, EventRecord.KIND);
        return new Event(
                Handler.values()[kindAndNameLength & (EventRecord.REPLAY_FLAG - 1)],
                LittleEndian.getLong(record, EventRecord.ACCEPTED_AT_MS),
                LittleEndian.getLong(record, EventRecord.SEQUENCE),
                new String(
                        record,
                        EventRecord.getSenderPosition(record, 0),
                        kindAndNameLength >>> 16,
                        StandardCharsets.UTF_8));
    }
}
