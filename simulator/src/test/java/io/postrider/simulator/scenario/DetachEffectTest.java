package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.Handler;
import io.postrider.simulator.engine.Invocation;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.MailboxHistory;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A message to {@code parent} makes it detach the group of {@code rig}, which has a backlog. */
class DetachEffectTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final MailboxHistory parent = scenario.createMailbox("parent", scenario.getMachine(0), "check");
    private final MailboxHistory rig = scenario.createMailbox("rig", scenario.getMachine(1), "check");
    private final MailboxHistory results = scenario.createMailbox("results", scenario.getMachine(2), "check");
    private final GroupHistory group = rig.getGroup("check");
    private boolean isFailing;

    @Test
    @ExpectedToFail(value = "N107", withExceptions = AssertionError.class)
    void laterEffectWaitsForTheDetachAndItsOutputs() {
        assertDeleteWaitsForDetach(-1);
    }

    @Test
    @ExpectedToFail(value = "N107", withExceptions = AssertionError.class)
    void laterEffectWaitsIfTheParentMachineFails() {
        assertDeleteWaitsForDetach(0);
    }

    @Test
    @ExpectedToFail(value = "N107", withExceptions = AssertionError.class)
    void laterEffectWaitsIfTheRigMachineFails() {
        assertDeleteWaitsForDetach(1);
    }

    @Test
    @ExpectedToFail(value = "N107", withExceptions = AssertionError.class)
    void laterEffectWaitsIfTheResultsMachineFails() {
        assertDeleteWaitsForDetach(2);
    }

    private void assertDeleteWaitsForDetach(int failingMachineIndex) {
        startDetach(new Effect.DeleteMailbox("rig", true));
        if (failingMachineIndex >= 0) {
            scenario.getMachine(failingMachineIndex).kill();
        }

        scenario.waitUntilHandled("parent");

        scenario.finishAndCheck();
        assertThat(group.countRuns(Handler.MESSAGE)).isEqualTo(50);
        assertThat(results.getGroup("check").countRuns(Handler.MESSAGE)).isOne();
        assertThat(parent.state.getDeadLetters()).isEmpty();
        assertThat(rig.phase).isEqualTo(MailboxHistory.Phase.DELETED);
    }

    @Test
    @ExpectedToFail(value = "N107", withExceptions = AssertionError.class)
    void suspensionMakesTheEffectADeadLetterAndKeepsTheDetach() {
        startDetach(new Effect.Log("requested"));
        isFailing = true;
        scenario.waitUntilHandled("parent");
        assertThat(parent.state.getDeadLetters())
                .extracting("subject", "inDoubt")
                .containsExactly(tuple("detachGroup rig", true));

        isFailing = false;
        scenario.cluster.await(scenario.operator.resumeGroup(Selector.of("rig"), "check", false));

        scenario.finishAndCheck();
        assertThat(group.removed).isTrue();
    }

    @Test
    void groupsCanDetachEachOther() {
        scenario.cluster.getHandlers().setBehavior(run -> {
            Invocation invocation = run.getInvocation();
            if (invocation.handler() == Handler.DETACH) {
                if (invocation.mailbox().equals("rig")) {
                    run.emitEffect(new Effect.DetachGroup("parent", "check", false));
                }
                scenario.history.emitMessage(run, "results", 20);
            } else if (invocation.mailbox().equals("parent")) {
                run.emitEffect(new Effect.DetachGroup("rig", "check", false));
            }
        });
        scenario.openStream("parent");

        scenario.finishAndCheck();
        assertThat(results.events).hasSize(2);
        assertThat(parent.state.getDeadLetters()).isEmpty();
        assertThat(rig.state.getDeadLetters()).isEmpty();
    }

    @Test
    void repeatedDetachOfADetachingGroupSucceeds() {
        startDetach(new Effect.DetachGroup("rig", "check", false));

        scenario.finishAndCheck();
        assertThat(parent.state.getDeadLetters()).isEmpty();
        assertThat(group.countRuns(Handler.MESSAGE)).isEqualTo(50);
        assertThat(group.removed).isTrue();
    }

    @Test
    void forcedDetachInterruptsTheBacklogOfADetachingGroup() {
        startDetach(new Effect.DetachGroup("rig", "check", true));

        scenario.finishAndCheck();
        assertThat(parent.state.getDeadLetters()).isEmpty();
        assertThat(group.countRuns(Handler.MESSAGE)).isLessThan(50);
        assertThat(group.removed).isTrue();
    }

    private void startDetach(Effect laterEffect) {
        scenario.cluster.getHandlers().setBehavior(run -> {
            Invocation invocation = run.getInvocation();
            if (invocation.handler() == Handler.DETACH) {
                scenario.history.emitMessage(run, "results", 20);
            } else if (invocation.message() != null && invocation.mailbox().equals("parent")) {
                run.emitEffect(new Effect.DetachGroup("rig", "check", false));
                run.emitEffect(laterEffect);
            } else if (isFailing) {
                run.throwError("invalid reading");
            } else {
                run.setDurationMs(20);
            }
        });
        scenario.sendMessages(scenario.openStream("rig"), 49);
        scenario.openStream("parent");
        scenario.cluster.waitUntil("the detach has begun", () -> group.state.isDetaching());
    }
}
