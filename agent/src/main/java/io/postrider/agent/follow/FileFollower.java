package io.postrider.agent.follow;

import io.postrider.agent.follow.FilePosition.Prefix;
import io.postrider.agent.follow.FilePosition.Rotation;
import io.postrider.agent.follow.OpenFile.Entry;
import io.postrider.agent.spool.Spool;
import io.postrider.agent.spool.SpoolTable;
import io.postrider.agent.support.AgentLog;
import io.postrider.agent.support.Payloads;
import io.postrider.protocol.value.Values;
import io.postrider.transport.FileErrors;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Sends the lines of a text file, through rotations and restarts. Only the loop may use it. */
public final class FileFollower implements AutoCloseable {
    private static final int READ_BYTES = 64 << 10;

    /** A renamed file has ended once its successor has content, and it has not grown for this long. */
    private static final long ROTATION_GRACE_NS = TimeUnit.SECONDS.toNanos(1);

    /** How often the directory is searched while the file is empty. */
    private static final long SEARCH_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    /** An unchanged partial line is then reported. */
    private static final long PARTIAL_LINE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    private final Path path;
    private final String key;
    private final LineSink sink;
    private final IntSupplier maxLineBytes;
    private final AgentLog log;
    private final SpoolTable<FilePosition> positions;
    private final RotatedFiles rotatedFiles;
    private final Payloads payloads = new Payloads();
    private FilePosition position;
    private @Nullable OpenFile file;
    private long lastSize;
    private long lastGrowthNs;
    private long nextSearchNs = System.nanoTime();
    private @Nullable String problem;
    private boolean hasReportedEncoding;

    /** Takes the lines. */
    public interface LineSink {
        /** Returns null if it has appended {@code body} to the spool, and otherwise the reason. */
        @Nullable
        String appendLine(byte[] body);
    }

