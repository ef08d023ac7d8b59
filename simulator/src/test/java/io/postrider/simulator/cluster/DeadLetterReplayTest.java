package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.SuspendedGroup;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.value.Values;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.Invocation;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two groups forward each message to a mailbox of their own name, whose backlog therefore counts their committed runs. */
class DeadLetterReplayTest {
    private static final int MESSAGE_COUNT = 20;
    private static final Selector RIG = Selector.of("machine-0");

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 5, 30, 150})
    void eachReplayCommitsOnceAcrossAMoveAndACrash(int crashDelayMs) {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 3);
        ClusterClient operator = fixture.getOperator();
        fixture.cluster.getHandlers().setBehavior(run -> {
            Invocation invocation = run.getInvocation();
            assertThat(invocation.handler()).isNotEqualTo(Handler.REPLACE);
            if (invocation.handler() == Handler.MESSAGE) {
                run.setDurationMs(10);
                run.emitEffect(new Effect.Send(
                        invocation.definition().name(), invocation.message().body()));
                if (invocation.definition().name().equals("strict")
                        && invocation.definition().params() == null) {
                    run.throwError("params are missing");
                }
            }
        });
        fixture.createMailboxes(List.of(fixture.getMachine(0)));
        List<String> names = List.of("strict", "lenient");
        names.forEach(name -> fixture.await(operator.createMailbox(name)));
        fixture.await(operator.attachGroup(
                RIG,
                names.stream()
                        .map(name -> HandlerRuntime.defineGroup(
                                name, name, Handler.ALL_MASK, GroupSpec.ErrorPolicy.DEAD_LETTER))
                        .toList()));
        for (int index = 1; index < MESSAGE_COUNT; index++) {
            fixture.sendToMailboxes();
        }
        assertThat(fixture.await(operator.waitUntilHandled(RIG)))
                .extracting(SuspendedGroup::deadLetterCount)
                .containsExactly(MESSAGE_COUNT);

        fixture.await(operator.setParams(RIG, "strict", _ -> Values.encode(Map.of("sensor", "core")), false));
        CompletableFuture<Long> replay = operator.replayDeadLetters(RIG, false);
        CompletableFuture<?> move = operator.moveMailbox(RIG, Target.ofMachine("machine-1"));
        fixture.runFor(crashDelayMs);
        fixture.getMachine(0).kill();
        fixture.await(move);
        assertThat(fixture.await(replay)).isEqualTo(MESSAGE_COUNT);
        assertThat(fixture.await(operator.waitUntilHandled(RIG))).isEmpty();
        names.forEach(name ->
                assertThat(fixture.describeMailbox(name).backlog()).as(name).isEqualTo(MESSAGE_COUNT));
    }
}
