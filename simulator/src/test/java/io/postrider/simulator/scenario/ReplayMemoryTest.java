package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.context.ReplaySettings;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.history.ReplayOptions;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.engine.HandlerBehavior;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The memory of replays must not grow with the number of mailboxes that have a large message. */
final class ReplayMemoryTest {
    private static final Selector RIGS = Selector.of("rig/*");
    private static final String CHECK = "check";
    private static final long HEAP_BYTES = 1L << 30;
    private static final int LARGE_MESSAGE_BYTES = 100 << 10;

    private final Scenario scenario = new Scenario(
            1,
            ClusterSpec.ofMachines(3)
                    .withHeapBytes(HEAP_BYTES)
                    .withShardSettings(Scenario.createSpec(3)
                            .settings()
                            .shard()
                            .withReplay(new ReplaySettings(64 << 10, 1 << 20, 30, 200))));

    /** The mailboxes have left the shard with their history, so that each scan is a response. */
    @Test
    void scanIsBoundedIfWindowsExceedTheMeanSizeOfTheirSpans() {
        int readingCount = 100;
        List<String> names = createMailboxes(30);
        SenderHistory sender = scenario.openSender(null);
        for (String name : names) {
            scenario.sendMessages(sender.getStream(name), readingCount);
            sendLargeMessage(sender.getStream(name));
        }
        scenario.waitUntilHandled("rig/*");
        scenario.moveMailbox("rig/*", scenario.getMachine(1));
        List<Integer> responseSizes = new ArrayList<>();
        scenario.cluster
                .getNetwork()
                .addFilter((_, _, type, frame, _) -> type != FrameType.RESPONSE || responseSizes.add(frame.length()));

        attachCheck(RIGS, ReplayOptions.fromOffset(readingCount - 1));
        scenario.waitUntilHandled("rig/*");

        assertThat(Collections.max(responseSizes)).isBetween(LARGE_MESSAGE_BYTES, 4 * LARGE_MESSAGE_BYTES);
        scenario.finishAndCheck();
        assertThat(names)
                .allMatch(name ->
                        scenario.history.findMailbox(name).getGroup(CHECK).countRuns(Handler.MESSAGE) >= 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void suspendedGroupKeepsNoMessageAboveTheShareOfItsMailbox(boolean isShadow) {
        String name = createMailboxes(200).getFirst();
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().definition().name().equals(CHECK)
                    && run.getInvocation().message() != null) {
                run.throwError("bad reading");
            }
        });
        SendStream stream = scenario.openSender(null).getStream(name);
        if (isShadow) {
            attachCheck(Selector.of(name), ReplayOptions.SHADOW);
            sendLargeMessage(stream);
        } else {
            sendLargeMessage(stream);
            scenario.waitUntilHandled(name);
            scenario.cluster.getNodes().forEach(node -> node.setLiveHeapBytes(HEAP_BYTES / 3));
            attachCheck(Selector.of(name), ReplayOptions.FROM_START);
        }

        scenario.assertFailure(scenario.operator.waitUntilHandled(RIGS), ErrorCode.GROUP_SUSPENDED, "bad reading");
        scenario.scheduler.runFor(5000);

        assertThat(scenario.history
                        .findMailbox(name)
                        .getGroup(CHECK)
                        .state
                        .replay
                        .getHeapBytes())
                .isLessThan(1000);
        assertThat(scenario.cluster.await(scenario.operator.listSuspendedGroups(RIGS)))
                .hasSize(1);
        scenario.cluster.getHandlers().setBehavior(HandlerBehavior.NO_EFFECTS);
        scenario.cluster.await(scenario.operator.resumeGroup(Selector.of(name), CHECK, false));
        scenario.finishAndCheck();
        assertThat(scenario.history.findMailbox(name).getGroup(CHECK).countRuns(Handler.MESSAGE))
                .isOne();
    }

    private List<String> createMailboxes(int count) {
        List<String> names =
                IntStream.range(0, count).mapToObj(index -> "rig/" + index).toList();
        Target target = Target.ofMachine(scenario.getMachine(0).getName());
        List<GroupSpec> groups = List.of(HandlerRuntime.defineGroup("recorder", "version 1"));
        names.forEach(name -> scenario.cluster.await(scenario.operator.createMailbox(
                new MailboxSpec(name, target, groups, null, Retention.ofBytes(1L << 40)))));
        return names;
    }

    private void sendLargeMessage(SendStream stream) {
        stream.sendIncompressibleMessage(LARGE_MESSAGE_BYTES);
        scenario.waitUntilAnswered(stream);
    }

    private void attachCheck(Selector selector, ReplayOptions options) {
        scenario.cluster.await(scenario.operator.attachGroup(
                selector, List.of(HandlerRuntime.defineGroup(CHECK, "version 1")), options));
    }
}
