package io.postrider.protocol.codec;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Derives codecs from type declarations, which must not be recursive.
 *
 * <p>A record is its components in order. An enum is its ordinal. A list has a count prefix and a nullable value a
 * presence byte. A member of a sealed interface starts with the hash code of its simple name. Renaming such a member,
 * or reordering components or constants, therefore changes the wire and disk formats.
 */
final class CodecFactory {
    private static final Map<Class<?>, Codec<Object>> SCALARS = Map.of(
            boolean.class,
                    createCodec((writer, value) -> writer.writeBoolean((Boolean) value), ByteReader::readBoolean),
            int.class, createCodec((writer, value) -> writer.writeVarInt((Integer) value), ByteReader::readVarInt),
            long.class, createCodec((writer, value) -> writer.writeVarLong((Long) value), ByteReader::readVarLong),
            double.class, createCodec((writer, value) -> writer.writeDouble((Double) value), ByteReader::readDouble),
            String.class, createCodec((writer, value) -> writer.writeString((String) value), ByteReader::readString),
            byte[].class, createCodec((writer, value) -> writer.writeBytes((byte[]) value), ByteReader::readBytes),
            Slice.class, createCodec((writer, value) -> writer.writeSlice((Slice) value), ByteReader::readSlice));

    private CodecFactory() {}

    static Codec<Object> createCodec(Class<?> type) {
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
        return new RecordCodec(type);
    }

    @SuppressWarnings("NullAway") // Only components declared @Nullable receive null.
    static Codec<Object> createComponentCodec(AnnotatedType type) {
        Codec<Object> codec = type instanceof AnnotatedParameterizedType list
                ? createListCodec(createComponentCodec(list.getAnnotatedActualTypeArguments()[0]))
                : createCodec((Class<?>) type.getType());
        if (!type.isAnnotationPresent(Nullable.class)) {
            return codec;
        }
        return createCodec(
                (writer, value) -> {
                    writer.writeBoolean(value != null);
                    if (value != null) {
                        codec.write(writer, value);
                    }
                },
                reader -> reader.readBoolean() ? codec.read(reader) : null);
    }

    private static Codec<Object> createListCodec(Codec<Object> elementCodec) {
        return createCodec(
                (writer, value) -> {
                    List<?> list = (List<?>) value;
                    writer.writeVarInt(list.size());
                    for (Object element : list) {
                        elementCodec.write(writer, element);
                    }
                },
                reader -> {
                    int count = reader.readCount();
                    if (count == 0) {
                        return List.of();
                    }
                    List<Object> list = new ArrayList<>(Math.min(count, 4096));
                    for (int index = 0; index < count; index++) {
                        list.add(elementCodec.read(reader));
                    }
                    return list;
                });
    }

    private static Codec<Object> createEnumCodec(Class<?> type) {
        Object[] constants = type.getEnumConstants();
        return createCodec((writer, value) -> writer.writeByte(((Enum<?>) value).ordinal()), reader -> {
            int ordinal = reader.readByte();
            if (ordinal >= constants.length) {
                throw new MalformedDataException("unknown " + type.getSimpleName() + " ordinal " + ordinal);
            }
            return constants[ordinal];
        });
    }

    private static Codec<Object> createUnionCodec(Class<?> type) {
        Int2ObjectOpenHashMap<Codec<Object>> codecsByTag = new Int2ObjectOpenHashMap<>();
        for (Class<?> member : listMembers(type)) {
            if (codecsByTag.put(member.getSimpleName().hashCode(), createCodec(member)) != null) {
                throw new IllegalArgumentException("duplicate tag for " + member.getName());
            }
        }
        return createCodec(
                (writer, value) -> {
                    int tag = value.getClass().getSimpleName().hashCode();
                    writer.writeInt(tag);
                    codecsByTag.get(tag).write(writer, value);
                },
                reader -> {
                    int tag = reader.readInt();
                    Codec<Object> codec = codecsByTag.get(tag);
                    if (codec == null) {
                        throw new MalformedDataException("unknown " + type.getSimpleName() + " tag " + tag);
                    }
                    return codec.read(reader);
                });
    }

    private static Set<Class<?>> listMembers(Class<?> type) {
        if (!type.isSealed()) {
            return Set.of(type);
        }
        Set<Class<?>> members = new LinkedHashSet<>();
        for (Class<?> subclass : type.getPermittedSubclasses()) {
            members.addAll(listMembers(subclass));
        }
        return members;
    }

    private static Codec<Object> createCodec(
            BiConsumer<ByteWriter, Object> encoder, Function<ByteReader, Object> decoder) {
        return new Codec<>() {
            @Override
            public void write(ByteWriter writer, Object value) {
                encoder.accept(writer, value);
            }

            @Override
            public Object read(ByteReader reader) {
                return decoder.apply(reader);
            }
        };
    }
}
