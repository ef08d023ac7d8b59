package io.postrider.protocol.model;

import io.postrider.protocol.codec.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change to a stored briefcase. A {@code Whole}, or a {@code Patch} with {@code reset}, is a complete briefcase. */
public sealed interface BriefcaseChange {
    /** A briefcase as one encoded value. */
    @Tag(1)
    record Whole(byte[] value) implements BriefcaseChange {}

    /**
     * Changes to the top-level keys of a large plain object, applied in order. A new key goes last.
     *
     * @param reset whether to start from an empty object
     */
    @Tag(2)
    record Patch(boolean reset, List<KeyChange> keys) implements BriefcaseChange {}

    /** Sets {@code key} to an encoded value, or deletes it if {@code value} is null. */
    record KeyChange(String key, byte @Nullable [] value) {}
}
