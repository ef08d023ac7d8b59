package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.engine.HandlerBehavior;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedNode;
import io.postrider.simulator.history.MailboxHistory;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An exception on any simulated node fails the test. {@code -DseedCount=N} runs more seeds. */
class ExtremeRequestsTest {
    private static final int ROUND_COUNT = 200;
    private static final int REQUESTS_PER_ROUND = 10;

    private final Set<Class<?>> resultTypes = ConcurrentHashMap.newKeySet();
    private final Set<Handler> executedHandlers = ConcurrentHashMap.newKeySet();

    @Test
    void noRequestOrEffectMakesANodeFail() {
        LongStream.range(0, Long.getLong("seedCount", 20))
                .parallel()
                .forEach(seed ->
                        assertThatCode(() -> runSeed(seed)).as("seed " + seed).doesNotThrowAnyException());

        // A promise needs the random identifier of a route's channel.
        resultTypes.addAll(List.of(OperationResult.Promised.class, OperationResult.Forwarded.class));
        assertThat(resultTypes).contains(OperationResult.class.getPermittedSubclasses());
        assertThat(executedHandlers).contains(Handler.MESSAGE, Handler.ARRIVAL, Handler.REPLACE, Handler.DETACH);
    }

    @Test
    void readWithNegativeResumeTokenWaitsForTheFirstBriefcase() {
        Scenario scenario = new Scenario(1, Scenario.createSpec(3));
        MailboxHistory mailbox = scenario.createMailbox("rig", scenario.getMachine(0));
        scenario.cluster.getHandlers().setBehavior(run -> run.setDurationMs(900));
        scenario.cluster.await(
                scenario.operator.attachGroup(Selector.of("rig"), HandlerRuntime.defineGroup("slow", "")));
        DataRequest.OperationGroup read = new DataRequest.OperationGroup(
                new Operation.GetBriefcase("slow"),
                List.of(new DataRequest.Item(mailbox.state.id, RequestId.NONE, -1)));

        CompletableFuture<Response> response = new CompletableFuture<>();
        scenario.cluster
                .addClient(Role.OPERATOR)
                .router()
                .callShard(mailbox.shardId, new DataRequest.Execute(List.of(read)), response::complete);

        assertThat(((DataResponse.Executed) scenario.cluster.await(response)).results())
                .singleElement()
                .isInstanceOf(OperationResult.Pending.class);
    }

    private void runSeed(long seed) {
        SimulatedCluster cluster =
                SimulatedCluster.start(seed, Scenario.createSpec(3).withQueueLimits(20_000, 200_000, 1));
        RandomGenerator random = cluster.getScheduler().getRandom().split();
        RandomRequests requests = new RandomRequests(
                random,
                cluster.getNodes().stream().map(node -> node.getInfo().id()).toList());
        cluster.getHandlers().setBehavior(run -> {
            executedHandlers.add(run.getInvocation().handler());
            if (random.nextInt(3) == 0) {
                // No worker can encode a Recorded effect, which only a leader creates.
                run.emitEffect(Stream.generate(() -> requests.createValue(Effect.class))
                        .filter(effect -> !(effect instanceof Effect.Recorded))
                        .findFirst()
                        .orElseThrow());
            }
            if (random.nextInt(3) == 0) {
                run.throwError(requests.createValue(String.class));
            }
        });
        SimulatedClient client = cluster.addClient(Role.OPERATOR);
        for (int round = 0; round < ROUND_COUNT; round++) {
            sendRequests(client, requests);
            cluster.getScheduler().runFor(random.nextInt(40));
        }
        cluster.getHandlers().setBehavior(HandlerBehavior.NO_EFFECTS);
        client.kill();
        cluster.getNodes().forEach(SimulatedNode::kill);
        cluster.removeFaults();
        cluster.waitUntilReplicated();

        ClusterClient operator = cluster.addClient(Role.OPERATOR).operations();
        cluster.await(operator.createMailbox("last"));
        cluster.await(operator.deleteMailbox(Selector.of("last"), false));
    }

    private void sendRequests(SimulatedClient client, RandomRequests requests) {
        for (String name : RandomRequests.listMailboxNames()) {
            client.router().execute(name, 0, RequestId.NONE, new Operation.Locate(), (_, result) -> {
                if (result instanceof OperationResult.Located located) {
                    requests.setLocation(name, located.location());
                }
            });
        }
        for (int index = 0; index < REQUESTS_PER_ROUND; index++) {
            sendRequest(client, requests, requests.createRequest());
        }
    }

    private void sendRequest(
            SimulatedClient client, RandomRequests requests, RandomRequests.AddressedRequest addressed) {
        client.router().callShard(addressed.shardId(), addressed.request(), response -> {
            if (response instanceof DataResponse.Executed executed) {
                executed.results().forEach(result -> resultTypes.add(result.getClass()));
                claimOpenedChannel(client, requests, addressed, executed);
                repeatWithTickets(client, requests, addressed, executed);
            } else if (response instanceof DirectoryResponse.TicketIssued issued) {
                sendRequest(
                        client,
                        requests,
                        new RandomRequests.AddressedRequest(
                                addressed.shardId(), Transmissions.addTicket(addressed.request(), issued)));
            }
        });
    }

    /** A change reaches the log only with a ticket. */
    private void repeatWithTickets(
            SimulatedClient client,
            RandomRequests requests,
            RandomRequests.AddressedRequest addressed,
            DataResponse.Executed executed) {
        Iterator<OperationResult> results = executed.results().iterator();
        List<DataRequest.OperationGroup> groups = new ArrayList<>();
        for (DataRequest.OperationGroup group : ((DataRequest.Execute) addressed.request()).groups()) {
            List<DataRequest.Item> items = new ArrayList<>();
            for (DataRequest.Item item : group.items()) {
                if (results.next() instanceof OperationResult.Ticket(long ticket)) {
                    items.add(new DataRequest.Item(item.mailboxId(), item.requestId(), ticket));
                }
            }
            if (!items.isEmpty()) {
                groups.add(new DataRequest.OperationGroup(group.operation(), items));
            }
        }
        if (!groups.isEmpty()) {
            sendRequest(
                    client,
                    requests,
                    new RandomRequests.AddressedRequest(addressed.shardId(), new DataRequest.Execute(groups)));
        }
    }

    /** A claim with a random sender and channel id is almost always refused before its hashes are read. */
    private void claimOpenedChannel(
            SimulatedClient client,
            RandomRequests requests,
            RandomRequests.AddressedRequest addressed,
            DataResponse.Executed executed) {
        if (!executed.results().isEmpty()
                && executed.results().getFirst() instanceof OperationResult.ChannelState channel
                && addressed.request() instanceof DataRequest.Execute execute
                && execute.groups().getFirst().operation() instanceof Operation.OpenChannel open) {
            Operation claim = new Operation.ClaimSequences(
                    open.sender(),
                    channel.channelId(),
                    channel.lastSequence() + 1,
                    requests.createValue(Operation.ClaimSequences.class).hashes());
            sendRequest(
                    client,
                    requests,
                    new RandomRequests.AddressedRequest(
                            addressed.shardId(),
                            new DataRequest.Execute(List.of(new DataRequest.OperationGroup(
                                    claim, execute.groups().getFirst().items())))));
        }
    }
}
