package io.postrider.protocol.codec;

/** The binary encoding of one type. */
public interface Codec<T> {
    /** Derives the codec of a record or sealed interface; {@link CodecFactory} describes the format. */
    @SuppressWarnings("unchecked")
    static <T> Codec<T> of(Class<T> type) {
        return (Codec<T>) CodecFactory.createCodec(type);
    }

    void write(ByteWriter writer, T value);

    T read(ByteReader reader);

    default Slice encode(T value) {
        ByteWriter writer = new ByteWriter();
        write(writer, value);
        return writer.toSlice();
    }

    default T decode(Slice bytes) {
        return read(new ByteReader(bytes));
    }
}
