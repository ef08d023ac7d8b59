package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client's wait for one mailbox changes no verdict of a watchdog in another. */
class ClientStallTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final Scheduler scheduler = scenario.scheduler;
    private final WatchdogOracle.Device device;
    private final SendStream archive;
    private final SimulatedNetwork.FrameFilter archiveOutage;

    ClientStallTest() {
        scenario.createMailbox("rig", scenario.getMachine(0), "watchdog");
        int shardId = scenario.createMailbox("archive", scenario.getMachine(1)).shardId;
        archiveOutage = (_, _, type, frame, _) ->
                type != FrameType.REQUEST || RequestFrame.CODEC.decode(frame).shardId() != shardId;
        device = new WatchdogOracle(scenario).startDevice("rig");
        scheduler.runFor(3000);
        archive = device.sender.getStream("archive");
        scenario.sendMessages(archive, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flushAfterSeveralSendsRaisesNoAlarm(boolean usesListener) {
        if (usesListener) {
            device.sender.assumeAcknowledgementWaits();
        }
        scenario.cluster.getNetwork().addFilter(archiveOutage);
        archive.sendMessage(20);
        device.startSilence(300);
        scheduler.runFor(500);
        device.isSending = false;
        if (!usesListener) {
            archive.startFlush();
        }
        scheduler.runFor(3000);
        scenario.cluster.getNetwork().removeFilter(archiveOutage);
        scenario.waitUntilAnswered(archive);
        device.isSending = true;
        scheduler.runFor(10_000);
        assertThat(device.countAlarms()).isZero();
    }

    @Test
    void channelThatIsStuckForLongDelaysNoAlarm() {
        device.sender.assumeAcknowledgementWaits();
        scenario.cluster.getNetwork().addFilter(archiveOutage);
        archive.sendMessage(20);
        scheduler.runFor(31_000);
        device.isSending = false;
        scheduler.runFor(1300);
        assertThat(device.countAlarms()).isOne();
    }

    @Test
    void shortStallDoesNotHideALongSilence() {
        SenderHistory deadSender = scenario.openSender(null);
        scenario.sendMessages(deadSender.getStream("rig"), 1);
        deadSender.client.kill();
        device.startSilence(4200);
        scheduler.runFor(3500);
        scenario.getMachine(1).pause();
        archive.sendMessage(20);
        scheduler.runFor(350);
        scenario.getMachine(1).resume();
        scheduler.runFor(10_000);
        assertThat(device.countAlarms()).isOne();
    }

    @Test
    @ExpectedToFail(value = "K52", withExceptions = AssertionError.class)
    void deadClientDoesNotDelayItsAlarm() {
        device.isSending = false;
        device.sender.client.kill();
        scheduler.runFor(4000);
        assertThat(device.countAlarms()).isOne();
    }
}
