package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.Invocation;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.MailboxHistory;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The group {@code stuck} sends to a full mailbox, and the group {@code healthy} then emits effects. */
class EffectOrderTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3).withQueueLimits(500, 1 << 20, 1000));
    private final MailboxHistory rig = scenario.createMailbox("rig", scenario.getMachine(0), "stuck", "healthy");
    private final MailboxHistory full = scenario.createMailbox("full", scenario.getMachine(1));
    private final MailboxHistory alerts = scenario.createMailbox("alerts", scenario.getMachine(2), "reader");
    private final SimulatedNetwork.FrameFilter installationFilter = (_, _, type, frame, _) ->
            type != FrameType.REQUEST || !(RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Install);

    @Test
    void effectsPassTheStuckEffectsOfAnotherGroup() {
        emitEffects(run -> createAndSend(run, "late"), run -> {
            createAndSend(run, "child");
            run.emitEffect(new Effect.MoveMailbox(
                    "rig", Target.ofMachine(scenario.getMachine(1).getName())));
            scenario.history.emitMessage(run, "alerts", 20);
        });
        assertThat(alerts.events).hasSize(1);
        assertThat(scenario.history.findMailbox("child").events).hasSize(1);
        assertThat(scenario.history.findMailbox("late")).isNull();

        drainFullMailbox();
        assertThat(scenario.history.findMailbox("late").events).hasSize(1);
    }

    @Test
    void sendWaitsForAnotherGroupsCreationOfItsDestination() {
        emitEffects(
                run -> run.emitEffect(defineCreation("late")), run -> scenario.history.emitMessage(run, "late", 20));

        drainFullMailbox();
        assertThat(scenario.history.findMailbox("late").events).hasSize(1);
    }

    @Test
    void deletionWaitsForAnotherGroupsSendToItsTarget() {
        emitEffects(
                run -> {
                    createAndSend(run, "late");
                    scenario.history.emitMessage(run, "alerts", 20);
                },
                run -> run.emitEffect(new Effect.DeleteMailbox("alerts", true)));
        assertThat(alerts.phase).isEqualTo(MailboxHistory.Phase.SERVED);

        drainFullMailbox();
        assertThat(alerts.events).hasSize(1);
        assertThat(alerts.phase).isEqualTo(MailboxHistory.Phase.DELETED);
    }

    @Test
    void ownDeletionWaitsForTheEffectsOfAllGroups() {
        emitEffects(run -> createAndSend(run, "late"), run -> run.emitEffect(new Effect.DeleteMailbox("rig", true)));
        assertThat(rig.phase).isEqualTo(MailboxHistory.Phase.SERVED);

        drainFullMailbox();
        assertThat(scenario.history.findMailbox("late").events).hasSize(1);
        assertThat(rig.phase).isEqualTo(MailboxHistory.Phase.DELETED);
    }

    @Test
    void controlEffectPassesTheRunningCreationOfAnotherGroup() {
        emitDuringCreation(new Effect.DeleteMailbox("alerts", true));

        assertThat(alerts.phase).isEqualTo(MailboxHistory.Phase.DELETED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "move", "failover"})
    void overtakenCreationStillPrecedesTheEffectsThatDependOnIt(String fault) {
        emitDuringCreation(
                new Effect.DetachGroup("alerts", "reader", false),
                new Effect.AttachGroups("late", List.of(HandlerRuntime.defineGroup("reader", "version 1"))),
                new Effect.DeleteMailbox("rig", true));
        assertThat(alerts.state.hasGroups()).isFalse();
        if (fault.equals("move")) {
            scenario.moveMailbox("rig", scenario.getMachine(1));
        } else if (fault.equals("failover")) {
            scenario.getMachine(0).kill();
        }
        scenario.scheduler.runFor(3000);
        assertThat(rig.state.getDeadLetters()).isEmpty();

        scenario.cluster.getNetwork().removeFilter(installationFilter);
        scenario.finishAndCheck();

        assertThat(scenario.history.findMailbox("late").state.hasGroups()).isTrue();
        assertThat(rig.phase).isEqualTo(MailboxHistory.Phase.DELETED);
    }

    @Test
    void ownDeletionWaitsForAnOvertakenCreation() {
        emitDuringCreation(new Effect.DetachGroup("alerts", "reader", false), new Effect.DeleteMailbox("rig", true));

        assertThat(alerts.state.hasGroups()).isFalse();
        assertThat(rig.phase).isEqualTo(MailboxHistory.Phase.SERVED);
    }

    private void emitDuringCreation(Effect... effects) {
        scenario.cluster.getNetwork().addFilter(installationFilter);
        emitInTurn(
                run -> run.emitEffect(defineCreation("late")),
                run -> List.of(effects).forEach(run::emitEffect));
    }

    private void emitEffects(Consumer<Run> stuckHandler, Consumer<Run> healthyHandler) {
        emitInTurn(
                run -> {
                    scenario.history.emitMessage(run, "full", 2000);
                    scenario.history.emitMessage(run, "full", 20);
                    stuckHandler.accept(run);
                },
                healthyHandler);
        assertThat(full.events).hasSize(1);
    }

    private void emitInTurn(Consumer<Run> stuckHandler, Consumer<Run> healthyHandler) {
        scenario.cluster.getHandlers().setBehavior(run -> {
            Invocation invocation = run.getInvocation();
            long sequence =
                    invocation.message() == null ? 0 : invocation.message().sequence();
            if (sequence == 1 && invocation.definition().name().equals("stuck")) {
                stuckHandler.accept(run);
            } else if (sequence == 2 && invocation.definition().name().equals("healthy")) {
                healthyHandler.accept(run);
            }
        });
        var stream = scenario.openStream("rig");
        scenario.scheduler.runFor(1000);
        scenario.sendMessages(stream, 1);
        scenario.scheduler.runFor(5000);
    }

    private void createAndSend(Run run, String name) {
        run.emitEffect(defineCreation(name));
        scenario.history.emitMessage(run, name, 20);
    }

    private static Effect defineCreation(String name) {
        return new Effect.CreateMailbox(new MailboxSpec(name, Target.ANY, List.of(), null));
    }

    private void drainFullMailbox() {
        scenario.cluster.await(
                scenario.operator.attachGroup(Selector.of("full"), HandlerRuntime.defineGroup("reader", "version 1")));
        scenario.scheduler.runFor(10_000);
        scenario.finishAndCheck();
        assertThat(full.events).hasSize(2);
        assertThat(rig.state.getDeadLetters()).isEmpty();
    }
}
