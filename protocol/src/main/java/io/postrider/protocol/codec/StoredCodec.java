package io.postrider.protocol.codec;

import org.jspecify.annotations.Nullable;

/**
 * Writes the encoding of formats 2 and later, and also reads format 1. Each value identifies its format, because replication and moves copy
 * encoded values between files of both formats.
 */
final class StoredCodec implements Codec<Object> {
    /** A padded zero. Format 1 never pads an integer, and has no tag that starts with these two bytes. */
    private static final byte[] FORMAT_2_PREFIX = {(byte) 0x80, 0};

    private final Class<?> type;
    private final Codec<Object> currentCodec;
    private volatile @Nullable Codec<Object> format1Codec;

    StoredCodec(Class<?> type) {
        this.type = type;
        currentCodec = CodecFactory.CURRENT.createCodec(type);
    }

    @Override
    public boolean isStored() {
        return true;
    }

    @Override
    public void write(ByteWriter writer, Object value) {
        writer.writeRaw(FORMAT_2_PREFIX, 0, FORMAT_2_PREFIX.length);
        currentCodec.write(writer, value);
    }

    @Override
    public Object read(ByteReader reader) {
        if (reader.skipPrefix(FORMAT_2_PREFIX)) {
            return currentCodec.read(reader);
        }
        Codec<Object> codec = format1Codec;
        if (codec == null) {
            codec = new Format1CodecFactory().createCodec(type);
            format1Codec = codec;
        }
        return codec.read(reader);
    }
}
