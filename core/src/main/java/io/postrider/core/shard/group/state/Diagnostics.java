package io.postrider.core.shard.group.state;

import io.postrider.core.heap.ProcessHeap;
import io.postrider.protocol.model.DeadLetter;
import io.postrider.protocol.model.HandlerError;
import io.postrider.protocol.model.LogLine;
import it.unimi.dsi.fastutil.objects.Object2LongArrayMap;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The dead letters of a mailbox and its most recent log lines. */
public final class Diagnostics {
    private static final int MAX_LOG_BYTES = 64 << 10;
    private static final int LOG_RETENTION_MINUTES = 60;
    private static final int OVERHEAD_BYTES = 96;

    private final ArrayDeque<LogLine> logLines = new ArrayDeque<>(1);
    private List<DeadLetter> deadLetters = new ArrayList<>();
    private final Object2LongMap<String> deadLetterBytesByGroup = new Object2LongArrayMap<>();
    private long deadLetterBytes;
    private long logBytes;
    // What the JVM needs beyond those two sizes, which must be equal on all replicas.
    private long deadLetterExcessBytes;
    private long logExcessBytes;
    private long lastDeadLetterId;
    private long lastLogId;
    private long skippedLogIdCount;

    /** The stored form, without letters and lines. */
    public record Counters(long lastDeadLetterId, long lastLogId, long skippedLogIdCount) {
        /** For a mailbox that has logged no line. */
        public Counters(long lastDeadLetterId, long lastLogId) {
            this(lastDeadLetterId, lastLogId, lastLogId);
        }
    }

    public Diagnostics(Counters counters) {
        lastDeadLetterId = counters.lastDeadLetterId();
        lastLogId = counters.lastLogId();
        skippedLogIdCount = counters.skippedLogIdCount();
    }

    public void skipIdsTo(long id) {
        lastDeadLetterId = Math.max(lastDeadLetterId, id);
        skippedLogIdCount += Math.max(0, id - lastLogId);
        lastLogId = Math.max(lastLogId, id);
    }

    public Counters getCounters() {
        return new Counters(lastDeadLetterId, lastLogId, skippedLogIdCount);
    }

    /** Returns the dead letters, in the order of their ids. */
    public List<DeadLetter> getDeadLetters() {
        return deadLetters;
    }

    public long getDeadLetterBytes() {
        return deadLetterBytes;
    }

    public long getDeadLetterBytes(String group) {
        return deadLetterBytesByGroup.getLong(group);
    }

    public long getLogBytes() {
        return logBytes;
    }

    public long getHeapBytes() {
        return logBytes + logExcessBytes + deadLetterBytes + deadLetterExcessBytes;
    }

    public Collection<LogLine> getLogLines() {
        return logLines;
    }

    public void addDeadLetter(String group, String subject, byte @Nullable [] record, HandlerError error) {
        addDeadLetter(group, subject, record, error, false);
    }

    public void addDeadLetter(
            String group, String subject, byte @Nullable [] record, HandlerError error, boolean inDoubt) {
        restoreDeadLetter(new DeadLetter(++lastDeadLetterId, group, subject, record, error, inDoubt));
    }

    /** The sends of a route fail together. They share one error text, so that they do not outgrow the outbox's limit as letters. */
    public void restoreDeadLetter(DeadLetter letter) {
        long byteCount = measureDeadLetter(letter);
        DeadLetter previous = deadLetters.isEmpty() ? null : deadLetters.getLast();
        HandlerError error = letter.error();
        if (previous != null
                && previous.subject().equals(letter.subject())
                && previous.error().message().equals(error.message())) {
            byteCount -= error.message().length();
            deadLetters.add(new DeadLetter(
                    letter.id(),
                    letter.group(),
                    previous.subject(),
                    letter.record(),
                    new HandlerError(error.offset(), previous.error().message(), error.stack()),
                    letter.inDoubt()));
        } else {
            deadLetters.add(letter);
            deadLetterExcessBytes += ProcessHeap.measureWideExcess(error.message());
        }
        byte[] record = letter.record();
        deadLetterExcessBytes += ProcessHeap.measureWideExcess(error.stack())
                + (record == null ? 0 : ProcessHeap.measurePadding(record.length));
        deadLetterBytes += byteCount;
        deadLetterBytesByGroup.mergeLong(letter.group(), byteCount, Long::sum);
    }

    public void markSendsInDoubt() {
        deadLetters.replaceAll(letter -> letter.isEffect() && letter.record() != null
                ? new DeadLetter(letter.id(), letter.group(), letter.subject(), letter.record(), letter.error(), true)
                : letter);
    }

    /** Removes {@code letters}, which must be among the dead letters. */
    public void removeDeadLetters(List<DeadLetter> letters) {
        Set<Long> ids = letters.stream().map(DeadLetter::id).collect(Collectors.toSet());
        List<DeadLetter> previousLetters = deadLetters;
        deadLetters = new ArrayList<>();
        deadLetterBytes = 0;
        deadLetterExcessBytes = 0;
        deadLetterBytesByGroup.clear();
        previousLetters.stream().filter(letter -> !ids.contains(letter.id())).forEach(this::restoreDeadLetter);
    }

    /** Adds a line, and drops the oldest others while the lines exceed {@code budgetBytes}. */
    public void addLogLine(long timeMs, String group, String text, long budgetBytes) {
        String truncated =
                text.length() > MAX_LOG_BYTES / 4 ? text.substring(0, MAX_LOG_BYTES / 4) + " [truncated]" : text;
        restoreLogLine(new LogLine(++lastLogId, timeMs, group, truncated, skippedLogIdCount));
        while (logBytes > Math.min(MAX_LOG_BYTES, budgetBytes) && logLines.size() > 1) {
            removeOldestLogLine();
        }
    }

    public void restoreLogLine(LogLine line) {
        logLines.add(line);
        logBytes += OVERHEAD_BYTES + line.text().length();
        logExcessBytes += ProcessHeap.measureWideExcess(line.text());
    }

    public void expireLogLines(long timeMs) {
        while (!logLines.isEmpty() && logLines.getFirst().timeMs() < timeMs - LOG_RETENTION_MINUTES * 60_000L) {
            removeOldestLogLine();
        }
    }

    public static long measureDeadLetter(DeadLetter letter) {
        byte[] record = letter.record();
        return (long) OVERHEAD_BYTES
                + (record == null ? 0 : record.length)
                + letter.error().message().length()
                + letter.error().stack().length();
    }

    private void removeOldestLogLine() {
        String text = logLines.removeFirst().text();
        logBytes -= OVERHEAD_BYTES + text.length();
        logExcessBytes -= ProcessHeap.measureWideExcess(text);
    }
}
