package io.postrider.agent.follow;

import io.postrider.agent.follow.TrackedFile.State;
import io.postrider.agent.support.AgentLog;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Keeps the records of a log's generations equal to its files, and decides when that needs a scan. */
final class GenerationTracker {
    private static final int MAX_SCAN_COUNT = 100;
    private static final long CHECK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    /** A change within the same tick of the file system's clock leaves a directory's time as it is. */
    private static final long DIRECTORY_TICK_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** How long a truncation may take to follow its copy, if the follower has not watched both. */
    private static final long TRUNCATION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    /** rsync replaces the files of one rotation in sequence. These bound the wait for a stalled transfer, and for the next one. */
    private static final long TRANSFER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    private static final long NEXT_TRANSFER_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Path path;
    private final Collection<Path> followedPaths;
    private final PositionStore store;
    private final OpenFiles files;
    private final LongSupplier clock;
    private final AgentLog log;
    private @Nullable DirectoryScan scan;
    private @Nullable FileEntry live;

    /** All content of the live file at the last poll. It shows a truncation of lines that are not sent yet. */
    private Prefix seen = Prefix.EMPTY;

    private boolean hasScanned;
    private boolean isSettled;
    private long directoryChangeNs;
    private long nextCheckNs;
    private @Nullable Long ambiguityStartNs;
    private Map<Path, Long> transferSizes = Map.of();
    private @Nullable Long transferChangeNs;

    GenerationTracker(
            Path path,
            Collection<Path> followedPaths,
            PositionStore store,
            OpenFiles files,
            LongSupplier clock,
            AgentLog log) {
        this.path = path;
        this.followedPaths = followedPaths;
        this.store = store;
        this.files = files;
        this.clock = clock;
        this.log = log;
    }

    /** Returns the live file as of the last {@link #updateRecords}. */
    @Nullable
    FileEntry getLive() {
        return live;
    }

    boolean containsFile(TrackedFile file) {
        return scan != null && scan.entriesByKey.containsKey(file.entry().key());
    }

    /** Returns false while the records are undecided, so that no line may be sent. */
    boolean updateRecords() throws IOException {
        boolean isCheckDue = clock.getAsLong() - nextCheckNs >= 0;
        nextCheckNs = isCheckDue ? clock.getAsLong() + CHECK_INTERVAL_NS : nextCheckNs;
        if (!checkLiveFile() || (isCheckDue && !isScanCurrent())) {
            var _ = scanFiles();
        }
        return scan != null;
    }

    /** Returns whether bytes that were read from the live file before this call still follow its recorded position. */
    boolean confirmRecords() throws IOException {
        return checkLiveFile() && (isScanCurrent() || !scanFiles());
    }

    void requestScan() {
        scan = null;
    }

    private boolean isScanCurrent() throws IOException {
        Set<String> keys = store.listFiles().stream()
                .filter(file -> file.state() != State.IGNORED)
                .map(file -> file.entry().key())
                .collect(Collectors.toSet());
        return scan != null && isSettled && scan.isCurrent(keys);
    }

    /** Returns whether the path leads to the same file as at the last poll, which has at most grown. */
    private boolean checkLiveFile() throws IOException {
        if (scan == null || !DirectoryScan.resolveLinks(path).equals(scan.target)) {
            return false;
        }
        FileEntry current = scan.readEntry(scan.target);
        if (current == null || live == null) {
            return current == null && live == null;
        }
        OpenFile file = current.key().equals(live.key()) ? files.findFile(current) : null;
        // The new prefix is read first, so that the check of the old one covers it.
        Prefix content = file == null || current.size() <= seen.length() ? seen : file.readPrefix(current.size());
        if (file == null || !file.startsWith(seen)) {
            return false;
        }
        live = current;
        seen = content;
        return true;
    }

