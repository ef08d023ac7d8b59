package io.postrider.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.lifecycle.apply.Failures;
import io.postrider.core.shard.lifecycle.apply.GroupLifecycle;
import io.postrider.core.shard.migration.Format1Migration;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.value.Values;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A detach or replacement that fails leaves nothing behind, and the migration removes what earlier formats left. */
class GroupLifecycleTest {
    private static final Operation DETACH = new Operation.DetachGroup("check", false, true);
    private static final RequestId DETACH_ID = new RequestId(7, 1);

    private ShardFixture shard = new ShardFixture(10);
    private Mailbox mailbox = shard.createMailbox(1);

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void groupAfterACancelledDetachStartsAtTheEnd(int formatVersion) {
        cancelDetachAfterAcknowledgement(formatVersion);
        shard.formatVersion = 3;

        detachByForce();

        assertThat(attachGroup().cursor).isEqualTo(6);
    }

    @Test
    void failuresOfOnDetachDoNotCountAgainstALaterMigration() {
        Group group = attachGroup();
        shard.execute(1, new Operation.DetachGroup("check", false, false));
        shard.apply(new Command.FailRun(getRunId(group), "handler failed", "", Handler.DETACH, false));
        assertThat(group.failureCount).isOne();

        for (int attempt = 1; attempt <= Group.MAX_ATTEMPTS; attempt++) {
            assertThat(group.error).isNull();
            replaceGroup(attempt);
            shard.apply(new Command.FailRun(getRunId(group), "handler failed", "", Handler.REPLACE, false));
        }

        assertThat(group.error).isNotNull();
    }

    @Test
    void migrationDropsKeptEventsThatWereReleased() {
        cancelDetachAfterAcknowledgement(2);
        detachByForce();
        shard.formatVersion = 3;

        assertThat(attachGroup().cursor).isEqualTo(6);
    }

    @Test
    void migrationMovesACursorOutOfReleasedEventsAndKeepsLaterMessages() {
        cancelDetachAfterAcknowledgement(2);
        detachByForce();
        Group group = attachGroup();
        shard.append(1, 7, 20);
        failStep(group);
        shard.execute(1, new Operation.ResumeGroup("check", true));
        failStep(group);
        assertThat(group.cursor).isEqualTo(2);

        shard.formatVersion = 3;
        shard.apply(new Command.AdvanceClock());

        assertThat(group.cursor).isEqualTo(6);
        assertThat(group.error).isNull();
        assertThat(mailbox.inbox.getEventCount()).isEqualTo(20);
        assertThat(mailbox.getDeadLetters().getFirst().record()).isNull();
    }

