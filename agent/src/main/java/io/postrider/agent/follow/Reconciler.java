package io.postrider.agent.follow;

import io.postrider.agent.follow.TrackedFile.Position;
import io.postrider.agent.follow.TrackedFile.State;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Matches the recorded generations of a log with the files of one scan: by identity, or else by name and content. What remains of
 * the files is new, and what remains of the records is reported. See journal/design/followed-logs.md.
 */
final class Reconciler {
    /** A shorter common start is rather the banner of a new run than the rest of a file after a power loss. */
    private static final int MIN_SURVIVING_BYTES = 4096;

    /** Bounds what a start reads of each log that has kept its identity. */
    private static final int MAX_VERIFIED_BYTES = 1 << 20;

    /** The result, by id. */
    final TreeMap<Long, TrackedFile> records = new TreeMap<>();

    final Set<String> reports = new LinkedHashSet<>();
    long nextId;

    /** Whether the result repeats a file that a truncation may soon prove to be a copy. */
    boolean isAmbiguous;

    private final DirectoryScan scan;
    private final OpenFiles files;
    private final Set<String> heldKeys;
    private final boolean isAfterStart;
    private final Prefix seen;
    private final Map<String, FileEntry> unknownEntries;
    private final List<TrackedFile> orphans = new ArrayList<>();
    private final List<String> ownNames = new ArrayList<>();
    private final List<String> copyNames = new ArrayList<>();
    private long firstNewId;

    /** A file that was truncated. The generations before it are copies too. */
    private @Nullable FileEntry truncatedEntry;

    /** How many new compressed files the files that have vanished can explain. */
    private int vanishedCount;

    /** {@code heldKeys} are the files that have been open since the last scan. {@code seen} is the live file's last known content. */
    Reconciler(DirectoryScan scan, OpenFiles files, Set<String> heldKeys, boolean isAfterStart, Prefix seen) {
        this.seen = seen;
        this.scan = scan;
        this.files = files;
        this.heldKeys = heldKeys;
        this.isAfterStart = isAfterStart;
        unknownEntries = new LinkedHashMap<>(scan.entriesByKey);
    }

    void reconcileFiles(Collection<TrackedFile> previous, long firstId) throws IOException {
        nextId = firstId;
        firstNewId = firstId;
        for (TrackedFile file : previous) {
            matchIdentity(file, previous);
        }
        boolean hasNewInodes = records.isEmpty();
        for (TrackedFile orphan : List.copyOf(orphans)) {
            matchMetadata(orphan, hasNewInodes);
        }
        records.values().stream()
                .filter(file -> file.state() != State.IGNORED
                        && scan.names.isRelated(file.entry().getName()))
                .forEach(file -> learnName(file.entry()));
        learnCopyNames(previous);
        for (TrackedFile orphan : orphans) {
            matchContent(orphan);
            addCopies(source -> source.id() == orphan.id() && !source.isNamed());
        }
        for (TrackedFile file : previous) {
            TrackedFile matched = records.get(file.id());
            if (matched != null && file.state() == State.LIVE && !orphans.contains(file)) {
                checkTruncation(matched);
            }
        }
        // The ids before these two are for the generations that precede them.
        long liveId = firstId + scan.entriesByKey.size() + 1;
        addTemporaryFile(liveId - 1);
        addCopies(source -> isTemporary(source.entry()));
        if (scan.live != null && unknownEntries.containsKey(scan.live.key())) {
            bindEntry(new TrackedFile(liveId, State.LIVE, scan.live, true, 0, Position.START), scan.live);
        }
        addCopies(source -> source.state() == State.LIVE);
        addDecompressedFiles(previous);
        addGenerations(previous.stream().anyMatch(file -> file.state() == State.LIVE));
        addUnverifiableFiles();
        addCompressedFiles();
        nextId = Math.max(nextId, records.isEmpty() ? 0 : records.lastKey() + 1);
        records.replaceAll((_, file) ->
                file.sourceId() == 0 || records.containsKey(file.sourceId()) ? file : file.withoutSource());
    }

