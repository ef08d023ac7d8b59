package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.SenderHistory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The watchdog in "rig" of a gateway whose messages to other mailboxes follow overdue timers. No acknowledgement waits for those. */
class PromptAcknowledgementTest {
    private static final long MAX_WAIT_MS = 50;

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final SenderHistory gateway = scenario.openSender("gateway");
    private final List<Uncertainty> alarms = new ArrayList<>();
    private long timeoutMs = 2000;

    PromptAcknowledgementTest() {
        scenario.createMailbox("rig", scenario.getMachine(0), "group");
        scenario.createMailbox("first", scenario.getMachine(1), "group");
        scenario.createMailbox("second", scenario.getMachine(2), "group");
        scenario.cluster.getHandlers().setBehavior(run -> {
            boolean isRig = run.getInvocation().mailbox().equals("rig");
            var message = run.getInvocation().message();
            if (message != null && (message.sender().equals("gateway") || message.sequence() == 1)) {
                run.emitEffect(new Effect.SetTimer("silence", isRig ? timeoutMs : 300, false));
            } else if (isRig && run.getInvocation().handler() == Handler.TIMER) {
                alarms.add(run.getInvocation().uncertainty());
            }
        });
        scenario.scheduler.runFor(7000);
    }

    @Test
    void twoOverdueTimersRaiseNoAlarm() {
        checkTwoOverdueTimers();
    }

    private void checkTwoOverdueTimers() {
        sendMessages("rig", "first", "second");
        delayTimers("first", 5000);
        delayTimers("second", 9000);
        scenario.scheduler.runFor(700);
        sendMessages("rig");
        assertThat(measureWaitMs("first")).isLessThan(MAX_WAIT_MS);
        assertThat(measureWaitMs("second")).isLessThan(MAX_WAIT_MS);
        resumeHeartbeats(700);
        assertThat(alarms).isEmpty();
    }

    @Test
    void stagedHeartbeatRaisesOnlyTheAlarmOfItsSilence() {
        sendMessages("rig", "first");
        delayTimers("rig", 4000);
        delayTimers("first", 9000);
        scenario.scheduler.runFor(2500);
        assertThat(measureWaitMs("rig")).isLessThan(MAX_WAIT_MS);
        assertThat(measureWaitMs("first")).isLessThan(MAX_WAIT_MS);
        resumeHeartbeats(700);
        assertThat(alarms).as("the alarm of the real silence").hasSize(1);
    }

    @Test
    void deviceThatFallsSilentAfterwardsRaisesACertainAlarm() {
        checkTwoOverdueTimers();
        scenario.scheduler.runFor(2200);
        assertThat(alarms).containsExactly(Uncertainty.NONE);
    }

    @Test
    void overdueTimerBeforeANewChannelRaisesNoAlarm() {
        sendMessages("rig", "first");
        delayTimers("first", 5000);
        delayTimers("second", 9000);
        scenario.scheduler.runFor(700);
        sendMessages("rig");
        assertThat(measureWaitMs("first")).isLessThan(MAX_WAIT_MS);
        assertThat(measureWaitMs("second")).isLessThan(MAX_WAIT_MS);
        resumeHeartbeats(700);
        assertThat(alarms).isEmpty();
    }

    @Test
    void overdueTimerDoesNotShiftTheHeartbeat() {
        timeoutMs = 10_000;
        sendMessages("rig", "first");
        scenario.scheduler.runFor(8300);
        delayTimers("first", 3000);
        scenario.scheduler.runFor(700);
        sendMessages("rig");
        assertThat(measureWaitMs("first")).isLessThan(MAX_WAIT_MS);
        resumeHeartbeats(9000);
        assertThat(alarms).isEmpty();
    }

    private void sendMessages(String... mailboxes) {
        for (String mailbox : mailboxes) {
            scenario.sendMessages(gateway.getStream(mailbox), 1);
        }
    }

    private long measureWaitMs(String mailbox) {
        long startMs = scenario.scheduler.getNowMs();
        sendMessages(mailbox);
        return scenario.scheduler.getNowMs() - startMs;
    }

    private void resumeHeartbeats(long sleepMs) {
        scenario.scheduler.runFor(sleepMs);
        sendMessages("rig");
        scenario.waitUntilHandled("rig");
    }

    /** Another client sets the timer of {@code mailbox}, which then waits {@code durationMs} for that client's next message. */
    private void delayTimers(String mailbox, long durationMs) {
        SenderHistory other = scenario.openSender(null);
        scenario.sendMessages(other.getStream(mailbox), 1);
        long endMs = scenario.scheduler.getNowMs() + durationMs;
        scenario.cluster.getNetwork().addFilter((source, _, type, frame, delivery) -> {
            boolean isDelayed = source == other.client.endpoint()
                    && scenario.scheduler.getNowMs() < endMs
                    && type == FrameType.REQUEST
                    && RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Append;
            if (isDelayed) {
                scenario.scheduler.scheduleMs(endMs - scenario.scheduler.getNowMs(), delivery);
            }
            return !isDelayed;
        });
        other.getStream(mailbox).sendMessage(20);
    }
}