    @Test
    void firstGroupGetsTheMessagesThatASubscriptionOfFormat1HasNotAcknowledged() {
        createShard(2);
        shard.execute(1, new Operation.OpenSubscription("reader", false));
        shard.append(1, 1, 2);
        shard.execute(1, new Operation.Acknowledge("reader", 0));
        shard.formatVersion = 3;

        shard.append(1, 3, 3);
        shard.execute(1, new Operation.Acknowledge("reader", 3, "device"));

        assertThat(attachGroup().cursor).isOne();
        assertThat(mailbox.inbox.getFirstOffset()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void detachWhoseHandlerFailsIsCancelledAndItsRepeatGetsTheBriefcase(boolean skips) {
        Group group = attachGroup();
        shard.execute(1, DETACH);
        failStep(group);
        shard.append(1, 1, 1);
        assertThat(Failures.describeFailedEvent(group).subject()).isEqualTo("onDetach");

        shard.execute(1, new Operation.ResumeGroup("check", skips));

        assertThat(group.isDetaching()).isFalse();
        assertThat(group.cursor).isZero();
        shard.commit(group, group.version, 1);
        shard.execute(1, DETACH_ID, DETACH);
        if (skips) {
            failStep(group);
        } else {
            commitStep(group, Handler.DETACH);
        }
        assertThat(mailbox.requests.findResult(DETACH_ID)).isInstanceOf(OperationResult.Detached.class);
        assertThat(mailbox.getDeadLetters()).hasSize(skips ? 1 : 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void failedDetachKeepsThatOfAnEffect(boolean isEffectFirst) {
        Group group = attachGroup();
        shard.append(1, 1, 1);
        Operation effect = new Operation.DetachGroup("check", false, false);
        shard.execute(1, isEffectFirst ? effect : DETACH);
        shard.execute(1, DETACH_ID, DETACH);
        shard.execute(1, isEffectFirst ? DETACH : effect);

        failStep(group);

        assertThat(group.isDetaching()).isTrue();
        assertThat(((Failure) mailbox.requests.findResult(DETACH_ID)).pending()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void migrationCancelsAFailedDetachUnlessAnEffectMayNeedIt(boolean isEffect) {
        createShard(2);
        Group group = attachGroup();
        shard.execute(1, new RequestId(isEffect ? -7 : 7, 1), new Operation.DetachGroup("check", false, !isEffect));
        failStep(group);
        shard.formatVersion = 3;

        shard.execute(1, new Operation.ResumeGroup("check", false));

        assertThat(group.error).isNull();
        assertThat(group.isDetaching()).isEqualTo(isEffect);
    }

    @Test
    @ExpectedToFail(value = "N5", withExceptions = AssertionError.class)
    void migrationCancelsTheFailedDetachOfACallAfterAnUnrelatedEffect() {
        createShard(2);
        Group group = attachGroup();
        shard.execute(1, new RequestId(-7, 1), new Operation.AttachGroups(List.of(ShardFixture.createGroup("other"))));
        shard.execute(1, DETACH_ID, DETACH);
        failStep(group);
        shard.formatVersion = 3;

        shard.execute(1, new Operation.ResumeGroup("check", false));

        assertThat(group.isDetaching()).isFalse();
    }

    @Test
    @ExpectedToFail(value = "N1", withExceptions = AssertionError.class)
    void migrationDropsKeptEventsThatASlowSubscriptionStillHolds() {
        createShard(2);
        shard.execute(1, new Operation.OpenSubscription("slow", false, "device", ""));
        cancelDetachAfterAcknowledgement();
        detachByForce();
        shard.formatVersion = 3;

        assertThat(attachGroup().cursor).isEqualTo(6);
    }

    @Test
    void letterThatArisesDuringADeletionOfFormat2CanBeReplayed() {
        createShard(2);
        Group group = attachGroup();
        shard.append(1, 1, 1);
        shard.execute(1, new Operation.Delete(false, true));
        shard.apply(new Command.SkipMessage(getRunId(group), "handler failed", ""));
        shard.formatVersion = 3;

        assertThat(shard.execute(1, new Operation.ReplayDeadLetters(null, false)))
                .isEqualTo(new OperationResult.Counted(1));

        assertThat(group.isDetaching()).isFalse();
        shard.commit(group, group.version, 2);
        commitStep(group, Handler.DETACH);
        assertThat(shard.state.findMailbox(1)).isNull();
    }

    @Test
    void deletionOfFormat2WithoutABacklogContinuesWithOnDetach() {
        createShard(2);
        Group group = attachGroup();
        shard.execute(1, new Operation.Delete(false, true));
        shard.formatVersion = 3;

        shard.apply(new Command.AdvanceClock());

        assertThat(GroupLifecycle.isAtDetach(group)).isTrue();
    }

    @Test
    void failedMigrationSuspendsBeforeQueuedReplacementsUntilOneRepairsIt() {
        Group group = attachGroup();
        replaceGroup(2);
        replaceGroup(3);

        failStep(group);
        assertThat(group.error).isNotNull();

        shard.execute(1, new Operation.SetParams("check", new byte[1], false));
        assertThat(group.getReplacements().getFirst().definition().code().content())
                .containsExactly(2);
        failStep(group);

        replaceGroup(4);
        assertThat(group.getReplacements())
                .singleElement()
                .matches(replacement ->
                        replacement.definition().code().content()[0] == 4 && !replacement.keepsBriefcase());
    }

    @Test
    void secondDeleteOfFormat1Applies() {
        shard = new ShardFixture(10, 1);
        mailbox = shard.createMailbox(1, ShardFixture.createGroup("check"));
        shard.execute(1, RequestId.NONE, new Operation.Delete(false, true));

        shard.execute(1, RequestId.NONE, new Operation.Delete(true, true));

        assertThat(shard.state.findMailbox(1)).isNull();
    }

    @Test
    void returnToTheRunningCodeDoesNotMigrateAgain() {
        Group group = attachGroup();
        replaceGroup(2);
        commitStep(group, Handler.REPLACE);
        replaceGroup(3);
        failStep(group);

        replaceGroup(2);

        assertThat(group.error).isNull();
        assertThat(group.getReplacements()).allMatch(Group.Replacement::keepsBriefcase);
    }

    @Test
    @ExpectedToFail(value = "K27", withExceptions = AssertionError.class)
    void mailboxOfFormat1RecognizesItsCreationAfterAReplacement() {
        Group group = shard.createMailbox(2, ShardFixture.createGroup("check")).groups[0];
        long creationHash = group.mailbox.specHash;
        shard.execute(2, new Operation.SetParams("check", Values.encode(1), false));
        group.mailbox.specHash = 0;

        new Format1Migration(shard.state).migrateMailbox(group.mailbox);

        assertThat(group.mailbox.possibleSpecHashes).contains(creationHash);
    }

    private void createShard(int formatVersion) {
        shard = new ShardFixture(10, formatVersion);
        mailbox = shard.createMailbox(1);
    }

    private void cancelDetachAfterAcknowledgement(int formatVersion) {
        createShard(formatVersion);
        cancelDetachAfterAcknowledgement();
    }

    private void cancelDetachAfterAcknowledgement() {
        Group group = attachGroup();
        shard.execute(1, new Operation.OpenSubscription("reader", false, "device", ""));
        shard.append(1, 1, 1);
        shard.execute(1, DETACH);
        shard.append(1, 2, 5);
        shard.execute(1, new Operation.Acknowledge("reader", 5, "device"));
        failStep(group);
    }

    private void detachByForce() {
        shard.execute(1, new Operation.ResumeGroup("check", false));
        shard.commit(mailbox.groups[0], mailbox.groups[0].version, 6);
        shard.execute(1, new Operation.DetachGroup("check", true, true));
    }

    private Group attachGroup() {
        shard.execute(1, new Operation.AttachGroups(List.of(ShardFixture.createGroup("check"))));
        Group group = mailbox.groups[0];
        shard.commit(group, group.version, group.cursor);
        return group;
    }

    private void replaceGroup(int version) {
        GroupCode code = new GroupCode(GroupCode.Language.JAVASCRIPT, new byte[] {(byte) version}, "", 0);
        shard.execute(1, new Operation.ReplaceGroup(new GroupSpec("check", code, null, null, 0), false));
    }

    private void commitStep(Group group, Handler handler) {
        shard.apply(new Command.Commit(getRunId(group), handler, group.cursor, null, List.of(), List.of(), false));
    }

    private void failStep(Group group) {
        for (int attempt = 0; attempt < Group.MAX_ATTEMPTS; attempt++) {
            shard.apply(new Command.FailRun(getRunId(group), "handler failed", "", null, false));
        }
    }

    private static Command.RunId getRunId(Group group) {
        return new Command.RunId(1, group.mailbox.epoch, group.id, group.version);
    }
}
