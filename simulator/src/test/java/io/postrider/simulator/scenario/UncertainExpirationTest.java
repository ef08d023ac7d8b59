package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxDescription;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.HistoryListener;
import io.postrider.simulator.history.SenderHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Wherever timers stop waiting, the handler and the operator learn why. */
class UncertainExpirationTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final Scheduler scheduler = scenario.scheduler;
    private final WatchdogOracle oracle = new WatchdogOracle(scenario);
    private final List<Uncertainty> uncertainties = new ArrayList<>();

    UncertainExpirationTest() {
        scenario.createMailbox("rig", scenario.getMachine(0), "group");
        scenario.createMailbox("relay", scenario.getMachine(1), "group");
        scenario.createMailbox("near", scenario.getMachine(2), "group");
        scenario.history.addListener(new HistoryListener() {
            @Override
            public void onRunCommitted(GroupHistory group, Run run) {
                if (run.getInvocation().handler() == Handler.TIMER) {
                    uncertainties.add(run.getInvocation().uncertainty());
                }
            }
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"rig", "relay rig", "relay near rig"})
    void clientThatIsCutOffMakesExpirationsUncertainUntilItReturns(String path) {
        WatchdogOracle.Device device = startDevice(path.split(" "));
        WatchdogOracle.Device other = startDevice("rig");
        scenario.cluster.getNetwork().isolateHost(device.sender.client.host());
        scheduler.runFor(10_000);
        other.startSilence(2000);
        scheduler.runFor(3000);
        assertThat(uncertainties).containsExactly(Uncertainty.CLIENT_TIMEOUT, Uncertainty.CLIENT_TIMEOUT);

        scenario.cluster.getNetwork().healPartitions();
        scheduler.runFor(10_000);
        device.isSending = false;
        scheduler.runFor(3000);
        assertThat(uncertainties).hasSize(3).endsWith(Uncertainty.NONE);
        assertThat(listDescribedExpirations())
                .extracting(expiration -> expiration.name() + " " + expiration.uncertainty())
                .containsExactly("0 CLIENT_TIMEOUT", "1 CLIENT_TIMEOUT");
    }

    @Test
    void silenceOfAnotherDeviceAtARelayDoesNotHideTheUncertainty() {
        WatchdogOracle.Device device = startDevice("relay", "rig");
        WatchdogOracle.Device other = startDevice("relay", "rig");
        scenario.cluster.getNetwork().isolateHost(device.sender.client.host());
        scheduler.runFor(10_000);
        // The silence ends during the hold, so the rig defers the relay's send and does not ask the relay.
        other.startSilence(1600);
        scheduler.runFor(500);
        scenario.getMachine(0).pause();
        scheduler.runFor(300);
        scenario.getMachine(0).resume();
        scheduler.runFor(5000);
        assertThat(uncertainties).containsExactly(Uncertainty.CLIENT_TIMEOUT, Uncertainty.CLIENT_TIMEOUT);
    }

    @Test
    void suspendedRelayMakesTheExpirationUncertain() {
        startDevice("relay", "rig");
        oracle.setSenderHook("other", run -> run.throwError("malformed"));
        scenario.sendMessages(scenario.openSender("other").getStream("relay"), 1);
        scheduler.runFor(3000);
        assertThat(uncertainties).containsExactly(Uncertainty.STALLED_RELAY);
    }

    @Test
    void clientThatNeverDeliversDelaysTimersOnce() {
        WatchdogOracle.Device device = startDevice("rig");
        WatchdogOracle.Device other = startDevice("rig");
        scenario.cluster
                .getNetwork()
                .addFilter((source, _, type, frame, _) -> type != FrameType.REQUEST
                        || source != device.sender.client.endpoint()
                        || !(RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Append));
        scheduler.runFor(605_000);
        other.isSending = false;
        scheduler.runFor(2000);
        assertThat(uncertainties).containsExactly(Uncertainty.OUTAGE, Uncertainty.OUTAGE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rig", "near rig"})
    void blockedClientDoesNotHideTheSilencesOfAnother(String path) {
        WatchdogOracle.Device blocked = startDevice(path.split(" "));
        WatchdogOracle.Device other = startDevice("rig");
        int shardId = scenario.history.findMailbox("relay").shardId;
        scenario.cluster
                .getNetwork()
                .addFilter((_, _, type, frame, _) -> type != FrameType.REQUEST
                        || RequestFrame.CODEC.decode(frame).shardId() != shardId);
        blocked.sender.assumeAcknowledgementWaits();
        blocked.sender.getStream("relay").sendMessage(20);
        blocked.isSending = false;
        scheduler.runFor(30_000);
        assertThat(uncertainties).isEmpty();
        scheduler.runFor(10_000);
        for (int count = 0; count < 3; count++) {
            other.startSilence(2000);
            scheduler.runFor(3000);
        }
        assertThat(other.countAlarms()).isEqualTo(3);
        assertThat(uncertainties).containsOnly(Uncertainty.BLOCKED_CLIENT);
    }

    @Test
    void stoppedGatewayMakesExpirationsUncertainForOneMinute() {
        WatchdogOracle.Device device = startDevice("rig");
        SimulatedClient gateway = scenario.cluster.addClient(Role.DEVICE);
        gateway.router().getSendContext().reporter.isGateway = true;
        SenderHistory idle = scenario.history.openSender(gateway, "idle");
        scenario.cluster.waitUntil("the sender is open", idle::isOpen);
        scenario.sendMessages(idle.getStream("rig"), 1);
        gateway.kill();
        scheduler.runFor(10_000);
        device.startSilence(2000);
        scheduler.runFor(60_000);
        device.startSilence(2000);
        scheduler.runFor(3000);
        assertThat(uncertainties).containsExactly(Uncertainty.CLIENT_TIMEOUT, Uncertainty.NONE);
    }

    @Test
    void clientWhoseFirstPollFollowsItsFirstMessageIsAwaited() {
        scheduler.runFor(10_000);
        long firstPollMs = scheduler.getNowMs() + 3000;
        scenario.cluster
                .getNetwork()
                .addFilter((_, _, type, frame, _) -> type != FrameType.REQUEST
                        || scheduler.getNowMs() > firstPollMs
                        || !(RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.PollQueries));
        WatchdogOracle.Device device = oracle.startDevice("rig");
        device.isSending = false;
        scheduler.runFor(8000);
        assertThat(uncertainties).containsExactly(Uncertainty.NONE);
    }

    @Test
    void clientOfAnUnknownShardTimesOut() {
        WatchdogOracle.Device device = startDevice("rig");
        Operation open = new Operation.OpenChannel(
                new SenderIdentity(SenderIdentity.Kind.NAMED, "restored", 1, ""), new ClientId(9999, 1, false));
        device.sender.client.router().execute("rig", 0, RequestId.NONE, open, (_, _) -> {});
        device.isSending = false;
        scheduler.runFor(7000);
        assertThat(uncertainties).containsExactly(Uncertainty.CLIENT_TIMEOUT);
    }

    @Test
    void expirationBehindThousandsOfLinksIsCertain() {
        WatchdogOracle.Device device = startDevice("near", "rig");
        startDevice("relay", "rig");
        oracle.runHook = run -> {
            if (run.getInvocation().handler() == Handler.ATTACH) {
                scenario.history.emitMessage(run, "near", 0);
                scenario.history.emitMessage(run, "relay", 0);
            }
        };
        createMailboxes(1100);
        scheduler.runFor(1000);
        device.isSending = false;
        scheduler.runFor(5000);
        assertThat(uncertainties).containsExactly(Uncertainty.NONE);
    }

    @ParameterizedTest
    @CsvSource({"0, NONE", "300, BUSY_CYCLE"})
    void messageThatCirculatesForeverMakesTheExpirationUncertainIfItIsSlow(long runMs, Uncertainty expected) {
        WatchdogOracle.Device device = startDevice("rig");
        oracle.runHook = run -> {
            if (run.getInvocation().message() != null
                    && List.of("other", "rig", "relay")
                            .contains(run.getInvocation().message().sender())) {
                run.setDurationMs(runMs);
                scenario.history.emitMessage(run, run.getInvocation().mailbox().equals("rig") ? "relay" : "rig", 0);
            }
        };
        SenderHistory other = scenario.openSender("other");
        scenario.sendMessages(other.getStream("rig"), 1);
        scenario.sendMessages(other.getStream("relay"), 1);
        for (int count = 0; count < 10; count++) {
            scheduler.runFor(2000);
            device.startSilence(1500);
        }
        scheduler.runFor(8000);

        assertThat(uncertainties).hasSize(10).contains(expected).isSubsetOf(Uncertainty.NONE, expected);
    }

    /** Separate traversals would exceed the budgets of the shards. */
    @Test
    void simultaneousTimersInALargeRingAreCertain() {
        int count = 400;
        createMailboxes(count);
        scenario.cluster.getHandlers().setBehavior(run -> {
            var message = run.getInvocation().message();
            if (message != null && message.sender().equals("gateway")) {
                int index = Integer.parseInt(run.getInvocation().mailbox());
                scenario.history.emitMessage(run, String.valueOf((index + 1) % count), 0);
                scenario.history.emitMessage(run, String.valueOf((index + count - 1) % count), 0);
                run.emitEffect(new Effect.SetTimer("deadline", 2000, false));
            }
        });
        SenderHistory gateway = scenario.openSender("gateway");
        for (int index = 0; index < count; index++) {
            gateway.getStream(String.valueOf(index)).sendMessage(20);
        }
        scheduler.runFor(6000);
        assertThat(uncertainties).hasSize(count).containsOnly(Uncertainty.NONE);
    }

    private void createMailboxes(int count) {
        IntStream.range(0, count)
                .mapToObj(
                        index -> scenario.startCreation(String.valueOf(index), scenario.getMachine(index % 3), "group"))
                .toList()
                .forEach(scenario.cluster::await);
    }

    private WatchdogOracle.Device startDevice(String... path) {
        WatchdogOracle.Device device = oracle.startDevice(path);
        scheduler.runFor(3050);
        return device;
    }

    private List<MailboxDescription.UncertainExpiration> listDescribedExpirations() {
        return scenario.cluster
                .await(scenario.operator.describeMailbox("rig"))
                .orElseThrow()
                .description()
                .details()
                .groups()
                .getFirst()
                .uncertainExpirations();
    }
}
