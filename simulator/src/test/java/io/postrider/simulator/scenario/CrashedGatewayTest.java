package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.Operation.PromiseTime.Kind;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SentMessage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A gateway supplies the times of a rig, which relays to a summary. Its end delays no other sender of the summary. */
class CrashedGatewayTest {
    private static final String RIG = "rig";
    private static final String SUMMARY = "summary";

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stoppedGatewayDelaysNoOtherSenderDownstream(boolean hasTimers) {
        assertThat(sendAfterGatewayExit(hasTimers, false).acceptance).isNotNull();
    }

    @Test
    @ExpectedToFail(value = "N288", withExceptions = AssertionError.class)
    void crashedGatewayDelaysNoOtherSenderOfAMailboxWithTimers() {
        assertThat(sendAfterGatewayExit(true, true).acceptance).isNotNull();
    }

    @Test
    @ExpectedToFail(value = "N288", withExceptions = AssertionError.class)
    void crashedGatewayDelaysNoOtherSenderOfAMailboxWithOnlyRetention() {
        assertThat(sendAfterGatewayExit(false, true).acceptance).isNotNull();
    }

    /** Returns another sender's message to the summary, 60 s after its send. The summary has timers or retention. */
    private SentMessage sendAfterGatewayExit(boolean hasTimers, boolean isCrash) {
        createMailbox(RIG, Handler.MESSAGE.getMask(), null);
        createMailbox(
                SUMMARY,
                hasTimers ? Handler.ALL_MASK : Handler.MESSAGE.getMask(),
                hasTimers ? null : Retention.ofBytes(1L << 40));
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null
                    && run.getInvocation().mailbox().equals(RIG)) {
                scenario.history.emitMessage(run, SUMMARY, 0);
            } else if (run.getInvocation().message() != null && hasTimers) {
                run.emitEffect(new Effect.SetTimer("digest", 2000, false));
            }
        });
        SendStream gateway = scenario.openSender("gateway").getStream(RIG);
        for (int count = 0; count < 10; count++) {
            gateway.sendBufferedMessage(0);
            scenario.scheduler.runFor(1000);
        }
        if (!isCrash) {
            gateway.promiseTime(0, Kind.SUSPENDED);
        }
        scenario.scheduler.runFor(100);
        gateway.sender.client.kill();
        scenario.scheduler.runFor(5000);

        SentMessage message = scenario.openSender("console").getStream(SUMMARY).sendMessage(20);
        scenario.scheduler.runFor(60_000);
        return message;
    }

    private void createMailbox(String name, int handlerMask, Retention retention) {
        GroupSpec group = HandlerRuntime.defineGroup("main", "version 1", handlerMask, null);
        Target target = Target.ofMachine(scenario.getMachine(0).getName());
        scenario.cluster.await(
                scenario.operator.createMailbox(new MailboxSpec(name, target, List.of(group), null, retention)));
    }
}
