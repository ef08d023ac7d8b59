package io.postrider.server.warmup;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves a mailbox under load between the shards of a {@link LoopbackCluster} when a node starts. Otherwise the JVM
 * would load and link the code of a move inside the pause of the first real one. See journal/design/move-pause.md.
 */
public final class MoveWarmUp implements ClusterAccess.ChannelListener {
    private static final String MAILBOX = "moving";
    private static final String OUTPUT_MAILBOX = "output";
    private static final int MESSAGES_PER_BATCH = 16;
    private static final int BATCHES_PER_HOP = 16;
    private static final byte[] BODY = Values.encode(Map.of("level", 0.5));

    private final LoopbackCluster cluster;
    private final SenderSession sender;
    private final int hopCount;
    private final Consumer<OperationResult> onFinished;
    private @Nullable SendChannel channel;
    private int startedHopCount;
    private int remainingBatchCount;

    private MoveWarmUp(LoopbackCluster cluster, int hopCount, Consumer<OperationResult> onFinished) {
        this.cluster = cluster;
        this.hopCount = hopCount;
        this.onFinished = onFinished;
        sender = SenderSession.createUnnamed(cluster.router.getSendContext(), "");
    }

    /** Runs on {@code loop}, and reports the result of the last move. */
    public static void start(EventLoop loop, NodeInfo node, int hopCount, Consumer<OperationResult> onFinished) {
        loop.execute(() -> new MoveWarmUp(
                        new LoopbackCluster(loop, new WarmUpEngine(loop, new Effect.Send(OUTPUT_MAILBOX, BODY)), node),
                        hopCount,
                        onFinished)
                .createMailboxes());
    }

    @Override
    public void onOpened(long lastSequence) {
        startHop();
    }

    @Override
    public void onAcknowledged(long sequence) {
        sendBatch();
    }

    @Override
    public void onFailed(Failure failure, boolean inDoubt) {
        // The remaining hops run without load.
    }

    private void createMailboxes() {
        GroupCode code = new GroupCode(
                GroupCode.Language.JAVASCRIPT, "{}".getBytes(StandardCharsets.UTF_8), "", Handler.MESSAGE.getMask());
        cluster.createMailbox(
                OUTPUT_MAILBOX,
                List.of(),
                () -> cluster.createMailbox(
                        MAILBOX,
                        List.of(new GroupSpec("warm-up", code, null, null, 0)),
                        () -> channel = sender.openChannel(MAILBOX, this)));
    }

    private void sendBatch() {
        if (channel != null && remainingBatchCount-- > 0) {
            for (int index = 0; index < MESSAGES_PER_BATCH; index++) {
                channel.send(BODY);
            }
        }
    }

    private void startHop() {
        remainingBatchCount = BATCHES_PER_HOP;
        sendBatch();
        int shardId = ShardIds.FIRST_DATA_SHARD + ++startedHopCount % LoopbackCluster.SHARD_COUNT;
        cluster.router.execute(
                MAILBOX,
                0,
                new RequestId(1, startedHopCount),
                new Operation.Move(shardId, List.of(shardId)),
                (_, result) -> cluster.router.execute(
                        MAILBOX,
                        0,
                        RequestId.NONE,
                        new Operation.WaitUntilHandled(false),
                        (_, _) -> finishHop(result)));
    }

    private void finishHop(OperationResult result) {
        if (startedHopCount < hopCount && result instanceof OperationResult.Located) {
            startHop();
            return;
        }
        Objects.requireNonNull(channel).cancel();
        cluster.close();
        onFinished.accept(result);
    }
}
