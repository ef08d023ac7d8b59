package io.postrider.script.js;

import com.oracle.truffle.api.CompilerDirectives.TruffleBoundary;
import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.Strings;
import io.postrider.protocol.codec.LittleEndian;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.charset.Charset;
import java.util.Arrays;

/**
 * Decodes strings, and returns the same object for short ASCII strings that recur, such as sender names. That saves
 * three allocations, and a handler that uses the string as a key finds its hash code computed.
 */
final class StringCache {
    private static final int CAPACITY = 2048;
    private static final int WORDS_PER_KEY = 4;
    /** The last byte of a key holds the length. */
    private static final int MAX_LENGTH = WORDS_PER_KEY * Long.BYTES - 1;
    /** Few misses are inserted, so that unique strings seldom evict recurring ones. A prime avoids resonance. */
    private static final int MISSES_PER_INSERTION = 31;

    private final long[] keys = new long[CAPACITY * WORDS_PER_KEY];
    private final TruffleString[] strings = new TruffleString[CAPACITY];
    private int missCount;

    StringCache() {
        Arrays.fill(strings, Strings.EMPTY_STRING);
    }

    @TruffleBoundary
    TruffleString decodeString(byte[] array, int offset, int length, Charset charset) {
        if (length > MAX_LENGTH || array.length - offset <= MAX_LENGTH) {
            return Strings.fromJavaString(new String(array, offset, length, charset));
        }
        long first = readWord(array, offset, length);
        long second = readWord(array, offset + 8, length - 8);
        long third = readWord(array, offset + 16, length - 16);
        long fourth = readWord(array, offset + 24, length - 24) | ((long) length << 56);
        int index = (int) HashCommon.murmurHash3(first + 31 * (second + 31 * (third + 31 * fourth))) & (CAPACITY - 1);
        int key = index * WORDS_PER_KEY;
        if (keys[key] == first && keys[key + 1] == second && keys[key + 2] == third && keys[key + 3] == fourth) {
            return strings[index];
        }
        TruffleString string = Strings.fromJavaString(new String(array, offset, length, charset));
        if (++missCount >= MISSES_PER_INSERTION && ((first | second | third | fourth) & 0x8080808080808080L) == 0) {
            missCount = 0;
            keys[key] = first;
            keys[key + 1] = second;
            keys[key + 2] = third;
            keys[key + 3] = fourth;
            strings[index] = string;
        }
        return string;
    }

    /** Returns the first {@code length} bytes at {@code offset}, at most 8, padded with zeros. */
    private static long readWord(byte[] array, int offset, int length) {
        if (length <= 0) {
            return 0;
        }
        long word = LittleEndian.getLong(array, offset);
        return length >= Long.BYTES ? word : word & ~(-1L << (length * Byte.SIZE));
    }
}
