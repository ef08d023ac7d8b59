package io.postrider.replication.snapshot;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.Peer;
import io.postrider.replication.raft.ReplicaContext;
import io.postrider.replication.store.SnapshotInfo;
import io.postrider.replication.wire.Message;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Serves byte ranges of offered snapshots. A file stays open while it is read, even after a newer one replaces it. */
public final class SnapshotServer {
    private static final int EXPIRY_TICKS = 30;

    private final ReplicaContext context;
    private final Runnable onDamage;
    private final Map<Long, Offer> offers = new LinkedHashMap<>();
    private @Nullable SnapshotInfo damagedSnapshot;

    private static final class Offer {
        final SnapshotInfo snapshot;
        final SnapshotFile file;
        int idleTickCount;

        Offer(SnapshotInfo snapshot, SnapshotFile file) {
            this.snapshot = snapshot;
            this.file = file;
        }
    }

    /** {@code onDamage} runs when the current snapshot turns out to be damaged and must be replaced. */
    public SnapshotServer(ReplicaContext context, Runnable onDamage) {
        this.context = context;
        this.onDamage = onDamage;
    }

    public void offerSnapshot(Peer follower) {
        SnapshotInfo snapshot = context.log().getSnapshot();
        if (snapshot == null || snapshot == damagedSnapshot) {
            return;
        }
        if (!offers.containsKey(snapshot.fileId())) {
            SnapshotFile file = new SnapshotFile(context, snapshot.fileId());
            context.store().getBulkQueue().submitQuery(file::open, _ -> {}, _ -> onDamaged(snapshot.fileId()));
            offers.put(snapshot.fileId(), new Offer(snapshot, file));
        }
        context.send(follower, new Message.SnapshotOffer(snapshot, context.log().getCommittedMembership()));
    }

    public void onRead(Peer follower, Message.SnapshotRead read) {
        Offer offer = offers.get(read.fileId());
        if (offer == null) {
            context.send(follower, new Message.SnapshotData(read.fileId(), read.position(), Slice.EMPTY));
            return;
        }
        offer.idleTickCount = 0;
        if (read.length() == 0) {
            return;
        }
        context.store()
                .getBulkQueue()
                .submitQuery(
                        () -> offer.file.open().read(read.position(), read.length()),
                        bytes -> {
                            if (bytes.length == read.length()) {
                                context.send(
                                        follower,
                                        new Message.SnapshotData(read.fileId(), read.position(), Slice.of(bytes)));
                            } else {
                                onDamaged(read.fileId());
                            }
                        },
                        _ -> onDamaged(read.fileId()));
    }

    public void onDamaged(long fileId) {
        Offer offer = offers.remove(fileId);
        if (offer != null) {
            offer.file.close();
            if (offer.snapshot == context.log().getSnapshot()) {
                damagedSnapshot = offer.snapshot;
                onDamage.run();
            }
        }
    }

    /** Returns the lowest index after which a downloading follower will need the entries. */
    public long getLowestOfferedIndex() {
        long index = Long.MAX_VALUE;
        for (Offer offer : offers.values()) {
            index = Math.min(index, offer.snapshot.position().index());
        }
        return index;
    }

    /** Every member has the entries up to {@code replicatedIndex}, so a read of an earlier snapshot is only a late copy. */
    public void onTick(long replicatedIndex) {
        for (Iterator<Offer> iterator = offers.values().iterator(); iterator.hasNext(); ) {
            Offer offer = iterator.next();
            offer.idleTickCount++;
            if (offer.idleTickCount > EXPIRY_TICKS || offer.snapshot.position().index() <= replicatedIndex) {
                offer.file.close();
                iterator.remove();
            }
        }
    }

    public void close() {
        offers.values().forEach(offer -> offer.file.close());
        offers.clear();
    }
}
