package io.postrider.protocol.value;

/**
 * Recognizes typical message bodies in one pass without state: trees of objects, arrays, numbers, Latin-1 strings and bytes in which each
 * length and count has one byte. {@link ValueValidator} decides on all other input. See journal/measurements/client-cost.md.
 */
public final class PlainValues {
    private static final int NOT_PLAIN = Integer.MAX_VALUE;

    /** Keeps positions from overflowing. A larger input gains nothing. */
    private static final int MAX_END_POSITION = 1 << 30;

    private PlainValues() {}

    /** Returns true only if the range is one valid value within {@code maxNestingDepth}. False does not mean that it is invalid. */
    public static boolean isPlainValue(byte[] array, int offset, int length, int maxNestingDepth) {
        int end = offset + length;
        return end <= MAX_END_POSITION
                && skipValues(array, offset, end, 1, Math.min(maxNestingDepth, Values.MAX_DEPTH)) == end;
    }

    /** Returns the position after {@code count} values, which is above {@code end} if one is truncated or not plain. */
    private static int skipValues(byte[] array, int start, int end, int count, int remainingDepth) {
        int position = start;
        for (int index = 0; index < count; index++) {
            if (position >= end) {
                return NOT_PLAIN;
            }
            int tag = array[position++];
            // The small integers are negative as bytes.
            if (tag <= ValueTag.TRUE) {
                continue;
            }
            if (tag == ValueTag.INT32 || tag == ValueTag.FLOAT64) {
                position += tag == ValueTag.INT32 ? Integer.BYTES : Double.BYTES;
                continue;
            }
            int length = position < end ? array[position++] : -1;
            if (length < 0) {
                return NOT_PLAIN;
            }
            if (tag == ValueTag.LATIN1 || tag == ValueTag.BYTES) {
                position += length;
            } else if (tag == ValueTag.ARRAY && remainingDepth > 0) {
                position = skipValues(array, position, end, length, remainingDepth - 1);
            } else if (tag == ValueTag.OBJECT && remainingDepth > 0 && length <= end - position) {
                int keyCount = countKeys(array, position, position + length);
                if (keyCount == NOT_PLAIN) {
                    return NOT_PLAIN;
                }
                position = skipValues(array, position + length, end, keyCount, remainingDepth - 1);
            } else {
                return NOT_PLAIN;
            }
        }
        return position;
    }

    private static int countKeys(byte[] array, int start, int end) {
        int count = 0;
        int position = start;
        while (position < end - 1 && array[position] == ValueTag.LATIN1 && array[position + 1] >= 0) {
            position += 2 + array[position + 1];
            count++;
        }
        return position == end ? count : NOT_PLAIN;
    }
}
