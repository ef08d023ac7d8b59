package io.postrider.protocol.value;

import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Slice;
import java.util.Arrays;

/**
 * A stored briefcase, or the stored value of one of its keys. No message, params or nested value has an annotation.
 *
 * @param annotation what the group's runtime needs to restore {@code value} exactly, or empty; clients never see it
 */
public record AnnotatedValue(byte[] annotation, byte[] value) {
    public static AnnotatedValue parse(byte[] stored) {
        if (stored.length == 0 || stored[0] != ValueTag.ANNOTATED) {
            return new AnnotatedValue(Slice.EMPTY.array(), stored);
        }
        ValueReader reader = new ValueReader().reset(stored);
        int start = reader.skipContent();
        return new AnnotatedValue(
                Arrays.copyOfRange(stored, start, reader.getPosition()),
                Arrays.copyOfRange(stored, reader.getPosition(), stored.length));
    }

    public byte[] encode() {
        if (annotation.length == 0) {
            return value;
        }
        ByteWriter output = new ByteWriter();
        output.writeByte(ValueTag.ANNOTATED);
        output.writeBytes(annotation);
        output.writeRaw(value, 0, value.length);
        return output.toByteArray();
    }
}
