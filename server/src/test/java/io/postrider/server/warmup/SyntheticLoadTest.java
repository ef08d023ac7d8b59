package io.postrider.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.script.ScriptRuntime;
import io.postrider.transport.ClusterFile;
import io.postrider.transport.Transport;
import io.postrider.transport.TransportLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SyntheticLoadTest {
    @Test
    void movesTheMailboxAndHandlesItsMessagesWithoutErrors() {
        NodeInfo node = new NodeInfo(1, "localhost", 0, 1, "region", "site", "machine");
        ClusterFile cluster = ClusterFile.generate(List.of(), Limits.DEFAULT, false, FailureDomain.MACHINE);
        try (Transport transport = Transport.openClient(cluster, 1);
                ScriptRuntime scripts = new ScriptRuntime(Limits.DEFAULT)) {
            TransportLoop loop = transport.getLoop(0);
            SyntheticLoad load = CompletableFuture.supplyAsync(
                            () -> new SyntheticLoad(loop, scripts.createHandlerEngine(loop, node), node), loop::execute)
                    .join();
            CompletableFuture<Boolean> started = new CompletableFuture<>();
            CompletableFuture<OperationResult> lastMove = started.thenCompose(_ -> load.runHop())
                    .thenCompose(_ -> load.runHop())
                    .thenCompose(_ -> load.runHop());
            CompletableFuture<OperationResult> wait =
                    lastMove.thenCompose(_ -> load.execute(RequestId.NONE, new Operation.WaitUntilHandled(false)));

            loop.execute(() -> load.start(() -> started.complete(true)));

            assertThat(wait).succeedsWithin(Duration.ofMinutes(1)).isNotInstanceOf(Failure.class);
            assertThat(lastMove.join())
                    .isInstanceOfSatisfying(
                            OperationResult.Located.class,
                            located -> assertThat(located.location().epoch()).isEqualTo(4));
            assertThat(CompletableFuture.supplyAsync(load::countOutputs, loop::execute)
                            .join())
                    .isPositive();
        }
    }
}
