package io.postrider.routing.sending;

import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.rpc.SharedPromise;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.topology.TopologySource;
import io.postrider.routing.Locator;
import io.postrider.routing.OperationDispatcher;
import io.postrider.routing.ShardCaller;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What all senders and channels of one event loop share. */
public final class SendContext {
    /**
     * The channels that are read ahead, in one short loop per depth of references. Their cache misses then overlap,
     * where in use each would stall alone.
     */
    static final int PREFETCH_COUNT = 128;

    /** Receives the results of prefetching, so that the JIT compiler cannot remove the loads. */
    long prefetchResult;

    public final PromiseReporter reporter;

    /** The number of {@code setController} calls of this client that have ended. */
    public final AtomicLong controllerChangeCount = new AtomicLong();

    public final BatchClock batchClock;
    public final ClientClock clock;
    final RemoteClock suppliedClock;
    final DelayedChannels delayedChannels;
    final PauseDetector pauses;

    /** The last {@code ClientTime.wallOffsetMs} of any stream, with which a new stream starts. */
    @Nullable
    Long wallOffsetMs;

    final EventLoop loop;
    final ShardCaller shards;
    final Locator locator;
    final OperationDispatcher operations;
    final TopologySource topology;
    final BlockPool blocks = new BlockPool();
    final Map<String, SenderSession> namedSessions = new HashMap<>();

    private final Int2ObjectOpenHashMap<ShardSender> shardSenders = new Int2ObjectOpenHashMap<>();
    private final Map<MailboxLocation, ArrivalWait> arrivalWaits = new HashMap<>();
    private final boolean isClient;
    private ByteWriter batchWriter = new ByteWriter();
    private @Nullable SharedPromise sharedPromise;
    private long sharedAtMs;
    private long lastDeliveryBlockMs;

    public SendContext(
            EventLoop loop,
            ShardCaller shards,
            Locator locator,
            OperationDispatcher operations,
            TopologySource topology,
            Witnesses witnesses,
            boolean isClient,
            ClockSettings settings) {
        this.loop = loop;
        batchClock = new BatchClock(loop, isClient);
        clock = new ClientClock(loop, settings);
        delayedChannels = new DelayedChannels(settings.maxExceptionCount());
        pauses = new PauseDetector(loop);
        this.isClient = isClient;
        reporter = new PromiseReporter(loop, shards, witnesses, clock, delayedChannels, this::getShardSender);
        this.shards = shards;
        this.locator = locator;
        this.operations = operations;
        this.topology = topology;
        shards.addOutageListener(shardId -> getShardSender(shardId).verifyLocations());
        suppliedClock = RemoteClock.createForSuppliedTimes(this);
    }

    /** A gateway does not know when its devices have sent. */
    boolean isStamping() {
        return isClient && !reporter.isGateway;
    }

    ShardSender getShardSender(int shardId) {
        ShardSender sender = shardSenders.get(shardId);
        if (sender == null) {
            sender = new ShardSender(this, shardId, null);
            shardSenders.put(shardId, sender);
        }
        return sender;
    }

    /** Follows an acknowledgement from {@code shardId} that has blocked its own channel. */
    void recordDeliveryBlock(int shardId) {
        lastDeliveryBlockMs = clock.readTime(loop.getMonotonicMs());
        getShardSender(shardId).lastDeliveryBlockMs = lastDeliveryBlockMs;
    }

    /** Returns a recent promise for all streams, or null. A new one costs a pass over them. */
    @Nullable
    SharedPromise getSharedPromise() {
        long presentMs = clock.getLastIssuedMs();
        if (isStamping() && presentMs - sharedAtMs >= clock.settings.sharingIntervalMs()) {
            sharedAtMs = presentMs;
            sharedPromise = createSharedPromise(presentMs);
        }
        return sharedPromise;
    }

    private @Nullable SharedPromise createSharedPromise(long presentMs) {
        long streamPromiseMs = presentMs;
        List<Integer> laggingShardIds = new ArrayList<>(0);
        for (ShardSender sender : shardSenders.values()) {
            long stampMs = sender.findMinStampMs();
            if (stampMs < presentMs - 2L * clock.settings.sharingIntervalMs()) {
                laggingShardIds.add(sender.shardId);
            } else {
                streamPromiseMs = Math.min(streamPromiseMs, stampMs);
            }
        }
        List<Long> delayedMailboxIds = new ArrayList<>(0);
        long promiseMs = delayedChannels.limitPromise(streamPromiseMs, delayedMailboxIds);
        return promiseMs == 0
                ? null
                : new SharedPromise(
                        promiseMs,
                        laggingShardIds,
                        delayedMailboxIds,
                        clock.recordPromise(promiseMs),
                        lastDeliveryBlockMs);
    }

    /** Returns an empty writer whose content is valid until the next call. */
    ByteWriter resetBatchWriter() {
        if (batchWriter.getSize() < ShardSender.FULL_BATCH_BYTES
                && batchWriter.getArray().length > 8 * ShardSender.FULL_BATCH_BYTES) {
            batchWriter = new ByteWriter();
        }
        batchWriter.truncate(0);
        return batchWriter;
    }

    /** Waits until a mailbox has arrived at {@code location}. All channels to that mailbox share one {@code Locate}. */
    Cancellable awaitArrival(String mailbox, MailboxLocation location, Consumer<OperationResult> callback) {
        ArrivalWait wait = arrivalWaits.computeIfAbsent(location, _ -> new ArrivalWait(mailbox, location));
        wait.callbacks.add(callback);
        return () -> {
            if (wait.callbacks.remove(callback) && wait.callbacks.isEmpty()) {
                wait.call.cancel();
                arrivalWaits.remove(location, wait);
            }
        };
    }

    private final class ArrivalWait {
        private final LinkedHashSet<Consumer<OperationResult>> callbacks = new LinkedHashSet<>();
        private final Cancellable call;

        ArrivalWait(String mailbox, MailboxLocation location) {
            call = operations.executeAt(mailbox, location, RequestId.NONE, new Operation.Locate(), (_, result) -> {
                arrivalWaits.remove(location);
                while (!callbacks.isEmpty()) {
                    callbacks.removeFirst().accept(result);
                }
            });
        }
    }
}
