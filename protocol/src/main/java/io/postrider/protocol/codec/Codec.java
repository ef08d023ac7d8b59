package io.postrider.protocol.codec;

import org.jspecify.annotations.Nullable;

/** The binary encoding of one type. */
public interface Codec<T> {
    /** Derives the codec of a record or sealed interface that is only transmitted. */
    @SuppressWarnings("unchecked")
    static <T> Codec<T> of(Class<T> type) {
        return (Codec<T>) CodecFactory.CURRENT.createCodec(type);
    }

    /** Derives a codec that also reads the values that earlier releases stored. */
    @SuppressWarnings("unchecked")
    static <T> Codec<T> ofStored(Class<T> type) {
        return (Codec<T>) new StoredCodec(type);
    }

    /** Returns whether this codec is from {@link #ofStored}. */
    default boolean isStored() {
        return false;
    }

    void write(ByteWriter writer, T value);

    T read(ByteReader reader);

    /** Returns whether a record omits a component with this value. */
    default boolean isDefault(T value) {
        return false;
    }

    /** Returns the value of an absent record component. */
    default @Nullable T getDefault() {
        throw new MalformedDataException("a required record component is absent");
    }

    default Slice encode(T value) {
        ByteWriter writer = new ByteWriter();
        write(writer, value);
        return writer.toSlice();
    }

    default T decode(Slice bytes) {
        return read(new ByteReader(bytes));
    }
}
