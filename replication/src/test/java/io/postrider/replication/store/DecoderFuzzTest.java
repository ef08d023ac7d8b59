package io.postrider.replication.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.postrider.protocol.cluster.StateDigest;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.log.HeapUsage;
import io.postrider.replication.api.ReplicationSettings;
import io.postrider.replication.disk.FileDisk;
import io.postrider.replication.wire.Envelope;
import io.postrider.replication.wire.Message;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays its seeds, or fuzzes one method if {@code JAZZER_FUZZ=1} is set. */
class DecoderFuzzTest {
    private static final Codec<LogRecord> RECORD_CODEC = Codec.of(LogRecord.class);
    private static final SegmentHeader HEADER = new SegmentHeader(1, 0, 1, 1);

    @TempDir
    static Path directory;

    static byte[] readSampleSegment() throws IOException {
        try (InputStream input = DecoderFuzzTest.class.getResourceAsStream("/format-1/segment-0")) {
            return input.readAllBytes();
        }
    }

    static Stream<byte[]> createFrameSeeds() {
        LogPosition position = new LogPosition(2, 5);
        List<LogRecord> entries = List.of(new LogRecord(RecordType.DATA, 7, 6, 2, Slice.of(new byte[3])));
        return Stream.of(
                        new Envelope(
                                7,
                                0,
                                Incarnations.EMPTY.withNumber(1, 5),
                                new Message.Append(2, 1, position, 4, 3, 0, false, 0, 0, 1),
                                entries),
                        new Envelope(
                                7,
                                0,
                                Incarnations.EMPTY.withNumber(1, 5),
                                new Message.AppendResponse(
                                        2,
                                        1,
                                        true,
                                        6,
                                        new Message.Health(
                                                1, false, false, 0, "machine", "site", 4096L, HeapUsage.UNLIMITED)),
                                List.of()),
                        new Envelope(
                                7,
                                0,
                                Incarnations.EMPTY.withNumber(1, 5),
                                new Message.VoteRequest(2, 1, true, position),
                                List.of()),
                        new Envelope(
                                7,
                                0,
                                Incarnations.EMPTY.withNumber(1, 5),
                                new Message.SnapshotOffer(
                                        new SnapshotInfo(1, 1, position, 9, 32, 1), StoreFixture.MEMBERSHIP),
                                List.of()))
                .map(envelope -> encodeFrame(List.of(envelope)));
    }

    static Stream<byte[]> createSegmentSeeds() throws IOException {
        ShardState state = new ShardState(
                2,
                1,
                1,
                0,
                false,
                StoreFixture.MEMBERSHIP,
                new SnapshotInfo(1, 1, new LogPosition(1, 1), 9, 32, 1),
                List.of(),
                false,
                null,
                List.of(new StateDigest(1, 2, 3, 0, true)));
        ByteWriter records = new ByteWriter();
        RECORD_CODEC.write(records, new LogRecord(RecordType.SHARD_STATE, 7, 1, 1, ShardState.CODEC.encode(state)));
        RECORD_CODEC.write(records, new LogRecord(RecordType.DATA, 7, 2, 2, Slice.of(new byte[3])));
        return Stream.of(readSampleSegment(), records.toByteArray());
    }

    @MethodSource("createFrameSeeds")
    @FuzzTest(maxDuration = "60s")
    void frameIsMalformedOrSurvivesRoundTrip(byte[] input) {
        byte[] encoded;
        try {
            encoded = encodeFrame(Envelope.decodeFrame(Slice.of(input)));
        } catch (MalformedDataException _) {
            return;
        }
        assertThat(encodeFrame(Envelope.decodeFrame(Slice.of(encoded)))).isEqualTo(encoded);
    }

    /** The input is used once as a file, and once as records that get valid checksums. */
    @MethodSource("createSegmentSeeds")
    @FuzzTest(maxDuration = "60s")
    void segmentIsRefusedOrReadable(byte[] input) throws IOException {
        checkSegment(List.of(Slice.of(input)));
        List<Slice> parts = new ArrayList<>();
        HEADER.toRecord().encode(0, parts);
        long position = HEADER.toRecord().getByteCount();
        ByteReader reader = new ByteReader(input);
        try {
            while (reader.hasRemaining()) {
                LogRecord record = RECORD_CODEC.read(reader);
                record.encode(position, parts);
                position += record.getByteCount();
            }
        } catch (MalformedDataException _) {
            parts.add(reader.readRemaining());
        }
        checkSegment(parts);
    }

    private static void checkSegment(List<Slice> parts) throws IOException {
        FileDisk disk = new FileDisk(directory);
        for (String name : disk.listFiles()) {
            disk.deleteFile(name);
        }
        Files.write(directory.resolve("segment-0"), joinParts(parts));
        try (StoreFixture fixture = new StoreFixture(directory, ReplicationSettings.TINY)) {
            for (ShardLog log : fixture.store.listLogs()) {
                assertThat(fixture.loadPayloads(log)).doesNotContainNull();
            }
        } catch (IOException exception) {
            assertThat(exception.getMessage()).containsAnyOf("malformed", "format version");
        }
    }

    private static byte[] encodeFrame(List<Envelope> envelopes) {
        List<Slice> parts = new ArrayList<>();
        envelopes.forEach(envelope -> envelope.encode(parts));
        return joinParts(parts);
    }

    private static byte[] joinParts(List<Slice> parts) {
        ByteWriter writer = new ByteWriter();
        parts.forEach(part -> writer.writeRaw(part.array(), part.offset(), part.length()));
        return writer.toByteArray();
    }
}
