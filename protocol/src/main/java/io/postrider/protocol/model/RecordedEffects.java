package io.postrider.protocol.model;

import java.util.ArrayList;
import java.util.List;

/** The latest effects of a group that were not delivered, oldest first. {@code droppedCount} counts those for which there was no space. */
public record RecordedEffects(List<RecordedEffect> effects, long droppedCount) {
    public static final RecordedEffects NONE = new RecordedEffects(List.of(), 0);

    /** Drops the effects above {@code maxBytes}, and then the oldest ones until the rest has at most that size. */
    public RecordedEffects limitBytes(long maxBytes) {
        List<RecordedEffect> latest = new ArrayList<>();
        long byteCount = 0;
        for (int index = effects.size() - 1; index >= 0 && byteCount <= maxBytes; index--) {
            RecordedEffect effect = effects.get(index);
            if (effect.getByteCount() <= maxBytes) {
                byteCount += effect.getByteCount();
                if (byteCount <= maxBytes) {
                    latest.add(effect);
                }
            }
        }
        return new RecordedEffects(latest.reversed(), droppedCount + effects.size() - latest.size());
    }

    public long getByteCount() {
        return effects.stream().mapToLong(RecordedEffect::getByteCount).sum();
    }
}
