package io.postrider.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SubscriptionApplierTest {
    private final ShardFixture shard = new ShardFixture(10);
    private final Mailbox mailbox = shard.createMailbox(1);

    @Test
    void firstGroupAlsoGetsTheMessagesThatAReaderAcknowledged() {
        shard.append(1, 1, 3);
        openSubscription("device");
        shard.execute(1, new Operation.Acknowledge("reader", 0, "device"));
        for (int count = 0; count < 2; count++) {
            shard.execute(1, new Operation.OpenSubscription("second", false, "device", ""));
        }
        shard.execute(1, new Operation.Acknowledge("second", -1, "device"));
        assertThat(attachGroup()).isZero();
        assertThat(mailbox.inbox.getEventCount()).isEqualTo(3);
    }

    @Test
    void onlyTheNamedDeviceReadsAnOperatorsSubscription() {
        shard.append(1, 1, 3);
        openSubscription("operator");
        assertThat(List.of(
                        openSubscription("display"),
                        shard.execute(1, new Operation.Acknowledge("reader", 2, "display")),
                        shard.execute(1, new Operation.OpenSubscription("reader", false, "display", "display"))))
                .extracting("code")
                .containsOnly(ErrorCode.UNAUTHORIZED);

        shard.execute(1, new Operation.OpenSubscription("reader", false, "operator", "display"));
        openSubscription("operator");
        shard.execute(1, new Operation.Acknowledge("reader", 2, "other"));
        shard.execute(1, new Operation.Acknowledge("reader", 0, "display"));

        assertThat(openSubscription("display")).hasFieldOrPropertyWithValue("nextOffset", 1L);
    }

    @Test
    void deletingASubscriptionKeepsTheMessagesFromBeforeIt() {
        shard.append(1, 1, 3);
        openSubscription("device");
        shard.execute(1, new Operation.DeleteSubscription("reader", "device"));
        assertThat(attachGroup()).isZero();
        assertThat(mailbox.inbox.getEventCount()).isEqualTo(3);
    }

    @Test
    void deletingASubscriptionReleasesItsOwnBacklog() {
        openSubscription("device");
        shard.append(1, 1, 3);
        shard.execute(1, new Operation.DeleteSubscription("reader", "operator"));
        assertThat(mailbox.getStartOffset()).isEqualTo(3);
        shard.apply(new Command.DiscardKeptMessages(1));
        assertThat(mailbox.inbox.getEventCount()).isZero();
    }

    @Test
    void logOfFormat1ReplaysWithItsOwnRetentionRule() {
        shard.append(1, 1, 3);
        openSubscription("");
        assertThat(attachGroup()).isEqualTo(3);
    }

    @Test
    void subscriptionOfFormat1KeepsItsReaderAndBelongsToItsNextOpener() {
        shard.append(1, 1, 3);
        openSubscription("");
        shard.execute(1, new Operation.Acknowledge("reader", 0, "device"));
        openSubscription("operator");
        assertThat(openSubscription("device")).isInstanceOf(OperationResult.Messages.class);
        assertThat(shard.execute(1, new Operation.DeleteSubscription("reader", "device")))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHORIZED);
        assertThat(attachGroup()).isOne();
    }

    @Test
    void lostOffsetsMapToTheFirstEventAfterEachRecovery() {
        shard.append(1, 1, 2);
        shard.apply(new Command.RecordRecovery(1));
        shard.append(1, 3, 2);
        long lostOffset = mailbox.readerOffsets.toReaderOffset(9);
        shard.apply(new Command.RecordRecovery(2));
        assertThat(LongStream.of(1, 9, lostOffset).map(mailbox.readerOffsets::toInboxOffset))
                .containsExactly(1L, 2L, 4L);
        assertThat(LongStream.range(1, 6)
                        .map(mailbox.readerOffsets::toReaderOffset)
                        .map(mailbox.readerOffsets::toInboxOffset))
                .containsExactly(1L, 2L, 3L, 4L, 5L);
    }

    private OperationResult openSubscription(String owner) {
        return shard.execute(1, new Operation.OpenSubscription("reader", false, owner, ""));
    }

    /** Returns the offset at which the group starts. */
    private long attachGroup() {
        shard.execute(1, new Operation.AttachGroups(List.of(ShardFixture.createGroup("check"))));
        return mailbox.groups[0].cursor;
    }
}
