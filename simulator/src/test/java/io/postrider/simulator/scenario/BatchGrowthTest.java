package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.model.Limits;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.server.node.config.NodeSettings;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.SendStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BatchGrowthTest {
    private static final int MESSAGE_BYTES = 3000;

    private final Scenario scenario =
            new Scenario(1, new ClusterSpec(3, 1, 1, 3, Limits.DEFAULT, NodeSettings.DEFAULT, 64 << 10));

    @Test
    void batchesRegainTheirSizeSoonAfterAMove() {
        int sourceId = scenario.createMailbox("rig", scenario.getMachine(0), "check").shardId;
        SendStream stream = scenario.openStream("rig");
        List<Integer> batchBytes = new ArrayList<>();
        scenario.cluster.getNetwork().setLatencyNanos(1_000_000);
        scenario.cluster.getNetwork().addFilter((_, _, type, bytes, _) -> {
            RequestFrame frame = type == FrameType.REQUEST ? RequestFrame.CODEC.decode(bytes) : null;
            if (frame != null && frame.shardId() != sourceId && frame.request() instanceof DataRequest.Append append) {
                batchBytes.add(append.runs().length());
            }
            return true;
        });
        sendMessages(stream, 100);

        CompletableFuture<?> move = scenario.startMove("rig", scenario.getMachine(1));
        while (!move.isDone()) {
            sendMessages(stream, 1);
        }

        // Until the destination's first response gives a round trip, batches are not paced.
        int sentCount = stream.messages.size();
        while (stream.acceptedCount < sentCount) {
            sendMessages(stream, 1);
        }

        int earlierCount = batchBytes.size();
        sendMessages(stream, 170);

        assertThat(batchBytes.getFirst()).isLessThan(16 << 10);
        // Ten intervals have passed.
        assertThat(batchBytes.size() - earlierCount).isBetween(9, 14);
        scenario.finishAndCheck();
    }

    private void sendMessages(SendStream stream, int count) {
        for (int index = 0; index < count; index++) {
            stream.sendMessage(MESSAGE_BYTES);
            scenario.scheduler.runFor(1);
        }
    }
}
