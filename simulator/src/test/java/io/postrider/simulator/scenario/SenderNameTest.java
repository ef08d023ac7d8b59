package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Role;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SenderNameTest {
    private final Scenario scenario = new Scenario(1, Scenario.createSpec(3));

    @Test
    void generationOfADeviceFencesAnOperatorOnlyIfItWasAllocated() {
        scenario.createMailbox("rig", scenario.getMachine(0));
        long operatorGeneration = allocateGeneration();
        openChannel(Role.DEVICE, allocateGeneration());
        assertThat(openChannel(Role.OPERATOR, operatorGeneration))
                .hasFieldOrPropertyWithValue("code", ErrorCode.SENDER_FENCED);

        assertThat(openChannel(Role.DEVICE, 1L << 62)).isInstanceOf(OperationResult.ChannelState.class);
        assertThat(openChannel(Role.OPERATOR, allocateGeneration())).isInstanceOf(OperationResult.ChannelState.class);
    }

    private long allocateGeneration() {
        CompletableFuture<Response> response = new CompletableFuture<>();
        scenario.cluster
                .addClient(Role.DEVICE)
                .router()
                .callUntilAvailable(
                        ShardIds.getDirectoryShard("probe"),
                        new DirectoryRequest.AllocateGeneration(),
                        response::complete);
        return ((DirectoryResponse.Generation) scenario.cluster.await(response)).generation();
    }

    private OperationResult openChannel(Role role, long generation) {
        CompletableFuture<OperationResult> future = new CompletableFuture<>();
        Operation open =
                new Operation.OpenChannel(new SenderIdentity(SenderIdentity.Kind.NAMED, "probe", generation, ""));
        scenario.cluster
                .addClient(role)
                .router()
                .execute("rig", 0, RequestId.NONE, open, (_, result) -> future.complete(result));
        return scenario.cluster.await(future);
    }
}
