package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Counts serial round trips between three regions, in simulated time. Machine {@code i} is at site {@code i % 12} and in region
 * {@code i % 3}. The caller, the device and the collector of the outputs are in region 1.
 */
class WanMoveTest {
    private static final long ROUND_TRIP_NS = 150_000_000;
    private static final int SEND_INTERVAL_MS = 5;

    /** Covers the log entries, the batches and the hops inside a region. */
    private static final double LOCAL_ROUND_TRIPS = 0.4;

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(36).withSites(12, 3));
    private final SimulatedNetwork network = scenario.cluster.getNetwork();
    private final SimulatedClient caller = addClient(Role.OPERATOR);
    private final OutputProbe probe = new OutputProbe(scenario, "results");
    private SenderHistory sender;

    @ParameterizedTest
    @CsvSource({"11, 10, 3, 1", "10, 9, 3, 1.5", "11, 9, 4, 2"})
    void moveWaitsForNoHandshake(int sourceIndex, int siteIndex, double moveRoundTrips, double outputRoundTrips) {
        scenario.createMailbox("rig", scenario.getMachine(sourceIndex), "check");
        connectMachines(sourceIndex, 3);
        for (int machineIndex = siteIndex; machineIndex < 36; machineIndex += 12) {
            connectMachines(machineIndex, 4);
        }
        separateRegions();
        SendStream stream = sender.getStream("rig");
        scenario.cluster.await(caller.operations().describeMailbox("rig"));
        sendMessages(stream, 800);
        probe.takeLatenciesMicros();

        long startNs = scenario.scheduler.getNowNanos();
        CompletableFuture<Long> endNs = caller.operations()
                .moveMailbox(Selector.of("rig"), Target.ofSite("site-" + siteIndex))
                .thenApply(_ -> scenario.scheduler.getNowNanos());
        sendMessages(stream, 800);
        probe.waitForOutputs();

        double duration = (double) (scenario.cluster.await(endNs) - startNs) / ROUND_TRIP_NS;
        double latency = probe.takeLatenciesMicros().getMax() * 1000.0 / ROUND_TRIP_NS;
        assertThat(duration).isLessThan(moveRoundTrips + LOCAL_ROUND_TRIPS);
        assertThat(latency).isLessThan(outputRoundTrips + LOCAL_ROUND_TRIPS);
        scenario.finishAndCheck();
    }

    @Test
    void moveWithinARegionDoesNotWaitForTheCatalog() {
        scenario.createMailbox("rig", scenario.getMachine(1));
        separateRegions();
        scenario.cluster.await(caller.operations().describeMailbox("rig"));
        long startNs = scenario.scheduler.getNowNanos();
        scenario.cluster.await(caller.operations().moveMailbox(Selector.of("rig"), Target.ofSite("site-4")));
        assertThat((double) (scenario.scheduler.getNowNanos() - startNs) / ROUND_TRIP_NS)
                .isLessThan(LOCAL_ROUND_TRIPS);
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "false, 4"})
    void firstCallTakesOneRoundTripOrElseAwaitsTheHandshake(boolean isRelayReachable, double roundTrips) {
        separateRegions();
        List<SimulatedMachine> region = scenario.cluster.getMachines().stream()
                .filter(machine -> machine.getHost().getRegion().equals("region-0"))
                .toList();
        SimulatedMachine host = region.stream()
                .filter(machine -> !caller.endpoint()
                        .getPeer(machine.getNodes().getFirst().getInfo(), 0)
                        .isConnected())
                .findFirst()
                .orElseThrow();
        MailboxHistory rig = scenario.createMailbox("rig", host);
        region.stream()
                .filter(machine -> !isRelayReachable && !machine.equals(host))
                .forEach(machine -> caller.host().blockFramesTo(machine.getHost()));
        long startNs = scenario.scheduler.getNowNanos();
        CompletableFuture<Response> response = new CompletableFuture<>();
        caller.router().callShard(rig.shardId, new ClusterRequest.Ping(), response::complete);
        assertThat(scenario.cluster.await(response)).isInstanceOf(Response.Leading.class);
        // After a lost call, the direct ping takes three round trips, and the repeat one more.
        assertThat((double) (scenario.scheduler.getNowNanos() - startNs) / ROUND_TRIP_NS)
                .isBetween(roundTrips, roundTrips + LOCAL_ROUND_TRIPS);
        scenario.finishAndCheck();
    }

    @Test
    void firstOperationLocatesItsMailboxWithinTheRegion() {
        scenario.createMailbox("rig", scenario.getMachine(1));
        separateRegions();
        long startNs = scenario.scheduler.getNowNanos();
        CompletableFuture<OperationResult> result = new CompletableFuture<>();
        caller.router()
                .execute("rig", 0, RequestId.NONE, new Operation.Locate(), (_, located) -> result.complete(located));
        assertThat(scenario.cluster.await(result)).isInstanceOf(OperationResult.Located.class);
        assertThat((double) (scenario.scheduler.getNowNanos() - startNs) / ROUND_TRIP_NS)
                .isLessThan(LOCAL_ROUND_TRIPS);
    }

    private SimulatedClient addClient(Role role) {
        SimulatedClient client = scenario.cluster.addClient(role, topology -> topology.declareSite("site-1"));
        client.host().setRegion("region-1");
        return client;
    }

    /** Leaves the first machine with one connection into the region of the second, as any earlier output or move would. */
    private void connectMachines(int sourceIndex, int destinationIndex) {
        String name = "from-" + sourceIndex + "-to-" + destinationIndex;
        scenario.createMailbox(name, scenario.getMachine(sourceIndex));
        scenario.moveMailbox(name, scenario.getMachine(destinationIndex));
    }

    /** Both clients get a connection to machine 6, in region 0. */
    private void separateRegions() {
        scenario.createMailbox("results", scenario.getMachine(1));
        scenario.createMailbox("neighbor", scenario.getMachine(6), "check");
        sender = scenario.history.openSender(addClient(Role.DEVICE), null);
        scenario.cluster.waitUntil("the sender is open", sender::isOpen);
        scenario.sendMessages(sender.getStream("neighbor"), 1);
        scenario.cluster.await(caller.operations().describeMailbox("neighbor"));
        network.setRegionLatencyNanos(ROUND_TRIP_NS / 2);
        network.removeRegionJitter();
        network.setHandshakeRoundTripCount(2);
        scenario.scheduler.runFor(20_000);
    }

    private void sendMessages(SendStream stream, int count) {
        for (int index = 0; index < count; index++) {
            probe.sendMessage(stream);
            scenario.scheduler.runFor(SEND_INTERVAL_MS);
        }
    }
}
