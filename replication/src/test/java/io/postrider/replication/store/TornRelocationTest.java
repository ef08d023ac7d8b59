package io.postrider.replication.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.codec.Slice;
import io.postrider.replication.api.ReplicationSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A power loss keeps the copy of the first of five relocated entries. The last two were first written to the same segment. */
class TornRelocationTest {
    private static final int SHARD_ID = StoreFixture.MEMBERSHIP.shardId();
    private static final int ENTRY_COUNT = 5;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void entriesSurviveTheReleaseOfSegments(int snapshotIndex) throws IOException {
        writeTornRelocation();
        try (StoreFixture fixture = openStore()) {
            if (snapshotIndex > 0) {
                ShardLog log = fixture.store.findLog(SHARD_ID);
                log.setCommitIndex(snapshotIndex);
                log.setSnapshot(new SnapshotInfo(1, 1, new LogPosition(1, snapshotIndex), 0, 32, 0));
                log.retainEntriesAfter(Long.MAX_VALUE);
            }
            fixture.store.releaseSegments();
            fixture.runTasks();
            startSegment(fixture);
        }
        try (StoreFixture fixture = openStore()) {
            assertThat(fixture.loadPayloads(fixture.store.findLog(SHARD_ID)))
                    .doesNotContainNull()
                    .hasSizeGreaterThanOrEqualTo(ENTRY_COUNT - snapshotIndex)
                    .last()
                    .isEqualTo(new byte[] {ENTRY_COUNT});
        }
    }

    private void writeTornRelocation() throws IOException {
        try (StoreFixture fixture = openStore()) {
            ShardLog log = fixture.store.createLog(StoreFixture.MEMBERSHIP);
            for (int index = 1; index <= ENTRY_COUNT; index++) {
                if (index == 4) {
                    startSegment(fixture);
                }
                StoreFixture.appendEntry(log, index, 1, new byte[] {(byte) index});
            }
            fixture.runTasks();
            log.relocateEntries(log.getCache().getEntries(1, ENTRY_COUNT, 1 << 20));
            fixture.runTasks();
            StoredEntry second = log.getIndex().getEntry(2);
            second.segment.file().open().write(second.position, List.of(Slice.of(new byte[LogRecord.HEADER_BYTES])));
        }
    }

    private StoreFixture openStore() throws IOException {
        return new StoreFixture(directory, ReplicationSettings.TINY);
    }

    private static void startSegment(StoreFixture fixture) {
        fixture.store.reserveSpace(ReplicationSettings.TINY.maxSegmentBytes());
    }
}
