package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.MailboxTemplate;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.value.Values;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.List;
import org.junit.jupiter.api.Test;

class TemplateOutageTest {
    private final ClusterFixture fixture = new ClusterFixture(1, 1, 1);

    @Test
    void handlerSendsWaitForTheSiteOfTheTemplate() {
        fixture.setSeeds(fixture.addSite("lab", 3));
        List<SimulatedMachine> remote = fixture.addSite("remote", 1);
        fixture.cluster.startMachines();
        fixture.waitUntilSettled();
        fixture.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.Send("results/1", Values.encode("output")));
            }
        });
        fixture.await(fixture.getOperator()
                .setMailboxTemplate(new MailboxTemplate(
                        new MailboxSpec("results/*", Target.ofSite("remote"), List.of(), null), false)));
        fixture.await(fixture.getOperator()
                .createMailbox(new MailboxSpec(
                        "relay",
                        Target.ofSite("lab"),
                        List.of(HandlerRuntime.defineGroup("relay", "version 1")),
                        null)));

        remote.forEach(SimulatedMachine::cutPower);
        fixture.runFor(5000);
        fixture.sendMessage("relay");
        fixture.runFor(30_000);
        remote.forEach(SimulatedMachine::start);
        fixture.runFor(60_000);

        assertThat(fixture.await(fixture.getOperator().listDeadLetters(Selector.of("relay"))))
                .isEmpty();
        assertThat(fixture.describeMailbox("results/1").backlog()).isOne();
    }
}
