package io.postrider.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.postrider.core.handler.Effect;
import io.postrider.core.heap.ProcessHeap;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.MailboxSizes;
import io.postrider.core.shard.timer.state.StagedEvent;
import io.postrider.core.shard.timer.state.Timer;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.rpc.Operation;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the charge with the real heap, so that a new field or table of a mailbox cannot go uncounted. */
class HeapAccountTest {
    private static final int MAILBOX_COUNT = 4000;
    private static final int LARGE_BYTES = 1 << 20;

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

    /** G1 gives a body of this size two regions. */
    @Test
    void chargeCoversTheRegionsOfStagedBodies() {
        ProcessHeap.setRegionBytes(LARGE_BYTES);
        try {
            Mailbox mailbox = shard.createMailbox(1, ShardFixture.createGroup("check"));

            mailbox.stageEvent(
                    new StagedEvent(1, "camera", 1, 1, 0, new byte[LARGE_BYTES], 0, 0, StagedEvent.Source.CLIENT));
            mailbox.getOrCreateOutbox().add(0, "check", new Effect.Send("output", new byte[LARGE_BYTES]));

            assertThat(MailboxSizes.measureMailbox(mailbox)).isGreaterThan(4L * LARGE_BYTES);
        } finally {
            ProcessHeap.setRegionBytes(0);
        }
    }

    @Test
    void referenceToADeletedMailboxRetainsNoBriefcaseOrTimer() {
        Group group = createLargeGroup(1);
        addContent(group, Content.TIMERS);
        WeakReference<Object> briefcase = new WeakReference<>(group.briefcase);
        WeakReference<Object> timer = new WeakReference<>(group.findTimer("timer-0"));

        shard.execute(1, new Operation.Delete(true, false));
        System.gc();

        assertThat(briefcase.get()).isNull();
        assertThat(timer.get()).isNull();
        assertThat(MailboxSizes.measureMailbox(group.mailbox)).isLessThan(4000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void briefcaseThatOnlyASnapshotRetainsIsChargedUntilItIsWritten(boolean isDeleted) {
        Group group = createLargeGroup(1);
        createLargeGroup(2);
        SnapshotWriter writer = new SnapshotWriter(shard.state, ShardFixture.CHUNK_BYTES);
        shard.append(2, 1, 1);
        assertThat(shard.budget.getStateBytes()).isEqualTo(shard.state.heap.getBytes());

        if (isDeleted) {
            shard.execute(1, new Operation.Delete(true, false));
        } else {
            shard.append(1, 1, 1);
            shard.commit(group, group.version, 1);
        }
        assertThat(shard.budget.getStateBytes() - shard.state.heap.getBytes())
                .isCloseTo(LARGE_BYTES, withinPercentage(1));

        while (writer.readChunk() != null) {}
        assertThat(shard.budget.getStateBytes()).isEqualTo(shard.state.heap.getBytes());
    }

    private Group createLargeGroup(long mailboxId) {
        Group group = shard.createMailbox(mailboxId, ShardFixture.createGroup("check")).groups[0];
        group.changeBriefcase(new BriefcaseChange.Whole(new byte[LARGE_BYTES]));
        shard.state.finishUpdate(group.mailbox);
        return group;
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
