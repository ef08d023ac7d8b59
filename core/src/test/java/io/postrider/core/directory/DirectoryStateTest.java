package io.postrider.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.log.StateMachine;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryRequest.CheckRepeat;
import io.postrider.protocol.rpc.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DirectoryStateTest {
    private static final int DATA_SHARD = ShardIds.FIRST_DATA_SHARD;

    private final DirectoryState state = new DirectoryState(1);

    @Test
    void idsAreUniqueAcrossShardsAndRecreations() {
        List<Long> mailboxIds = new ArrayList<>();
        for (int shardId = 1; shardId <= ShardIds.DIRECTORY_COUNT; shardId++) {
            DirectoryState shard = new DirectoryState(shardId);
            for (int token = 0; token < 20; token++) {
                mailboxIds.add(reserveName(shard, token, "rig").mailboxId());
                deleteName(shard, "rig");
            }
        }
        assertThat(mailboxIds).doesNotHaveDuplicates().allMatch(mailboxId -> mailboxId > 0);
    }

    @Test
    void lateDuplicateDoesNotRecreateDeletedMailbox() {
        reserveName(state, 1, "rig");
        deleteName(state, "rig");
        assertThat(reserveName(state, 1, "rig")).isNull();
        assertThat(reserveName(state, 2, "rig")).isNotNull();
    }

    @Test
    void repeatedEffectDoesNotRecreateDeletedMailbox() {
        reserveName(state, 1, "rig", new RequestId(-9, 1));
        deleteName(state, "rig");
        assertThat(reserveName(state, 2, "rig", new RequestId(-9, 1))).isNull();
        assertThat(reserveName(state, 3, "rig", new RequestId(-9, 2))).isNotNull();
    }

    @Test
    void effectIsKnownAfterManyCreationsAndSnapshots() {
        RequestId effectId = new RequestId(-9, 1);
        state.applyCommand(1, new DirectoryCommand.FinishRecovery(0));
        reserveName(state, 1, "rig", effectId);
        createJobs(state, 20_000, false);
        DirectoryState restored = restoreSnapshot(state.beginSnapshot(1 << 16));
        deleteName(restored, "rig");
        restored = restoreSnapshot(restored.beginSnapshot(1 << 16));

        assertThat(restored.mayHaveApplied(new CheckRepeat("rig", effectId, true)))
                .isTrue();
        assertThat(reserveName(restored, 2, "rig", effectId)).isNull();
        assertThat(reserveName(restored, 3, "other", effectId)).isNotNull();
        assertThat(reserveName(restored, 4, "rig", new RequestId(-9, 2))).isNotNull();
    }

    @Test
    @ExpectedToFail(value = "K23", withExceptions = AssertionError.class)
    void effectIsKnownAfterManyCreationsAndDeletions() {
        state.applyCommand(1, new DirectoryCommand.FinishRecovery(0));
        reserveName(state, 1, "rig", new RequestId(-9, 1));
        deleteName(state, "rig");
        createJobs(state, 20_000, true);

        assertThat(reserveName(state, 2, "rig", new RequestId(-9, 1))).isNull();
    }

    @Test
    void refusalOfAnEffectSurvivesASnapshotAndRefusesItsCopies() {
        List<DirectoryCommand.Omission> refusals =
                List.of(new DirectoryCommand.Omission(new Failure(ErrorCode.VETOED, "closed"), List.of(0)));
        RequestId effectId = new RequestId(-9, 1);
        state.applyCommand(
                1,
                new DirectoryCommand.ReserveNames(
                        1,
                        List.of(new DirectoryRequest.NewMailbox("rig", DATA_SHARD, effectId)),
                        List.of(),
                        null,
                        refusals,
                        1,
                        List.of()));
        DirectoryState restored = restoreSnapshot(state.beginSnapshot(8));
        assertThat(reserveName(restored, 1, "rig", effectId)).isNull();
        assertThat(reserveName(restored, 2, "rig", effectId)).isNull();
        assertThat(restored.findOutcome(2)).isEqualTo(refusals);
    }

    @Test
    void effectIsKnownAfterTheEvictionOfItsTombstoneAndASnapshot() {
        addTombstone("rig", new RequestId(-9, 4));
        IntStream.range(0, 5000).forEach(index -> addTombstone("job/" + index, new RequestId(-10, index)));
        reserveName(state, 1, "rig");

        DirectoryState restored = restoreSnapshot(state.beginSnapshot(1 << 16));

        assertThat(restored.mayHaveApplied(new CheckRepeat("rig", new RequestId(-9, 4), false)))
                .isTrue();
        assertThat(restored.mayHaveApplied(new CheckRepeat("rig", new RequestId(-9, 5), false)))
                .isFalse();
    }

    @Test
    @ExpectedToFail(value = "N7", withExceptions = AssertionError.class)
    void effectIsKnownAfterTheEffectsOfManyOtherOutboxes() {
        addTombstone("rig", new RequestId(-9, 4));
        IntStream.range(0, 10_000).forEach(index -> addTombstone("job/" + index, new RequestId(-10 - index, 4)));
        reserveName(state, 1, "rig");

        assertThat(state.mayHaveApplied(new CheckRepeat("rig", new RequestId(-9, 4), false)))
                .isTrue();
    }

    @Test
    void creatingAnExistingNameChangesNothing() {
        MailboxLocation location = reserveName(state, 1, "rig");
        assertThat(reserveName(state, 2, "rig")).isEqualTo(location);
        assertThat(state.getUnconfirmed(DATA_SHARD)).hasSize(1);
    }

    @Test
    void snapshotKeepsUnconfirmedCreationsTokensAndCounter() {
        MailboxLocation confirmed = reserveName(state, 1, "first");
        MailboxLocation unconfirmed = reserveName(state, 2, "second");
        state.applyCommand(1, new DirectoryCommand.ConfirmInstall(DATA_SHARD, confirmed.mailboxId()));
        StateMachine.SnapshotSource source = state.beginSnapshot(8);
        MailboxLocation later = reserveName(state, 3, "third");
        state.applyCommand(1, new DirectoryCommand.ConfirmInstall(DATA_SHARD, later.mailboxId()));

        DirectoryState restored = restoreSnapshot(source);
        assertThat(restored.isInstalled(confirmed)).isTrue();
        assertThat(restored.isInstalled(unconfirmed)).isFalse();
        assertThat(reserveName(restored, 2, "third")).isNull();
        assertThat(reserveName(restored, 3, "third")).isEqualTo(later);
    }

    private static void createJobs(DirectoryState shard, int jobCount, boolean deletesJobs) {
        for (int index = 0; index < jobCount; index++) {
            reserveName(shard, 100 + index, "job/" + index, new RequestId(-10 - index, 1));
            if (deletesJobs) {
                deleteName(shard, "job/" + index);
            }
        }
    }

    private void addTombstone(String name, RequestId effectId) {
        DirectoryRequest.Tombstone tombstone = new DirectoryRequest.Tombstone(name, List.of(), List.of(effectId));
        state.applyCommand(1, new DirectoryCommand.ChangeLocations(List.of(), List.of(), List.of(tombstone)));
    }

    private static MailboxLocation reserveName(DirectoryState shard, long token, String name) {
        return reserveName(shard, token, name, RequestId.NONE);
    }

    private static MailboxLocation reserveName(DirectoryState shard, long token, String name, RequestId requestId) {
        shard.applyCommand(
                1,
                new DirectoryCommand.ReserveNames(
                        token,
                        List.of(new DirectoryRequest.NewMailbox(name, DATA_SHARD, requestId)),
                        List.of(),
                        null,
                        List.of(),
                        1,
                        List.of()));
        return shard.getNames().getLocation(name);
    }

    private static DirectoryState restoreSnapshot(StateMachine.SnapshotSource source) {
        DirectoryState restored = new DirectoryState(1);
        StateMachine.SnapshotSink sink = restored.beginRestore();
        for (Slice chunk = source.readChunk(); chunk != null; chunk = source.readChunk()) {
            sink.writeChunk(chunk);
        }
        return restored;
    }

    private static void deleteName(DirectoryState shard, String name) {
        shard.applyCommand(
                1,
                new DirectoryCommand.ChangeLocations(
                        List.of(),
                        List.of(new DirectoryRequest.NamedLocation(
                                name, shard.getNames().getLocation(name)))));
    }
}
