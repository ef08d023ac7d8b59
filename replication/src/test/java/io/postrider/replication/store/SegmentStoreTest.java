package io.postrider.replication.store;

import static io.postrider.replication.store.StoreFixture.MEMBERSHIP;
import static io.postrider.replication.store.StoreFixture.appendEntry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.protocol.codec.Slice;
import io.postrider.replication.api.ReplicationSettings;
import io.postrider.replication.disk.DiskFile;
import io.postrider.replication.disk.FileDisk;
import io.postrider.replication.disk.MetadataFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The store and metadata files on the real file system. */
class SegmentStoreTest {
    @TempDir
    Path directory;

    @Test
    void diskCountsAsSaturatedOnlyWhileBatchesStayLarge() throws IOException {
        try (StoreFixture fixture = new StoreFixture(directory, ReplicationSettings.DEFAULT)) {
            ShardLog log = fixture.store.createLog(MEMBERSHIP);
            List<Boolean> states = new ArrayList<>();
            for (int index = 1; index <= 50; index++) {
                appendEntry(log, index, 1, new byte[index <= 25 ? 5 << 20 : 100]);
                fixture.runTasks();
                states.add(fixture.store.isDiskSaturated());
            }

            assertThat(states).startsWith(false, false).contains(true).endsWith(false);
        }
    }

    @Test
    void cacheRetainsNoPartOfAProposalThatExceedsItsBudget() throws IOException {
        int partBytes = 1 << 20;
        int partCount = 8;
        try (StoreFixture fixture = new StoreFixture(directory, ReplicationSettings.DEFAULT.limitCache(4 << 20))) {
            ShardLog log = fixture.store.createLog(MEMBERSHIP);
            byte[] proposal = new byte[partCount * partBytes];
            for (int index = 1; index <= partCount; index++) {
                log.appendEntry(new LogRecord(
                        index < partCount ? RecordType.FRAGMENT : RecordType.DATA,
                        log.getShardId(),
                        index,
                        1,
                        new Slice(proposal, (index - 1) * partBytes, partBytes)));
            }
            appendEntry(log, partCount + 1, 1, new byte[partBytes]);
            fixture.runTasks();

            log.evictEntries(0, partCount + 1, partCount + 1);

            assertThat(log.getCache().getEntries(partCount, partCount, partBytes))
                    .isEmpty();
            assertThat(log.getCache().getEntries(partCount + 1, partCount + 1, partBytes))
                    .hasSize(1);
        }
    }

    @Test
    void entriesAndStateSurviveReopeningAndTruncation() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        List<byte[]> expected = new ArrayList<>();
        for (int term = 1; term <= 4; term++) {
            try (StoreFixture fixture = openStore()) {
                ShardLog log = term == 1 ? fixture.store.createLog(MEMBERSHIP) : fixture.store.findLog(7);
                assertThat(log.getTerm()).isEqualTo(term - 1);
                assertThat(Arrays.deepEquals(fixture.loadPayloads(log).toArray(), expected.toArray()))
                        .isTrue();
                log.setTermAndVote(term, 1);
                expected.subList(expected.size() / 2, expected.size()).clear();
                for (int bitCount = 0; bitCount <= 22; bitCount++) {
                    expected.add(new byte[random.nextInt(1 << bitCount)]);
                    random.nextBytes(expected.getLast());
                    appendEntry(log, expected.size(), term, expected.getLast());
                    if (random.nextBoolean()) {
                        fixture.runTasks();
                    }
                }
            }
        }
    }

    @Test
    void entryIsDurableOnlyAfterItsBatch() throws IOException {
        try (StoreFixture fixture = openStore()) {
            ShardLog log = fixture.store.createLog(MEMBERSHIP);
            appendEntry(log, 1, 1, new byte[10]);
            assertThat(log.getDurableIndex()).isZero();
            fixture.runTasks();
            assertThat(log.getDurableIndex()).isEqualTo(1);
            appendEntry(log, 1, 2, new byte[10]);
            assertThat(log.getDurableIndex()).isZero();
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void onlyMatchingWatermarkSkipsRecovery() throws IOException {
        try (StoreFixture fixture = openStore()) {
            fixture.store.createLog(MEMBERSHIP).finishRecovery();
        }
        try (StoreFixture fixture = openStore()) {
            assertThat(fixture.store.findLog(7).isRecovering()).isFalse();
            fixture.runTasks();
            fixture.disk.writeWatermark(new byte[16]);
        }
        try (StoreFixture fixture = openStore()) {
            assertThat(fixture.store.findLog(7).isRecovering()).isTrue();
        }
    }

    @Test
    void segmentOfFormatVersionOneOpens() throws IOException {
        Files.write(directory.resolve("segment-0"), DecoderFuzzTest.readSampleSegment());
        try (StoreFixture fixture = openStore()) {
            ShardLog log = fixture.store.findLog(7);
            assertThat(log.getCommittedMembership()).isEqualTo(MEMBERSHIP);
            assertThat(log.getVotedFor()).isEqualTo(1);
            assertThat(log.getIndex().getLastPosition()).isEqualTo(new LogPosition(3, 2));
            assertThat(fixture.loadPayloads(log)).containsExactly(new byte[] {1, 2, 3}, new byte[] {5});
        }
    }

    @Test
    void unknownFormatVersionIsRefusedByName() throws IOException {
        List<Slice> parts = new ArrayList<>();
        new LogRecord(RecordType.SEGMENT_HEADER, 0, 0, 0, Slice.of(new byte[] {6, 0, 0, 0})).encode(0, parts);
        try (DiskFile file = new FileDisk(directory).openFile("segment-0")) {
            file.write(0, parts);
        }
        assertThatThrownBy(this::openStore).hasMessageContaining("segment-0 has format version 6");
    }

    @Test
    void metadataFileIsReplacedAndVerified() throws IOException {
        MetadataFile file = new MetadataFile(new FileDisk(directory), "state");
        assertThat(file.read()).isNull();
        file.write(Slice.of(new byte[4088]));
        file.write(Slice.of(new byte[] {1, 2}));
        assertThat(file.read().copyBytes()).containsExactly(1, 2);
        Files.write(directory.resolve("state"), new byte[] {1, 0, 0, 0, 1, 0, 0, 0, 9});
        assertThatThrownBy(file::read).hasMessageContaining("state is damaged");
    }

    private StoreFixture openStore() throws IOException {
        return new StoreFixture(directory, ReplicationSettings.DEFAULT);
    }
}
