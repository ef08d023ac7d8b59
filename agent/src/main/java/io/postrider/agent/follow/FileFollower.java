package io.postrider.agent.follow;

import io.postrider.agent.follow.TrackedFile.Position;
import io.postrider.agent.follow.TrackedFile.State;
import io.postrider.agent.support.AgentLog;
import io.postrider.agent.support.Payloads;
import io.postrider.protocol.value.Values;
import io.postrider.transport.FileErrors;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Sends the lines of a text file, through rotations and restarts. It is not thread-safe, and blocks on the disk. */
public final class FileFollower implements AutoCloseable {
    /** A renamed file's unterminated last line is sent once a later file has content, and it has not grown for this long. */
    private static final long ROTATION_GRACE_NS = TimeUnit.SECONDS.toNanos(3);

    /** An unchanged partial line is then reported. */
    private static final long PARTIAL_LINE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    /** A sent file is then closed, which frees a deleted one's disk space. */
    private static final long IDLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);

    /** Open generations survive their compression or deletion while the spool is full. */
    private static final int MAX_OPEN_GENERATION_COUNT = 16;

    private final Path path;
    private final PositionStore store;
    private final IntSupplier maxLineBytes;
    private final LongSupplier clock;
    private final AgentLog log;
    private final OpenFiles files = new OpenFiles();
    private final GenerationTracker tracker;
    private final Payloads payloads = new Payloads();
    private final Map<Long, Growth> growthById = new HashMap<>();
    private final Map<Long, Long> supersededAtNsById = new HashMap<>();
    private @Nullable FileEntry rewrittenEntry;
    private @Nullable String problem;
    private boolean hasReportedEncoding;

    /** Whether the current poll has left lines unsent, because their order is not known yet. */
    private boolean isHoldingLines;

    private volatile long emptyPollNs;

    /** Since when a file has had its size, and has or has not been the live one. */
    private record Growth(long size, boolean isLive, long sinceNs) {}

    private enum Step {
        PROGRESSED,
        /** All lines that the file had are sent. */
        CAUGHT_UP,
        DRAINED,
        BLOCKED
    }

    /**
     * @param followedPaths those of all followers, whose files are never taken for generations of this one
     * @param maxLineBytes a longer line is split
     * @param clock returns monotonic nanoseconds
     */
    public FileFollower(
            Path path,
            Collection<Path> followedPaths,
            PositionStore store,
            IntSupplier maxLineBytes,
            LongSupplier clock,
            AgentLog log) {
        this.path = path;
        this.store = store;
        this.maxLineBytes = maxLineBytes;
        this.clock = clock;
        this.log = log;
        emptyPollNs = clock.getAsLong();
        tracker = new GenerationTracker(path, followedPaths, store, files, clock, log);
    }

    /** Records the present files. At the first start, the rotated ones among them are never sent. */
    public void recordFiles() {
        try {
            var _ = tracker.updateRecords();
        } catch (IOException exception) {
            reportProblem(FileErrors.describeFailure(exception));
        }
    }

    /** Sends some new lines, and returns whether more may be waiting. */
    public boolean pollFile() {
        long startNs = clock.getAsLong();
        boolean hasProgressed = advanceFiles();
        if (!hasProgressed && !isHoldingLines) {
            emptyPollNs = startNs;
        }
        return hasProgressed;
    }

    /** Returns when the last poll began that found no line to send. Any thread may call this. */
    public long getEmptyPollNs() {
        return emptyPollNs;
    }

    private boolean advanceFiles() {
        try {
            isHoldingLines = false;
            isHoldingLines = !tracker.updateRecords();
            boolean hasProgressed = !isHoldingLines && advanceGenerations();
            problem = hasProgressed ? null : problem;
            return hasProgressed;
        } catch (IOException exception) {
            tracker.requestScan();
            reportProblem(FileErrors.describeFailure(exception));
            return false;
        }
    }

    private boolean advanceGenerations() throws IOException {
        List<TrackedFile> generations = store.listFiles().stream()
                .filter(file -> file.state() != State.IGNORED && file.sourceId() == 0)
                .filter(file -> tracker.containsFile(file) || files.findFile(file.entry()) != null)
                .sorted(Comparator.comparing(file -> file.state() == State.LIVE))
                .toList();
        holdFiles(generations);
        boolean hasProgressed = false;
        for (int index = 0; index < generations.size(); index++) {
            TrackedFile file = generations.get(index);
            Step step = file.state() == State.LIVE
                    ? advanceLiveFile(file)
                    : advanceRotatedFile(file, generations.subList(index + 1, generations.size()));
            hasProgressed |= step == Step.PROGRESSED || step == Step.CAUGHT_UP;
            if (step == Step.PROGRESSED || step == Step.BLOCKED) {
                return hasProgressed;
            }
        }
        if (tracker.getLive() == null) {
            reportProblem(FileErrors.describeFailure(new NoSuchFileException(path.toString())));
        }
        return hasProgressed;
    }

    private void holdFiles(List<TrackedFile> generations) throws IOException {
        Set<String> keys = new HashSet<>();
        Set<Long> ids = new HashSet<>();
        int finishedCount = 0;
        for (TrackedFile file : generations.reversed()) {
            boolean isRecent = files.findFile(file.entry()) != null
                    && !file.isPending()
                    && finishedCount++ == 0
                    && measureIdleNs(file) < IDLE_TIMEOUT_NS;
            if (file.state() == State.LIVE || !file.isNamed() || isRecent) {
                keys.add(file.entry().key());
            }
            ids.add(file.id());
        }
        for (TrackedFile file : generations.stream()
                .filter(TrackedFile::isPending)
                .limit(MAX_OPEN_GENERATION_COUNT)
                .toList()) {
            var _ = files.openFile(file.entry());
            keys.add(file.entry().key());
        }
        files.closeOthers(keys);
        growthById.keySet().retainAll(ids);
        supersededAtNsById.keySet().retainAll(ids);
    }

    private Step advanceLiveFile(TrackedFile file) throws IOException {
        FileEntry entry = tracker.getLive();
        if (entry == null) {
            return Step.DRAINED;
        }
        if (entry.size() > file.getSent().length()) {
            LineBatch batch = readLines(file, false);
            if (batch.isUtf16()) {
                reportProblem("the file is UTF-16; expected UTF-8");
                return Step.BLOCKED;
            }
            if (batch.getLineCount() > 0) {
                return tracker.confirmRecords() ? sendLines(file.withEntry(entry), batch) : Step.PROGRESSED;
            }
            if (problem == null && measureIdleNs(file) > PARTIAL_LINE_TIMEOUT_NS) {
                reportProblem("the last line has no line ending");
            }
        }
        recordModification(file, entry);
        return Step.DRAINED;
    }

    /** A write changes the time before the size, so only the second poll reports a file that was modified without growing. */
    private void recordModification(TrackedFile file, FileEntry entry) {
        if (entry.hasSameSizeAndTime(file.entry())) {
            return;
        }
        if (entry.size() > 0
                && entry.size() == file.entry().size()
                && entry.size() == file.getSent().length()) {
            if (!entry.equals(rewrittenEntry)) {
                rewrittenEntry = entry;
                return;
            }
            log.printLine(path
                    + " was modified without growing; if it was written again with the same lines, those are not sent");
        }
        store.saveFiles(List.of(file.withEntry(entry)));
    }

    private Step advanceRotatedFile(TrackedFile file, List<TrackedFile> later) throws IOException {
        boolean isExpired = !file.isNamed() && measureIdleNs(file) > IDLE_TIMEOUT_NS;
        if (!file.isPending() && readSize(file) <= file.getSent().length() && !isExpired) {
            return Step.DRAINED;
        }
        // A writer that has reached a later file has left this one, so that is checked before the read.
        boolean isSuperseded = !file.isPending();
        for (TrackedFile next : later) {
            isSuperseded |= next.isPending() && readSize(next) > 0;
        }
        TrackedFile successor = file.state() == State.COPIED
                ? later.stream().filter(TrackedFile::isPending).findFirst().orElse(null)
                : null;
        LineBatch batch = readLines(
                file, successor == null && (isExpired || (isSuperseded && measureIdleNs(file) > ROTATION_GRACE_NS)));
        if (batch.isUtf16()) {
            log.printLine(file.entry().path() + " is not sent, because it is UTF-16; expected UTF-8");
            store.saveFiles(List.of(file.withState(State.IGNORED)));
            return Step.PROGRESSED;
        }
        if (batch.getLineCount() > 0) {
            Step step = sendLines(file, batch);
            if (step != Step.CAUGHT_UP || !file.isPending()) {
                return step;
            }
            if (isSuperseded && successor == null && hasSecondWriter(file)) {
                finishFile(file.withPosition(batch.getPositionAfter(batch.getLineCount())), List.of());
            }
            return Step.PROGRESSED;
        }
        if (successor != null) {
            return carryRest(file, batch, successor);
        }
        if (batch.getRest().length() == 0 && isExpired) {
            if (!isSuperseded) {
                log.printLine("closed the former " + file.entry().path()
                        + ", which was deleted or has left its directory; any lines after" + " byte "
                        + file.getSent().length() + " of it are not sent");
            }
            store.removeFile(file);
            return Step.PROGRESSED;
        }
        if (isSuperseded && file.isPending() && (batch.getRest().length() == 0 || hasSecondWriter(file))) {
            finishFile(file, List.of());
            return Step.PROGRESSED;
        }
        isHoldingLines |= file.isPending() && isSuperseded;
        return file.isPending() ? Step.BLOCKED : Step.DRAINED;
    }

    /** A file that keeps growing beside a later one must not delay that for good. Call it when its lines are sent. */
    private boolean hasSecondWriter(TrackedFile file) {
        return clock.getAsLong() - supersededAtNsById.computeIfAbsent(file.id(), _ -> clock.getAsLong())
                > 2 * ROTATION_GRACE_NS;
    }

    /** A buffering writer stops anywhere within a line, and continues it after the truncation. */
    private Step carryRest(TrackedFile file, LineBatch batch, TrackedFile successor) throws IOException {
        if (!files.openFile(file.entry()).startsWith(file.getSent())) {
            tracker.requestScan();
        } else {
            Position position = successor.position();
            finishFile(
                    file.withPosition(batch.getPositionAfterRest()),
                    batch.getRest().length() == 0
                            ? List.of()
                            : List.of(successor.withPosition(position.withCarry(batch.getRest()))));
        }
        return Step.PROGRESSED;
    }

    /** Only the last finished file can still have had unsynced lines, so the others need no marks. */
    private void finishFile(TrackedFile file, List<TrackedFile> otherChanges) {
        List<TrackedFile> changes = new ArrayList<>(otherChanges);
        store.listFiles().stream()
                .filter(other -> other.state() == State.FINISHED
                        && !other.position().marks().isEmpty())
                .forEach(other -> changes.add(other.withPosition(Position.createAt(other.getSent()))));
        changes.add(file.withState(State.FINISHED));
        store.saveFiles(changes);
    }

    private LineBatch readLines(TrackedFile file, boolean hasEnded) throws IOException {
        return new LineBatch(files.openFile(file.entry()), file.position(), maxLineBytes.getAsInt(), hasEnded);
    }

    private Step sendLines(TrackedFile file, LineBatch batch) throws IOException {
        if (!files.openFile(file.entry()).startsWith(file.getSent())) {
            tracker.requestScan();
            return Step.BLOCKED;
        }
        List<byte[]> bodies = new ArrayList<>();
        for (int index = 0; index < batch.getLineCount(); index++) {
            bodies.add(encodeLine(batch.copyLine(index)));
        }
        PositionStore.Outcome outcome =
                store.appendLines(bodies, count -> file.withPosition(batch.getPositionAfter(count)));
        if (outcome.refusal() != null) {
            reportProblem(outcome.refusal());
        } else if (batch.isSplit && bodies.getFirst().length > 0) {
            log.printLine("split a line of " + path + " at byte "
                    + batch.getPositionAfter(1).sent().length() + ", because it exceeds " + maxLineBytes.getAsInt()
                    + " bytes");
        }
        return outcome.lineCount() == 0
                ? Step.BLOCKED
                : outcome.refusal() == null && batch.reachesEnd ? Step.CAUGHT_UP : Step.PROGRESSED;
    }

    /** Returns no bytes for a blank line. */
    private byte[] encodeLine(byte[] line) {
        String text = payloads.decodeText(line);
        if (text == null && !hasReportedEncoding) {
            hasReportedEncoding = true;
            log.printLine(path + " has lines that are not UTF-8, which are sent as bytes");
        }
        return text != null && text.isBlank() ? new byte[0] : Values.encode(text == null ? line : text);
    }

    private long readSize(TrackedFile file) throws IOException {
        OpenFile open = files.findFile(file.entry());
        return open == null ? file.entry().size() : open.getSize();
    }

    private long measureIdleNs(TrackedFile file) throws IOException {
        Growth growth = growthById.get(file.id());
        long size = readSize(file);
        boolean isLive = file.state() == State.LIVE;
        if (growth == null || growth.size() != size || growth.isLive() != isLive) {
            growth = new Growth(size, isLive, clock.getAsLong());
            growthById.put(file.id(), growth);
        }
        return clock.getAsLong() - growth.sinceNs();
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
        files.closeOthers(Set.of());
    }
}
