package io.postrider.protocol.value;

import io.postrider.protocol.codec.MalformedDataException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Consumes one value and checks its structure without building it. */
final class ValueValidator {
    private final ValueReader reader;

    /** The positions of the values with identity, in ascending order. */
    private final IntArrayList startPositions = new IntArrayList();
    /** For each of those, the size of its buffer, or -1 if a view cannot refer to it. */
    private final IntArrayList bufferSizes = new IntArrayList();

    private int maxDepth;

    ValueValidator(ValueReader reader) {
        this.reader = reader;
    }

    void validateNext(int maxNestingDepth) {
        maxDepth = Math.min(maxNestingDepth, Values.MAX_DEPTH);
        startPositions.clear();
        bufferSizes.clear();
        validateValue(0);
    }

    /** Returns the size of the value's buffer, or -1 if it has none. */
    private int validateValue(int depth) {
        ValueType type = reader.peekType();
        int index = startPositions.size();
        if (type.hasIdentity()) {
            startPositions.add(reader.getPosition());
            bufferSizes.add(-1);
        }
        switch (type) {
            case ARRAY, SET, MAP, OBJECT, ERROR -> validateElements(reader.skipHeader(), depth + 1);
            case WITH_PROPERTIES -> {
                reader.skipHeader();
                Values.checkDepth(depth + 1, maxDepth);
                int bufferSize = validateValue(depth + 1);
                requireProperties(reader);
                validateElements(1, depth + 1);
                return bufferSize;
            }
            case BYTES, TYPED_ARRAY -> {
                bufferSizes.set(index, validateBinary(depth));
                return bufferSizes.getInt(index);
            }
            case REFERENCE -> {
                return bufferSizes.getInt(findTarget(reader.readReference(position -> findTarget(position) >= 0)));
            }
            case BIGINT -> reader.readBigInteger();
            default -> {
                if (reader.peekTag() == ValueTag.UTF16) {
                    reader.readString();
                } else {
                    reader.skipValue();
                }
            }
        }
        return -1;
    }

    static void requireProperties(ValueReader reader) {
        if (reader.peekTag() != ValueTag.OBJECT) {
            throw new MalformedDataException(
                    "named properties have the tag " + reader.peekTag() + "; expected an object");
        }
    }

    private int validateBinary(int depth) {
        int tag = reader.peekTag();
        if (tag == ValueTag.BYTES) {
            int start = reader.skipContent();
            return reader.getPosition() - start;
        }
        TypedArray.Type type = reader.beginTypedArray();
        if (tag == ValueTag.TYPED_ARRAY) {
            int byteCount = reader.readContent().length();
            type.checkRange(0, byteCount, byteCount);
            return byteCount;
        }
        Values.checkDepth(depth + 1, Values.MAX_DEPTH);
        int byteOffset = reader.readVarInt();
        long byteCount = (long) type.elementBytes * reader.readVarInt();
        int bufferSize = validateValue(depth + 1);
        type.checkRange(byteOffset, byteCount, bufferSize);
        return bufferSize;
    }

    private int findTarget(int position) {
        return Arrays.binarySearch(startPositions.elements(), 0, startPositions.size(), position);
    }

    private void validateElements(long count, int depth) {
        Values.checkDepth(depth, maxDepth);
        for (long index = 0; index < count; index++) {
            if (!reader.skipScalar()) {
                validateValue(depth);
            }
        }
    }
}
