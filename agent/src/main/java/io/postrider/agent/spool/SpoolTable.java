package io.postrider.agent.spool;

import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.Slice;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A small durable map of records. */
public final class SpoolTable<V> {
    /** The ordinals are stored, so only append to this list. */
    public enum Id {
        IDENTITY,
        CLOCK,
        CHANNELS,
        SESSIONS,
        RECEIVED_PACKETS,
        SUBSCRIPTIONS,
        TOKENS,
        /** The positions of release 0.7.0. */
        FILES,
        REVOKED_TOKENS,
        WILLS,
        LAST_SEQUENCES,
        FOLLOWERS,
        TRACKED_FILES
    }

    private final Spool spool;
    private final int id;
    private final Codec<V> codec;
    private final Map<String, byte[]> entries;

    SpoolTable(Spool spool, int id, Codec<V> codec, Map<String, byte[]> entries) {
        this.spool = spool;
        this.id = id;
        this.codec = codec;
        this.entries = entries;
    }

    public @Nullable V get(String key) {
        byte[] value = entries.get(key);
        return value == null ? null : codec.decode(Slice.of(value));
    }

    public Map<String, V> copyEntries() {
        return copyEntries("");
    }

    public Map<String, V> copyEntries(String keyPrefix) {
        Map<String, V> copy = new LinkedHashMap<>();
        entries.forEach((key, value) -> {
            if (key.startsWith(keyPrefix)) {
                copy.put(key, codec.decode(Slice.of(value)));
            }
        });
        return copy;
    }

    public void put(String key, V value) {
        byte[] bytes = codec.encode(value).copyBytes();
        entries.put(key, bytes);
        spool.writeRecord(new SpoolRecord.Put(id, key, bytes));
    }

    public void remove(String key) {
        if (entries.remove(key) != null) {
            spool.writeRecord(new SpoolRecord.Remove(id, key));
        }
    }
}
