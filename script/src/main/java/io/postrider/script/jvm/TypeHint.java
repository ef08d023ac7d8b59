package io.postrider.script.jvm;

import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.value.AnnotatedValue;
import io.postrider.protocol.value.Values;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;

/**
 * How a Java object differs from the default decoding of the value at {@code position}. Hints are ordered by position,
 * and at one position from the outermost object to the innermost.
 */
record TypeHint(int position, Kind kind, byte[] argument) {
    static final byte[] NO_ARGUMENT = {};

    private static final Kind[] KINDS = Kind.values();

    /** The ordinals are stored. */
    enum Kind {
        LONG,
        DOUBLE,
        /** The argument is the class name and the text of a number or an instant. */
        TEXT,
        /** All values with this argument are one object. */
        ALIAS,
        /** Like {@code HINTED_CONSTANT}, from format 2, where the content has no hints. */
        CONSTANT,
        /** The argument is the name of a {@link ContainerType}. */
        CONTAINER,
        /** Follows {@code CONTAINER}. The argument is the comparator's path in {@link Constants}. */
        COMPARATOR,
        /** The following hints describe the entries of a {@code ValueMap}. */
        VALUE_MAP,
        /** The argument is a path in {@link Constants}. The following hints describe the content. */
        HINTED_CONSTANT,
        /** The string is a constant of a library, whose {@code ==} compares identities. */
        INTERNED
    }

    TypeHint(int position, Kind kind, String argument) {
        this(position, kind, argument.getBytes(StandardCharsets.UTF_8));
    }

    String getText() {
        return new String(argument, StandardCharsets.UTF_8);
    }

    /** Returns the stored form of the value that starts at {@code start}. An earlier hint describes the root object. */
    static byte[] annotateValue(byte[] value, int start, List<TypeHint> hints) {
        if (hints.isEmpty()) {
            return value;
        }
        ByteWriter output = new ByteWriter();
        for (TypeHint hint : hints) {
            output.writeVarInt(Math.max(0, hint.position - start + 1));
            output.writeByte(hint.kind.ordinal());
            output.writeBytes(hint.argument);
        }
        return new AnnotatedValue(output.toByteArray(), value).encode();
    }

    /** Distributes the annotation of {@code whole} over its {@code fields}, so that a key changes with its hints. */
    static BriefcaseChange annotateFields(BriefcaseChange.Patch fields, AnnotatedValue whole) {
        List<TypeHint> hints = new ArrayList<>();
        decodeHints(whole.annotation(), 0, hints);
        int start = whole.value().length
                - Values.collectFields(fields).values().stream()
                        .mapToInt(value -> value.length)
                        .sum();
        int endIndex = 0;
        List<BriefcaseChange.KeyChange> annotated = new ArrayList<>();
        for (BriefcaseChange.KeyChange field : fields.keys()) {
            byte[] value = Objects.requireNonNull(field.value());
            int startIndex = endIndex;
            while (endIndex < hints.size() && hints.get(endIndex).position < start + value.length) {
                endIndex++;
            }
            annotated.add(new BriefcaseChange.KeyChange(
                    field.key(), annotateValue(value, start, hints.subList(startIndex, endIndex))));
            start += value.length;
        }
        return new BriefcaseChange.Patch(true, annotated);
    }

    /** Returns the hints of a complete briefcase whose encoding without annotations has {@code byteCount} bytes. */
    static List<TypeHint> collectHints(BriefcaseChange briefcase, int byteCount) {
        Collection<byte[]> stored = briefcase instanceof BriefcaseChange.Whole whole
                ? List.of(whole.value())
                : Values.collectFields((BriefcaseChange.Patch) briefcase).values();
        List<AnnotatedValue> parts = stored.stream().map(AnnotatedValue::parse).toList();
        int start =
                byteCount - parts.stream().mapToInt(part -> part.value().length).sum();
        List<TypeHint> hints = new ArrayList<>();
        for (AnnotatedValue part : parts) {
            decodeHints(part.annotation(), start, hints);
            start += part.value().length;
        }
        return hints;
    }

    private static void decodeHints(byte[] annotation, int start, List<TypeHint> hints) {
        for (ByteReader input = new ByteReader(annotation); input.hasRemaining(); ) {
            int offset = input.readVarInt();
            hints.add(new TypeHint(offset == 0 ? 0 : start + offset - 1, KINDS[input.readByte()], input.readBytes()));
        }
    }
}
