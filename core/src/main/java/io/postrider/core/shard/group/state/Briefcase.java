package io.postrider.core.shard.group.state;

import io.postrider.core.heap.ProcessHeap;
import io.postrider.core.log.StateSampler;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.BriefcaseChange.KeyChange;
import io.postrider.protocol.model.BriefcaseChange.Patch;
import io.postrider.protocol.model.BriefcaseChange.Whole;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The committed, encoded state of a group: one value, or one value per top-level key. */
public final class Briefcase {
    // Small values are overwritten in place, so that commits promote nothing to the old generation.
    private static final int MAX_MUTABLE_BYTES = 8 << 10;

    private static final int MAX_HASHED_BYTES = 2 << 10;
    private static final int CACHE_LINE_BYTES = 64;

    /** Counts as part of the group, so that an admitted group needs no further space for a small briefcase. */
    public static final int PREPAID_HEAP_BYTES = 112;

    /** The map entry and the objects of one key, and the leader's node in the graph of pages. */
    private static final int KEY_HEAP_BYTES = 192;

    private static final int KEY_MAP_HEAP_BYTES = 256;

    private byte[] value = Slice.EMPTY.array();
    private long byteCount;
    private long heapBytes;
    private @Nullable Map<String, KeyChange> keys;

    public long getByteCount() {
        return byteCount;
    }

    public long getHeapBytes() {
        return heapBytes;
    }

    /** Returns the change of {@link #getHeapBytes} that {@code change} would cause. */
    public long measureGrowth(BriefcaseChange change) {
        if (change instanceof Whole whole) {
            return measureValueHeap(computeCapacity(whole.value().length)) - heapBytes;
        }
        Patch patch = (Patch) change;
        Map<String, KeyChange> previous = patch.reset() ? null : keys;
        long growthBytes = previous == null ? KEY_MAP_HEAP_BYTES - heapBytes : 0;
        for (KeyChange key : patch.keys()) {
            growthBytes += measureKeyHeap(key) - measureKeyHeap(previous == null ? null : previous.get(key.key()));
        }
        return growthBytes;
    }

    /** The leader keeps a second copy, with which it compares the next result. */
    private static long measureValueHeap(int capacity) {
        return Math.max(0, 2 * ProcessHeap.measureArray(capacity) - PREPAID_HEAP_BYTES);
    }

    private static long measureKeyHeap(@Nullable KeyChange key) {
        byte[] encoded = key == null ? null : key.value();
        return key == null || encoded == null
                ? 0
                : KEY_HEAP_BYTES + ProcessHeap.measureText(key.key()) + ProcessHeap.measureArray(encoded.length);
    }

    /** Hashes the size and the first bytes, so that a large briefcase does not stall the event loop. */
    public long hashPrefix() {
        CRC32C checksum = new CRC32C();
        int remainingBytes = (int) Math.min(byteCount, MAX_HASHED_BYTES);
        if (keys == null) {
            checksum.update(value, 0, remainingBytes);
        } else {
            for (Iterator<KeyChange> fields = keys.values().iterator(); fields.hasNext() && remainingBytes > 0; ) {
                KeyChange field = fields.next();
                byte[] encoded = Objects.requireNonNull(field.value());
                checksum.update(encoded, 0, Math.min(encoded.length, remainingBytes));
                remainingBytes -= Math.max(encoded.length, CACHE_LINE_BYTES);
            }
        }
        return (byteCount << Integer.SIZE) ^ checksum.getValue();
    }

    public void sampleContent(StateSampler sampler) {
        if (keys == null) {
            sampler.addBytes(new Slice(value, 0, (int) byteCount));
        } else {
            sampler.addItems(keys.values(), field -> {
                sampler.addText(field.key());
                sampler.addBytes(Objects.requireNonNull(field.value()));
            });
        }
    }

    public long prefetchState(int depth) {
        return depth == 0 ? byteCount : value.length + (value.length == 0 ? 0 : value[value.length - 1]);
    }

    public void apply(BriefcaseChange change) {
        switch (change) {
            case Whole whole -> setValue(whole.value());
            case Patch patch -> applyPatch(patch);
        }
    }

    /** Returns the complete briefcase, unaffected by later changes. */
    public BriefcaseChange read() {
        if (keys != null) {
            return new Patch(true, new ArrayList<>(keys.values()));
        }
        return new Whole(byteCount > MAX_MUTABLE_BYTES ? value : Arrays.copyOf(value, (int) byteCount));
    }

    /** Returns the approximate encoded size of {@code change}. */
    public static long measureChange(BriefcaseChange change) {
        return switch (change) {
            case Whole whole -> whole.value().length;
            case Patch patch ->
                patch.keys().stream().mapToLong(Briefcase::measureKey).sum();
        };
    }

    public static long measureKey(KeyChange key) {
        byte[] encoded = key.value();
        return 2L + key.key().length() + (encoded == null ? 0 : encoded.length);
    }

    private int computeCapacity(int length) {
        if (length > MAX_MUTABLE_BYTES) {
            return length;
        }
        return byteCount <= MAX_MUTABLE_BYTES && length <= value.length ? value.length : length + length / 8 + 16;
    }

    private void setValue(byte[] encoded) {
        if (encoded.length > MAX_MUTABLE_BYTES) {
            value = encoded;
        } else if (byteCount <= MAX_MUTABLE_BYTES && encoded.length <= value.length) {
            System.arraycopy(encoded, 0, value, 0, encoded.length);
        } else {
            value = Arrays.copyOf(encoded, computeCapacity(encoded.length));
        }
        heapBytes = measureValueHeap(value.length);
        keys = null;
        byteCount = encoded.length;
    }

    private void applyPatch(Patch patch) {
        if (keys == null || patch.reset()) {
            keys = new LinkedHashMap<>();
            value = Slice.EMPTY.array();
            byteCount = 0;
            heapBytes = KEY_MAP_HEAP_BYTES;
        }
        for (KeyChange key : patch.keys()) {
            KeyChange previous = key.value() == null ? keys.remove(key.key()) : keys.put(key.key(), key);
            byteCount += (key.value() == null ? 0 : measureKey(key)) - (previous == null ? 0 : measureKey(previous));
            heapBytes += measureKeyHeap(key) - measureKeyHeap(previous);
        }
    }
}
