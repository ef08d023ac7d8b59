package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.MailboxDescription;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.scenario.Transmissions;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call by name acts on one mailbox, although the name passes to another. */
class RecreatedMailboxTest {
    private final ClusterFixture fixture = ClusterFixture.startMachines(1, 3);
    private final SimulatedClient caller = fixture.cluster.addClient(Role.OPERATOR);
    private int transmissionCount;
    private boolean isRecreated;

    RecreatedMailboxTest() {
        fixture.await(caller.operations().createMailbox("rig", Target.ofMachine("machine-0")));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void callThatLostItsAnswerDoesNotApplyToTheSuccessor(boolean isMove) {
        fixture.cluster.getNetwork().addFilter((source, destination, type, frame, _) -> {
            if (source == caller.endpoint() && Transmissions.hasTicket(type, frame)) {
                transmissionCount++;
            }
            return destination != caller.endpoint() || transmissionCount == 0 || isRecreated;
        });
        CompletableFuture<?> call = isMove
                ? caller.operations().moveMailbox(Selector.of("rig"), Target.ofMachine("machine-1"))
                : attachGroup();
        fixture.runFor(1000);
        assertThat(isMailboxChanged()).isTrue();

        recreateMailbox();
        fixture.cluster.waitUntil("the call ends", call::isDone);

        assertThat(isMailboxChanged()).isFalse();
        assertThat(((PostriderException) call.exceptionNow()).getOutcome())
                .isEqualTo(PostriderException.Outcome.UNKNOWN);
    }

    @Test
    void retransmittedCallReachesAMailboxThatWasRecreatedBeforeIt() {
        recreateMailbox();
        fixture.cluster
                .getNetwork()
                .addFilter((_, _, type, frame, _) -> !isOperation(type, frame) || ++transmissionCount > 1);

        fixture.await(attachGroup());

        assertThat(isMailboxChanged()).isTrue();
    }

    private static boolean isOperation(FrameType type, Slice frame) {
        return type == FrameType.REQUEST && RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Execute;
    }

    private CompletableFuture<?> attachGroup() {
        return caller.operations().attachGroup(Selector.of("rig"), HandlerRuntime.defineGroup("check", "1"));
    }

    private void recreateMailbox() {
        fixture.await(fixture.getOperator().deleteMailbox(Selector.of("rig"), true));
        fixture.await(fixture.getOperator().createMailbox("rig", Target.ofMachine("machine-0")));
        isRecreated = true;
    }

    private boolean isMailboxChanged() {
        MailboxDescription description = fixture.describeMailbox("rig");
        return description.location().epoch() > 1 || !description.groups().isEmpty();
    }
}
