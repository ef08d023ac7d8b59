package io.postrider.agent.follow;

import io.postrider.agent.follow.TrackedFile.Position;
import io.postrider.protocol.codec.Slice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The next lines of a file, and the position after each. It reads only at its creation, so one later check covers a truncation. */
final class LineBatch {
    private static final int READ_BYTES = 64 << 10;

    /** Bounds the time for which the loop appends them. */
    private static final int MAX_LINE_COUNT = 2048;

    private static final int DENSE_MARK_COUNT = 16;

    /** Whether the only line is the start of one above the limit. */
    final boolean isSplit;

    /** Whether the file had no further line. */
    final boolean reachesEnd;

    private final Position start;
    private final Fingerprinter fingerprinter;

    /** The carry, and then the bytes at the position. */
    private final byte[] bytes;

    private final int carryLength;
    private final List<Integer> ends = new ArrayList<>();

    /** Only a file that {@code hasEnded} may lack its last line ending. */
    LineBatch(OpenFile file, Position start, int maxLineBytes, boolean hasEnded) throws IOException {
        this.start = start;
        long offset = start.sent().length();
        byte[] content = file.readBytes(offset, Math.min(READ_BYTES, maxLineBytes));
        if (content.length == READ_BYTES && findLineEnd(content, 0) < 0) {
            content = file.readBytes(offset, maxLineBytes);
        }
        fingerprinter = new Fingerprinter(file, offset, content);
        // A writer without O_APPEND leaves a hole after a truncation, which must not separate the carry from its rest.
        int holeLength = start.carry().length() == 0 ? 0 : skipNullBytes(content, 0, content.length);
        carryLength = holeLength > 0 ? 0 : start.carry().length();
        bytes = Arrays.copyOf(start.carry().copyBytes(), carryLength + content.length);
        System.arraycopy(content, 0, bytes, carryLength, content.length);
        if (holeLength > 0) {
            ends.add(holeLength);
        }
        for (int end = findLineEnd(bytes, 0);
                holeLength == 0 && end >= 0 && ends.size() < MAX_LINE_COUNT;
                end = findLineEnd(bytes, end + 1)) {
            ends.add(end + 1);
        }
        isSplit = ends.isEmpty() ? bytes.length >= maxLineBytes : ends.getFirst() > maxLineBytes;
        reachesEnd = !isSplit
                && holeLength == 0
                && ends.size() < MAX_LINE_COUNT
                && content.length < Math.min(READ_BYTES, maxLineBytes);
        if (isSplit) {
            ends.clear();
            ends.add(findCharacterStart(bytes, maxLineBytes));
        } else if (ends.isEmpty() && hasEnded && bytes.length > 0) {
            ends.add(bytes.length);
        }
    }

    int getLineCount() {
        return ends.size();
    }

    /** Returns the line without its ending, and without the null bytes of a hole before it. */
    byte[] copyLine(int index) {
        int end = ends.get(index);
        int first = skipNullBytes(bytes, index == 0 ? 0 : ends.get(index - 1), end);
        return Arrays.copyOfRange(bytes, first, Math.max(first, isLineEnd(bytes[end - 1]) ? end - 1 : end));
    }

    /** Returns the unterminated rest, if there is no line. */
    Slice getRest() {
        return Slice.of(bytes);
    }

    /** Noise on a serial line can look like a byte order mark, but lacks the null byte of the line ending. */
    boolean isUtf16() {
        int end = findLineEnd(bytes, 0);
        if (start.sent().length() > 0 || end < 2 || (bytes[0] & bytes[1] & 0xFE) != 0xFE || bytes[0] == bytes[1]) {
            return false;
        }
        int index = bytes[0] == (byte) 0xFF ? end + 1 : end - 1;
        return index < bytes.length && bytes[index] == 0;
    }

    Position getPositionAfterRest() {
        return new Position(
                fingerprinter.createPrefix(bytes.length - carryLength),
                start.marks(),
                Slice.EMPTY,
                computeHash(bytes.length));
    }

    Position getPositionAfter(int lineCount) {
        int end = ends.get(lineCount - 1);
        if (end < carryLength) {
            return start.withCarry(Slice.of(Arrays.copyOfRange(bytes, end, carryLength)));
        }
        long offset = start.sent().length();
        List<Prefix> marks = new ArrayList<>(start.marks());
        if (offset > 0) {
            marks.add(start.sent());
        }
        long[] lengths = new long[marks.size() + lineCount];
        Arrays.setAll(
                lengths,
                index -> index < marks.size()
                        ? marks.get(index).length()
                        : offset + ends.get(index - marks.size()) - carryLength);
        List<Prefix> kept = new ArrayList<>();
        for (int index : selectMarks(lengths)) {
            kept.add(
                    index < marks.size()
                            ? marks.get(index)
                            : fingerprinter.createPrefix((int) (lengths[index] - offset)));
        }
        Slice carry = carryLength == 0 ? start.carry() : Slice.EMPTY;
        return new Position(fingerprinter.createPrefix(end - carryLength), kept, carry, computeHash(end));
    }

    private long computeHash(int endIndex) {
        return ContentHash.addBytes(start.sentHash(), bytes, carryLength, endIndex);
    }

    /** Returns indexes before the last. A gap between them is at most as long as what follows it, which bounds a repeat by the loss. */
    private static List<Integer> selectMarks(long[] lengths) {
        List<Integer> indexes = new ArrayList<>();
        long last = lengths[lengths.length - 1];
        long later = last;
        for (int index = lengths.length - 2; index >= 0; index--) {
            if (indexes.size() < DENSE_MARK_COUNT || index == 0 || later - lengths[index - 1] > last - later) {
                indexes.add(index);
                later = lengths[index];
            }
        }
        return indexes.reversed();
    }

    private static int skipNullBytes(byte[] bytes, int fromIndex, int toIndex) {
        int index = fromIndex;
        while (index < toIndex && bytes[index] == 0) {
            index++;
        }
        return index;
    }

    private static int findLineEnd(byte[] bytes, int fromIndex) {
        for (int index = fromIndex; index < bytes.length; index++) {
            if (isLineEnd(bytes[index])) {
                return index;
            }
        }
        return -1;
    }

    /** CRLF leaves an empty line, which is skipped like any other. */
    private static boolean isLineEnd(byte value) {
        return value == '\n' || value == '\r';
    }

    /** Returns the index of the first byte of the last character before {@code length}, since that character may be incomplete. */
    private static int findCharacterStart(byte[] bytes, int length) {
        int index = length - 1;
        while (index > Math.max(1, length - 4) && (bytes[index] & 0xC0) == 0x80) {
            index--;
        }
        return Math.max(1, index);
    }
}