    private void matchIdentity(TrackedFile file, Collection<TrackedFile> previous) throws IOException {
        FileEntry entry = findSameFile(file);
        boolean isUnchanged = entry != null && !file.isPending() && entry.hasSameSizeAndTime(file.entry());
        if (entry == null || !(isUnchanged || files.startsWith(entry, file.getSent())) || isRewritten(file, entry)) {
            orphans.add(file);
        } else if (isUnchanged || !mayBeOtherContent(file, entry, previous)) {
            bindEntry(file, entry);
        }
    }

    /** Returns whether sent bytes of a small pending file have changed during a stop, even outside its fingerprint. */
    private boolean isRewritten(TrackedFile file, FileEntry entry) throws IOException {
        return isAfterStart
                && file.isPending()
                && file.getSent().length() <= MAX_VERIFIED_BYTES
                && !entry.hasSameSizeAndTime(file.entry())
                && !hasContent(entry, file, null, file.getSent());
    }

    /** A copy may have been incomplete, and a rotation may overwrite an empty rotated file. Both are judged again. */
    private boolean mayBeOtherContent(TrackedFile file, FileEntry entry, Collection<TrackedFile> previous) {
        return (file.sourceId() != 0 && previous.stream().anyMatch(source -> source.id() == file.sourceId()))
                || (file.state() == State.FINISHED
                        && file.getSent().length() == 0
                        && scan.names.isRotated(entry.getName()));
    }

    private @Nullable FileEntry findSameFile(TrackedFile file) {
        FileEntry known = file.entry();
        FileEntry entry = unknownEntries.get(known.key());
        if (entry == null || heldKeys.contains(known.key())) {
            return entry;
        }
        if (entry.createdAtNs() != 0 && known.createdAtNs() != 0) {
            return entry.createdAtNs() == known.createdAtNs() ? entry : null;
        }
        if (isCompressed(entry) != isCompressed(known)) {
            return null;
        }
        // Without content, nothing but its name shows that another device's file has not reused the inode.
        return file.getSent().length() > 0
                        || entry.path().equals(known.path())
                        || entry.equals(scan.live)
                        || scan.names.mayBeCopy(entry.getName())
                ? entry
                : null;
    }

    private void bindEntry(TrackedFile file, FileEntry entry) {
        unknownEntries.remove(entry.key());
        TrackedFile bound = file.withEntry(entry);
        if (entry.equals(scan.live)) {
            // The follower records its growth.
            boolean isSame = file.state() == State.LIVE
                    && entry.path().equals(file.entry().path())
                    && entry.key().equals(file.entry().key());
            bound = isSame
                    ? file
                    : file.state() == State.IGNORED ? bound.withPosition(Position.START) : bound.withoutSource();
            bound = bound.withState(State.LIVE);
        } else if (file.state() == State.IGNORED
                && !scan.names.isRotated(entry.getName())
                && entry.key().equals(file.entry().key())
                && entry.path().equals(file.entry().path())) {
            // It may be another device's log, whose growth is not worth a write.
            bound = file;
        } else if (file.state() == State.LIVE) {
            bound = bound.withState(State.RENAMED);
        }
        records.put(file.id(), bound);
    }

    /** A remount or a restore of the directory changes the keys of rotated files. */
    private void matchMetadata(TrackedFile orphan, boolean hasNewInodes) throws IOException {
        if (orphan.state() == State.LIVE || !orphan.isNamed()) {
            return;
        }
        for (FileEntry entry : unknownEntries.values()) {
            boolean isEqual = entry.hasSameSizeAndTime(orphan.entry())
                    || (hasNewInodes
                            && entry.size() == orphan.entry().size()
                            && entry.path().equals(orphan.entry().path()));
            if (isEqual
                    && !entry.equals(scan.live)
                    && RotationNames.haveSameForm(
                            entry.getName(), orphan.entry().getName())
                    && files.startsWith(entry, orphan.getSent())) {
                orphans.remove(orphan);
                bindEntry(orphan, entry);
                return;
            }
        }
    }

