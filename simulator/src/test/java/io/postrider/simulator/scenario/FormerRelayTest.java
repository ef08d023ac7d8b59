package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.SentMessage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A mailbox sorts its messages only while it has timers or retention, or is upstream of a mailbox that has. */
class FormerRelayTest {
    private static final String PAGER = "pager";
    private static final String DESTINATION = "destination";

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));

    @Test
    void formerRelayOfAMailboxWithoutTimersDoesNotSort() {
        forwardOnceAndDeleteDestination(Handler.MESSAGE.getMask());

        assertThat(sendAfterBufferedDevice().acceptance).isNotNull();
    }

    @Test
    @ExpectedToFail(value = "N292", withExceptions = AssertionError.class)
    void formerRelayOfAMailboxWithTimersDoesNotSort() {
        forwardOnceAndDeleteDestination(Handler.ALL_MASK);

        assertThat(sendAfterBufferedDevice().acceptance).isNotNull();
    }

    private void forwardOnceAndDeleteDestination(int destinationHandlerMask) {
        createMailbox(PAGER, Handler.MESSAGE.getMask());
        createMailbox(DESTINATION, destinationHandlerMask);
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() == null) {
                return;
            }
            if (run.getInvocation().mailbox().equals(PAGER)) {
                scenario.history.emitMessage(run, DESTINATION, 0);
            } else if (destinationHandlerMask == Handler.ALL_MASK) {
                run.emitEffect(new Effect.SetTimer("silence", 2000, false));
            }
        });
        scenario.openStream(PAGER);
        scenario.scheduler.runFor(10_000);
        scenario.cluster.await(scenario.operator.detachGroup(Selector.of(PAGER), "main", false));
        scenario.cluster.await(scenario.operator.deleteMailbox(Selector.of(DESTINATION), true));
        scenario.scheduler.runFor(10_000);
    }

    private void createMailbox(String name, int handlerMask) {
        GroupSpec group = HandlerRuntime.defineGroup("main", "version 1", handlerMask, null);
        Target target = Target.ofMachine(scenario.getMachine(0).getName());
        scenario.cluster.await(scenario.operator.createMailbox(new MailboxSpec(name, target, List.of(group), null)));
    }

    /** Returns a message that a mailbox which sorts would hold for the buffered device's next upload. */
    private SentMessage sendAfterBufferedDevice() {
        scenario.openSender("logger").getStream(PAGER).sendBufferedMessage(0);
        scenario.scheduler.runFor(3000);
        SentMessage message = scenario.openSender("script").getStream(PAGER).sendMessage(20);
        scenario.scheduler.runFor(45_000);
        return message;
    }
}
