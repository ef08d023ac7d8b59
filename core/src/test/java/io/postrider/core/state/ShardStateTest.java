package io.postrider.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.MailboxPart;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.HandlerError;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.DataResponse.Presence;
import io.postrider.protocol.rpc.DataResponse.Reason;
import io.postrider.protocol.rpc.DataResponse.RunRefusal;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ShardStateTest {
    private final ShardFixture shard = new ShardFixture(10);

    @Test
    void acceptsOverlappingRunsOnceAndRefusesGaps() {
        Mailbox mailbox = shard.createMailbox(1);
        assertThat(shard.append(1, 1, 3)).isEmpty();
        assertThat(shard.append(1, 2, 4)).containsExactly(new RunRefusal(0, Reason.REPEATED, 3, null));
        assertThat(shard.append(1, 7, 1)).containsExactly(new RunRefusal(0, Reason.SEQUENCE_GAP, 5, null));
        assertThat(mailbox.inbox.getNextOffset()).isEqualTo(5);
    }

    @Test
    void fencesEarlierGenerationAndContinuesItsNumbering() {
        shard.createMailbox(1);
        shard.append(1, 1, 3);
        assertThat(shard.execute(
                        1, new Operation.OpenChannel(new SenderIdentity(SenderIdentity.Kind.NAMED, "device", 2, ""))))
                .isEqualTo(new OperationResult.ChannelState(2, 2, 3));
        assertThat(shard.append(1, 4, 1)).extracting(RunRefusal::reason).containsExactly(Reason.UNKNOWN_CHANNEL);
    }

    @Test
    void appliesRepeatedCommitOnce() {
        Mailbox mailbox = shard.createMailbox(1, ShardFixture.createGroup("check"));
        shard.append(1, 1, 2);
        shard.commit(mailbox.groups[0], 0, 0);
        shard.commit(mailbox.groups[0], 1, 1, new Effect.Send("alerts", new byte[1]));
        shard.commit(mailbox.groups[0], 1, 2, new Effect.Send("alerts", new byte[1]));
        assertThat(mailbox.groups[0].cursor).isEqualTo(1);
        assertThat(mailbox.outbox.getEntryCount()).isEqualTo(1);
    }

    @Test
    void ignoresLateDuplicateOfAttach() {
        Mailbox mailbox = shard.createMailbox(1);
        Operation attach = new Operation.AttachGroups(List.of(ShardFixture.createGroup("check")));
        shard.execute(1, new RequestId(7, 1), attach);
        shard.execute(1, new RequestId(7, 2), new Operation.DetachGroup("check", true, true));
        shard.execute(1, new RequestId(7, 1), attach);
        assertThat(mailbox.groups).isEmpty();
    }

    @Test
    void ignoresAbortAndInstallAfterDeparture() {
        shard.createMailbox(1);
        shard.execute(1, new Operation.Move(11, List.of()));
        shard.apply(new Command.Depart(1, 0, 5, null));
        shard.apply(new Command.AbortMove(1, 0, new Failure(ErrorCode.MOVE_ABORTED, "")));
        assertThat(shard.createMailbox(1)).isNull();
        assertThat(shard.append(1, 1, 1))
                .containsExactly(new RunRefusal(0, Reason.NOT_HERE, 0, new MailboxLocation(1, 11, 2)));
    }

    @Test
    void reportsPresenceOfDepartedAndAdjacentMailboxIds() {
        shard.createMailbox(2);
        shard.createMailbox(4);
        shard.execute(2, new Operation.Move(11, List.of()));
        shard.apply(new Command.Depart(2, 0, 5, null));

        assertThat(LongStream.rangeClosed(1, 4).mapToObj(shard.state::getPresence))
                .containsExactly(Presence.ABSENT, Presence.TRANSIENT, Presence.ABSENT, Presence.SERVED);
    }

    @Test
    void retriedDeleteReportsThatItHasBegunAfterASuspension() {
        Mailbox mailbox = shard.createMailbox(1, ShardFixture.createGroup("check"));
        Operation delete = new Operation.Delete(false, true);
        shard.execute(1, delete);
        mailbox.groups[0].error = new HandlerError(0, "handler failed", "");

        assertThat(((Failure) shard.execute(1, delete)).pending()).isTrue();
    }

    @Test
    void selfDeletionWaitsForASubscriberButIsRefusedForRetainedMessages() {
        Mailbox mailbox = shard.createMailbox(1);
        shard.append(1, 1, 1);
        Operation delete = new Operation.Delete(false, false);
        assertThat(((Failure) shard.execute(1, delete)).code()).isEqualTo(ErrorCode.UNREAD_MESSAGES);
        assertThat(mailbox.deleting).isFalse();
        shard.execute(1, new Operation.OpenSubscription("reader", false));
        shard.execute(1, delete);
        assertThat(shard.state.findMailbox(1).deleting).isTrue();
        shard.execute(1, new Operation.DeleteSubscription("reader"));
        assertThat(shard.state.findMailbox(1)).isNull();
    }

    @Test
    void snapshotExcludesChangesAfterItsStart() {
        for (int mailboxId = 1; mailboxId <= 20; mailboxId++) {
            shard.commit(
                    shard.createMailbox(mailboxId, ShardFixture.createGroup("check")).groups[0],
                    0,
                    0,
                    new Effect.Log("attached"),
                    new Effect.SetTimer("tick", 5, true));
            shard.append(mailboxId, 1, 50);
        }
        byte[] expected = shard.encodeSnapshot();
        ShardFixture restored = new ShardFixture(10);
        SnapshotReader reader = new SnapshotReader(restored.state);
        SnapshotWriter writer = new SnapshotWriter(shard.state, ShardFixture.CHUNK_BYTES);
        for (int mailboxId = 20; mailboxId >= 1; mailboxId--) {
            shard.commit(shard.state.findMailbox(mailboxId).groups[0], 1, 50, new Effect.Send("alerts", new byte[3]));
            shard.append(mailboxId, 51, 5);
            reader.writeChunk(writer.readChunk());
        }
        ShardFixture.drainSnapshot(writer, reader::writeChunk);
        reader.finish();
        assertThat(restored.encodeSnapshot()).isEqualTo(expected).isNotEqualTo(shard.encodeSnapshot());
    }

    @Test
    void compactsPagesThatOneSlowMailboxHolds() {
        Mailbox slow = shard.createMailbox(1);
        Group fast = shard.createMailbox(2, ShardFixture.createGroup("check")).groups[0];
        shard.commit(fast, 0, 0);
        for (int round = 0; round < 100; round++) {
            shard.append(1, round + 1L, 1);
            shard.append(2, round * 25L + 1, 25);
            shard.commit(fast, fast.version, (round + 1) * 25L);
        }
        byte[] expected =
                MailboxPart.Events.readEvents(slow.inbox, 0, 1 << 20).records().copyBytes();
        assertThat(shard.pageCount).isGreaterThan(90);
        for (int bucket = 0; bucket < 3; bucket++) {
            shard.apply(new Command.Sweep(bucket));
        }
        assertThat(shard.pageCount).isLessThan(8);
        assertThat(MailboxPart.Events.readEvents(slow.inbox, 0, 1 << 20)
                        .records()
                        .copyBytes())
                .isEqualTo(expected);
    }
}
