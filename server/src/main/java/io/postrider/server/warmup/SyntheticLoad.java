package io.postrider.server.warmup;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.routing.ClusterAccess;
import io.postrider.routing.sending.SendChannel;
import io.postrider.routing.sending.SenderSession;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** A client's traffic to the mailboxes of a {@link LoopbackCluster}, whose handlers run in the node's worker. The busiest mailbox moves. */
final class SyntheticLoad {
    private static final String MOVING_MAILBOX = "input/0";
    private static final int MAILBOX_COUNT = 16;
    private static final int MESSAGES_PER_BATCH = 4 * SyntheticGroups.BODY_COUNT;
    /** The traffic of a hop lasts as long as its move, and this many batches more. */
    private static final int BATCHES_AFTER_MOVE = 3;

    private final LoopbackCluster cluster;
    private final EventLoop loop;
    private final OutputReader outputs;
    private final List<byte[]> bodies = IntStream.range(0, SyntheticGroups.BODY_COUNT)
            .mapToObj(SyntheticGroups::createBody)
            .toList();
    private final List<SendChannel> channels = new ArrayList<>();
    private CompletableFuture<Boolean> traffic = new CompletableFuture<>();
    private int hopCount;
    private int remainingBatchCount;
    private long sentCount;
    private long batchStartNs;

    SyntheticLoad(EventLoop loop, HandlerEngine engine, NodeInfo node) {
        this.loop = loop;
        cluster = new LoopbackCluster(loop, engine, node);
        outputs = new OutputReader(cluster.client, this::failTraffic);
    }

    /** Creates the mailboxes and opens their channels. */
    void start(Runnable onStarted) {
        SenderSession sender = SenderSession.createUnnamed(cluster.client.getSendContext(), "");
        cluster.createMailbox(
                SyntheticGroups.OUTPUT_MAILBOX, List.of(), () -> outputs.start(() -> addMailbox(sender, onStarted)));
    }

    /** Moves the busiest mailbox under load, and returns the result of that when its messages are handled. */
    CompletableFuture<OperationResult> runHop() {
        traffic = new CompletableFuture<>();
        remainingBatchCount = Integer.MAX_VALUE;
        sendBatch();
        int shardId = ShardIds.FIRST_DATA_SHARD + ++hopCount % LoopbackCluster.SHARD_COUNT;
        CompletableFuture<OperationResult> move =
                execute(new RequestId(1, hopCount), new Operation.Move(shardId, List.of(shardId)));
        var _ = move.thenRun(() -> remainingBatchCount = Math.min(remainingBatchCount, BATCHES_AFTER_MOVE));
        return traffic.thenCompose(_ -> move)
                .thenCompose(_ -> execute(RequestId.NONE, new Operation.WaitUntilHandled(false)))
                .thenCompose(_ -> move);
    }

    void close() {
        remainingBatchCount = 0;
        channels.forEach(SendChannel::cancel);
        outputs.close();
        cluster.client.getSendContext().reporter.close(cluster::close);
    }

    long countOutputs() {
        return outputs.getNextOffset();
    }

    private void failTraffic(Failure failure) {
        traffic.completeExceptionally(new IllegalStateException(failure.message()));
    }

    private void addMailbox(SenderSession sender, Runnable onStarted) {
        if (channels.size() == MAILBOX_COUNT) {
            onStarted.run();
            return;
        }
        String name = "input/" + channels.size();
        ClusterAccess.ChannelListener listener = new ClusterAccess.ChannelListener() {
            @Override
            public void onOpened(long lastSequence) {
                loop.execute(() -> addMailbox(sender, onStarted));
            }

            @Override
            public void onAcknowledged(long sequence) {
                if (name.equals(MOVING_MAILBOX) && sequence == sentCount) {
                    // The pause leaves half of the time to live traffic and to the compilers.
                    loop.schedule(
                            loop.getNanoTime() - batchStartNs, TimeUnit.NANOSECONDS, SyntheticLoad.this::sendBatch);
                }
            }

            @Override
            public void onFailed(Failure failure, boolean inDoubt) {
                failTraffic(failure);
            }
        };
        cluster.createMailbox(
                name,
                SyntheticGroups.DEFINITIONS.stream()
                        .map(GroupDefinition::toSpec)
                        .toList(),
                () -> channels.add(sender.openChannel(name, listener)));
    }

    private void sendBatch() {
        if (remainingBatchCount == 0) {
            traffic.complete(true);
            return;
        }
        batchStartNs = loop.getNanoTime();
        for (int index = 0; index < MESSAGES_PER_BATCH; index++) {
            channels.getFirst().send(bodies.get(index % bodies.size()));
        }
        sentCount += MESSAGES_PER_BATCH;
        for (int index = 1; index < channels.size(); index++) {
            channels.get(index).send(bodies.get((index + remainingBatchCount % bodies.size()) % bodies.size()));
        }
        remainingBatchCount--;
    }

    CompletableFuture<OperationResult> execute(RequestId requestId, Operation operation) {
        CompletableFuture<OperationResult> future = new CompletableFuture<>();
        cluster.router.execute(MOVING_MAILBOX, 0, requestId, operation, (_, result) -> future.complete(result));
        return future;
    }
}
