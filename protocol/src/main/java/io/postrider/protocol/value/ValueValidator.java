package io.postrider.protocol.value;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Consumes one value and checks its structure without building it. */
final class ValueValidator {
    private final ValueReader reader;

    /** The positions of the values with identity, in ascending order. */
    private final IntArrayList startPositions = new IntArrayList();
    /** The positions of those that have not ended. */
    private final IntArrayList openPositions = new IntArrayList();

    private int maxDepth;

    ValueValidator(ValueReader reader) {
        this.reader = reader;
    }

    void validateNext(int maxNestingDepth) {
        maxDepth = Math.min(maxNestingDepth, Values.MAX_DEPTH);
        startPositions.clear();
        openPositions.clear();
        validateValue(0);
    }

    private void validateValue(int depth) {
        ValueType type = reader.peekType();
        if (type.hasIdentity()) {
            startPositions.add(reader.getPosition());
            openPositions.add(reader.getPosition());
        }
        switch (type) {
            case ARRAY -> validateElements(reader.beginArray(), depth + 1);
            case SET -> validateElements(reader.beginSet(), depth + 1);
            case MAP -> validateElements(2L * reader.beginMap(), depth + 1);
            case OBJECT -> validateElements(reader.beginObject().getKeyCount(), depth + 1);
            case REFERENCE -> reader.readReference(this::isReferenceTarget);
            case BIGINT -> reader.readBigInteger();
            default -> {
                if (reader.peekTag() == ValueTag.UTF16) {
                    reader.readString();
                } else {
                    reader.skipValue();
                }
            }
        }
        if (type.hasIdentity()) {
            openPositions.popInt();
        }
    }

    private boolean isReferenceTarget(int position) {
        return Arrays.binarySearch(startPositions.elements(), 0, startPositions.size(), position) >= 0
                && !openPositions.contains(position);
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
