package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.MailboxHistory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A code check or hook that cannot run is neither a veto nor a refusal of the code. */
class UnavailableWorkerTest {
    private static final String REASON = "worker process is not available";
    private static final GroupSpec GROUP = HandlerRuntime.defineGroup("added", "version 1");

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final HandlerRuntime handlers = scenario.cluster.getHandlers();

    @Test
    void callsFailWithRetryableErrors() {
        scenario.createMailbox("unguarded", scenario.getMachine(0), "check");
        scenario.cluster.await(createGuardedMailbox("guarded"));
        handlers.setChecksUnavailable(true);
        for (String name : List.of("unguarded", "guarded")) {
            scenario.assertFailure(scenario.startMove(name, scenario.getMachine(1)), ErrorCode.MOVE_ABORTED, REASON);
        }
        scenario.assertFailure(
                scenario.operator.deleteMailbox(Selector.of("guarded"), false), ErrorCode.UNAVAILABLE, REASON);
        scenario.assertFailure(
                scenario.operator.replaceGroup(Selector.of("unguarded"), HandlerRuntime.defineGroup("check", "new")),
                ErrorCode.UNAVAILABLE,
                REASON);
        CompletableFuture<Void> creation = createGuardedMailbox("new");
        scenario.scheduler.runFor(1000);
        assertThat(creation).isNotDone();

        handlers.setChecksUnavailable(false);
        scenario.cluster.await(creation);
        scenario.moveMailbox("guarded", scenario.getMachine(1));
    }

    @Test
    void effectsOfAHandlerWaitForTheWorker() {
        MailboxHistory parent = scenario.createMailbox("parent", scenario.getMachine(1), "check");
        scenario.cluster.await(createGuardedMailbox("guarded"));
        handlers.setBehavior(run -> {
            if (run.getInvocation().handler() == Handler.MESSAGE
                    && run.getInvocation().mailbox().equals("parent")) {
                scenario.history.emitMessage(run, "guarded", 20);
                run.emitEffect(new Effect.AttachGroups("guarded", List.of(GROUP)));
            }
        });
        handlers.setChecksUnavailable(true);
        scenario.openStream("parent");
        scenario.scheduler.runFor(20_000);
        handlers.setChecksUnavailable(false);

        scenario.finishAndCheck();
        assertThat(parent.state.getDeadLetters()).isEmpty();
        assertThat(scenario.history.findMailbox("guarded").state.findGroup("added"))
                .isNotNull();
    }

    private CompletableFuture<Void> createGuardedMailbox(String name) {
        return scenario.operator.createMailbox(
                new MailboxSpec(name, Target.ofMachine("machine-0"), List.of(), "no hook refuses"));
    }
}
