package io.postrider.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.lifecycle.apply.Sweeper;
import io.postrider.core.shard.outbox.state.OutboxEntry;
import io.postrider.core.shard.outbox.state.RepeatCounts;
import io.postrider.core.shard.outbox.state.Route;
import io.postrider.core.shard.recovery.apply.RestartGuard;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.runtime.CounterFloors;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RecoveryApplierTest {
    private final ShardFixture shard = new ShardFixture(10);

    /** Release 0.4.0 counted its recoveries only in the membership, so the first leader after the upgrade records them. */
    @Test
    void recoveryOfAnEarlierReleaseDoesNotSuspendTheShard() {
        shard.apply(new Command.RecordRecovery(2));

        assertThat(shard.state.recovery.isSuspended).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void idleRouteExpiresUnlessItKnowsTheChannelsBeforeARecovery(boolean isRecovered) {
        Mailbox mailbox = shard.createMailbox(1);
        Route route = mailbox.getOrCreateOutbox().getOrCreateRoute("sink");
        shard.apply(new Command.BindRoute(1, mailbox.epoch, "sink", route.id, 2, 1, false));
        if (isRecovered) {
            shard.apply(new Command.RecordRecovery(CounterFloors.MIN_COARSE_FLOOR));
        }
        route.idleMinutes = shard.state.limits.idleChannelMinutes();

        shard.apply(new Command.Sweep(Sweeper.getBucket(1)));

        assertThat(mailbox.getRoutes()).hasSize(isRecovered ? 1 : 0);
    }

    /** A replica that starts from a snapshot of format 2 does not know the time of the recovery, and keeps the copy. */
    @Test
    void replayedRecoveryOfFormat2DoesNotLetACopyBeDiscarded() {
        ShardFixture upgraded = new ShardFixture(10, 2);
        Mailbox mailbox = upgraded.createMailbox(1);
        upgraded.append(1, 1, 1);
        upgraded.apply(new Command.RecordRecovery(1));
        upgraded.formatVersion = 3;

        upgraded.apply(new Command.DiscardCopy(1, mailbox.epoch, false));

        assertThat(upgraded.state.recovery.suspendedCopies).containsKey(1L);
    }

    /** A replica that starts from a snapshot of format 1 lacks the time of the last message, which a replay sets. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyWithMessagesOfAnEarlierFormatIsKeptByEveryReplica(boolean hasMessageTime) {
        ShardFixture upgraded = new ShardFixture(10, 2);
        Mailbox mailbox = upgraded.createMailbox(1);
        upgraded.append(1, 1, 1);
        if (!hasMessageTime) {
            mailbox.lastMessageAtMs = 0;
            mailbox.lastMessageClockMs = 0;
        }
        upgraded.formatVersion = 3;

        upgraded.apply(new Command.DiscardCopy(1, mailbox.epoch, false));

        assertThat(upgraded.state.recovery.suspendedCopies).containsKey(1L);
    }

    /** Each attach follows a new message, which only that effect's announcement puts in doubt. */
    @Test
    void eachAnnouncedControlEffectExtendsTheDoubt() {
        Mailbox mailbox = shard.createMailbox(1);
        mailbox.getOrCreateOutbox();
        shard.apply(new Command.RecordRecovery(CounterFloors.MIN_COARSE_FLOOR));
        // The first message of a channel is in doubt anyway.
        shard.append(1, 1, 1);
        List.of(-1, -2, -2, -4)
                .forEach(sessionId -> shard.execute(
                        1, RequestId.NONE, new Operation.AnnounceRepeatedControl(new RequestId(sessionId, 7))));

        assertThat(extendsDoubt(mailbox, new RequestId(-3, 4))).isFalse();
        assertThat(extendsDoubt(mailbox, new RequestId(-1, 4))).isTrue();
        assertThat(extendsDoubt(mailbox, new RequestId(-2, 4))).isTrue();
        assertThat(extendsDoubt(mailbox, new RequestId(-4, 8))).isFalse();
    }

    @Test
    void restartDoesNotCountLaterMessagesAsThoseOfTheSurvivor() {
        Mailbox mailbox = shard.createMailbox(1, ShardFixture.createGroup("check"));
        shard.execute(1, new Operation.OpenSubscription("reader", false));
        shard.apply(new Command.RecordRecovery(CounterFloors.MIN_COARSE_FLOOR));
        shard.append(1, 1, 1);
        RestartGuard.recordRestart(shard.state);
        Group group = mailbox.groups[0];
        shard.commit(group, group.version, 0);

        shard.commit(group, group.version, 1, new Effect.Send("sink", new byte[1]));

        assertThat(mailbox.getOrCreateOutbox().getOrCreateRoute("sink").entries)
                .singleElement()
                .extracting(OutboxEntry::repeatSource)
                .isEqualTo("MESSAGE device");
    }

    private boolean extendsDoubt(Mailbox mailbox, RequestId effectId) {
        long offset = mailbox.inbox.getNextOffset();
        assertThat(shard.append(1, offset + 1, 1)).isEmpty();
        shard.execute(
                1, effectId, new Operation.AttachGroups(List.of(ShardFixture.createGroup("group" + offset)), true));
        return mailbox.getOrCreateOutbox().isInDoubt(offset);
    }

    /** No send of a mixed commit shows that the repeat has already occurred. */
    @Test
    @ExpectedToFail(value = "N7", withExceptions = AssertionError.class)
    void repeatedSendIsMatchedAfterManyNewSendsOfMixedCommits() {
        Route route = shard.createMailbox(1).getOrCreateOutbox().getOrCreateRoute("sink");
        route.lostSendCount = 1;
        OutboxEntry send = new OutboxEntry(0, 0, "check", new Effect.Send("sink", new byte[1]), RepeatCounts.MIXED);
        IntStream.range(0, 2000).forEach(_ -> route.tryMatchLostSend(send));

        assertThat(route.tryMatchLostSend(send)).isTrue();
    }

    @Test
    void recoverySuspendsTheShardIfTheWallClockIsUnset() {
        shard.apply(new Command.RecordRecovery(CounterFloors.computeCoarseFloor(0)));

        assertThat(shard.state.recovery.isSuspended).isTrue();
    }
}
