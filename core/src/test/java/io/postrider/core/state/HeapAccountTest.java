package io.postrider.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.core.mailbox.Group;
import io.postrider.core.shard.timer.state.Timer;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.rpc.Operation;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the charge with the real heap, so that a new field or table of a mailbox cannot go uncounted. */
class HeapAccountTest {
    private static final int MAILBOX_COUNT = 4000;

    private final ShardFixture shard = new ShardFixture(10);

    enum Content {
        EMPTY,
        DISTINCT_PARAMS,
        SMALL_BRIEFCASE,
        KEYS,
        TIMERS,
        ROUTE,
        LOG
    }

    @ParameterizedTest
    @EnumSource
    void chargeCoversTheHeapAndEndsWithTheMailboxes(Content content) {
        byte[] sharedParams = new byte[8000];
        long initialBytes = measureLiveBytes();
        for (int id = 1; id <= MAILBOX_COUNT; id++) {
            byte[] params = content == Content.DISTINCT_PARAMS
                    ? "%1000d".formatted(id).getBytes(StandardCharsets.UTF_8)
                    : sharedParams;
            GroupSpec spec =
                    new GroupSpec("check", ShardFixture.createGroup("check").code(), params, null, 0);
            Group group = shard.createMailbox(id, spec).groups[0];
            addContent(group, content);
            shard.state.finishUpdate(group.mailbox);
        }

        // The test's JVM has larger object headers than a node's, and the charge includes what only a leader holds.
        assertThat((double) shard.state.heap.getBytes() / (measureLiveBytes() - initialBytes))
                .isBetween(0.85, 2.5);

        for (int id = 1; id <= MAILBOX_COUNT; id++) {
            shard.execute(id, new Operation.Delete(true, false));
        }
        assertThat(shard.state.heap.getBytes()).isZero();
    }

    private void addContent(Group group, Content content) {
        switch (content) {
            case EMPTY, DISTINCT_PARAMS -> {}
            case SMALL_BRIEFCASE -> group.changeBriefcase(new BriefcaseChange.Whole(new byte[960]));
            case KEYS ->
                group.changeBriefcase(new BriefcaseChange.Patch(
                        true,
                        IntStream.range(0, 30)
                                .mapToObj(index -> new BriefcaseChange.KeyChange("key-" + index, new byte[8]))
                                .toList()));
            case TIMERS ->
                IntStream.range(0, 30).forEach(index -> group.putTimer(new Timer("timer-" + index, 1, 0, 1, false, 0)));
            case ROUTE -> shard.commit(group, group.version, 0, new Effect.Send("output", new byte[8]));
            case LOG -> shard.commit(group, group.version, 0, new Effect.Log(".".repeat(2000)));
        }
    }

    private static long measureLiveBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
