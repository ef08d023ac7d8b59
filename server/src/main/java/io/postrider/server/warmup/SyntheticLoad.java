package io.postrider.server.warmup;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.value.Values;
import io.postrider.routing.ClusterAccess;
import io.postrider.routing.sending.SendChannel;
import io.postrider.routing.sending.SenderSession;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Traffic to the mailboxes of a {@link LoopbackCluster}, whose handlers run in the node's worker. The busiest mailbox moves. */
final class SyntheticLoad {
    private static final String MOVING_MAILBOX = "input/0";
    private static final String OUTPUT_MAILBOX = "output";
    private static final int OUTPUT_INTERVAL = 32;

    /** Uses the common types of values and effects, so that the binding's optimized code covers them. */
    private static final GroupCode CODE = new GroupCode(
            GroupCode.Language.JAVASCRIPT,
            """
            {
              createBriefcase: () => ({ state: 'new', count: 0, sum: 0.5, lastMs: 0, isLarge: false, counts: [0, 0, 0, 0] }),
              onMessage(message, ctx) {
                const { kind, index, level, timeMs, detail } = message.body;
                const { briefcase } = ctx;
                briefcase.state = kind;
                briefcase.count++;
                briefcase.sum += level;
                briefcase.lastMs = ctx.nowMs;
                briefcase.isLarge = detail.length > 16;
                briefcase.counts[index & 3] = Math.imul(briefcase.count, 16777619);
                ctx.setTimer('silence', 60000);
                if (index === 0) ctx.send('output', { kind, count: briefcase.count, level, timeMs });
              },
              onTimer() {},
            }
            """.getBytes(StandardCharsets.UTF_8),
            "",
            Handler.MESSAGE.getMask() | Handler.TIMER.getMask());

    private static final int MAILBOX_COUNT = 16;
    private static final int MESSAGES_PER_BATCH = 4 * OUTPUT_INTERVAL;
    private static final int BATCHES_PER_HOP = 12;

    private final LoopbackCluster cluster;
    private final EventLoop loop;
    private final List<byte[]> bodies = IntStream.range(0, OUTPUT_INTERVAL)
            .mapToObj(SyntheticLoad::createBody)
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
    }

    static GroupDefinition createDefinition() {
        return new GroupDefinition(
                "warm-up",
                CODE.computeHash(),
                CODE,
                null,
                GroupSpec.ErrorPolicy.SUSPEND,
                Limits.DEFAULT.handlerTimeoutMs());
    }

    /** Creates the mailboxes and opens their channels. */
    void start(Runnable onStarted) {
        SenderSession sender = SenderSession.createUnnamed(cluster.router.getSendContext(), "");
        cluster.createMailbox(OUTPUT_MAILBOX, List.of(), () -> addMailbox(sender, onStarted));
    }

    /** Moves the busiest mailbox under load, and returns the result of that when its messages are handled. */
    CompletableFuture<OperationResult> runHop() {
        traffic = new CompletableFuture<>();
        remainingBatchCount = BATCHES_PER_HOP;
        sendBatch();
        int shardId = ShardIds.FIRST_DATA_SHARD + ++hopCount % LoopbackCluster.SHARD_COUNT;
        CompletableFuture<OperationResult> move =
                execute(new RequestId(1, hopCount), new Operation.Move(shardId, List.of(shardId)));
        return traffic.thenCompose(_ -> move)
                .thenCompose(_ -> execute(RequestId.NONE, new Operation.WaitUntilHandled(false)))
                .thenCompose(_ -> move);
    }

    void close() {
        remainingBatchCount = 0;
        channels.forEach(SendChannel::cancel);
        cluster.close();
    }

    private static byte[] createBody(int index) {
        return Values.encode(new TreeMap<>(Map.of(
                "kind", index % 3 == 0 ? "probe" : "result",
                "index", index,
                "level", index % 2 == 0 ? index : index + 0.5,
                "timeMs", 1_800_000_000_000L + index,
                "detail", index % 5 == 0 ? new byte[4 * index] : "x".repeat(4 * index))));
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
                traffic.completeExceptionally(new IllegalStateException(failure.message()));
            }
        };
        cluster.createMailbox(
                name, List.of(createDefinition().toSpec()), () -> channels.add(sender.openChannel(name, listener)));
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
            channels.get(index).send(bodies.get((index + remainingBatchCount) % bodies.size()));
        }
        remainingBatchCount--;
    }

    CompletableFuture<OperationResult> execute(RequestId requestId, Operation operation) {
        CompletableFuture<OperationResult> future = new CompletableFuture<>();
        cluster.router.execute(MOVING_MAILBOX, 0, requestId, operation, (_, result) -> future.complete(result));
        return future;
    }
}