    /** Returns whether the generations have changed or are undecided. */
    private boolean scanFiles() throws IOException {
        DirectoryScan previous = scan;
        Set<String> heldKeys = files.copyKeys();
        scan = null;
        try {
            for (int count = 0; count < MAX_SCAN_COUNT; count++) {
                try {
                    Boolean hasChanged = tryScan(previous, heldKeys);
                    if (hasChanged != null) {
                        return hasChanged;
                    }
                } catch (NoSuchFileException _) {
                    // A file of the listing was renamed.
                }
                files.closeOthers(heldKeys);
            }
        } finally {
            if (scan == null) {
                files.closeOthers(heldKeys);
            }
        }
        throw new IOException("the files beside it have changed in each of " + MAX_SCAN_COUNT + " listings");
    }

    /** Returns null if the files have changed meanwhile. */
    private @Nullable Boolean tryScan(@Nullable DirectoryScan previous, Set<String> heldKeys) throws IOException {
        long nowNs = clock.getAsLong();
        boolean isFirst = store.getNextId() == 0;
        List<TrackedFile> known = isFirst
                ? FirstScan.listFormerFiles(store.getFormerPosition(), DirectoryScan.resolveLinks(path))
                : store.listFiles();
        DirectoryScan next = new DirectoryScan(path, followedPaths, known);
        OpenFile liveFile = next.live == null ? null : files.openFile(next.live);
        Prefix content = liveFile == null ? Prefix.EMPTY : liveFile.readPrefix(liveFile.getSize());
        List<TrackedFile> records = isFirst
                ? FirstScan.listFiles(next, files, store.getFormerPosition(), !next.target.equals(path))
                : known;
        Reconciler result = new Reconciler(next, files, heldKeys, !hasScanned, seen);
        result.reconcileFiles(records, isFirst ? records.size() + 1 : store.getNextId());
        DirectoryScan later = new DirectoryScan(path, followedPaths, known);
        if (!next.agreesWith(later) || (liveFile != null && !liveFile.startsWith(content))) {
            return null;
        }
        boolean hasChanged = !listRoles(store.listFiles()).equals(listRoles(result.records.values()));
        if (detectTransfer(next.transferSizes.isEmpty() ? later : next, nowNs) && hasChanged && !isFirst) {
            return true;
        }
        if (result.isAmbiguous) {
            ambiguityStartNs = Objects.requireNonNullElse(ambiguityStartNs, nowNs);
            if (nowNs - ambiguityStartNs < TRUNCATION_TIMEOUT_NS) {
                return true;
            }
        }
        reportShrinking(result, liveFile);
        result.reports.forEach(log::printLine);
        store.replaceFiles(result.records, result.nextId);
        directoryChangeNs = previous != null && previous.directoryTimes.equals(next.directoryTimes)
                ? directoryChangeNs
                : clock.getAsLong();
        isSettled = nowNs - directoryChangeNs > DIRECTORY_TICK_NS;
        ambiguityStartNs = null;
        hasScanned = true;
        scan = next;
        live = next.live;
        seen = content;
        return hasChanged;
    }

    /** Returns whether rsync is still writing rotated files, so that {@code listing} shows only a part of a rotation. */
    private boolean detectTransfer(DirectoryScan listing, long nowNs) {
        if (!listing.transferSizes.equals(transferSizes)) {
            transferSizes = listing.transferSizes;
            transferChangeNs = nowNs;
        }
        return transferChangeNs != null
                && nowNs - transferChangeNs
                        < (transferSizes.isEmpty() ? NEXT_TRANSFER_TIMEOUT_NS : TRANSFER_TIMEOUT_NS);
    }

    /** Omits the sizes, since a second writer can change that of a rotated file in every scan. */
    private static List<List<Object>> listRoles(Collection<TrackedFile> records) {
        return records.stream()
                .map(file ->
                        List.<Object>of(file.id(), file.state(), file.entry().key(), file.getSent()))
                .toList();
    }

    /** A live file that keeps its record has lost only bytes after the sent ones. */
    private void reportShrinking(Reconciler result, @Nullable OpenFile liveFile) throws IOException {
        for (TrackedFile file : store.listFiles()) {
            if (liveFile != null
                    && file.state() == State.LIVE
                    && file.equals(result.records.get(file.id()))
                    && liveFile.getSize() < seen.length()) {
                log.printLine(path + " was truncated before its bytes "
                        + file.getSent().length() + " to " + seen.length() + " were sent");
            }
        }
    }
}
