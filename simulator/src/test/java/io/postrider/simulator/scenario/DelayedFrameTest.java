package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.value.Values;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.history.MailboxHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drops one request or response of a change, and delivers it after another client has reverted that change. */
class DelayedFrameTest {
    private final Scenario scenario = new Scenario(1, Scenario.createSpec(3));
    private final MailboxHistory mailbox = scenario.createMailbox("rig", scenario.getMachine(0), "check");
    private final SimulatedClient client = scenario.cluster.addClient(Role.OPERATOR);

    /** The frames are those of the lookup, the ticket and the change. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void attachAppliesOnce(int frameIndex) {
        Runnable delivery = dropFrame(
                frameIndex,
                () -> client.operations().attachGroup(Selector.of("rig"), HandlerRuntime.defineGroup("second", "1")));
        assertThat(mailbox.state.groups).hasSize(2);
        scenario.cluster.await(scenario.operator.detachGroup(Selector.of("rig"), "second", true));

        delivery.run();
        scenario.scheduler.runFor(1000);

        assertThat(mailbox.state.groups).hasSize(1);
        scenario.finishAndCheck();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void setParamsAppliesOnce(int frameIndex) {
        Runnable delivery = dropFrame(frameIndex, () -> setParams(client.operations(), "first"));
        assertParams("first");
        scenario.cluster.await(setParams(scenario.operator, "second"));

        delivery.run();
        scenario.scheduler.runFor(1000);

        assertParams("second");
    }

    private static CompletableFuture<Void> setParams(ClusterClient caller, String value) {
        return caller.setParams(Selector.of("rig"), "check", _ -> Values.encode(value), false);
    }

    private void assertParams(String expected) {
        assertThat(mailbox.state.groups[0].getLatestDefinition().params()).isEqualTo(Values.encode(expected));
    }

    /** Awaits {@code change}, and returns the delivery of the dropped frame. */
    private Runnable dropFrame(int frameIndex, Supplier<CompletableFuture<?>> change) {
        scenario.cluster.await(client.operations().describeMailbox("rig"));
        List<Runnable> deliveries = new ArrayList<>();
        SimulatedNetwork.FrameFilter filter = (source, destination, type, _, delivery) -> {
            boolean isCounted = (type == FrameType.REQUEST && source.equals(client.endpoint()))
                    || (type == FrameType.RESPONSE && destination.equals(client.endpoint()));
            return !(isCounted && deliveries.add(delivery) && deliveries.size() == frameIndex + 1);
        };
        scenario.cluster.getNetwork().addFilter(filter);
        scenario.cluster.await(change.get());
        scenario.cluster.getNetwork().removeFilter(filter);
        return deliveries.get(frameIndex);
    }
}
