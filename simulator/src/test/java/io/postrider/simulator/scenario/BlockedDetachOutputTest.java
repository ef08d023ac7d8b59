package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.Handler;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.MailboxHistory;
import java.util.EnumSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** {@code rig} detaches its group and deletes itself with force, while the destination of {@code onDetach} is full. */
class BlockedDetachOutputTest {
    private static final int MAX_BACKLOG_BYTES = 20_000;

    /** The checker of P5 does not know that a forced deletion may discard a send, so the tests count the messages. */
    private final Scenario scenario = new Scenario(
            1,
            ClusterSpec.ofMachines(3).withQueueLimits(MAX_BACKLOG_BYTES, 1 << 20, 1000),
            EnumSet.complementOf(EnumSet.of(Property.P5)));

    private final MailboxHistory rig = scenario.createMailbox("rig", scenario.getMachine(0), "check");
    private final MailboxHistory results = scenario.createMailbox("results", scenario.getMachine(1));

    BlockedDetachOutputTest() {
        scenario.createMailbox("producer", scenario.getMachine(2), "check");
        scenario.cluster.getHandlers().setBehavior(run -> {
            String mailbox = run.getInvocation().mailbox();
            if (run.getInvocation().handler() == Handler.DETACH) {
                scenario.history.emitMessage(run, "results", 20);
            } else if (run.getInvocation().message() != null && mailbox.equals("rig")) {
                run.emitEffect(new Effect.DetachGroup("rig", "check", false));
                run.emitEffect(new Effect.DeleteMailbox("rig", true));
            } else if (run.getInvocation().message() != null && !mailbox.equals("results")) {
                for (int count = 0; count < 50; count++) {
                    scenario.history.emitMessage(run, mailbox.equals("peer") ? "rig" : "results", 1000);
                }
            }
        });
        scenario.openStream("producer");
        scenario.scheduler.runFor(1000);
        scenario.openStream("rig");
    }

    @Test
    void deletionWaitsUntilTheDestinationHasSpace() {
        scenario.scheduler.runFor(90_000);
        assertThat(results.events).hasSizeLessThan(50);

        scenario.cluster.await(
                scenario.operator.attachGroup(Selector.of("results"), HandlerRuntime.defineGroup("check", "1")));
        scenario.scheduler.runFor(10_000);

        assertThat(results.getGroup("check").countRuns(Handler.MESSAGE)).isEqualTo(51);
        assertThat(rig.phase).isEqualTo(MailboxHistory.Phase.DELETED);
        scenario.finishAndCheck();
    }

    @Test
    void forcedDeleteOfAnOperatorEndsTheWait() {
        scenario.scheduler.runFor(90_000);
        assertThat(rig.phase).isNotEqualTo(MailboxHistory.Phase.DELETED);

        CompletableFuture<Void> deletion = scenario.operator.deleteMailbox(Selector.of("rig"), true);
        scenario.scheduler.runFor(1000);

        assertThat(deletion).isCompleted();
    }

    @Test
    void deletionProceedsIfItsOwnFullBacklogMayBlockTheDestination() {
        scenario.scheduler.runFor(1000);
        scenario.createMailbox("peer", scenario.getMachine(2), "check");
        scenario.openStream("peer");

        scenario.scheduler.runFor(40_000);

        assertThat(rig.phase).isEqualTo(MailboxHistory.Phase.DELETED);
    }
}
