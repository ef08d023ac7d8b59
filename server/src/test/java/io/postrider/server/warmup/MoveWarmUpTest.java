package io.postrider.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.transport.ClusterFile;
import io.postrider.transport.Transport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MoveWarmUpTest {
    @Test
    void completesEveryHop() {
        NodeInfo node = new NodeInfo(1, "localhost", 0, 1, "region", "site", "machine");
        ClusterFile cluster = ClusterFile.generate(List.of(), Limits.DEFAULT, false, FailureDomain.MACHINE);
        try (Transport transport = Transport.openClient(cluster, 1)) {
            EventLoop loop = transport.getLoop(0);
            CompletableFuture<OperationResult> result = new CompletableFuture<>();
            MoveWarmUp.start(loop, node, 3, result::complete);
            assertThat(result.join())
                    .isInstanceOfSatisfying(
                            OperationResult.Located.class,
                            located -> assertThat(located.location().epoch()).isEqualTo(4));
        }
    }
}
