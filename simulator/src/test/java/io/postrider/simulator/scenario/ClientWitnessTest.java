package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.environment.Host;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.SenderHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A device at a site of two machines, whose first channel leads to a mailbox of another site. */
class ClientWitnessTest {
    private final Scenario scenario = new Scenario(1, createSpec());
    private final Scheduler scheduler = scenario.scheduler;
    private final SimulatedNetwork network = scenario.cluster.getNetwork();
    private final List<Uncertainty> alarms = new ArrayList<>();
    private final SenderHistory device;
    private final int polledShardId;

    private static ClusterSpec createSpec() {
        ClusterSpec spec = ClusterSpec.ofMachines(8);
        return new ClusterSpec(8, 1, 1, 4, spec.limits(), spec.settings(), 1024);
    }

    ClientWitnessTest() {
        polledShardId = scenario.createMailbox("first", scenario.getMachine(1)).shardId;
        scenario.createMailbox("rig", scenario.getMachine(2), "group");
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().handler() == Handler.TIMER) {
                alarms.add(run.getInvocation().uncertainty());
            } else if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.SetTimer("silence", 2000, false));
            }
        });
        SimulatedClient client = scenario.cluster.addClient(Role.DEVICE);
        scenario.cluster.await(client.operations().getTopology());
        device = scenario.history.openSender(client, null);
        scenario.cluster.waitUntil("the sender is open", device::isOpen);
        device.getStream("first").sendMessage(20);
        scheduler.runFor(7000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void partitionBetweenSitesRaisesNoAlarm(boolean hasSecondSender) {
        startHeartbeats(hasSecondSender);
        separateSite();
        scheduler.runFor(30_000);
        scenario.cluster.removeFaults();
        scheduler.runFor(10_000);

        assertThat(alarms).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unavailableShardDelaysNoAlarmOfItsClient(boolean hasSecondSender) {
        startHeartbeats(hasSecondSender);
        blockPolledShard();
        scenario.stopTraffic();
        scheduler.runFor(3000);

        assertThat(alarms).containsExactly(Uncertainty.NONE);
    }

    @ParameterizedTest
    @CsvSource({"false, 7500", "true, 15500"})
    void witnessReportsADeadClient(boolean isShardUnavailable, long maxDelayMs) {
        startHeartbeats(false);
        if (isShardUnavailable) {
            blockPolledShard();
        }
        scenario.stopTraffic();
        device.client.kill();
        scheduler.runFor(maxDelayMs);

        assertThat(alarms).containsExactly(Uncertainty.CLIENT_TIMEOUT);
    }

    @Test
    void witnessThatIsDownDelaysNoAlarm() {
        startHeartbeats(false);
        scenario.getMachine(0).kill();
        scheduler.runFor(10_000);
        scenario.stopTraffic();
        scheduler.runFor(2500);

        assertThat(alarms).containsExactly(Uncertainty.NONE);
    }

    @Test
    void deviceThatIsLostWithOneMachineOfItsSiteRaisesItsAlarm() {
        startHeartbeats(false);
        scenario.stopTraffic();
        device.client.kill();
        scenario.getMachine(0).cutPower();
        scheduler.runFor(8500);

        assertThat(alarms).containsExactly(Uncertainty.CLIENT_TIMEOUT);
    }

    @Test
    void siteThatIsLostWithItsDeviceRaisesOneMarkedAlarmAfterTenMinutes() {
        startHeartbeats(false);
        scenario.stopTraffic();
        device.client.kill();
        scenario.getMachine(0).cutPower();
        scenario.getMachine(4).cutPower();
        scheduler.runFor(595_000);
        assertThat(alarms).isEmpty();
        scheduler.runFor(15_000);

        assertThat(alarms).containsExactly(Uncertainty.OUTAGE);
    }

    @Test
    void statusNamesAnUnreachableSiteWithinTenSeconds() {
        scenario.getMachine(3).cutPower();
        scenario.getMachine(7).cutPower();
        long startMs = scheduler.getNowMs();

        assertThat(scenario.cluster.await(scenario.operator.getStatus()).reasons())
                .anyMatch(reason -> reason.startsWith("site 'site-3' is unreachable: none of its 2 machines"));
        assertThat(scheduler.getNowMs() - startMs).isLessThan(10_000);
    }

    private void startHeartbeats(boolean hasSecondSender) {
        if (hasSecondSender) {
            scenario.openStream("rig");
        }
        scenario.startTraffic(device.getStream("rig"), 500_000);
        scheduler.runFor(3000);
    }

    private void separateSite() {
        for (SimulatedMachine machine :
                IntStream.of(1, 2, 3, 5, 6, 7).mapToObj(scenario::getMachine).toList()) {
            for (Host host : List.of(
                    device.client.host(),
                    scenario.getMachine(0).getHost(),
                    scenario.getMachine(4).getHost())) {
                host.blockFramesTo(machine.getHost());
                machine.getHost().blockFramesTo(host);
            }
        }
    }

    private void blockPolledShard() {
        network.addFilter((_, _, type, frame, _) -> {
            RequestFrame request = type == FrameType.REQUEST ? RequestFrame.CODEC.decode(frame) : null;
            return request == null || request.shardId() != polledShardId || !(request.request() instanceof DataRequest);
        });
    }
}
