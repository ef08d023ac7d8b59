package io.postrider.core.state;

import static io.postrider.protocol.rpc.OperationResult.ClaimVerdict.ACCEPTED;
import static io.postrider.protocol.rpc.OperationResult.ClaimVerdict.DIFFERENT;
import static io.postrider.protocol.rpc.OperationResult.ClaimVerdict.UNVERIFIABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.shard.lifecycle.apply.Sweeper;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.rpc.OperationResult.Claimed;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SequenceClaimTest {
    private ShardFixture shard = new ShardFixture(10);
    private int generation = 1;

    SequenceClaimTest() {
        shard.createMailbox(1);
    }

    @Test
    void retryMayRegroupTheBodiesOfTheLatestRequest() {
        claimSequences(1, 11, 12, 13, 14);
        shard.append(1, 1, 3);
        assertThat(claimSequences(1, 11, 12)).isEqualTo(new Claimed(ACCEPTED, 3, 0));
        assertThat(claimSequences(3, 13, 99, 15).verdict()).isEqualTo(DIFFERENT);
        assertThat(claimSequences(3, 13, 14, 15).verdict()).isEqualTo(ACCEPTED);
        assertThat(claimSequences(1, 11, 12, 13, 14).verdict()).isEqualTo(ACCEPTED);
    }

    @Test
    void retryMayStartAndEndInsideTheLast32Requests() {
        for (int sequence = 1; sequence < 120; sequence += 3) {
            claimSequences(sequence, sequence, sequence + 1, sequence + 2);
            shard.append(1, sequence, 3);
        }
        assertThat(claimSequences(24, 24, 25).verdict()).isEqualTo(UNVERIFIABLE);
        assertThat(claimSequences(26, 26, 27, 28).verdict()).isEqualTo(ACCEPTED);
        assertThat(claimSequences(117, 99, 118, 119, 120, 121).verdict()).isEqualTo(DIFFERENT);
        assertThat(claimSequences(117, 117, 118, 119, 120, 121)).isEqualTo(new Claimed(ACCEPTED, 120, 0));
        assertThat(claimSequences(116, 116, 117, 118, 119, 120, 121).verdict()).isEqualTo(ACCEPTED);
    }

    @Test
    void retryMayStartUpTo1024BodiesBeforeTheLatestRequest() {
        claimSequences(1, IntStream.rangeClosed(1, 2000).toArray());
        shard.append(1, 1, 2000);
        claimSequences(2001, 2001);
        assertThat(claimSequences(976, 976, 977).verdict()).isEqualTo(UNVERIFIABLE);
        assertThat(claimSequences(977, 977).verdict()).isEqualTo(ACCEPTED);
    }

    @Test
    void entriesOfFormat3KeepOnlyTheHashesOfTheLatestRequest() {
        shard.formatVersion = 3;
        claimSequences(1, 1, 2, 3);
        shard.append(1, 1, 3);
        claimSequences(4, 4, 5, 6);
        assertThat(claimSequences(3, 3, 4).verdict()).isEqualTo(UNVERIFIABLE);
    }

    @Test
    void last32RequestsAreVerifiableAfterASnapshot() {
        for (int sequence = 1; sequence < 160; sequence += 2) {
            sweepMailbox(1);
            claimSequences(sequence, sequence, sequence + 1);
            shard.append(1, sequence, 2);
        }
        ShardFixture restored = new ShardFixture(10);
        SnapshotReader reader = new SnapshotReader(restored.state);
        ShardFixture.drainSnapshot(new SnapshotWriter(shard.state, ShardFixture.CHUNK_BYTES), reader::writeChunk);
        reader.finish();
        shard = restored;
        assertThat(claimSequences(97, 97, 98)).isEqualTo(new Claimed(ACCEPTED, 160, 0));
        assertThat(claimSequences(97, 97, 99).verdict()).isEqualTo(DIFFERENT);
        assertThat(claimSequences(95, 95, 96).verdict()).isEqualTo(UNVERIFIABLE);
    }

    @Test
    void last16384RequestsOfAMinuteAreVerifiableUntilTheChannelIsIdle() {
        for (int sequence = 1; sequence <= 16_400; sequence++) {
            sweepMailbox(sequence == 16_000 ? 1 : 0);
            claimSequences(sequence, sequence);
            shard.append(1, sequence, 1);
        }
        assertThat(claimSequences(16, 16).verdict()).isEqualTo(UNVERIFIABLE);
        sweepMailbox(16);
        assertThat(claimSequences(17, 17).verdict()).isEqualTo(ACCEPTED);
        sweepMailbox(1);
        assertThat(claimSequences(17, 17).verdict()).isEqualTo(UNVERIFIABLE);
        assertThat(claimSequences(16_369, 16_369).verdict()).isEqualTo(ACCEPTED);
    }

    @Test
    void nextInstanceMayReuseOnlyUnsavedSequences() {
        claimSequences(1, 11, 12, 13);
        shard.append(1, 1, 1);
        generation++;
        shard.execute(1, new Operation.OpenChannel(createSender()));
        assertThat(claimSequences(1, 99).verdict()).isEqualTo(DIFFERENT);
        assertThat(claimSequences(1, 11, 99).verdict()).isEqualTo(ACCEPTED);
    }

    @Test
    void openWithTheSameGenerationReleasesUnsavedSequencesOnlyAfterAConflict() {
        Operation open = new Operation.OpenChannel(createSender());
        claimSequences(1, 11, 12);
        shard.append(1, 1, 1);
        assertThat(shard.execute(1, open)).isEqualTo(new OperationResult.ChannelState(1, 1, 1));
        assertThat(claimSequences(2, 0).verdict()).isEqualTo(DIFFERENT);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(shard.execute(1, open)).isEqualTo(new OperationResult.ChannelState(2, 1, 1));
            assertThat(shard.execute(1, new Operation.ClaimSequences(createSender(), 2, 2, new byte[Integer.BYTES])))
                    .isEqualTo(new Claimed(ACCEPTED, 1, 0));
        }
    }

    @Test
    void unclaimedSequencesPassOnlyInAChannelOfAnEarlierFormat() {
        shard.append(1, 1, 3);
        assertThat(claimSequences(3, 13, 14).verdict()).isEqualTo(UNVERIFIABLE);
        generation++;
        shard.execute(1, new Operation.OpenChannel(createSender(), null, null, null));
        assertThat(claimSequences(1, 11, 12)).isEqualTo(new Claimed(ACCEPTED, 3, 3));
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(claimSequences(3, 13, 14)).isEqualTo(new Claimed(ACCEPTED, 3, 3));
        }
    }

    private void sweepMailbox(int minuteCount) {
        for (int minute = 0; minute < minuteCount; minute++) {
            shard.apply(new Command.Sweep(Sweeper.getBucket(1)));
        }
    }

    private SenderIdentity createSender() {
        return new SenderIdentity(SenderIdentity.Kind.NAMED, "device", generation, "");
    }

    private Claimed claimSequences(long firstSequence, int... hashes) {
        ByteWriter writer = new ByteWriter();
        Arrays.stream(hashes).forEach(writer::writeInt);
        OperationResult result = shard.execute(
                1, new Operation.ClaimSequences(createSender(), generation, firstSequence, writer.toByteArray()));
        return (Claimed) result;
    }
}
