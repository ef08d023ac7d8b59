package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.history.MailboxHistory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change needs two round trips. Changes and moves that are more frequent than that must not starve it. */
class DistantCallerTest {
    private static final int DELAY_MS = 100;
    private static final int SLOW_REPEAT_MS = 3000;

    private final Scenario scenario = new Scenario(1, Scenario.createSpec(3));
    private final MailboxHistory mailbox = scenario.createMailbox("rig", scenario.getMachine(0), "check");
    private int changeCount;

    @Test
    void changeAppliesAmongFrequentChangesOfAnotherClient() {
        repeatChange("rig");

        assertDistantChangeApplies("rig");

        assertThat(changeCount).isGreaterThan(10);
    }

    @Test
    void changeAppliesToAMailboxThatKeepsMoving() {
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                String machine = scenario.getMachine(++changeCount % 2).getName();
                run.emitEffect(new Effect.MoveMailbox("rig", Target.ofMachine(machine)));
            }
        });
        scenario.startTraffic(scenario.openSender(null).getStream("rig"), 70_000);
        scenario.scheduler.runFor(1000);

        assertDistantChangeApplies("rig");

        assertThat(mailbox.locations).hasSizeGreaterThan(10);
    }

    @Test
    void changeAppliesAmongFrequentChangesOfOtherMailboxes() {
        for (String prefix : List.of("local/", "distant/")) {
            for (int index = 0; index < 100; index++) {
                scenario.createMailbox(prefix + index, scenario.getMachine(0), "check");
            }
        }
        repeatChange("local/*");

        assertDistantChangeApplies("distant/*");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void changeWithASlowRepeatAppliesAmongFrequentChanges(int loopCount) {
        for (int index = 0; index < loopCount; index++) {
            repeatChange("rig");
        }
        CompletableFuture<?> attach = startSlowChange(scenario.cluster.addClient(Role.OPERATOR));

        scenario.scheduler.runUntil(attach::isDone, 6 * SLOW_REPEAT_MS);

        assertThat(attach).isCompleted();
    }

    @Test
    void delayedCopyOfACancelledChangeBlocksOtherChangesForTwoSecondsAtMost() {
        repeatChange("rig");
        CompletableFuture<?> attach = startSlowChange(scenario.cluster.addClient(Role.OPERATOR));
        scenario.scheduler.runFor(100);
        attach.cancel(false);
        scenario.scheduler.runFor(SLOW_REPEAT_MS + 2000);
        int previousCount = changeCount;

        scenario.scheduler.runFor(100);

        assertThat(changeCount).isGreaterThan(previousCount);
        assertThat(mailbox.state.groups).hasSize(1);
    }

    @Test
    void forcedDeleteDoesNotWaitForASlowCallerThatHasEnded() {
        repeatChange("rig");
        CompletableFuture<?> attach = startSlowChange(scenario.cluster.addClient(Role.OPERATOR));
        scenario.scheduler.runFor(2 * SLOW_REPEAT_MS + 500);
        attach.cancel(false);
        int previousCount = changeCount;

        CompletableFuture<Void> deletion = scenario.operator.deleteMailbox(Selector.of("rig"), true);
        scenario.scheduler.runFor(500);

        assertThat(changeCount).isEqualTo(previousCount);
        assertThat(deletion).isCompleted();
    }

    /** Delays each transmission that has a ticket, as a slow upload of its params would. */
    private CompletableFuture<?> startSlowChange(SimulatedClient client) {
        scenario.cluster.getNetwork().addFilter((source, _, type, frame, delivery) -> {
            boolean isDelayed = source.equals(client.endpoint()) && Transmissions.hasTicket(type, frame);
            if (isDelayed) {
                client.router().getLoop().schedule(SLOW_REPEAT_MS, TimeUnit.MILLISECONDS, delivery);
            }
            return !isDelayed;
        });
        return client.operations().attachGroup(Selector.of("rig"), HandlerRuntime.defineGroup("second", "1"));
    }

    private void repeatChange(String glob) {
        var _ = scenario.operator
                .replaceGroup(Selector.of(glob), HandlerRuntime.defineGroup("check", "version " + changeCount++ % 2))
                .thenRun(() -> repeatChange(glob));
    }

    private void assertDistantChangeApplies(String glob) {
        SimulatedClient client = scenario.cluster.addClient(Role.OPERATOR);
        scenario.cluster.getNetwork().addFilter((source, _, _, _, delivery) -> {
            boolean isDelayed = source.equals(client.endpoint());
            if (isDelayed) {
                client.router().getLoop().schedule(DELAY_MS, TimeUnit.MILLISECONDS, delivery);
            }
            return !isDelayed;
        });

        CompletableFuture<?> attach =
                client.operations().attachGroup(Selector.of(glob), HandlerRuntime.defineGroup("second", "1"));
        scenario.scheduler.runUntil(attach::isDone, 10_000);

        assertThat(attach).isCompleted();
    }
}