    /** A file can start with the sent lines again after its truncation. Then an earlier copy of it continues differently. */
    private void checkTruncation(TrackedFile file) throws IOException {
        FileEntry entry = scan.entriesByKey.get(file.entry().key());
        if (entry == null
                || !(entry.equals(scan.live) || isTemporary(entry) || scan.names.isRotated(entry.getName()))) {
            return;
        }
        FileEntry copy = findCopy(file, file.getSent(), listEarlierGenerations(file, entry));
        if (copy == null) {
            return;
        }
        boolean isRecorded = !unknownEntries.containsKey(copy.key());
        if (!isPrefix(copy, entry) || (!isRecorded && !isCertainCopy(copy, file))) {
            unknownEntries.put(entry.key(), entry);
            moveToCopy(file, copy, entry);
        }
    }

    /** Returns the new generations after {@code file}, without one that is being copied from the temporary file. */
    private List<FileEntry> listCompleteGenerations(TrackedFile file) throws IOException {
        List<FileEntry> entries =
                new ArrayList<>(RotationNames.sortEntries(listUnknownGenerations(), findOlderName(file.id())));
        for (FileEntry entry : scan.entriesByKey.values()) {
            if (isTemporary(entry) && !entries.isEmpty() && isPrefix(entries.getLast(), entry)) {
                entries.removeLast();
            }
        }
        return entries;
    }

    private List<FileEntry> listEarlierGenerations(TrackedFile file, FileEntry entry) throws IOException {
        List<FileEntry> entries = listCompleteGenerations(file);
        if (entry.equals(scan.live) || isTemporary(entry)) {
            return entries;
        }
        entries.add(entry);
        List<FileEntry> sorted = RotationNames.sortEntries(entries, findOlderName(file.id()));
        return sorted.subList(0, sorted.indexOf(entry));
    }

    /** Finds the content of a file that was truncated, replaced or removed. */
    private void matchContent(TrackedFile orphan) throws IOException {
        FileEntry sameFile = findSameFile(orphan);
        OpenFile held =
                sameFile == null && heldKeys.contains(orphan.entry().key()) ? files.findFile(orphan.entry()) : null;
        held = held != null && held.startsWith(orphan.getSent()) ? held : null;
        if (scan.entriesByKey.isEmpty() && held == null) {
            // Its file system may not be mounted yet.
            records.put(orphan.id(), orphan);
            return;
        }
        Prefix content = held == null ? orphan.getSent() : held.readPrefix(held.getSize());
        if (sameFile == null && isReplaced(orphan, content)) {
            // The rotated file is either an earlier run with the same lines, or a copy of the replacement.
            for (FileEntry entry : listUnknownGenerations()) {
                FileEntry live = Objects.requireNonNull(scan.live);
                if (isPrefix(entry, live)) {
                    reportAmbiguity(entry, live);
                }
            }
        }
        // A copy of an open file without a name can arrive late, but only beside an unchanged live file is it no later
        // run.
        boolean isLate = held != null && !orphan.isNamed();
        boolean isCopyExpected = (held == null || (content.length() > 0 && (!isLate || hasSentLiveLines())))
                && (orphan.state() == State.LIVE
                        || (orphan.state() != State.IGNORED
                                && !isGeneration(orphan.entry().getName())));
        FileEntry copy = isCopyExpected ? findCopy(orphan, content, listCopyCandidates(orphan, content)) : null;
        if (copy != null && sameFile == null && !hasContent(copy, orphan, held, content)) {
            copy = null;
        }
        // The open original is as good as an equal copy, and its writer may still append.
        if (copy != null && (held == null || copy.size() > content.length())) {
            moveToCopy(orphan, copy, sameFile);
            if (sameFile == null && held == null) {
                reports.add(orphan.entry().path() + " was removed; continuing in " + copy.path() + " after the "
                        + content.length() + " bytes that both start with");
            } else if (isLate) {
                reports.add(
                        copy.path() + " continues the former " + orphan.entry().path() + ", so its lines after byte "
                                + content.length() + " are sent out of order");
            }
            return;
        }
        if (sameFile != null
                ? resumeAtMark(orphan, sameFile)
                : copy == null && resumeInReplacement(orphan, held, content)) {
            return;
        }
        truncatedEntry = sameFile != null && orphan.state() == State.LIVE ? sameFile : truncatedEntry;
        boolean isOwn =
                orphan.state() != State.IGNORED || isGeneration(orphan.entry().getName());
        vanishedCount += orphan.isNamed() && isOwn && !isCompressed(orphan.entry()) ? 1 : 0;
        if (held != null) {
            records.put(orphan.id(), orphan.withoutName());
        } else if (orphan.isPending() && orphan.getSent().length() == 0) {
            reports.add(orphan.entry().path()
                    + " was removed before any line of it was sent; only a rotated copy can still supply them");
        } else if (orphan.isPending()
                || (orphan.state() == State.FINISHED
                        && orphan.entry().size() > orphan.getSent().length())) {
            reports.add(orphan.entry().path()
                    + " was truncated or replaced, and no uncompressed file beside it has its earlier"
                    + " content; any lines after byte " + orphan.getSent().length() + " of that are not sent");
        }
    }

