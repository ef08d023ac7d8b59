package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.value.Values;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Creations that differ only in their params share their requests and log entries. */
class CreationParamsTest {
    private static final int MAILBOX_COUNT = 200;

    private final Scenario scenario = new Scenario(1, Scenario.createSpec(4));
    private final List<MailboxSpec> specs = new ArrayList<>(IntStream.range(0, MAILBOX_COUNT)
            .mapToObj(index -> defineMailbox(index, Values.encode(index)))
            .toList());

    @Test
    void fewRequestsCreateAllMailboxes() {
        List<Integer> requestSizes = new ArrayList<>();
        scenario.cluster.getNetwork().addFilter((_, _, type, frame, _) -> {
            if (type == FrameType.REQUEST
                    && RequestFrame.CODEC.decode(frame).request() instanceof DirectoryRequest.Create create) {
                requestSizes.add(create.mailboxes().size());
            }
            return true;
        });

        scenario.cluster.await(scenario.operator.createMailboxes(specs));

        assertThat(requestSizes).hasSizeBetween(1, MAILBOX_COUNT / 4);
        assertOwnParams();
    }

    @ParameterizedTest
    @ValueSource(strings = {"ReserveNames", "InstallMailboxes"})
    void paramsSurviveAFullOutage(String step) {
        var _ = scenario.runAtStep(step, () -> {
            scenario.cluster.getMachines().forEach(SimulatedMachine::cutPower);
            scenario.scheduler.scheduleMs(100, scenario.cluster::startMachines);
        });

        scenario.cluster.await(scenario.operator.createMailboxes(specs));

        assertOwnParams();
    }

    @Test
    void eachMailboxRemembersTheParamsOfItsCreation() {
        scenario.cluster.await(scenario.operator.createMailboxes(specs));
        scenario.cluster.await(
                scenario.operator.setParams(Selector.of("rig/*"), "check", _ -> Values.encode(-1), true));

        scenario.cluster.await(scenario.operator.createMailboxes(specs));
        scenario.assertFailure(
                scenario.operator.createMailbox(defineMailbox(7, Values.encode(8))), ErrorCode.GROUP_CONFLICT, "rig/7");
    }

    @Test
    void invalidParamsRefuseOnlyTheirMailbox() {
        specs.set(0, defineMailbox(0, new byte[] {-1, -1}));

        scenario.assertFailure(
                scenario.operator.createMailboxes(specs), ErrorCode.INVALID_ARGUMENT, "params are invalid");

        assertThat(scenario.history.mailboxes).hasSize(MAILBOX_COUNT - 1);
    }

    private void assertOwnParams() {
        assertThat(scenario.history.mailboxes).hasSize(MAILBOX_COUNT);
        for (MailboxSpec spec : specs) {
            assertThat(Objects.requireNonNull(scenario.history.findMailbox(spec.name()))
                            .state
                            .groups[0]
                            .getLatestDefinition()
                            .params())
                    .isEqualTo(spec.groups().getFirst().params());
        }
    }

    /** Each call has its own copy of the code, as in a Java client that calls {@code defineGroup} for each mailbox. */
    private static MailboxSpec defineMailbox(int index, byte[] params) {
        GroupSpec group = new GroupSpec(
                "check", HandlerRuntime.defineGroup("check", "code").code(), params, null, 0);
        return new MailboxSpec("rig/" + index, Target.ANY, List.of(group), null);
    }
}
