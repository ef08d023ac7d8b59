package io.postrider.replication.snapshot;

import io.postrider.protocol.runtime.BackgroundWindow;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.Peer;
import io.postrider.replication.raft.ReplicaContext;
import io.postrider.replication.store.SnapshotInfo;
import io.postrider.replication.wire.Message;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Copies a peer's snapshot file and verifies the copy. Its requests, up to their write, fill a {@link BackgroundWindow}.
 */
public final class SnapshotDownload implements Cancellable {
    private static final int MIN_RETRY_TICKS = 2;
    private static final int MAX_IDLE_TICKS = 32;

    private final ReplicaContext context;
    private final long sourceFileId;
    private final SnapshotInfo copy;
    private final SnapshotFile file;
    private final Predicate<SnapshotInfo> installer;
    private final Map<Long, Request> requests = new LinkedHashMap<>();
    private final BackgroundWindow window;
    private Peer source;
    private long requestedBytes;
    private long writtenBytes;
    private int idleTickCount;
    private Cancellable verification = Cancellable.NONE;
    private boolean isFinished;

    private record Request(Message.SnapshotRead read, BackgroundWindow.Permit permit) {}

    /** Starts the download. {@code installer} gets the durable copy, and returns whether it has adopted the file. */
    public SnapshotDownload(
            ReplicaContext context, Peer source, SnapshotInfo snapshot, Predicate<SnapshotInfo> installer) {
        this.context = context;
        this.source = source;
        this.installer = installer;
        sourceFileId = snapshot.fileId();
        copy = new SnapshotInfo(
                context.getLoop().getRandom().nextLong(),
                snapshot.salt(),
                snapshot.position(),
                snapshot.byteCount(),
                snapshot.blockBytes(),
                snapshot.digest(),
                snapshot.termStarts(),
                snapshot.samples());
        file = new SnapshotFile(context, copy.fileId());
        window = new BackgroundWindow(context.getLoop(), context.getSettings().frameBytes() / 2);
        onWritten(0);
    }

    /** Returns whether the download is still in progress from that node, whose current connection it then uses. */
    public boolean continueFrom(Peer peer) {
        if (isFinished || peer.getNodeId() != source.getNodeId()) {
            return false;
        }
        source = peer;
        return true;
    }

    public void onData(Message.SnapshotData data) {
        Request request = data.fileId() == sourceFileId ? requests.remove(data.position()) : null;
        if (request == null || isFinished) {
            return;
        }
        if (data.bytes().length() != request.read().length()
                || !context.store().hasSpaceForDownload(copy.byteCount() - writtenBytes)) {
            cancel();
            return;
        }
        idleTickCount = 0;
        context.store()
                .getBulkQueue()
                .submitUpdate(
                        () -> file.write(data.position(), List.of(data.bytes())),
                        () -> {
                            request.permit().complete();
                            onWritten(data.bytes().length());
                        },
                        this::cancel);
    }

    public void onTick() {
        if (isFinished) {
            return;
        }
        if (requests.isEmpty()) {
            // An empty read makes the source keep the entries after the snapshot while the copy is verified.
            context.send(source, new Message.SnapshotRead(sourceFileId, 0, 0));
            return;
        }
        idleTickCount++;
        if (idleTickCount >= MAX_IDLE_TICKS) {
            cancel();
        } else if (idleTickCount >= MIN_RETRY_TICKS && Integer.bitCount(idleTickCount) == 1) {
            requests.values().forEach(request -> context.send(source, request.read()));
        }
    }

    @Override
    public void cancel() {
        if (!isFinished) {
            isFinished = true;
            verification.cancel();
            file.delete();
        }
    }

    private void onWritten(int byteCount) {
        if (isFinished) {
            return;
        }
        writtenBytes += byteCount;
        while (requestedBytes < copy.byteCount() && window.hasSpace()) {
            int length = (int) Math.min(window.getRequestBytes(), copy.byteCount() - requestedBytes);
            Message.SnapshotRead request = new Message.SnapshotRead(sourceFileId, requestedBytes, length);
            requests.put(requestedBytes, new Request(request, window.acquirePermit(length)));
            requestedBytes += length;
            context.send(source, request);
        }
        if (writtenBytes == copy.byteCount()) {
            context.store().getBulkQueue().submitUpdate(file::makeDurable, this::verifyCopy, this::cancel);
        }
    }

    private void verifyCopy() {
        if (!isFinished) {
            verification = new SnapshotReader(context, copy, () -> false, _ -> {}, this::onVerified, _ -> {
                context.send(source, new Message.SnapshotDamaged(sourceFileId));
                cancel();
            });
        }
    }

    private void onVerified() {
        isFinished = true;
        file.close();
        if (!installer.test(copy)) {
            file.delete();
        }
    }
}
