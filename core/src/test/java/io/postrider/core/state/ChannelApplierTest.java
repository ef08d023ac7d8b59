package io.postrider.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.lifecycle.apply.Sweeper;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DataResponse.Reason;
import io.postrider.protocol.rpc.DataResponse.RunRefusal;
import io.postrider.protocol.rpc.MessageRun;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ChannelApplierTest {
    private final ShardFixture shard = new ShardFixture(10);
    private final Mailbox mailbox = shard.createMailbox(1);

    @ParameterizedTest
    @CsvSource({"OUTBOX, operator", "UNNAMED, operator", "NAMED, operator", "UNNAMED, gateway", "NAMED, gateway"})
    void deviceCannotUseTheChannelOfAnotherOwner(SenderIdentity.Kind kind, String owner) {
        int channelId = ((OperationResult.ChannelState) openChannel(kind, 1, owner)).channelId();
        assertThat(appendMessage(channelId, "device")).containsExactly(Reason.UNKNOWN_CHANNEL);
        assertThat(openChannel(kind, 1, "device")).hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHORIZED);
        shard.execute(1, new Operation.CloseChannel(channelId, "device"));
        assertThat(appendMessage(channelId, owner)).isEmpty();
        assertThat(mailbox.inbox.getNextOffset()).isOne();
    }

    @Test
    void senderNamePassesToAnIssuedTokenButNotFromIt() {
        List<String> owners =
                List.of("operator", "device", "gateway", "gateway", "device", "other", "operator", "device");
        assertThat(IntStream.range(0, owners.size())
                        .mapToObj(index -> openAfterAbandonment(index + 1, owners.get(index), index)
                                instanceof OperationResult.ChannelState))
                .containsExactly(true, true, true, true, false, false, true, true);
    }

    /** Negative values stand for provisional generations. */
    @ParameterizedTest
    @CsvSource({
        "5 -1 5 4 6, true true false false true",
        "-2 -1 -2 -1, true true false true",
        "-1 5 -1 -2 6 -2 -1, true true false true true false false",
        "5 -1 -2 5, true true true false"
    })
    void mailboxOrdersProvisionalGenerationsByTheirFirstOpen(String generations, String expected) {
        assertThat(Arrays.stream(generations.split(" "))
                        .map(Long::parseLong)
                        .map(value -> value > 0 ? value : SenderIdentity.MIN_PROVISIONAL_GENERATION - value)
                        .map(generation -> openChannel(SenderIdentity.Kind.NAMED, generation, "device"))
                        .map(result -> String.valueOf(result instanceof OperationResult.ChannelState)))
                .containsExactly(expected.split(" "));
    }

    @Test
    void provisionalOperatorDoesNotInheritAForgedGeneration() {
        openChannel(SenderIdentity.Kind.NAMED, 1L << 62, "device");
        openChannel(SenderIdentity.Kind.NAMED, SenderIdentity.MIN_PROVISIONAL_GENERATION, "operator");

        assertThat(openChannel(SenderIdentity.Kind.NAMED, 1, "operator"))
                .isInstanceOf(OperationResult.ChannelState.class);
    }

    /** SENDER_FENCED would end the channels of the owner's sender to all other mailboxes too. */
    @ParameterizedTest
    @CsvSource({"device, operator", "gateway, operator", "device, gateway", "other, gateway"})
    void generationOfADeviceFencesNoOtherOwner(String device, String owner) {
        for (int generation = 1; generation <= 3; generation++) {
            shard.execute(1, new Operation.OpenChannel(createSender(generation, generation, device)));
            OperationResult result = openAfterForgery(createSender(generation, 2, owner), generation);
            if (device.equals("other")) {
                assertThat(result).hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHORIZED);
            } else {
                int channelId = ((OperationResult.ChannelState) result).channelId();
                assertThat(shard.execute(1, new Operation.OpenChannel(createSender(generation, 9, device))))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHORIZED);
                assertThat(appendMessage(channelId, device)).containsExactly(Reason.UNKNOWN_CHANNEL);
                assertThat(appendMessage(channelId, owner)).isEmpty();
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"true, 4", "false, 0"})
    void expiredChannelKeepsItsNumberingExceptInLogsOfFormat1(boolean keepsNumbering, long expectedSequence) {
        shard.append(1, 1, 4);
        for (int minute = 0; minute < 2 * Limits.DEFAULT.idleChannelMinutes(); minute++) {
            shard.apply(new Command.Sweep(Sweeper.getBucket(1), keepsNumbering, null, 0));
        }
        ShardFixture restored = new ShardFixture(10);
        SnapshotReader reader = new SnapshotReader(restored.state);
        ShardFixture.drainSnapshot(new SnapshotWriter(shard.state, ShardFixture.CHUNK_BYTES), reader::writeChunk);
        reader.finish();
        for (ShardFixture replica : List.of(shard, restored)) {
            assertThat(replica.append(1, 5, 1)).extracting(RunRefusal::reason).containsExactly(Reason.UNKNOWN_CHANNEL);
            assertThat(replica.execute(
                            1,
                            new Operation.OpenChannel(new SenderIdentity(SenderIdentity.Kind.NAMED, "device", 2, ""))))
                    .isEqualTo(new OperationResult.ChannelState(2, 2, expectedSequence));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void expiredChannelStillFencesOlderInstances(boolean hasMessage) {
        int channelId =
                ((OperationResult.ChannelState) openChannel(SenderIdentity.Kind.NAMED, 3, "device")).channelId();
        if (hasMessage) {
            assertThat(appendMessage(channelId, "device")).isEmpty();
        }
        for (int minute = 0; minute < 2 * Limits.DEFAULT.idleChannelMinutes(); minute++) {
            shard.apply(new Command.Sweep(Sweeper.getBucket(1)));
        }

        assertThat(openChannel(SenderIdentity.Kind.NAMED, 2, "device"))
                .hasFieldOrPropertyWithValue("code", ErrorCode.SENDER_FENCED);
        assertThat(openChannel(SenderIdentity.Kind.NAMED, 1, "operator"))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHORIZED);
        assertThat(openAfterForgery(new SenderIdentity(SenderIdentity.Kind.NAMED, "rig", 1, "", "operator"), 3))
                .isInstanceOf(OperationResult.ChannelState.class);
    }

    @Test
    void higherRankTakesANameWhateverItsGenerationInLogsBeforeFormat3() {
        shard.execute(1, new Operation.OpenChannel(createSender(1, 2, "device")));
        assertThat(shard.execute(1, new Operation.OpenChannel(createSender(1, 1, "operator"), null, null, null)))
                .isInstanceOf(OperationResult.ChannelState.class);
    }

    /** After a refusal the sender would assume an expiry, and take the name back. */
    @Test
    void displacedOperatorMayReadTheNewerGeneration() {
        SenderIdentity operator = createSender(1, 1, "operator");
        assertThat(Ownership.checkInstance(createSender(1, 2, "device"), operator))
                .isNull();
        assertThat(Ownership.checkInstance(createSender(1, 2, "gateway"), operator))
                .isNotNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 9})
    void operatorTakesANameFromTheSharedTokenWithoutLockingItOut(int deviceGeneration) {
        openChannel(SenderIdentity.Kind.NAMED, deviceGeneration, "device");
        int channelId = ((OperationResult.ChannelState) openAfterForgery(
                        new SenderIdentity(SenderIdentity.Kind.NAMED, "rig", 2, "", "operator"), deviceGeneration))
                .channelId();
        for (int generation = 1; generation <= 2; generation++) {
            assertThat(openChannel(SenderIdentity.Kind.NAMED, generation, "device"))
                    .hasFieldOrPropertyWithValue(
                            "code", generation == 1 ? ErrorCode.SENDER_FENCED : ErrorCode.UNAUTHORIZED);
        }
        assertThat(appendMessage(channelId, "device")).containsExactly(Reason.UNKNOWN_CHANNEL);
        assertThat(appendMessage(channelId, "")).isEmpty();
        assertThat(openChannel(SenderIdentity.Kind.NAMED, 10, "device"))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHORIZED);
        assertThat(openAfterAbandonment(10, "device", 2))
                .isEqualTo(new OperationResult.ChannelState(channelId + 1, 10, 1));
    }

    @Test
    void issuedTokenGetsASenderNameOfTheOperatorOnlyAfterItIsClosed() {
        int channelId =
                ((OperationResult.ChannelState) openChannel(SenderIdentity.Kind.NAMED, 1, "operator")).channelId();
        assertThat(openChannel(SenderIdentity.Kind.NAMED, 2, "gateway"))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHORIZED);
        assertThat(appendMessage(channelId, "")).isEmpty();

        shard.execute(1, new Operation.CloseChannel(channelId, "operator"));

        assertThat(openChannel(SenderIdentity.Kind.NAMED, 2, "gateway"))
                .isEqualTo(new OperationResult.ChannelState(channelId + 1, 2, 1));
    }

    @Test
    void channelIdThatARecoveryLostIsNotGivenToAnotherSender() {
        int lostChannelId = mailbox.lastChannelId + 1;
        shard.apply(new Command.RecordRecovery(1));
        openChannel(SenderIdentity.Kind.NAMED, 1, "device");
        assertThat(appendMessage(lostChannelId, "device")).containsExactly(Reason.UNKNOWN_CHANNEL);
    }

    @Test
    void restartsDoNotExhaustChannelIds() {
        Command restart =
                new Command.TakeOwnership(Objects.requireNonNull(shard.state.owner), Limits.DEFAULT, true, true);
        for (int count = 0; count < 1000; count++) {
            shard.apply(restart);
            assertThat(mailbox.lastChannelId).isNotNegative();
        }
        mailbox.lastChannelId = 0;

        assertThat(openChannel(SenderIdentity.Kind.NAMED, 1, "device")).hasFieldOrPropertyWithValue("channelId", 2);
    }

    private OperationResult openChannel(SenderIdentity.Kind kind, long generation, String owner) {
        return shard.execute(1, new Operation.OpenChannel(new SenderIdentity(kind, "rig", generation, "", owner)));
    }

    private OperationResult openAfterForgery(SenderIdentity sender, long forgedGeneration) {
        return shard.execute(1, new Operation.OpenChannel(sender, null, null, List.of(forgedGeneration)));
    }

    private OperationResult openAfterAbandonment(int generation, String owner, long abandonedGeneration) {
        return openAfterForgery(
                new SenderIdentity(SenderIdentity.Kind.NAMED, "rig", generation, "", owner), abandonedGeneration);
    }

    private static SenderIdentity createSender(int nameIndex, int generation, String owner) {
        return new SenderIdentity(SenderIdentity.Kind.NAMED, "rig-" + nameIndex, generation, "", owner);
    }

    private List<Reason> appendMessage(int channelId, String device) {
        byte[] run = new byte[MessageRun.HEADER_BYTES + Integer.BYTES];
        MessageRun.putHeader(run, 0, 1, 1, channelId, 1);
        return ((DataResponse.Appended) shard.apply(new Command.AppendRuns(Slice.of(run), device)))
                .refusals().stream().map(RunRefusal::reason).toList();
    }
}
