package io.postrider.protocol.client;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.value.Values;
import org.jspecify.annotations.Nullable;

/** A message body or briefcase in the encoding of {@link Values}. */
public record EncodedValue(Slice bytes, boolean isBriefcase) {
    public EncodedValue(Slice bytes) {
        this(bytes, false);
    }

    public static EncodedValue ofBriefcase(BriefcaseChange briefcase) {
        return new EncodedValue(Slice.of(Values.encodeBriefcase(briefcase)), true);
    }

    /** A body comes from a device, so its references must not make a traversal of the result unbounded. */
    public @Nullable Object decode() {
        return isBriefcase ? Values.decodeGraph(bytes) : Values.decode(bytes);
    }
}
