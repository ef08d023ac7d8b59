package io.postrider.replication.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.codec.Slice;
import io.postrider.replication.api.ReplicationSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A follower compares its committed entries with the snapshot that would overwrite them. */
class SnapshotDivergenceTest {
    /** A leader that is restored with its memory keeps its term, and proposes other entries for the same indexes. */
    @Test
    void divergenceWithinOneTermIsDetected(@TempDir Path followerDirectory, @TempDir Path leaderDirectory)
            throws IOException {
        checkDivergence(followerDirectory, leaderDirectory, 1, 10);
    }

    /** The leader does not know that the follower has 4 common entries, and keeps no digest of the fifth. */
    @Test
    @ExpectedToFail(value = "K1", withExceptions = AssertionError.class)
    void divergenceOfOneEntryIsDetected(@TempDir Path followerDirectory, @TempDir Path leaderDirectory)
            throws IOException {
        checkDivergence(followerDirectory, leaderDirectory, 4, 100);
    }

    private static void checkDivergence(Path followerDirectory, Path leaderDirectory, int commonCount, int lastIndex)
            throws IOException {
        try (StoreFixture follower = new StoreFixture(followerDirectory, ReplicationSettings.TINY);
                StoreFixture leader = new StoreFixture(leaderDirectory, ReplicationSettings.TINY)) {
            ShardLog followerLog = createCommittedLog(follower, commonCount, 5, (byte) 1);
            ShardLog leaderLog = createCommittedLog(leader, commonCount, lastIndex, (byte) 2);
            assertThat(followerLog.listTermStarts(5)).hasSize(1).isEqualTo(leaderLog.listTermStarts(lastIndex));
            EntryIndex index = leaderLog.getIndex();
            assertThat(followerLog.getIndex().getDigest(5)).isNotEqualTo(index.getDigest(5));

            SnapshotInfo snapshot = new SnapshotInfo(
                    1,
                    1,
                    index.getPosition(lastIndex),
                    0,
                    ReplicationSettings.TINY.blockBytes(),
                    index.getDigest(lastIndex),
                    leaderLog.listTermStarts(lastIndex),
                    leaderLog.selectSamples(lastIndex));

            assertThat(followerLog.divergesFrom(snapshot)).isTrue();
        }
    }

    @Test
    void samplesOfTwoCompactedLogsShareAnIndexAfterEveryFork(@TempDir Path directory) throws IOException {
        try (StoreFixture fixture = new StoreFixture(directory, ReplicationSettings.TINY)) {
            EntryIndex index = createCommittedLog(fixture, 1, 100, (byte) 1).getIndex();
            for (long forkIndex = 1; forkIndex < 100; forkIndex++) {
                List<DigestSample> offered = DigestSamples.selectSamples(List.of(), index, forkIndex, 100);
                for (long commitIndex = forkIndex + 1; commitIndex <= 100; commitIndex++) {
                    long minIndex = forkIndex + 1;
                    assertThat(DigestSamples.selectSamples(List.of(), index, commitIndex, commitIndex))
                            .anyMatch(sample -> sample.index() >= minIndex && offered.contains(sample));
                }
            }
        }
    }

    /** All entries are of term 1, and those after the first {@code commonCount} contain {@code payloadByte}. */
    private static ShardLog createCommittedLog(StoreFixture fixture, int commonCount, int lastIndex, byte payloadByte) {
        ShardLog log = fixture.store.createLog(StoreFixture.MEMBERSHIP);
        log.appendEntry(new LogRecord(RecordType.TERM_START, log.getShardId(), 1, 1, Slice.of(new byte[] {7})));
        for (int index = 2; index <= lastIndex; index++) {
            StoreFixture.appendEntry(log, index, 1, new byte[] {index > commonCount ? payloadByte : 0});
        }
        fixture.runTasks();
        log.setCommitIndex(lastIndex);
        return log;
    }
}
