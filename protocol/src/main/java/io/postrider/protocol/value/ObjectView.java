package io.postrider.protocol.value;

import io.postrider.protocol.codec.MalformedDataException;

/**
 * Reads the fields of an encoded plain object by key, without decoding the others. Reusable and not thread-safe. A
 * getter throws {@link MalformedDataException} if the field is missing or has another type.
 */
public final class ObjectView {
    private final ValueReader reader = new ValueReader();
    private ObjectShape shape = ObjectShape.of();
    private int[] positions = new int[16];
    private int limit;

    public ObjectView reset(byte[] value) {
        return reset(value, 0, value.length);
    }

    public ObjectView reset(byte[] array, int offset, int length) {
        shape = reader.reset(array, offset, length).beginObject();
        limit = offset + length;
        if (positions.length < shape.getKeyCount()) {
            positions = new int[shape.getKeyCount()];
        }
        for (int index = 0; index < shape.getKeyCount(); index++) {
            positions[index] = reader.getPosition();
            reader.skipValue();
        }
        reader.requireEnd();
        return this;
    }

    public boolean hasField(String key) {
        return shape.indexOf(key) >= 0;
    }

    /** Returns a reader positioned at the value of {@code key}. It is valid until the next call on this view. */
    public ValueReader seekField(String key) {
        int index = shape.indexOf(key);
        if (index < 0) {
            throw new MalformedDataException("object has no field '" + key + "'");
        }
        return reader.reset(reader.getArray(), positions[index], limit - positions[index]);
    }

    public boolean getBoolean(String key) {
        return seekField(key).readBoolean();
    }

    public int getInt(String key) {
        return seekField(key).readInt();
    }

    public long getLong(String key) {
        return seekField(key).readLong();
    }

    public double getDouble(String key) {
        return seekField(key).readDouble();
    }

    public String getString(String key) {
        return seekField(key).readString();
    }

    public byte[] getBytes(String key) {
        return seekField(key).readBytes();
    }
}
