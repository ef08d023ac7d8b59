package io.postrider.protocol.codec;

import org.jspecify.annotations.Nullable;

/**
 * The steps of a generated record codec. Each write method omits a default value, and returns {@code bit} if it wrote
 * the component. Each read method gets that bit of the record's presence mask.
 */
public final class Components {
    private Components() {}

    public static long write(ByteWriter writer, long bit, boolean value) {
        return value ? bit : 0;
    }

    public static long write(ByteWriter writer, long bit, int value) {
        return write(writer, bit, Integer.toUnsignedLong(value));
    }

    public static long write(ByteWriter writer, long bit, long value) {
        if (value == 0) {
            return 0;
        }
        writer.writeVarLong(value);
        return bit;
    }

    public static long write(ByteWriter writer, long bit, @Nullable Object value, Codec<Object> codec) {
        if (value == null || codec.isDefault(value)) {
            return 0;
        }
        codec.write(writer, value);
        return bit;
    }

    /** Fills {@code byteCount} reserved bytes with a padded variable-length integer, so one pass suffices. */
    public static void putMask(long mask, ByteWriter writer, int position, int byteCount) {
        byte[] array = writer.getArray();
        for (int index = 0; index < byteCount; index++) {
            array[position + index] = (byte) ((mask >>> (7 * index)) | 0x80);
        }
        array[position + byteCount - 1] &= 0x7f;
    }

    public static long readMask(ByteReader reader, long declaredMask) {
        long mask = reader.readVarLong();
        if ((mask & ~declaredMask) != 0) {
            throw new MalformedDataException("presence mask 0x" + Long.toHexString(mask)
                    + " has an unknown component; the record declares 0x" + Long.toHexString(declaredMask));
        }
        return mask;
    }

    public static boolean readBoolean(ByteReader reader, long bit) {
        return bit != 0;
    }

    public static int readInt(ByteReader reader, long bit) {
        return bit == 0 ? 0 : reader.readVarInt();
    }

    public static long readLong(ByteReader reader, long bit) {
        return bit == 0 ? 0 : reader.readVarLong();
    }

    public static @Nullable Object readObject(ByteReader reader, long bit, Codec<Object> codec) {
        return bit == 0 ? codec.getDefault() : codec.read(reader);
    }
}