    /** {@code key} identifies the stored position. A longer line than {@code maxLineBytes} is split. */
    public FileFollower(Path path, String key, Spool spool, LineSink sink, IntSupplier maxLineBytes, AgentLog log) {
        this.path = path;
        this.key = key;
        this.sink = sink;
        this.maxLineBytes = maxLineBytes;
        this.log = log;
        positions = spool.openTable(SpoolTable.Id.FILES, FilePosition.class);
        rotatedFiles = new RotatedFiles(path);
        long nowNs = TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());
        position = Objects.requireNonNullElse(
                positions.get(key), FilePosition.createAtStart(new Rotation(nowNs, List.of(), "")));
        positions.put(key, position);
    }

    /** Sends some new lines, and returns whether more may be waiting. */
    public boolean pollFile() {
        try {
            boolean hasProgressed = advancePosition();
            problem = hasProgressed ? null : problem;
            return hasProgressed;
        } catch (IOException exception) {
            reportProblem(FileErrors.describeFailure(exception));
            return false;
        }
    }

    private boolean advancePosition() throws IOException {
        Entry live = Entry.read(path);
        if (file != null && !file.startsWith(position.sent())) {
            close();
        }
        if (file == null && position.getOffset() > 0) {
            reopenContent();
        }
        if (file == null) {
            file = openNextFile(live);
        }
        OpenFile current = file;
        if (current == null) {
            return false;
        }
        if (current.channel().size() != lastSize) {
            lastSize = current.channel().size();
            lastGrowthNs = System.nanoTime();
        }
        if (sendLines(current, false)) {
            return true;
        }
        if (live != null && !live.key().equals(current.key())) {
            return finishIfEnded(current, live);
        }
        if (problem == null
                && lastSize > position.getOffset()
                && System.nanoTime() - lastGrowthNs > PARTIAL_LINE_TIMEOUT_NS) {
            reportProblem("the last line has no line ending");
        }
        if (position.getOffset() == 0) {
            // Without a fingerprint, only a search shows that the file was copied and truncated.
            close();
        }
        return false;
    }

    /** Follows a restart or a truncation. */
    private void reopenContent() throws IOException {
        file = rotatedFiles.findContent(position);
        if (file != null) {
            return;
        }
        Entry successor = rotatedFiles.findSuccessor(position.rotation());
        if (successor != null && successor.size() < position.getOffset()) {
            try (OpenFile copy = OpenFile.open(successor)) {
                if (copy.startsWith(position.firstLine())) {
                    startNextFile(position.rotation().withEntry(successor));
                    return;
                }
            }
        }
        log.printLine(path + " was truncated or replaced, and no uncompressed file beside it has its earlier content;"
                + " any lines after byte " + position.getOffset() + " of that are not sent");
        startNextFile(position.rotation());
    }

    private @Nullable OpenFile openNextFile(@Nullable Entry live) throws IOException {
        boolean hasGrown = live != null && live.size() > 0 && live.size() != lastSize;
        if (!hasGrown && System.nanoTime() - nextSearchNs < 0) {
            return null;
        }
        nextSearchNs = System.nanoTime() + SEARCH_INTERVAL_NS;
        // It is opened first, so that a rotation cannot pass between the search and the opening.
        OpenFile liveFile = live == null ? null : OpenFile.open(live);
        OpenFile next = null;
        try {
            Entry successor = rotatedFiles.findSuccessor(position.rotation());
            if (successor == null && liveFile == null) {
                throw new NoSuchFileException(path.toString());
            }
            next = successor == null || (liveFile != null && isCopyOf(successor, liveFile))
                    ? liveFile
                    : OpenFile.open(successor);
            return next;
        } finally {
            if (liveFile != null && next != liveFile) {
                liveFile.close();
            }
        }
    }

    /** The truncation that follows a copy may not have happened yet. */
    private static boolean isCopyOf(Entry candidate, OpenFile original) throws IOException {
        try (OpenFile copy = OpenFile.open(candidate)) {
            return original.startsWith(copy.readPrefix(candidate.size()));
        }
    }

    /** A writer keeps appending to a renamed file until it opens the next. */
    private boolean finishIfEnded(OpenFile rotated, Entry live) throws IOException {
        Rotation rotation = rotatedFiles.addFile(position.rotation(), rotated.key());
        if ((live.size() == 0 || System.nanoTime() - lastGrowthNs < ROTATION_GRACE_NS)
                && rotatedFiles.findSuccessor(rotation) == null) {
            return false;
        }
        if (position.getOffset() < rotated.channel().size()) {
            return sendLines(rotated, true);
        }
        startNextFile(rotation);
        return true;
    }

    private void startNextFile(Rotation rotation) throws IOException {
        close();
        nextSearchNs = System.nanoTime();
        savePosition(FilePosition.createAtStart(rotation));
    }

    /** Returns whether the position has advanced. Only a file that has ended may lack its last line ending. */
    private boolean sendLines(OpenFile source, boolean hasEnded) throws IOException {
        long offset = position.getOffset();
        int lineLimit = maxLineBytes.getAsInt();
        byte[] bytes = source.readBytes(offset, Math.min(READ_BYTES, lineLimit));
        if (bytes.length == READ_BYTES && findLineEnd(bytes, 0) < 0) {
            bytes = source.readBytes(offset, lineLimit);
        }
        if (offset == 0 && bytes.length >= 2 && (bytes[0] & bytes[1] & 0xFE) == 0xFE && bytes[0] != bytes[1]) {
            throw new IOException("the file is UTF-16; expected UTF-8");
        }
        List<Integer> ends = new ArrayList<>();
        for (int end = findLineEnd(bytes, 0); end >= 0; end = findLineEnd(bytes, end + 1)) {
            ends.add(end + 1);
        }
        boolean isOverlong = ends.isEmpty() && bytes.length == lineLimit;
        if (isOverlong) {
            ends.add(findCharacterStart(bytes));
        } else if (ends.isEmpty() && hasEnded && bytes.length > 0) {
            ends.add(bytes.length);
        }
        if (ends.isEmpty()) {
            return false;
        }
        // The fingerprint comes from the bytes that were read, which the later check proves to be from before any
        // truncation.
        Fingerprinter fingerprinter = new Fingerprinter(source, offset, bytes);
        if (!source.startsWith(position.sent())) {
            return false;
        }
        int start = 0;
        for (int end : ends) {
            if (!sendLine(bytes, start, end)) {
                break;
            }
            start = end;
        }
        if (start > 0) {
            Prefix firstLine = offset == 0 ? fingerprinter.createPrefix(ends.getFirst()) : position.firstLine();
            savePosition(
                    new FilePosition(source.key(), fingerprinter.createPrefix(start), firstLine, position.rotation()));
            if (isOverlong && bytes[start - 1] != 0) {
                log.printLine("split a line of " + path + " at byte " + position.getOffset() + ", because it exceeds "
                        + lineLimit + " bytes");
            }
        }
        return start > 0;
    }

    private boolean sendLine(byte[] bytes, int fromIndex, int toIndex) {
        int start = fromIndex;
        // A writer without O_APPEND leaves a hole of null bytes after a truncation.
        while (start < toIndex && bytes[start] == 0) {
            start++;
        }
        byte[] line = Arrays.copyOfRange(
                bytes, start, Math.max(start, isLineEnd(bytes[toIndex - 1]) ? toIndex - 1 : toIndex));
        String text = payloads.decodeText(line);
        if (text != null && text.isBlank()) {
            return true;
        }
        if (text == null && !hasReportedEncoding) {
            hasReportedEncoding = true;
            log.printLine(path + " has lines that are not UTF-8, which are sent as bytes; the first is at byte "
                    + (position.getOffset() + start));
        }
        String refusal = sink.appendLine(Values.encode(text == null ? line : text));
        if (refusal != null) {
            reportProblem(refusal);
        }
        return refusal == null;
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

    /** Returns the index of the last character's first byte, since that character may be incomplete. */
    private static int findCharacterStart(byte[] bytes) {
        int index = bytes.length - 1;
        while (index > Math.max(1, bytes.length - 4) && (bytes[index] & 0xC0) == 0x80) {
            index--;
        }
        return Math.max(1, index);
    }

    private void savePosition(FilePosition newPosition) {
        position = newPosition;
        positions.put(key, newPosition);
    }

    private void reportProblem(String newProblem) {
        // The numbers in a problem change with each poll.
        String kind = newProblem.replaceAll("\\d", "");
        if (!kind.equals(problem)) {
            problem = kind;
            log.printLine("waiting to follow " + path + ": " + newProblem);
        }
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
            file = null;
        }
    }
}
