package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A client with an open channel has closed, and a timer of that mailbox is due in 300 ms. */
class ReusedClientIdTest {
    private static final long CLIENT_KEY = 7;

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final SimulatedClient device = scenario.cluster.addClient(Role.DEVICE);
    private final List<Uncertainty> expirations = new ArrayList<>();
    private final int shardId;

    ReusedClientIdTest() {
        scenario.createMailbox("rig", scenario.getMachine(0), "group");
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().handler() == Handler.TIMER) {
                expirations.add(run.getInvocation().uncertainty());
            } else if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.SetTimer("deadline", 300, false));
            }
        });
        scenario.scheduler.runFor(7000);
        shardId = scenario.history.findMailbox("rig").shardId;
        Operation open = new Operation.OpenChannel(
                new SenderIdentity(SenderIdentity.Kind.NAMED, "device", 1, ""),
                new ClientId(shardId, CLIENT_KEY, false));
        device.router().execute("rig", 0, RequestId.NONE, open, (_, _) -> {});
        scenario.scheduler.runFor(500);
        callShard(new DataRequest.CloseClient(CLIENT_KEY));
        scenario.openStream("rig");
    }

    @Test
    void clientIsQueriedAgainAfterAnExpirationDuringItsClose() {
        scenario.scheduler.runFor(1000);
        pollQueries(List.of());
        scenario.openStream("rig");
        assertThat(pollQueries(List.of())).hasSize(1);
    }

    @Test
    void pollThatOverlapsTheCloseDoesNotCauseATimeout() {
        pollQueries(List.of());
        scenario.scheduler.runFor(2000);
        assertThat(expirations).containsExactly(Uncertainty.NONE);
    }

    @Test
    void closedClientDoesNotDelayTheTimer() {
        scenario.scheduler.runFor(400);
        assertThat(expirations).containsExactly(Uncertainty.NONE);
    }

    private List<DataResponse.PromiseQuery> pollQueries(List<DataRequest.PromiseAnswer> answers) {
        return ((DataResponse.PromiseQueries) callShard(new DataRequest.PollQueries(CLIENT_KEY, answers))).queries();
    }

    private Response callShard(DataRequest request) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        device.router().callShard(shardId, request, response::complete);
        return scenario.cluster.await(response);
    }
}
