package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.MailboxDeadLetter;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.engine.Invocation;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.MailboxHistory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A message to {@code parent} makes it delete {@code child}, create it again and send to it. */
class DeleteEffectTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3).withQueueLimits(500, 1 << 20, 1000));
    private final MailboxHistory parent = scenario.createMailbox("parent", scenario.getMachine(0), "check");
    private final MailboxHistory child = scenario.createMailbox("child", scenario.getMachine(1), "check");

    @Test
    void laterEffectsWaitUntilTheNameIsFree() {
        recreateChild(run -> run.setDurationMs(800));
        scenario.finishAndCheck();
        assertThat(child.phase).isEqualTo(MailboxHistory.Phase.DELETED);
        assertThat(parent.state.getDeadLetters()).isEmpty();
        assertThat(scenario.history.findMailbox("child").events).hasSize(1);
    }

    @Test
    void mailboxesCanDeleteEachOther() {
        recreateChild(run -> run.emitEffect(new Effect.DeleteMailbox("parent", false)));
        scenario.scheduler.runFor(10_000);
        // The effects that wait for each other become dead letters, which keep their mailboxes.
        List<MailboxDeadLetter> letters = scenario.cluster.await(scenario.operator.listDeadLetters(Selector.of("*")));
        assertThat(letters).extracting(MailboxDeadLetter::subject).contains("deleteMailbox child", "send child");
        scenario.cluster.await(scenario.operator.deleteDeadLetters(letters));
        scenario.finishAndCheck();
        assertThat(List.of(parent.phase, child.phase)).containsOnly(MailboxHistory.Phase.DELETED);
    }

    @Test
    void stalledDeletionBecomesADeadLetter() {
        scenario.createMailbox("full", scenario.getMachine(2));
        recreateChild(run -> {
            scenario.history.emitMessage(run, "full", 2000);
            scenario.history.emitMessage(run, "full", 20);
        });
        scenario.waitUntilHandled("parent");
        assertThat(parent.state.getDeadLetters().getFirst().error().message()).contains("made no progress");
        assertThat(parent.state.getDeadLetters().getFirst().inDoubt()).isTrue();
        assertThat(child.state.deleting).isTrue();
    }

    @Test
    void repeatedMoveEffectDoesNotMoveALaterMailboxOfTheName() {
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().handler() == Handler.MESSAGE) {
                run.emitEffect(new Effect.MoveMailbox("child", Target.ofMachine("machine-2")));
            }
        });
        CompletableFuture<Void> failure = scenario.runAtStep("Move", scenario.getMachine(0)::pause);
        scenario.openStream("parent");
        scenario.cluster.await(failure);
        // The parent's next leader must repeat the move only after the name has a new mailbox.
        SimulatedNetwork.FrameFilter moveFilter = (_, _, type, frame, _) -> type != FrameType.REQUEST
                || !(RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Execute execute)
                || !(execute.groups().getFirst().operation() instanceof Operation.Move
                        || execute.groups().getFirst().operation() instanceof Operation.Refuse);
        scenario.cluster.getNetwork().addFilter(moveFilter);
        scenario.cluster.await(scenario.operator.deleteMailbox(Selector.of("child"), true));
        MailboxHistory successor = scenario.createMailbox("child", scenario.getMachine(1));
        long epoch = successor.state.epoch;
        assertThat(parent.state.outbox.hasControls()).isTrue();
        scenario.cluster.getNetwork().removeFilter(moveFilter);

        scenario.waitUntilHandled("parent");

        assertThat(successor.state.epoch).isEqualTo(epoch);
        scenario.finishAndCheck();
    }

    private void recreateChild(Consumer<Run> onChildDetach) {
        scenario.cluster.getHandlers().setBehavior(run -> {
            Invocation invocation = run.getInvocation();
            if (invocation.handler() == Handler.MESSAGE) {
                run.emitEffect(new Effect.DeleteMailbox("child", false));
                run.emitEffect(new Effect.CreateMailbox(new MailboxSpec("child", Target.ANY, List.of(), null)));
                scenario.history.emitMessage(run, "child", 20);
            } else if (invocation.handler() == Handler.DETACH
                    && invocation.mailbox().equals("child")) {
                onChildDetach.accept(run);
            }
        });
        scenario.openStream("parent");
    }
}
