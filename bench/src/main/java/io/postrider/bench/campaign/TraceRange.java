package io.postrider.bench.campaign;

import io.postrider.protocol.client.DetachedGroup;
import io.postrider.protocol.client.EncodedValue;
import io.postrider.protocol.value.ValueReader;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The messages of one device that {@code trace.js} saw. */
record TraceRange(long first, long last, long gapCount) {
    /** Returns the ranges in the final briefcase of the group, by device. */
    static Map<Integer, TraceRange> readRanges(@Nullable DetachedGroup group) {
        EncodedValue briefcase = group == null ? null : group.briefcase();
        ValueReader reader = new ValueReader()
                .reset(Objects.requireNonNull(briefcase, "detachGroup returned no briefcase")
                        .bytes());
        reader.beginObject();
        Map<Integer, TraceRange> ranges = new TreeMap<>();
        for (int remaining = reader.beginMap(); remaining > 0; remaining--) {
            int device = reader.readInt();
            reader.beginObject();
            ranges.put(device, new TraceRange(reader.readLong(), reader.readLong(), reader.readLong()));
        }
        return ranges;
    }
}