    private List<FileEntry> listCopyCandidates(TrackedFile orphan, Prefix content) throws IOException {
        List<FileEntry> candidates = listCompleteGenerations(orphan);
        if (content.length() == 0) {
            // Each file starts with that. A generation claims one by its rank, but only to keep that rank or its carry.
            boolean hasRank = orphan.state() != State.LIVE && orphan.entry().size() > 0;
            return hasRank || orphan.position().carry().length() > 0 ? candidates : List.of();
        }
        unknownEntries.values().stream()
                .filter(entry -> !entry.equals(scan.live)
                        && !isGeneration(entry.getName())
                        && scan.names.mayBeCopy(entry.getName()))
                .sorted(Comparator.comparingLong(FileEntry::size).reversed())
                .forEach(candidates::add);
        return candidates;
    }

    /** Returns the longest recorded copy that starts with {@code content}, unless the first such candidate continues it. */
    private @Nullable FileEntry findCopy(TrackedFile file, Prefix content, List<FileEntry> candidates)
            throws IOException {
        FileEntry recorded = null;
        for (TrackedFile copy : records.values()) {
            if (copy.sourceId() == file.id()
                    && (recorded == null || copy.entry().size() > recorded.size())
                    && files.startsWith(copy.entry(), content)) {
                recorded = copy.entry();
            }
        }
        for (FileEntry candidate : candidates) {
            if (files.startsWith(candidate, content)) {
                return recorded == null || isPrefix(recorded, candidate) ? candidate : recorded;
            }
        }
        return recorded;
    }

    private void moveToCopy(TrackedFile file, FileEntry copy, @Nullable FileEntry truncated) {
        records.values().removeIf(other -> other.entry().key().equals(copy.key()));
        bindEntry(truncated != null && file.isPending() ? file.withState(State.COPIED) : file, copy);
        learnName(copy);
        truncatedEntry = truncated != null ? truncated : truncatedEntry;
    }

    /** After a power loss, a file lacks the lines that its writer had not synced, although they were sent. */
    private boolean resumeAtMark(TrackedFile orphan, FileEntry entry) throws IOException {
        if (files.startsWith(entry, orphan.getSent())) {
            // It has kept its end, so its middle has changed.
            return false;
        }
        for (Prefix mark : orphan.position().marks().reversed()) {
            if (isAfterStart && mark.length() >= MIN_SURVIVING_BYTES && files.startsWith(entry, mark)) {
                List<Prefix> marks = orphan.position().marks().stream()
                        .filter(other -> other.length() < mark.length())
                        .toList();
                bindEntry(
                        orphan.withPosition(new Position(
                                mark, marks, orphan.position().carry(), files.readHash(entry, mark.length()))),
                        entry);
                reports.add(
                        entry.path() + " has lost its end, as after a power loss; continuing at byte " + mark.length()
                                + " instead of " + orphan.getSent().length() + ", so some lines may be repeated");
                return true;
            }
        }
        return false;
    }

    /** Returns whether a new file at the orphan's path starts with its {@code content}. */
    private boolean isReplaced(TrackedFile orphan, Prefix content) throws IOException {
        FileEntry live = scan.live;
        return orphan.state() == State.LIVE
                && live != null
                && content.length() > 0
                && unknownEntries.containsKey(live.key())
                && live.path().equals(orphan.entry().path())
                && files.startsWith(live, content);
    }

