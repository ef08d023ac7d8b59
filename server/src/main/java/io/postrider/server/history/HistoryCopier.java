package io.postrider.server.history;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.history.HistoryFileName;
import io.postrider.protocol.history.OffsetRange;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.HistoryRequest;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.BackgroundWindow;
import io.postrider.replication.disk.DamagedFileException;
import io.postrider.replication.disk.DiskQueue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the holes of a replica, which a downloaded snapshot, a damaged file or an eviction leaves, with the files of its peers. It
 * copies the newest first, for as long as the disk has space. If no peer has an intact file, it keeps the good blocks of all.
 */
final class HistoryCopier {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryCopier.class);
    private static final int CALL_TIMEOUT_MS = 10_000;
    private static final int RETRY_DELAY_MS = 1000;

    /** After this many failed downloads the other peers are asked first, because a read error may persist. */
    private static final int MAX_FAILURE_COUNT = 3;

    /** Times the collection interval, how often a replica asks again for what no peer had, or what did not fit. */
    private static final int SETTLED_INTERVAL_FACTOR = 3;

    private final HistoryVolume volume;
    private final FileSet fileSet;
    private final HistoryPeers peers;
    private final HistoryReplica replica;
    private final BackgroundWindow window;

    /** The peers' files that have turned out to be damaged. */
    private final Set<HistoryFileName> damagedNames = new HashSet<>();

    /** By node id, the failed downloads since the replica last had no hole. */
    private final Map<Long, Integer> failureCounts = new HashMap<>();

    /** The holes that the last conclusive round could not fill. */
    private List<OffsetRange> acceptedHoles = List.of();

    /** Changes when a peer is added, so that a round which has not asked it is not conclusive. */
    private int peerVersion;

    private long nextRoundMs;
    private @Nullable Long silentSinceMs;
    private boolean isRunning;
    private boolean isShortOfSpace;
    private long copiedBytes;

    private enum Outcome {
        FINISHED,
        NO_SPACE,
        /** A peer has failed or has replaced a file, so the round must be repeated. */
        INTERRUPTED
    }

    private record Source(NodeInfo peer, DataResponse.ListedFile file) {}

    HistoryCopier(HistoryVolume volume, FileSet fileSet, HistoryPeers peers, HistoryReplica replica) {
        this.volume = volume;
        this.fileSet = fileSet;
        this.peers = peers;
        this.replica = replica;
        window = new BackgroundWindow(volume.loop, volume.settings.stepBytes());
        nextRoundMs = volume.loop.getMonotonicMs();
    }

    /** Returns whether the replica has all history that it can get and has space for. */
    boolean isComplete() {
        return replica.listHoles().stream()
                .allMatch(hole -> hole.subtract(acceptedHoles).isEmpty());
    }

    /** Returns whether a peer has history that does not fit on this disk. */
    boolean isShortOfSpace() {
        return isShortOfSpace && !replica.listHoles().isEmpty();
    }

    long getCopiedBytes() {
        return copiedBytes;
    }

    void onPeerAdded() {
        acceptedHoles = List.of();
        peerVersion++;
    }

    void onTick() {
        List<OffsetRange> holes = replica.listHoles();
        if (holes.isEmpty()) {
            failureCounts.clear();
        }
        long delayMs = isComplete() ? (long) SETTLED_INTERVAL_FACTOR * volume.settings.collectionIntervalMs() : 0;
        if (isRunning || holes.isEmpty() || volume.loop.getMonotonicMs() - nextRoundMs < delayMs) {
            return;
        }
        isRunning = true;
        int askedVersion = peerVersion;
        peers.callAll(
                new HistoryRequest.ListHistoryFiles(holes.getLast().beforeOffset()),
                CALL_TIMEOUT_MS,
                responses -> onListed(holes, askedVersion, responses));
    }

    private void onListed(List<OffsetRange> holes, int askedVersion, Map<NodeInfo, Response> responses) {
        List<Source> sources = new ArrayList<>();
        Map<NodeInfo, Long> missingCounts = new HashMap<>();
        responses.forEach((peer, response) -> {
            if (response instanceof DataResponse.HistoryFiles listing) {
                listing.files().forEach(file -> sources.add(new Source(peer, file)));
                missingCounts.put(peer, countMissing(holes, listing));
            }
        });

        // Replicas cut their files differently, so files from several peers would overlap.
        sources.sort(Comparator.comparingInt(
                        (Source source) -> failureCounts.getOrDefault(source.peer.id(), 0) / MAX_FAILURE_COUNT)
                .thenComparing(source -> source.file.name().isDamaged())
                .thenComparingLong(source -> missingCounts.getOrDefault(source.peer, 0L))
                .thenComparingLong(source -> source.peer.id())
                .thenComparingLong(source -> -source.file.name().positions().beforeOffset()));
        long nowMs = volume.loop.getMonotonicMs();
        boolean hasSilentPeer = responses.values().stream().anyMatch(Failure.class::isInstance);
        silentSinceMs = hasSilentPeer ? Objects.requireNonNullElse(silentSinceMs, nowMs) : null;
        boolean isConclusive = silentSinceMs == null || nowMs - silentSinceMs >= volume.settings.peerTimeoutMs();
        copyFiles(sources.iterator(), outcome -> {
            isRunning = false;
            nextRoundMs = volume.loop.getMonotonicMs() + RETRY_DELAY_MS;
            isShortOfSpace = outcome == Outcome.NO_SPACE || (isShortOfSpace && outcome == Outcome.INTERRUPTED);
            if (outcome != Outcome.INTERRUPTED && isConclusive && askedVersion == peerVersion) {
                List<OffsetRange> filled = fileSet.getFiles().stream()
                        .map(HistoryFile::getPositions)
                        .toList();
                acceptedHoles = holes.stream()
                        .flatMap(hole -> hole.subtract(filled).stream())
                        .toList();
            }
        });
    }

    /** Returns the number of positions in {@code holes} that {@code listing} cannot fill. */
    private static long countMissing(List<OffsetRange> holes, DataResponse.HistoryFiles listing) {
        List<OffsetRange> listed = listing.files().stream()
                .filter(file -> !file.name().isDamaged())
                .map(file -> file.name().positions())
                .toList();
        return holes.stream()
                .flatMap(hole -> hole.subtract(listed).stream())
                .mapToLong(range -> range.beforeOffset() - range.fromOffset())
                .sum();
    }

    private void copyFiles(Iterator<Source> sources, Consumer<Outcome> onEnded) {
        List<OffsetRange> holes = replica.listHoles();
        while (sources.hasNext() && !replica.isClosed()) {
            Source source = sources.next();
            HistoryFileName name = source.file.name();
            if (!damagedNames.contains(name)
                    && fileSet.getDamagedFiles().stream()
                            .noneMatch(file -> file.name().equals(name))
                    && holes.stream()
                            .anyMatch(hole -> !hole.intersect(name.positions()).isEmpty())) {
                new Download(source, () -> copyFiles(sources, onEnded), onEnded).start();
                return;
            }
        }
        onEnded.accept(Outcome.FINISHED);
    }

    private final class Download {
        private final Source source;
        private final Runnable onNext;
        private final Consumer<Outcome> onEnded;
        private final HistoryFileName name;

        // These belong to the disk thread.
        private @Nullable PendingFile file;
        private @Nullable HistoryFileReader verifier;
        private int verifiedBlockCount;
        private @Nullable DamagedFileException damage;

        Download(Source source, Runnable onNext, Consumer<Outcome> onEnded) {
            this.source = source;
            this.onNext = onNext;
            this.onEnded = onEnded;
            HistoryFileName original = source.file.name();
            // A damaged file keeps its name, so that replicas do not copy it back and forth.
            name = original.isDamaged()
                    ? original
                    : new HistoryFileName(peers.getShardId(), original.positions(), volume.drawFileId());
        }

        void start() {
            submitStep(() -> volume.hasSpaceWithoutEviction(source.file.byteCount()), hasSpace -> {
                if (hasSpace) {
                    requestBytes(0);
                } else {
                    onEnded.accept(Outcome.NO_SPACE);
                }
            });
        }

        private void requestBytes(long position) {
            if (position >= source.file.byteCount()) {
                verifyFile();
                return;
            }
            int length = (int) Math.min(window.getOnlyRequestBytes(), source.file.byteCount() - position);
            HistoryRequest request = new HistoryRequest.ReadHistoryFile(source.file.name(), position, length);
            BackgroundWindow.Permit permit = window.acquirePermit(length);
            peers.callPeer(source.peer, request, CALL_TIMEOUT_MS, response -> {
                if (response instanceof DataResponse.HistoryBytes(byte[] bytes) && !replica.isClosed()) {
                    permit.complete();
                    copiedBytes += bytes.length;
                    // A file that ends early fails its verification.
                    submitStep(
                            () -> appendBytes(bytes), size -> requestBytes(bytes.length == 0 ? Long.MAX_VALUE : size));
                } else {
                    permit.cancel();
                    failureCounts.merge(source.peer.id(), 1, Integer::sum);
                    finish(() -> onEnded.accept(Outcome.INTERRUPTED));
                }
            });
        }

        private long appendBytes(byte[] bytes) throws IOException {
            if (file == null) {
                file = new PendingFile(fileSet.disk, name);
            }
            file.appendBytes(Slice.of(bytes));
            return file.getSize();
        }

        private void verifyFile() {
            if (replica.isClosed()) {
                finish(onNext);
                return;
            }
            submitStep(this::verifyNextBlocks, isAdded -> {
                if (isAdded) {
                    if (damage != null) {
                        damagedNames.add(source.file.name());
                    }
                    finish(onNext);
                } else {
                    verifyFile();
                }
            });
        }

        /** Returns whether the file is complete and has been added. */
        private boolean verifyNextBlocks() throws IOException {
            PendingFile pending = Objects.requireNonNull(file);
            if (verifier == null) {
                verifier = new HistoryFileReader(HistoryFile.readFooter(name, pending.file), pending.file);
            }
            for (long byteCount = 0;
                    verifiedBlockCount < verifier.info.blockCount() && damage == null && !name.isDamaged(); ) {
                try {
                    byteCount += verifier.readSection(verifiedBlockCount++).length();
                } catch (DamagedFileException exception) {
                    damage = exception;
                }
                if (byteCount >= volume.settings.stepBytes()) {
                    return false;
                }
            }
            HistoryFile copy = damage == null ? verifier.info : verifier.info.markDamaged(damage);
            pending.commit(copy.name());
            fileSet.addFile(copy);
            return true;
        }

        private <T> void submitStep(DiskQueue.Query<T> step, Consumer<T> onResult) {
            volume.queue.submitQuery(step, onResult, exception -> {
                LOGGER.warn(
                        "Cannot copy {} from {}: {}",
                        source.file.name().format(),
                        source.peer.getName(),
                        exception.getMessage());
                if (exception instanceof DamagedFileException) {
                    damagedNames.add(source.file.name());
                    finish(onNext);
                } else {
                    finish(() -> onEnded.accept(Outcome.INTERRUPTED));
                }
            });
        }

        private void finish(Runnable continuation) {
            volume.queue.submitCleanup(() -> {
                if (file != null) {
                    file.close();
                }
            });
            continuation.run();
        }
    }
}
