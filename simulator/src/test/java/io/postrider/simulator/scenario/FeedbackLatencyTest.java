package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.SendStream;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A mailbox with a watchdog keeps up with its device, even if mailboxes downstream of it reply. */
class FeedbackLatencyTest {
    private static final String RIG = "rig";
    private static final int MAX_LATENCY_MS = 3000;

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final Scheduler scheduler = scenario.scheduler;

    @Test
    void watchdogKeepsUpWithoutAReplyFromADistantSite() {
        assertThat(measureLatencyMs(startDistantRequest(false), 50)).isLessThan(MAX_LATENCY_MS);
    }

    @Test
    @ExpectedToFail(value = "N289", withExceptions = AssertionError.class)
    void watchdogKeepsUpAfterOneReplyFromADistantSite() {
        assertThat(measureLatencyMs(startDistantRequest(true), 50)).isLessThan(MAX_LATENCY_MS);
    }

    @Test
    void pipelineKeepsUpWithoutFeedback() {
        assertThat(measureLatencyMs(startPipeline(false), 10)).isLessThan(MAX_LATENCY_MS);
    }

    @Test
    @ExpectedToFail(value = "N328", withExceptions = AssertionError.class)
    void pipelineKeepsUpWithFeedback() {
        assertThat(measureLatencyMs(startPipeline(true), 10)).isLessThan(MAX_LATENCY_MS);
    }

    /** The device's first message causes one request, at a round trip of 70 ms. */
    private SendStream startDistantRequest(boolean hasReply) {
        scenario.createMailbox(RIG, scenario.getMachine(0), "watchdog");
        createRelay("controller", 1);
        scenario.cluster.getHandlers().setBehavior(run -> {
            ReceivedMessage message = run.getInvocation().message();
            if (message == null) {
                return;
            }
            if (message.sender().equals("device")) {
                run.emitEffect(new Effect.SetTimer("silence", 500, false));
                if (message.sequence() == 1) {
                    scenario.history.emitMessage(run, "controller", 0);
                }
            } else if (hasReply && message.sender().equals(RIG)) {
                scenario.history.emitMessage(run, RIG, 0);
            }
        });
        scenario.cluster.getNetwork().setLatencyNanos(35 * Scheduler.NANOS_PER_MS);
        return scenario.openSender("device").getStream(RIG);
    }

    /** Each message passes one of several branches of two relays, at a round trip of 2 ms. The checkers are busy half of the time. */
    private SendStream startPipeline(boolean hasFeedback) {
        int branchCount = 20;
        scenario.createMailbox(RIG, scenario.getMachine(0), "watchdog");
        for (int index = 0; index < branchCount; index++) {
            createRelay("parser/" + index, index % 3);
            createRelay("checker/" + index, (index + 1) % 3);
        }
        scenario.cluster.getHandlers().setBehavior(run -> {
            ReceivedMessage message = run.getInvocation().message();
            String mailbox = run.getInvocation().mailbox();
            if (message == null) {
                return;
            }
            if (message.sender().equals("device")) {
                run.emitEffect(new Effect.SetTimer("silence", 500, false));
                scenario.history.emitMessage(run, "parser/" + message.sequence() % branchCount, 0);
            } else if (mailbox.startsWith("parser/")) {
                scenario.history.emitMessage(run, mailbox.replace("parser/", "checker/"), 0);
            } else if (mailbox.startsWith("checker/")) {
                run.setDurationMs(100);
                if (hasFeedback) {
                    scenario.history.emitMessage(run, RIG, 0);
                }
            }
        });
        scenario.cluster.getNetwork().setLatencyNanos(Scheduler.NANOS_PER_MS);
        return scenario.openSender("device").getStream(RIG);
    }

    private void createRelay(String name, int machineIndex) {
        GroupSpec group = HandlerRuntime.defineGroup("relay", "version 1", Handler.MESSAGE.getMask(), null);
        Target target = Target.ofMachine(scenario.getMachine(machineIndex).getName());
        scenario.cluster.await(scenario.operator.createMailbox(new MailboxSpec(name, target, List.of(group), null)));
    }

    /** Sends for 12 s, and returns the age of the oldest one that has not reached the inbox by then. */
    private long measureLatencyMs(SendStream stream, int periodMs) {
        scenario.startTraffic(stream, periodMs * 1000L);
        scheduler.runFor(12_000);
        return periodMs
                * stream.messages.stream()
                        .filter(message -> message.acceptance == null)
                        .count();
    }
}