    /** Compares all bytes of {@code content}, which is that of {@code held} if the orphan is still open, and else its sent prefix. */
    private boolean hasContent(FileEntry entry, TrackedFile orphan, @Nullable OpenFile held, Prefix content)
            throws IOException {
        long hash = orphan.position().sentHash();
        if (held != null && (hash == ContentHash.UNKNOWN || !content.equals(orphan.getSent()))) {
            hash = ContentHash.readHash(held, content.length());
        }
        return hash == ContentHash.UNKNOWN || hash == files.readHash(entry, content.length());
    }

    /** Returns whether the live file has kept its record and sent lines, so that a new rotated file cannot be a later generation. */
    private boolean hasSentLiveLines() {
        return records.values().stream()
                .anyMatch(file -> file.state() == State.LIVE && file.getSent().length() > 0);
    }

    /** rsync replaces a file with a longer one. An equal one with another time may be a new run, and is repeated. */
    private boolean resumeInReplacement(TrackedFile orphan, @Nullable OpenFile held, Prefix content)
            throws IOException {
        FileEntry live = scan.live;
        if (live == null || !isReplaced(orphan, content)) {
            return false;
        }
        if (!hasContent(live, orphan, held, content)) {
            reports.add(live.path()
                    + " was replaced by a file that differs only in its middle, which is sent from its start");
            return false;
        }
        long modifiedAtNs = orphan.entry().modifiedAtNs();
        if (live.size() == content.length() && modifiedAtNs != 0 && modifiedAtNs != live.modifiedAtNs()) {
            reports.add(live.path() + " was replaced by an equal file, whose lines are sent again");
            return false;
        }
        if (!listUnknownGenerations().isEmpty()) {
            return false;
        }
        bindEntry(orphan, live);
        reports.add(live.path() + " was replaced by a file that starts with its content, which is not sent again");
        return true;
    }

    /** logrotate's renamecopy parks the log under that name. A file that is being written to replace the log is younger than it. */
    private void addTemporaryFile(long id) {
        FileEntry live = scan.live;
        for (FileEntry entry : List.copyOf(unknownEntries.values())) {
            if (isTemporary(entry)
                    && entry.size() > 0
                    && (live == null || (entry.createdAtNs() != 0 && entry.createdAtNs() <= live.createdAtNs()))) {
                bindEntry(new TrackedFile(id, State.RENAMED, entry, true, 0, Position.START), entry);
            }
        }
    }

    /** Records the new files that repeat the start of a source. */
    private void addCopies(Predicate<TrackedFile> filter) throws IOException {
        for (TrackedFile source : records.values().stream().filter(filter).toList()) {
            for (FileEntry entry : isReadable(source) && source.state() != State.IGNORED
                    ? listUnknownGenerations()
                    : List.<FileEntry>of()) {
                if (isPrefix(entry, getCurrentEntry(source)) && isCertainCopy(entry, source)) {
                    Position end = Position.createAt(files.readPrefix(entry, entry.size()));
                    bindEntry(new TrackedFile(nextId++, State.FINISHED, entry, true, source.id(), end), entry);
                }
            }
        }
    }

