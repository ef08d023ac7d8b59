package io.postrider.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.Outbox;
import io.postrider.core.shard.outbox.state.OutboxEntry;
import io.postrider.core.shard.outbox.state.RunningControl;
import io.postrider.core.shard.timer.state.Timer;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** State that a replica holds must be counted, and must need no more heap in a snapshot or after a restore. */
class LargeStateTest {
    private static final int VALUE_BYTES = 10_000;

    private final ShardFixture shard = new ShardFixture(10);
    private final List<Slice> chunks = new ArrayList<>();

    @Test
    void controllerOfManyMailboxesIsStoredAndRestoredOnce() {
        for (int id = 1; id <= 21; id++) {
            shard.createMailbox(id);
            shard.execute(id, new Operation.SetController(createController(id)));
        }

        ShardState restored = restoreSnapshot();

        assertThat(shard.encodeSnapshot().length).isLessThan(3 * VALUE_BYTES);
        for (int id = 4; id <= 21; id++) {
            assertThat(restored.findMailbox(id).controller)
                    .isEqualTo(createController(id))
                    .isSameAs(restored.findMailbox(id - 3).controller);
        }
    }

    @Test
    void paramsThatDifferentDefinitionsShareAreRestoredOnce() {
        GroupSpec spec = createSpec(new byte[VALUE_BYTES], 0);
        for (int id = 1; id <= 2; id++) {
            shard.createMailbox(id, spec);
            shard.execute(id, new Operation.ReplaceGroup(createSpec(null, id), false));
        }

        ShardState restored = restoreSnapshot();

        assertThat(restored.findMailbox(1).groups[0].getLatestDefinition().params())
                .isSameAs(
                        restored.findMailbox(2).groups[0].getLatestDefinition().params());
    }

    @Test
    void paramsOfADeletedMailboxAreReleased() {
        WeakReference<byte[]> params = new WeakReference<>(shard.createMailbox(1, createSpec(new byte[VALUE_BYTES], 0))
                .groups[0]
                .definition
                .params());
        shard.createMailbox(2, createSpec(null, 0));
        shard.execute(1, new Operation.Delete(true, false));

        System.gc();

        assertThat(params.refersTo(null)).isTrue();
    }

    @Test
    void outboxCountsTheParamsAndControllersOfEffects() {
        Mailbox mailbox = commitControlEffects();

        assertThat(mailbox.getOutboxBytes()).isGreaterThan(3 * VALUE_BYTES);
    }

    /** Format 2 did not limit such outboxes. */
    @Test
    void effectsShareEqualParamsAfterAReplayAndARestore() {
        Mailbox replayed = commitControlEffects();

        for (Mailbox mailbox : List.of(restoreSnapshot().findMailbox(1), replayed)) {
            var create =
                    (Effect.CreateMailbox) completeFirstControl(mailbox.outbox).effect();
            var attach =
                    (Effect.AttachGroups) completeFirstControl(mailbox.outbox).effect();
            assertThat(create.spec().groups().getFirst().params())
                    .isSameAs(attach.groups().getFirst().params());
        }
    }

    @Test
    void detachedBriefcaseIsStoredOnceInSmallChunks() {
        Group group = shard.createMailbox(1, createSpec(null, 0)).groups[0];
        BriefcaseChange briefcase = new BriefcaseChange.Patch(
                true,
                IntStream.range(0, 10)
                        .mapToObj(index -> new BriefcaseChange.KeyChange("key-" + index, new byte[VALUE_BYTES]))
                        .toList());
        commitStep(group, Handler.ATTACH, briefcase);
        List<RequestId> requestIds = List.of(new RequestId(7, 1), new RequestId(8, 5));
        requestIds.forEach(requestId -> shard.execute(1, requestId, new Operation.DetachGroup("check", false, true)));
        commitStep(group, Handler.DETACH, null);

        Mailbox restored = restoreSnapshot().findMailbox(1);

        assertThat(chunks).map(Slice::length).allMatch(length -> length < 2 * VALUE_BYTES);
        assertThat(chunks.stream().mapToInt(Slice::length).sum()).isLessThan(11 * VALUE_BYTES);
        for (RequestId requestId : requestIds) {
            assertThat(restored.requests.findResult(requestId))
                    .usingRecursiveComparison()
                    .isEqualTo(new OperationResult.Detached(briefcase, 0));
        }
    }

    @Test
    void forcedDetachOfAnEffectKeepsNoBriefcase() {
        Group group = shard.createMailbox(1, createSpec(null, 0)).groups[0];
        commitStep(group, Handler.ATTACH, new BriefcaseChange.Whole(new byte[VALUE_BYTES]));

        shard.execute(1, new RequestId(-2, 1), new Operation.DetachGroup("check", true, false));

        assertThat(group.mailbox.groups).isEmpty();
        assertThat(shard.encodeSnapshot().length).isLessThan(VALUE_BYTES);
    }

    @Test
    void manyTimersAreStoredInSmallChunks() {
        Group group = shard.createMailbox(1, createSpec(null, 0)).groups[0];
        IntStream.range(0, 1000)
                .forEach(index -> group.putTimer(new Timer("x".repeat(100) + index, index, 0, index, false, 0)));

        Group restored = restoreSnapshot().findMailbox(1).groups[0];

        assertThat(chunks).map(Slice::length).allMatch(length -> length < VALUE_BYTES);
        assertThat(restored.getTimers()).isEqualTo(group.getTimers());
    }

    private Mailbox commitControlEffects() {
        Group group = shard.createMailbox(1, createSpec(null, 0)).groups[0];
        shard.commit(
                group,
                group.version,
                0,
                new Effect.CreateMailbox(new MailboxSpec(
                        "job", Target.ANY, List.of(createSpec(new byte[VALUE_BYTES], 0)), createController(1))),
                new Effect.AttachGroups("job", List.of(createSpec(new byte[VALUE_BYTES], 0))));
        return group.mailbox;
    }

    private void commitStep(Group group, Handler handler, BriefcaseChange change) {
        shard.apply(new Command.Commit(
                new Command.RunId(group.mailbox.id, group.mailbox.epoch, group.id, group.version),
                handler,
                0,
                change,
                List.of(),
                List.of(),
                false));
    }

    private ShardState restoreSnapshot() {
        ShardState restored = new ShardFixture(10).state;
        SnapshotReader reader = new SnapshotReader(restored);
        ShardFixture.drainSnapshot(new SnapshotWriter(shard.state, ShardFixture.CHUNK_BYTES), chunks::add);
        chunks.forEach(reader::writeChunk);
        reader.finish();
        return restored;
    }

    private static String createController(int mailboxId) {
        return mailboxId % 3 == 0 ? null : Integer.toString(mailboxId % 3).repeat(VALUE_BYTES);
    }

    private static GroupSpec createSpec(byte[] params, int timeoutMs) {
        return new GroupSpec("check", ShardFixture.createGroup("check").code(), params, null, timeoutMs);
    }

    private static OutboxEntry completeFirstControl(Outbox outbox) {
        RunningControl control = outbox.listRunningControls().getFirst();
        outbox.completeControl(control);
        return control.entry();
    }
}
