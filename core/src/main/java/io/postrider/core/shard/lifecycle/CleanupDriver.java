package io.postrider.core.shard.lifecycle;

import io.postrider.core.shard.lifecycle.state.DeletionNotice;
import io.postrider.core.shard.move.state.Departure;
import io.postrider.core.shard.outbox.state.ChannelClosure;
import io.postrider.core.shard.term.DeferredTask;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.state.Command;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryRequest.NamedLocation;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reclaims replicated state: tells the directory of moves and deletions, and closes unused channels. */
public final class CleanupDriver {
    private static final long BATCH_DELAY_MS = 2;
    private static final long MAX_ARRIVAL_AGE_MS = 5000;
    private static final int MAX_BATCH_SIZE = 2048;
    private static final int MAX_BATCHED_DESTINATION_COUNT = 16;

    private final Leadership leadership;
    private final Map<Integer, DirectoryBatch> batches = new TreeMap<>();
    private final DeferredTask flush;

    private record DirectoryBatch(
            List<NamedLocation> moved,
            List<NamedLocation> deleted,
            List<DirectoryRequest.Tombstone> tombstones,
            List<Runnable> callbacks) {}

    public CleanupDriver(Leadership leadership) {
        this.leadership = leadership;
        flush = new DeferredTask(leadership, BATCH_DELAY_MS, this::sendBatches);
    }

    /** If the directory answers so late that a forced recovery may have lost the arrival, runs {@code onDelayed} instead. */
    public void releaseDeparture(Departure departure, Runnable onDelayed) {
        long deadlineMs = leadership.getMonotonicMs() + MAX_ARRIVAL_AGE_MS;
        Runnable onUpdated = () -> {
            if (leadership.getMonotonicMs() < deadlineMs) {
                leadership.proposeLazily(new Command.Release(departure.getKey()));
            } else {
                onDelayed.run();
            }
        };
        String name = departure.mailbox().name;
        addToBatch(name, onUpdated).moved().add(new NamedLocation(name, departure.getDestination()));
    }

    public void removeName(NamedLocation deletion, Runnable onRemoved) {
        long mailboxId = deletion.location().mailboxId();
        DeletionNotice notice = leadership.state.deletionNotices.getOrDefault(
                mailboxId, new DeletionNotice(mailboxId, List.of(), List.of(), List.of()));
        RouteRelease release = new RouteRelease(leadership, deletion.name(), notice, () -> {
            DirectoryBatch batch = addToBatch(
                    deletion.name(),
                    () -> leadership.propose(new Command.ForgetDeletion(mailboxId), 0, _ -> onRemoved.run()));
            batch.deleted().add(deletion);
            batch.tombstones()
                    .add(new DirectoryRequest.Tombstone(deletion.name(), notice.destinations(), notice.effectIds()));
            if (notice.destinations().size() > MAX_BATCHED_DESTINATION_COUNT) {
                sendBatches();
            }
        });
        release.callSources();
    }

    public void closeChannel(ChannelClosure closure) {
        leadership.callMailbox(
                closure.mailbox(),
                closure.mailboxId(),
                RequestId.NONE,
                new Operation.CloseChannel(closure.channelId()),
                (_, _) -> leadership.propose(new Command.ForgetClosure(closure)));
    }

    private DirectoryBatch addToBatch(String name, Runnable onUpdated) {
        int shardId = ShardIds.getDirectoryShard(name);
        DirectoryBatch batch = batches.get(shardId);
        if (batch == null || batch.callbacks().size() >= MAX_BATCH_SIZE) {
            if (batch != null) {
                sendBatch(shardId, batch);
            }
            batch = new DirectoryBatch(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
            batches.put(shardId, batch);
        }
        batch.callbacks().add(onUpdated);
        flush.request();
        return batch;
    }

    private void sendBatches() {
        batches.forEach(this::sendBatch);
        batches.clear();
    }

    private void sendBatch(int shardId, DirectoryBatch batch) {
        leadership.callShard(
                shardId,
                new DirectoryRequest.UpdateLocations(batch.moved(), batch.deleted(), batch.tombstones()),
                response -> {
                    if (response instanceof Failure) {
                        leadership.schedule(500, () -> sendBatch(shardId, batch));
                    } else {
                        batch.callbacks().forEach(Runnable::run);
                    }
                });
    }
}
