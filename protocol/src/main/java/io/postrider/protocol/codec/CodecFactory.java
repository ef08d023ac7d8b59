package io.postrider.protocol.codec;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Derives codecs from type declarations, which must not be recursive. docs/storage-format.md describes the encoding.
 *
 * <p>A declaration may gain record components with a new {@link Field} number, enum constants at its end, and members
 * with a new {@link Tag}.
 */
sealed class CodecFactory permits Format1CodecFactory {
    static final CodecFactory CURRENT = new CodecFactory();

    private static final Map<Class<?>, Codec<Object>> SCALARS = Map.of(
            boolean.class,
            new FunctionCodec((writer, value) -> writer.writeBoolean((Boolean) value), ByteReader::readBoolean, false),
            int.class,
            new FunctionCodec((writer, value) -> writer.writeVarInt((Integer) value), ByteReader::readVarInt, 0),
            long.class,
            new FunctionCodec((writer, value) -> writer.writeVarLong((Long) value), ByteReader::readVarLong, 0L),
            double.class,
            new FunctionCodec((writer, value) -> writer.writeDouble((Double) value), ByteReader::readDouble, 0.0),
            String.class,
            new FunctionCodec((writer, value) -> writer.writeString((String) value), ByteReader::readString, ""),
            byte[].class,
            new FunctionCodec((writer, value) -> writer.writeBytes((byte[]) value), ByteReader::readBytes, new byte[0]),
            Slice.class,
            new FunctionCodec((writer, value) -> writer.writeSlice((Slice) value), ByteReader::readSlice, Slice.EMPTY));

    record FunctionCodec(
            BiConsumer<ByteWriter, Object> encoder,
            Function<ByteReader, Object> decoder,
            @Nullable Object defaultValue) implements Codec<Object> {
        @Override
        public void write(ByteWriter writer, Object value) {
            encoder.accept(writer, value);
        }

        @Override
        public Object read(ByteReader reader) {
            return decoder.apply(reader);
        }

        @Override
        @SuppressWarnings("ReferenceEquality") // Most empty lists are the same object.
        public boolean isDefault(Object value) {
            if (defaultValue == null) {
                return false;
            }
            if (value == defaultValue) {
                return true;
            }
            if (value instanceof byte[] bytes) {
                return bytes.length == 0;
            }
            if (value instanceof Slice slice) {
                return slice.length() == 0;
            }
            return value instanceof List<?> list ? list.isEmpty() : defaultValue.equals(value);
        }

        @Override
        public @Nullable Object getDefault() {
            return defaultValue;
        }
    }

    private record Member(int tag, Codec<Object> codec) {}

    final Codec<Object> createCodec(Class<?> type) {
        Codec<Object> scalar = SCALARS.get(MethodType.methodType(type).unwrap().returnType());
        if (scalar != null) {
            return scalar;
        }
        if (type.isEnum()) {
            return createEnumCodec(type);
        }
        if (type.isSealed()) {
            return createUnionCodec(type);
        }
        if (!type.isRecord()) {
            throw new IllegalArgumentException("no codec for " + type.getName());
        }
        return createRecordCodec(type);
    }

    final Codec<Object> createComponentCodec(AnnotatedType type) {
        Codec<Object> codec = type instanceof AnnotatedParameterizedType list
                ? createListCodec(list.getAnnotatedActualTypeArguments()[0])
                : createCodec((Class<?>) type.getType());
        return type.isAnnotationPresent(Nullable.class) ? createNullableCodec(codec) : codec;
    }

    Codec<Object> createRecordCodec(Class<?> type) {
        return new RecordCodec(type);
    }

    Codec<Object> createNullableCodec(Codec<Object> codec) {
        return new FunctionCodec(codec::write, codec::read, null);
    }

    Codec<Object> createUnionCodec(Class<?> type) {
        Int2ObjectOpenHashMap<Codec<Object>> codecsByTag = new Int2ObjectOpenHashMap<>();
        IdentityHashMap<Class<?>, Member> members = new IdentityHashMap<>();
        for (Class<?> member : listMembers(type)) {
            Tag tag = member.getAnnotation(Tag.class);
            if (tag == null || codecsByTag.put(tag.value(), createCodec(member)) != null) {
                throw new IllegalArgumentException(
                        member.getName() + " needs a @Tag that is unique in " + type.getName());
            }
            members.put(member, new Member(tag.value(), codecsByTag.get(tag.value())));
        }
        return new Codec<>() {
            @Override
            public void write(ByteWriter writer, Object value) {
                Member member = Objects.requireNonNull(members.get(value.getClass()));
                writer.writeVarInt(member.tag());
                member.codec().write(writer, value);
            }

            @Override
            public Object read(ByteReader reader) {
                return readMember(type, codecsByTag, reader.readVarInt(), reader);
            }
        };
    }

    static Object readMember(
            Class<?> type, Int2ObjectOpenHashMap<Codec<Object>> codecsByTag, int tag, ByteReader reader) {
        Codec<Object> codec = codecsByTag.get(tag);
        if (codec == null) {
            throw new MalformedDataException("unknown " + type.getSimpleName() + " tag " + tag);
        }
        return codec.read(reader);
    }

    static Set<Class<?>> listMembers(Class<?> type) {
        if (!type.isSealed()) {
            return Set.of(type);
        }
        Set<Class<?>> members = new LinkedHashSet<>();
        for (Class<?> subclass : type.getPermittedSubclasses()) {
            members.addAll(listMembers(subclass));
        }
        return members;
    }

    private Codec<Object> createListCodec(AnnotatedType elementType) {
        if (elementType.isAnnotationPresent(Nullable.class)) {
            throw new IllegalArgumentException("no codec for a list of " + elementType);
        }
        Codec<Object> elementCodec = createComponentCodec(elementType);
        return new FunctionCodec(
                (writer, value) -> {
                    List<?> list = (List<?>) value;
                    writer.writeVarInt(list.size());
                    for (Object element : list) {
                        elementCodec.write(writer, element);
                    }
                },
                reader -> {
                    int count = reader.readListSize();
                    List<Object> list = count == 0 ? List.of() : new ArrayList<>(Math.min(count, 4096));
                    for (int index = 0; index < count; index++) {
                        list.add(elementCodec.read(reader));
                    }
                    return list;
                },
                List.of());
    }

    private static Codec<Object> createEnumCodec(Class<?> type) {
        Object[] constants = type.getEnumConstants();
        return new FunctionCodec(
                (writer, value) -> writer.writeByte(((Enum<?>) value).ordinal()),
                reader -> {
                    int ordinal = reader.readByte();
                    if (ordinal >= constants.length) {
                        throw new MalformedDataException("unknown " + type.getSimpleName() + " ordinal " + ordinal);
                    }
                    return constants[ordinal];
                },
                constants[0]);
    }
}
