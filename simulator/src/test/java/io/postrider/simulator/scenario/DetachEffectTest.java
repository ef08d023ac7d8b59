package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.WaitOptions;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.engine.EngineFaults;
import io.postrider.simulator.engine.Invocation;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.MailboxHistory;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A message to {@code parent} makes it detach the group of {@code rig}, which has a backlog. */
class DetachEffectTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final MailboxHistory parent = scenario.createMailbox("parent", scenario.getMachine(0), "check");
    private final MailboxHistory rig = scenario.createMailbox("rig", scenario.getMachine(1), "check");
    private final MailboxHistory results = scenario.createMailbox("results", scenario.getMachine(2), "check");
    private final GroupHistory group = rig.getGroup("check");
    private List<Effect> parentEffects = List.of();
    private int runDurationMs = 20;
    private boolean isFailing;

    @Test
    void laterEffectWaitsForTheDetachAndItsOutputs() {
        assertDeleteWaitsForDetach(-1);
    }

    @Test
    void laterEffectWaitsIfTheParentMachineFails() {
        assertDeleteWaitsForDetach(0);
    }

    @Test
    void laterEffectWaitsIfTheRigMachineFails() {
        assertDeleteWaitsForDetach(1);
    }

    @Test
    void laterEffectWaitsIfTheResultsMachineFails() {
        assertDeleteWaitsForDetach(2);
    }

    private void assertDeleteWaitsForDetach(int failingMachineIndex) {
        startDetach(new Effect.DeleteMailbox("rig", true));
        if (failingMachineIndex >= 0) {
            scenario.getMachine(failingMachineIndex).kill();
        }

        assertDetachPrecedesDeletion();
    }

    private void assertDetachPrecedesDeletion() {
        scenario.waitUntilHandled("parent");

        scenario.finishAndCheck();
        assertThat(group.countRuns(Handler.MESSAGE)).isEqualTo(50);
        assertThat(results.getGroup("check").countRuns(Handler.MESSAGE)).isOne();
        assertThat(parent.state.getDeadLetters()).isEmpty();
        assertThat(rig.phase).isEqualTo(MailboxHistory.Phase.DELETED);
    }

    @Test
    void suspensionKeepsTheDetachAndFailsATransitiveWait() {
        startDetach(new Effect.Log("requested"));
        isFailing = true;

        scenario.assertFailure(
                scenario.operator.waitUntilHandled(Selector.of("parent"), new WaitOptions(true, false)),
                ErrorCode.GROUP_SUSPENDED,
                "rig");

        isFailing = false;
        scenario.cluster.await(scenario.operator.resumeGroup(Selector.of("rig"), "check", false));
        scenario.finishAndCheck();
        assertThat(group.removed).isTrue();
    }

    @Test
    void forcedDeleteOfASuspendedGroupMakesTheDetachADeadLetter() {
        startDetach(new Effect.DeleteMailbox("rig", true));
        isFailing = true;

        assertDetachIsInterrupted();
    }

    @Test
    void forcedDeleteInterruptsADetachWhoseOutputIsStuck() {
        scenario.cluster
                .getNetwork()
                .addFilter((_, _, type, frame, _) -> type != FrameType.REQUEST
                        || RequestFrame.CODEC.decode(frame).shardId() != results.shardId);
        startDetach(new Effect.DeleteMailbox("rig", true));
        scenario.scheduler.runFor(25_000);
        assertThat(rig.phase).isEqualTo(MailboxHistory.Phase.SERVED);

        assertDetachIsInterrupted();
    }

    private void assertDetachIsInterrupted() {
        scenario.waitUntilHandled("parent");

        assertThat(parent.state.getDeadLetters())
                .extracting("subject", "inDoubt")
                .containsExactly(tuple("detachGroup rig", true));
        assertThat(rig.phase).isEqualTo(MailboxHistory.Phase.DELETED);
    }

    @Test
    void deleteOfALaterRunWaitsAcrossAMove() {
        runDurationMs = 200;
        startDetach(new Effect.Log("requested"));
        parentEffects = List.of(new Effect.DeleteMailbox("rig", true));
        scenario.moveMailbox("rig", scenario.getMachine(2));

        scenario.openStream("parent");

        assertThat(group.removed).isFalse();
        assertDetachPrecedesDeletion();
    }

    @Test
    void longDetachDoesNotCountAsAStallOfTheDeletion() {
        runDurationMs = 900;
        // As in a real worker, a slow run ends its task.
        scenario.cluster.getHandlers().setFaults(new EngineFaults(0, 1, 0, EngineFaults.NONE.maxBatchMicros()));
        SimulatedNetwork.FrameFilter filter = (_, _, type, frame, _) -> type != FrameType.REQUEST
                || !(RequestFrame.CODEC.decode(frame).request() instanceof DirectoryRequest.UpdateLocations);
        startDetach(new Effect.DeleteMailbox("rig", true));
        scenario.cluster.getNetwork().addFilter(filter);
        scenario.cluster.waitUntil("the group is removed", () -> group.removed);

        scenario.scheduler.runFor(2000);
        scenario.cluster.getNetwork().removeFilter(filter);

        assertDetachPrecedesDeletion();
    }

    @Test
    void operatorsForcedDeleteDoesNotWait() {
        startDetach(new Effect.Log("requested"));

        scenario.cluster.await(scenario.operator.deleteMailbox(Selector.of("rig"), true));

        assertThat(group.countRuns(Handler.MESSAGE)).isLessThan(50);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ownDeletionWaitsForTheDetachAndItsOutputs(boolean hasFailover) {
        scenario.cluster.getHandlers().setBehavior(run -> {
            ReceivedMessage message = run.getInvocation().message();
            if (run.getInvocation().handler() == Handler.DETACH) {
                scenario.history.emitMessage(run, "results", 20);
            } else if (message != null && run.getInvocation().mailbox().equals("rig")) {
                run.setDurationMs(20);
                if (message.offset() == 5) {
                    run.emitEffect(new Effect.DetachGroup("rig", "check", false));
                    run.emitEffect(new Effect.DeleteMailbox("rig", true));
                }
            }
        });
        scenario.sendMessages(scenario.openStream("rig"), 49);
        scenario.cluster.waitUntil("the detach has begun", () -> group.state.isDetaching());
        if (hasFailover) {
            scenario.getMachine(1).kill();
        }

        assertDetachPrecedesDeletion();
    }

    @Test
    void ownDeletionInterruptsADetachWhoseOutputIsStuck() {
        scenario.cluster
                .getNetwork()
                .addFilter((_, _, type, frame, _) -> type != FrameType.REQUEST
                        || RequestFrame.CODEC.decode(frame).shardId() != results.shardId);
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().handler() == Handler.DETACH) {
                scenario.history.emitMessage(run, "results", 20);
            } else if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.DetachGroup("rig", "check", false));
                run.emitEffect(new Effect.DeleteMailbox("rig", true));
            }
        });
        scenario.openStream("rig");
        scenario.cluster.waitUntil("the group is removed", () -> group.removed);

        // Three times the stall timeout of another mailbox's forced delete.
        scenario.scheduler.runFor(90_000);

        assertThat(results.events).isEmpty();
        assertThat(rig.phase).isEqualTo(MailboxHistory.Phase.DELETED);
    }

    @Test
    void repeatedOwnDeletionsDoNotDelayEachOther() {
        scenario.cluster.getHandlers().setBehavior(run -> {
            ReceivedMessage message = run.getInvocation().message();
            if (run.getInvocation().handler() == Handler.DETACH) {
                scenario.history.emitMessage(run, "results", 20);
            } else if (message != null
                    && message.offset() > 0
                    && run.getInvocation().mailbox().equals("rig")) {
                run.emitEffect(new Effect.DetachGroup("rig", "check", false));
                run.emitEffect(new Effect.DeleteMailbox("rig", true));
            }
        });
        scenario.sendMessages(scenario.openStream("rig"), 1000);

        scenario.scheduler.runFor(1000);

        assertThat(rig.phase).isEqualTo(MailboxHistory.Phase.DELETED);
        assertThat(results.events).hasSize(1);
        scenario.finishAndCheck();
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
        parentEffects = List.of(new Effect.DetachGroup("rig", "check", false), laterEffect);
        scenario.cluster.getHandlers().setBehavior(run -> {
            Invocation invocation = run.getInvocation();
            if (invocation.handler() == Handler.DETACH) {
                scenario.history.emitMessage(run, "results", 20);
            } else if (invocation.message() != null && invocation.mailbox().equals("parent")) {
                parentEffects.forEach(run::emitEffect);
            } else if (isFailing) {
                run.throwError("invalid reading");
            } else {
                run.setDurationMs(runDurationMs);
            }
        });
        scenario.sendMessages(scenario.openStream("rig"), 49);
        scenario.openStream("parent");
        scenario.cluster.waitUntil("the detach has begun", () -> group.state.isDetaching());
    }
}
