package io.postrider.protocol.codec;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Derives decoders of format 1, in which a record is all its components, a nullable value has a presence byte, and a
 * tag is the hash code of a simple name. Components that format-1.schema lacks get their defaults.
 */
final class Format1CodecFactory extends CodecFactory {
    private static final Map<String, Integer> COMPONENT_COUNTS = readComponentCounts();

    private static Map<String, Integer> readComponentCounts() {
        try (InputStream schema = Format1CodecFactory.class.getResourceAsStream("format-1.schema")) {
            return Pattern.compile("(\\S+) record\\((.*)\\)")
                    .matcher(new String(Objects.requireNonNull(schema).readAllBytes(), StandardCharsets.UTF_8))
                    .results()
                    .collect(Collectors.toMap(
                            match -> match.group(1),
                            match -> match.group(2).isEmpty()
                                    ? 0
                                    : match.group(2).split(",", -1).length));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static String getSchemaName(Class<?> type) {
        return type.getName().substring(type.getPackageName().length() + 1).replace('$', '.');
    }

    @Override
    Codec<Object> createRecordCodec(Class<?> type) {
        int storedCount = COMPONENT_COUNTS.getOrDefault(getSchemaName(type), 0);
        RecordComponent[] components = type.getRecordComponents();
        List<Codec<Object>> codecs = IntStream.range(0, components.length)
                .mapToObj(index -> (index < storedCount ? this : CURRENT)
                        .createComponentCodec(components[index].getAnnotatedType()))
                .toList();
        Constructor<?> constructor = findCanonicalConstructor(type);
        return createDecoder(reader -> {
            Object[] values = new Object[components.length];
            for (int index = 0; index < values.length; index++) {
                values[index] = index < storedCount
                        ? codecs.get(index).read(reader)
                        : codecs.get(index).getDefault();
            }
            try {
                return constructor.newInstance(values);
            } catch (ReflectiveOperationException exception) {
                throw new MalformedDataException("invalid " + type.getSimpleName() + " in format 1", exception);
            }
        });
    }

    private static Constructor<?> findCanonicalConstructor(Class<?> type) {
        try {
            Constructor<?> constructor = type.getDeclaredConstructor(Arrays.stream(type.getRecordComponents())
                    .map(RecordComponent::getType)
                    .toArray(Class<?>[]::new));
            constructor.setAccessible(true);
            return constructor;
        } catch (NoSuchMethodException exception) {
            throw new LinkageError(type.getName() + " has no canonical constructor", exception);
        }
    }

    @Override
    @SuppressWarnings("NullAway") // Only components declared @Nullable receive null.
    Codec<Object> createNullableCodec(Codec<Object> codec) {
        return createDecoder(reader -> reader.readBoolean() ? codec.read(reader) : null);
    }

    @Override
    Codec<Object> createUnionCodec(Class<?> type) {
        Int2ObjectOpenHashMap<Codec<Object>> codecsByTag = new Int2ObjectOpenHashMap<>();
        for (Class<?> member : listMembers(type)) {
            if (COMPONENT_COUNTS.containsKey(getSchemaName(member))) {
                codecsByTag.put(member.getSimpleName().hashCode(), createCodec(member));
            }
        }
        return createDecoder(reader -> readMember(type, codecsByTag, reader.readInt(), reader));
    }

    private static Codec<Object> createDecoder(Function<ByteReader, Object> decoder) {
        return new FunctionCodec(
                (_, _) -> {
                    throw new UnsupportedOperationException("format 1 is read-only");
                },
                decoder,
                null);
    }
}
