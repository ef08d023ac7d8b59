package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A working device whose heartbeat is late because of the cluster. Each message to "rig" resets one watchdog. */
class DelayedDeviceTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final Scheduler scheduler = scenario.scheduler;
    private final SimulatedNetwork network = scenario.cluster.getNetwork();
    private long timeoutMs = 1000;
    private final List<Uncertainty> alarms = new ArrayList<>();

    DelayedDeviceTest() {
        scenario.createMailbox("rig", scenario.getMachine(0), "group");
        scenario.createMailbox("archive", scenario.getMachine(1), "group");
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().handler() == Handler.TIMER) {
                alarms.add(run.getInvocation().uncertainty());
            } else if (run.getInvocation().message() != null
                    && run.getInvocation().mailbox().equals("rig")) {
                run.emitEffect(new Effect.SetTimer("silence", timeoutMs, false));
            }
        });
    }

    @Test
    void blockedDeviceRaisesNoAlarmInItsOwnMailbox() {
        checkBlockedDevice(500, 45_000, 500);
    }

    @Test
    void blockedDeviceRaisesNoAlarmInASharedMailbox() {
        scenario.openStream("rig");
        checkBlockedDevice(500, 45_000, 500);
    }

    @Test
    void blockedDeviceWithALongPeriodRaisesNoAlarm() {
        timeoutMs = 60_000;
        checkBlockedDevice(50_000, 50_000, 50_000);
    }

    @Test
    void blockedDeviceWithALongerPeriodThanBeforeRaisesNoAlarm() {
        timeoutMs = 60_000;
        checkBlockedDevice(500, 50_000, 50_000);
    }

    @Test
    void deviceThatFallsSilentAfterABlockRaisesOneCertainAlarm() {
        timeoutMs = 60_000;
        runBlockedDevice(500, 50_000, 50_000);
        scheduler.runFor(61_000);
        assertThat(alarms).containsExactly(Uncertainty.NONE);
    }

    private void checkBlockedDevice(long previousPeriodMs, long blockedMs, long periodMs) {
        runBlockedDevice(previousPeriodMs, blockedMs, periodMs);
        assertThat(alarms).isEmpty();
    }

    /** The device sends a heartbeat, awaits the acknowledgement of another mailbox, and then sleeps for {@code periodMs}. */
    private void runBlockedDevice(long previousPeriodMs, long blockedMs, long periodMs) {
        SenderHistory device = scenario.openSender(null);
        scenario.sendMessages(device.getStream("rig"), 1);
        scenario.sendMessages(device.getStream("archive"), 1);
        scheduler.runFor(previousPeriodMs);
        scenario.sendMessages(device.getStream("rig"), 1);
        int shardId = scenario.history.findMailbox("archive").shardId;
        SimulatedNetwork.FrameFilter filter = (_, _, type, frame, _) -> type != FrameType.REQUEST
                || RequestFrame.CODEC.decode(frame).shardId() != shardId
                || !(RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Append);
        network.addFilter(filter);
        scheduler.scheduleMs(blockedMs, () -> network.removeFilter(filter));
        scenario.sendMessages(device.getStream("archive"), 1);
        scheduler.runFor(periodMs);
        scenario.sendMessages(device.getStream("rig"), 1);
        scenario.waitUntilHandled("rig");
    }

    /** The probable cause of the false alarms under overload. */
    @Test
    @ExpectedToFail(value = "K15", withExceptions = AssertionError.class)
    void deviceWhoseNewChannelOpensLateRaisesNoAlarm() {
        scheduler.runFor(7000);
        SenderHistory newSite = scenario.openSender(null);
        scenario.openStream("rig");
        network.addFilter((source, _, _, _, delivery) -> {
            if (source == newSite.client.endpoint()) {
                scheduler.scheduleMs(2000, delivery);
            }
            return source != newSite.client.endpoint();
        });
        SendStream stream = newSite.getStream("rig");
        scenario.sendMessages(stream, 1);
        assertThat(alarms).isEmpty();
    }
}
