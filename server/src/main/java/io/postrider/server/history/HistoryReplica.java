package io.postrider.server.history;

import io.postrider.core.shard.history.state.HistoryArchive;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.history.BulkScan;
import io.postrider.protocol.history.Excerpt;
import io.postrider.protocol.history.HistoryFileName;
import io.postrider.protocol.history.HistoryQuery;
import io.postrider.protocol.history.HistoryScan;
import io.postrider.protocol.history.HistoryState;
import io.postrider.protocol.history.OffsetRange;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.HistoryRequest;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.topology.Membership;
import io.postrider.replication.disk.DiskFile;
import io.postrider.replication.disk.DiskFullException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The archive of one replica of a data shard. Events collect in a buffer, which becomes a file when it is full or a snapshot starts.
 * Until then the log has them, so they are as durable as the rest of the state.
 */
public final class HistoryReplica implements HistoryArchive {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryReplica.class);
    private static final int MAX_PENDING_BUFFER_COUNT = 4;
    private static final int PEER_SCAN_TIMEOUT_MS = 3000;

    /** Decompressing a block takes this much less time than rewriting it. */
    private static final int SCAN_STEP_FACTOR = 8;

    private final HistoryVolume volume;
    private final FileSet fileSet;
    private final HistoryPeers peers;
    private final HistoryCopier copier;
    private final HistoryCompactor compactor;
    private final Scrubber scrubber;
    private EventBuffer buffer;
    private @Nullable Owner owner;
    private @Nullable HistoryOffer offer;

    /** Where the buffer starts. */
    private long bufferPosition;

    /** The positions before this one are in files, or missing. */
    private long flushedPosition;

    private int pendingBufferCount;
    private long pendingBytes;
    private boolean hasStarted;
    private boolean isClosed;

    HistoryReplica(HistoryVolume volume, FileSet fileSet, HistoryPeers peers) {
        this.volume = volume;
        this.fileSet = fileSet;
        this.peers = peers;
        buffer = new EventBuffer(volume.pages);
        copier = new HistoryCopier(volume, fileSet, peers, this);
        scrubber = new Scrubber(volume, fileSet);
        compactor = new HistoryCompactor(volume, fileSet, this);
    }

    @Override
    public void setOwner(@Nullable Owner newOwner) {
        flushEvents();
        owner = newOwner;
        if (newOwner != null) {
            bufferPosition = newOwner.getPosition();
            flushedPosition = Math.max(flushedPosition, bufferPosition);
        }
    }

    @Override
    public void appendEvents(long mailboxId, long firstOffset, Slice records) {
        startIfRestored();
        buffer.addRun(mailboxId, firstOffset, records);
        if (buffer.getByteCount() >= volume.settings.bufferBytes()) {
            flushEvents();
        }
    }

    @Override
    public void flushEvents() {
        long position = owner == null ? bufferPosition : owner.getPosition();
        if (position == bufferPosition) {
            return;
        }
        startIfRestored();
        HistoryFileName name =
                new HistoryFileName(peers.getShardId(), new OffsetRange(bufferPosition, position), volume.drawFileId());
        EventBuffer full = buffer;
        EventBuffer.View view = full.createView();
        long nowMs = volume.loop.getWallClockMs();
        buffer = new EventBuffer(volume.pages);
        bufferPosition = position;
        pendingBufferCount++;
        pendingBytes += full.getByteCount();
        volume.queue.submitQuery(
                () -> {
                    long evictedMaxMs = volume.evictFiles();
                    return tryWriteFile(name, view, full.getByteCount()) ? evictedMaxMs : nowMs;
                },
                evictedMaxMs -> {
                    full.releasePages();
                    pendingBufferCount--;
                    pendingBytes -= full.getByteCount();
                    flushedPosition = Math.max(flushedPosition, position);
                    volume.recordEviction(evictedMaxMs);
                },
                volume.queue::reportFatalError);
    }

    @Override
    public boolean isSaturated() {
        return pendingBufferCount >= MAX_PENDING_BUFFER_COUNT;
    }

    @Override
    public void scanEvents(HistoryScan scan, Consumer<Excerpt> callback) {
        HistoryQuery query = scan.query();
        scanLocally(scan, local -> {
            if (local.listMissingOffsets(query).isEmpty()
                    || (!local.isUncertain() && listHoles().isEmpty())) {
                callback.accept(local);
                return;
            }
            peers.callAll(
                    new HistoryRequest.ScanReplica(scan),
                    PEER_SCAN_TIMEOUT_MS,
                    responses -> callback.accept(responses.values().stream()
                            .map(response -> response instanceof DataResponse.Scanned scanned
                                    ? scanned.excerpt()
                                    : Excerpt.createEmpty(query, response instanceof Failure))
                            .reduce(local, (first, second) -> first.merge(second, query))));
        });
    }

    @Override
    public void scanInBulk(BulkScan scan, Consumer<BulkScan.Result> callback) {
        continueScan(new BulkReplicaScan(fileSet, scan), local -> {
            if (!local.isUncertain() && listHoles().isEmpty()) {
                callback.accept(local);
                return;
            }
            List<Integer> indexes = new ArrayList<>(scan.listIncompleteRanges(local.runs()));
            indexes.removeAll(Set.copyOf(local.deferredIndexes()));
            if (indexes.isEmpty()) {
                callback.accept(local);
                return;
            }
            BulkScan rest = new BulkScan(
                            indexes.stream().map(scan.ranges()::get).toList(), scan.maxBytes())
                    .limitRanges(volume.settings.stepBytes());
            peers.callAll(new HistoryRequest.ScanReplicaInBulk(rest), PEER_SCAN_TIMEOUT_MS, responses -> {
                List<BulkScan.Run> runs = new ArrayList<>(local.runs());
                boolean isUncertain = local.isUncertain();
                List<Integer> deferredIndexes = new ArrayList<>(local.deferredIndexes());
                for (Response response : responses.values()) {
                    if (response instanceof DataResponse.BulkScanned(BulkScan.Result result)) {
                        result.runs()
                                .forEach(run -> runs.add(
                                        new BulkScan.Run(indexes.get(run.rangeIndex()), run.offsets(), run.records())));
                        isUncertain |= result.isUncertain();
                        result.deferredIndexes().forEach(index -> deferredIndexes.add(indexes.get(index)));
                    }
                    isUncertain |= response instanceof Failure;
                }
                callback.accept(new BulkScan.Result(runs, isUncertain, deferredIndexes));
            });
        });
    }

    /** Serves another replica. */
    public void onRequest(HistoryRequest request, Consumer<Response> responder) {
        switch (request) {
            case HistoryRequest.ScanReplica(HistoryScan scan) ->
                scanLocally(scan, excerpt -> responder.accept(new DataResponse.Scanned(excerpt)));
            case HistoryRequest.ScanReplicaInBulk(BulkScan scan) ->
                continueScan(
                        new BulkReplicaScan(fileSet, scan),
                        result -> responder.accept(new DataResponse.BulkScanned(result)));
            case HistoryRequest.ListHistoryFiles(long endPosition) -> {
                if (bufferPosition < endPosition) {
                    flushEvents();
                }
                volume.runAfterQueuedWork(() -> responder.accept(new DataResponse.HistoryFiles(fileSet.streamAllFiles()
                        .filter(file -> file.getPositions().fromOffset() < endPosition)
                        .map(file -> new DataResponse.ListedFile(file.name(), file.fileBytes()))
                        .toList())));
            }
            case HistoryRequest.ReadHistoryFile read ->
                volume.queue.submitQuery(
                        () -> readFile(read),
                        responder,
                        exception -> responder.accept(createFailure(String.valueOf(exception.getMessage()))));
            case HistoryRequest.CheckHistory(long position) ->
                responder.accept(new DataResponse.HistoryChecked(getState(position)));
            case HistoryRequest.OfferHistory(NodeInfo node, long position) -> {
                if (peers.addFormerMember(node)) {
                    copier.onPeerAdded();
                }
                responder.accept(new DataResponse.HistoryChecked(getState(position)));
            }
        }
    }

    /** Returns whether the voters of {@code membership}, which lacks this replica, may still need its history. {@code onReleased} runs once they do not. */
    public boolean offerHistory(Membership membership, Runnable onReleased) {
        if (getStoredBytes() == 0) {
            return false;
        }
        if (offer == null || offer.membership.version() < membership.version()) {
            offer = new HistoryOffer(peers, membership, volume.loop.getMonotonicMs(), onReleased);
            sendOfferIfDue();
        }
        return !Objects.requireNonNull(offer).isComplete();
    }

    /** Must be called when this replica is a member again. */
    public void withdrawOffer() {
        offer = null;
    }

    /** Returns the last known state of the member {@code node}. The answer of another node arrives later, so the caller must repeat this. */
    public HistoryState checkMember(NodeInfo node) {
        if (owner != null && owner.getPosition() == 0) {
            return HistoryState.COMPLETE;
        }
        long position = owner == null ? 0 : owner.getPosition();
        return peers.isSelf(node) ? getState(position) : peers.checkPeer(node, position);
    }

    /** Returns the size of the events in the files and buffers, including discarded ones. */
    public long getStoredBytes() {
        return fileSet.sumEventBytes() + buffer.getByteCount() + pendingBytes;
    }

    /** Returns whether the replica lacks history that a peer may have. */
    public boolean isCopying() {
        return !copier.isComplete();
    }

    public long getCopiedBytes() {
        return copier.getCopiedBytes();
    }

    boolean isClosed() {
        return isClosed;
    }

    List<OffsetRange> listHoles() {
        return fileSet.listHoles(flushedPosition);
    }

    void onTick() {
        startIfRestored();
        sendOfferIfDue();
        if (owner != null && owner.getPosition() > 0) {
            copier.onTick();
            compactor.onTick(owner);
            scrubber.onTick();
        }
    }

    /** Returns whether the replica has, or is writing, any file. */
    boolean close() {
        isClosed = true;
        owner = null;
        if (buffer.getByteCount() > 0) {
            volume.runAfterQueuedWork(buffer::releasePages);
        }
        return bufferPosition > 0 || fileSet.streamAllFiles().findAny().isPresent();
    }

    HistoryState getState(long position) {
        if (owner == null || owner.getPosition() < position || !copier.isComplete()) {
            return HistoryState.COPYING;
        }
        return copier.isShortOfSpace() ? HistoryState.SHORT_OF_SPACE : HistoryState.COMPLETE;
    }

    /**
     * Once, deletes the files after the first state of this process. The log archives their events again, unless they are from an
     * earlier replica or from entries that a forced recovery discards.
     */
    private void startIfRestored() {
        if (!hasStarted && owner != null) {
            hasStarted = true;
            long position = bufferPosition;
            Predicate<HistoryFile> isLater = file -> file.getPositions().fromOffset() >= position;
            if (fileSet.streamAllFiles().anyMatch(isLater)) {
                volume.queue.submitCleanup(() -> fileSet.deleteFiles(isLater));
            }
        }
    }

    private void sendOfferIfDue() {
        if (offer != null) {
            long position = fileSet.streamAllFiles()
                    .mapToLong(file -> file.getPositions().beforeOffset())
                    .reduce(owner == null ? 0 : owner.getPosition(), Math::max);
            offer.sendIfDue(position, volume.loop.getMonotonicMs());
        }
    }

    /** Disk thread. Returns false if the disk has no space, in which case the events are evicted. */
    private boolean tryWriteFile(HistoryFileName name, EventBuffer.View view, long byteCount) throws IOException {
        if (!volume.hasSpaceAboveReserve(byteCount)) {
            return false;
        }
        try (PendingFile file = new PendingFile(fileSet.disk, name)) {
            HistoryFileWriter writer = new HistoryFileWriter(file, volume.settings);
            view.writeRuns(writer);
            fileSet.addFile(writer.finishFile());
            return true;
        } catch (DiskFullException _) {
            return false;
        }
    }

    /** The disk thread has written all earlier buffers by the time it runs the scan, and writes this one only afterwards. */
    private void scanLocally(HistoryScan scan, Consumer<Excerpt> callback) {
        EventBuffer.View view = buffer.createView();
        boolean isRestoring = owner == null;
        if (isClosed) {
            callback.accept(Excerpt.createEmpty(scan.query(), true));
            return;
        }
        volume.queue.submitQuery(
                () -> new ReplicaScan(fileSet, scan).scanEvents(view),
                excerpt -> callback.accept(excerpt.merge(Excerpt.createEmpty(scan.query(), isRestoring), scan.query())),
                exception -> {
                    LOGGER.warn("Cannot read history in {}: {}", fileSet.disk, exception.getMessage());
                    callback.accept(Excerpt.createEmpty(scan.query(), true));
                });
    }

    /** Like {@link #scanLocally}. A buffer that is flushed between two steps is a file in the next one. */
    private void continueScan(BulkReplicaScan scan, Consumer<BulkScan.Result> callback) {
        if (isClosed || owner == null) {
            callback.accept(BulkScan.Result.UNREACHABLE);
            return;
        }
        EventBuffer.View view = buffer.createView();
        int maxBlockCount = SCAN_STEP_FACTOR * volume.settings.stepBytes() / volume.settings.blockBytes();
        volume.queue.submitQuery(
                () -> Optional.ofNullable(scan.runStep(view, maxBlockCount)),
                result -> result.ifPresentOrElse(callback, () -> continueScan(scan, callback)),
                exception -> {
                    LOGGER.warn("Cannot read history in {}: {}", fileSet.disk, exception.getMessage());
                    callback.accept(BulkScan.Result.UNREACHABLE);
                });
    }

    /** Disk thread. */
    private Response readFile(HistoryRequest.ReadHistoryFile request) throws IOException {
        if (fileSet.streamAllFiles().noneMatch(file -> file.name().equals(request.name()))) {
            return createFailure(request.name().format() + " no longer exists");
        }
        try (DiskFile file = fileSet.disk.openFile(request.name().format())) {
            return new DataResponse.HistoryBytes(
                    file.read(request.position(), Math.clamp(request.length(), 1, volume.settings.stepBytes())));
        }
    }

    private Failure createFailure(String reason) {
        return new Failure(ErrorCode.UNAVAILABLE, "a replica of shard " + peers.getShardId() + " refuses: " + reason);
    }
}
