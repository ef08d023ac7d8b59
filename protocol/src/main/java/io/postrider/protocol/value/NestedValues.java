package io.postrider.protocol.value;

import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/** Extracts a part of an encoded value, whose references may lead to objects before it. */
public final class NestedValues {
    private NestedValues() {}

    /** Consumes the next value of {@code reader}, and returns it with a copy of each object outside it that it refers to. */
    public static Slice readSelfContained(ValueReader reader) {
        Slice value = readSlice(reader);
        return Values.hasReferences(value) ? copyGraph(value) : value;
    }

    /** Unlike {@link ValueReader#skipValue}, accepts references that lead out of the value. */
    private static Slice readSlice(ValueReader reader) {
        int start = reader.getPosition();
        for (long remainingCount = 1; remainingCount > 0; remainingCount--) {
            remainingCount += reader.skipHeader();
        }
        return new Slice(reader.getArray(), start, reader.getPosition() - start);
    }

    private static Slice copyGraph(Slice value) {
        byte[] bytes = value.array();
        ValueWriter writer = new ValueWriter();
        Map<Integer, Integer> copyPositions = new HashMap<>();
        ArrayDeque<ValueReader> readers = new ArrayDeque<>();
        readers.push(new ValueReader().reset(value));
        while (!readers.isEmpty()) {
            ValueReader reader = readers.element();
            int start = reader.getPosition();
            Integer copyPosition = copyPositions.get(start);
            if (!reader.hasRemaining()) {
                readers.pop();
            } else if (reader.peekTag() == ValueTag.REFERENCE) {
                int target = reader.readReference(position -> position >= 0 && position < start);
                Integer targetCopyPosition = copyPositions.get(target);
                if (targetCopyPosition != null) {
                    writer.writeReference(targetCopyPosition);
                } else {
                    ValueReader targetReader = new ValueReader().reset(bytes, target, bytes.length - target);
                    if (targetReader.peekTag() == ValueTag.REFERENCE) {
                        throw new MalformedDataException(
                                "the reference at position " + start + " leads to a reference");
                    }
                    readers.push(targetReader.reset(readSlice(targetReader)));
                }
            } else if (copyPosition != null) {
                var _ = readSlice(reader);
                writer.writeReference(copyPosition);
            } else {
                copyPositions.put(start, writer.getOutput().getSize());
                reader.skipHeader();
                writer.getOutput().writeRaw(bytes, start, reader.getPosition() - start);
            }
        }
        return Slice.of(writer.toByteArray());
    }
}
