package io.postrider.protocol.value;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The ordered keys of a plain object, with their encoding. Immutable. */
public final class ObjectShape {
    private final String[] keys;
    private final byte[] keyBlock;

    private ObjectShape(String[] keys, byte[] keyBlock) {
        this.keys = keys;
        this.keyBlock = keyBlock;
    }

    public static ObjectShape of(String... keys) {
        ValueWriter writer = new ValueWriter();
        for (String key : keys) {
            writer.writeString(key);
        }
        return new ObjectShape(keys.clone(), writer.toByteArray());
    }

    static ObjectShape parseKeyBlock(byte[] array, int offset, int length) {
        byte[] keyBlock = Arrays.copyOfRange(array, offset, offset + length);
        ValueReader reader = new ValueReader().reset(keyBlock);
        List<String> keys = new ArrayList<>();
        while (reader.hasRemaining()) {
            keys.add(reader.readString());
        }
        return new ObjectShape(keys.toArray(String[]::new), keyBlock);
    }

    public int getKeyCount() {
        return keys.length;
    }

    public String getKey(int index) {
        return keys[index];
    }

    /** Returns the last index of {@code key}, because the last of equal keys takes effect, or -1. */
    public int indexOf(String key) {
        int hash = key.hashCode();
        int index = keys.length - 1;
        while (index >= 0 && (keys[index].hashCode() != hash || !keys[index].equals(key))) {
            index--;
        }
        return index;
    }

    byte[] getKeyBlock() {
        return keyBlock;
    }

    boolean matchesKeyBlock(byte[] array, int offset, int length) {
        return Arrays.equals(keyBlock, 0, keyBlock.length, array, offset, offset + length);
    }
}