    private void addGenerations(boolean hadLiveFile) {
        List<FileEntry> entries =
                new ArrayList<>(RotationNames.sortEntries(listUnknownGenerations(), findOlderName(firstNewId)));
        FileEntry truncated = truncatedEntry;
        if (truncated != null
                && unknownEntries.containsKey(truncated.key())
                && !entries.contains(truncated)
                && !isGeneration(truncated.getName())) {
            entries.add(truncated);
        }
        if (RotationNames.hasConflictingOrders(listUnknownGenerations(), findOlderName(firstNewId))) {
            reports.add("the names and modification times of the rotated files of " + scan.target
                    + " give different orders; sending "
                    + entries.stream().map(FileEntry::getName).toList());
        }
        boolean precedesTruncation = truncated != null;
        FileEntry live = scan.live;
        for (FileEntry entry : entries) {
            // A renamed file would be older than the live one.
            boolean isYounger = !hadLiveFile
                    && live != null
                    && live.createdAtNs() != 0
                    && live.createdAtNs() <= entry.createdAtNs();
            precedesTruncation &= !entry.equals(truncated);
            State state = precedesTruncation || isYounger ? State.COPIED : State.RENAMED;
            if (!scan.names.isRotated(entry.getName())
                    && scan.names.isSibling(entry.getName())
                    && !entry.equals(truncated)) {
                reports.add(entry.path() + " is not sent, because its name may be that of another device's log");
                state = State.IGNORED;
            } else if (hasSentLiveLines()) {
                reports.add(entry.path() + " has appeared after later lines were sent; its lines are sent out of order,"
                        + " and repeated if it is an earlier file or a copy");
            }
            bindEntry(new TrackedFile(nextId++, state, entry, true, 0, Position.START), entry);
        }
    }

    /** A decompressor gives its complete output the name and the modification time of the compressed file. */
    private void addDecompressedFiles(Collection<TrackedFile> previous) throws IOException {
        for (FileEntry entry : listUnknownGenerations()) {
            for (TrackedFile file : previous) {
                TrackedFile matched = records.get(file.id());
                FileEntry compressed = matched == null ? file.entry() : matched.entry();
                if (!isCompressed(compressed)
                        || !RotationNames.removeCompressionSuffix(compressed.path())
                                .equals(entry.path())) {
                    continue;
                }
                if (entry.modifiedAtNs() == compressed.modifiedAtNs()) {
                    ignoreFile(entry, "it was decompressed from " + compressed.path());
                    break;
                }
                if (matched != null) {
                    reports.add(
                            entry.path() + " is sent, which repeats its lines if it is a copy of " + compressed.path());
                    isAmbiguous = true;
                }
            }
        }
    }

    /** Reports the remaining files that may have lines of this log, but also those of another device. */
    private void addUnverifiableFiles() throws IOException {
        boolean hasSentLines = hasSentLiveLines();
        for (FileEntry entry : List.copyOf(unknownEntries.values())) {
            if (entry.size() == 0 || isCompressed(entry) || isTemporary(entry)) {
                continue;
            }
            if (scan.names.isOtherTarget(entry.getName())) {
                ignoreFile(entry, "its name may be that of another device's log");
            } else if (!hasSentLines && scan.names.mayBeCopy(entry.getName()) && !isStartOfGeneration(entry)) {
                ignoreFile(entry, "neither its name nor a sent line shows that it is a copy of " + scan.target);
            }
        }
    }

    /** Such a file has no lines of its own, and may yet have to replace its original. */
    private boolean isStartOfGeneration(FileEntry entry) throws IOException {
        Prefix content = FirstScan.readContent(files, entry);
        for (TrackedFile file : records.values()) {
            if (file.state() != State.IGNORED && isReadable(file) && files.startsWith(getCurrentEntry(file), content)) {
                return true;
            }
        }
        return false;
    }

    private boolean isReadable(TrackedFile file) {
        return scan.entriesByKey.containsKey(file.entry().key()) || files.findFile(file.entry()) != null;
    }

    private void ignoreFile(FileEntry entry, String reason) throws IOException {
        Position end = Position.createAt(FirstScan.readContent(files, entry));
        bindEntry(new TrackedFile(nextId++, State.IGNORED, entry, true, 0, end), entry);
        reports.add(entry.path() + " is not sent, because " + reason);
    }

    /** Unless the follower has watched the source, that may have been truncated or created, and written again with the same lines. */
    private boolean isCertainCopy(FileEntry copy, TrackedFile source) {
        FileEntry original = getCurrentEntry(source);
        boolean isWatched = (source.id() < firstNewId && heldKeys.contains(original.key()))
                || (!isAfterStart && original.createdAtNs() != 0 && original.createdAtNs() < copy.createdAtNs());
        if (isWatched
                || source.state() != State.LIVE
                || original.modifiedAtNs() < copy.modifiedAtNs()
                || original.hasSameSizeAndTime(copy)) {
            return true;
        }
        reportAmbiguity(copy, original);
        return false;
    }

