package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Selector;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.MailboxHistory;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A group's dead letters count toward {@code maxOutboxBytes}. */
class DeadLetterLimitTest {
    private static final long MAX_OUTBOX_BYTES = 32 << 10;
    /** An upper bound for the dead letter of one run. */
    private static final long MAX_RUN_BYTES = 1 << 10;

    private final Scenario scenario =
            new Scenario(1, ClusterSpec.ofMachines(3).withQueueLimits(1 << 20, MAX_OUTBOX_BYTES, 60));

    private int runCount;

    @Test
    void deadLettersExceedTheOutboxLimitByOneRunAtMost() {
        checkLimit(() -> "missing");
    }

    @Test
    @ExpectedToFail(value = "K49", withExceptions = AssertionError.class)
    void deadLettersWithDistinctErrorsExceedTheOutboxLimitByOneRunAtMost() {
        checkLimit(() -> "missing/" + runCount++);
    }

    private void checkLimit(Supplier<String> getDestination) {
        MailboxHistory rig = scenario.createMailbox("rig", scenario.getMachine(0));
        scenario.sendMessages(scenario.openStream("rig"), 1000);
        scenario.cluster.getHandlers().setBehavior(run -> scenario.history.emitMessage(run, getDestination.get(), 20));
        // The outbox reaches its limit before the first send fails.
        SimulatedNetwork.FrameFilter filter = (_, _, type, frame, _) ->
                type != FrameType.REQUEST || !(RequestFrame.CODEC.decode(frame).request() instanceof DirectoryRequest);
        scenario.cluster.await(
                scenario.operator.attachGroup(Selector.of("rig"), HandlerRuntime.defineGroup("check", "version 1")));
        scenario.cluster.getNetwork().addFilter(filter);
        scenario.scheduler.runFor(3000);
        assertThat(rig.state.getUndeliveredBytes()).isBetween(MAX_OUTBOX_BYTES / 2, MAX_OUTBOX_BYTES + MAX_RUN_BYTES);

        scenario.cluster.getNetwork().removeFilter(filter);
        scenario.scheduler.runFor(20_000);

        assertThat(rig.state.getDeadLetters()).isNotEmpty();
        assertThat(rig.state.getUndeliveredBytes()).isLessThanOrEqualTo(MAX_OUTBOX_BYTES + MAX_RUN_BYTES);
    }
}
