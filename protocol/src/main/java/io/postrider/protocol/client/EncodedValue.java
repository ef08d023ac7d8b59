package io.postrider.protocol.client;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.value.Values;
import org.jspecify.annotations.Nullable;

/** A message body or briefcase in the encoding of {@link Values}. */
public record EncodedValue(Slice bytes) {
    public static EncodedValue ofBriefcase(BriefcaseChange briefcase) {
        return new EncodedValue(Slice.of(Values.encodeBriefcase(briefcase)));
    }

    public @Nullable Object decode() {
        return Values.decode(bytes);
    }
}
