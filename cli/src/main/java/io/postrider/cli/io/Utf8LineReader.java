package io.postrider.cli.io;

import io.postrider.protocol.codec.ByteWriter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Reads UTF-8 lines of bounded length that end in LF, CRLF or CR, without their byte order marks. */
public final class Utf8LineReader {
    private final InputStream input;
    private final long maxLineBytes;
    private final CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();
    private final ByteBuffer buffer = ByteBuffer.allocate(1 << 16).limit(0);
    private final ByteWriter line = new ByteWriter();
    private boolean afterCarriageReturn;
    private long lineNumber;
    private boolean hasEnded;

    public Utf8LineReader(InputStream input, long maxLineBytes) {
        this.input = input;
        this.maxLineBytes = maxLineBytes;
    }

    /** Returns the number, from 1, of the line that {@link #readLine} last returned or refused. */
    public long getLineNumber() {
        return lineNumber;
    }

    /** Returns whether the input has ended, so that a line that was just returned had no line ending. */
    public boolean hasEnded() {
        return hasEnded;
    }

    /** Returns null at the end of the input. Throws {@link IllegalArgumentException} for an invalid line. */
    public @Nullable String readLine() throws IOException {
        lineNumber++;
        line.truncate(0);
        while (buffer.hasRemaining() || fillBuffer()) {
            byte next = buffer.get();
            boolean completesLineEnding = afterCarriageReturn && next == '\n';
            afterCarriageReturn = next == '\r';
            if (completesLineEnding) {
                continue;
            }
            if (next == '\n' || next == '\r') {
                return decodeLine();
            }
            if (line.getSize() >= maxLineBytes) {
                throw new IllegalArgumentException("the line exceeds the limit of " + maxLineBytes + " bytes");
            }
            line.writeByte(next);
        }
        hasEnded = true;
        return line.getSize() == 0 ? null : decodeLine();
    }

    private boolean fillBuffer() throws IOException {
        int byteCount = input.read(buffer.array(), buffer.arrayOffset(), buffer.capacity());
        buffer.position(0).limit(Math.max(0, byteCount));
        return byteCount > 0;
    }

    private String decodeLine() {
        try {
            return TextFiles.removeByteOrderMark(decoder.decode(ByteBuffer.wrap(line.getArray(), 0, line.getSize()))
                    .toString());
        } catch (CharacterCodingException exception) {
            throw new IllegalArgumentException("the text is not valid UTF-8", exception);
        }
    }
}