    private void reportAmbiguity(FileEntry rotated, FileEntry live) {
        reports.add(live.path() + " starts with all lines of " + rotated.path()
                + "; both are sent, which repeats them if that is a copy");
        isAmbiguous = true;
    }

    private void addCompressedFiles() {
        Set<String> paths =
                scan.entriesByKey.values().stream().map(FileEntry::path).collect(Collectors.toSet());
        for (FileEntry entry : List.copyOf(unknownEntries.values())) {
            // The uncompressed file remains until the other is complete.
            if (isCompressed(entry)
                    && isGeneration(RotationNames.removeCompressionSuffix(entry.getName()))
                    && !paths.contains(RotationNames.removeCompressionSuffix(entry.path()))) {
                bindEntry(new TrackedFile(nextId++, State.IGNORED, entry, true, 0, Position.START), entry);
                if (--vanishedCount < 0) {
                    reports.add("a rotated file of " + scan.target
                            + " was compressed before the agent had seen it, so its lines are not sent;"
                            + " the new compressed files include " + entry.path());
                }
            }
        }
    }

    private List<FileEntry> listUnknownGenerations() {
        return unknownEntries.values().stream()
                .filter(entry -> entry.size() > 0 && !entry.equals(scan.live) && isGeneration(entry.getName()))
                .toList();
    }

    /** Without a sent line, a shifted index or the unsent content shows that a name like {@code console.1.log} is of this log. */
    private void learnCopyNames(Collection<TrackedFile> previous) throws IOException {
        FileEntry live = scan.live;
        for (TrackedFile file : previous) {
            TrackedFile matched = records.get(file.id());
            if (matched == null) {
                continue;
            }
            String name = matched.entry().getName();
            if (!name.equals(file.entry().getName())
                    && matched.entry().key().equals(file.entry().key())
                    && scan.names.mayBeCopy(name)
                    && RotationNames.haveSameForm(name, file.entry().getName())) {
                learnName(matched.entry());
            }
            if (file.state() == State.LIVE
                    && matched.state() == State.LIVE
                    && file.getSent().length() == 0
                    && live != null
                    && !files.startsWith(live, seen)) {
                for (FileEntry entry : unknownEntries.values()) {
                    if (scan.names.mayBeCopy(entry.getName()) && !isTemporary(entry) && files.startsWith(entry, seen)) {
                        copyNames.add(entry.getName());
                    }
                }
            }
        }
    }

    /** The other targets that a link could have may be those of other devices. */
    private void learnName(FileEntry entry) {
        if (!RotationNames.haveSameForm(entry.getName(), String.valueOf(scan.target.getFileName()))) {
            ownNames.add(entry.getName());
        }
    }

    /** Any other name than a usual one must differ only in its numbers from one that the log has had. */
    private boolean isGeneration(String name) {
        return scan.names.isRotated(name)
                || copyNames.contains(name)
                || (!scan.names.isOtherTarget(name)
                        && ownNames.stream()
                                .anyMatch(own -> !own.equals(name) && RotationNames.haveSameForm(own, name)));
    }

    /** Returns the name of the last rotated generation before {@code id}. */
    private @Nullable String findOlderName(long id) {
        return records.headMap(id, false).descendingMap().values().stream()
                .filter(file -> file.isNamed() && file.state() != State.LIVE && !isCompressed(file.entry()))
                .map(file -> file.entry().getName())
                .findFirst()
                .orElse(null);
    }

    private FileEntry getCurrentEntry(TrackedFile file) {
        return scan.entriesByKey.getOrDefault(file.entry().key(), file.entry());
    }

    private boolean isPrefix(FileEntry shorter, FileEntry longer) throws IOException {
        return files.startsWith(longer, files.readPrefix(shorter, shorter.size()));
    }

    private boolean isTemporary(FileEntry entry) {
        return entry.path().equals(scan.target + ".tmp");
    }

    private static boolean isCompressed(FileEntry entry) {
        return !RotationNames.removeCompressionSuffix(entry.getName()).equals(entry.getName());
    }
}
