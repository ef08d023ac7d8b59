package io.postrider.replication.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.codec.Slice;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileDiskTest {
    @TempDir
    Path directory;

    @Test
    void syncsTheParentOfEachNewDirectory() throws IOException {
        Path recordingFile = directory.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            FileDisk.createDirectories(directory.resolve("cluster/node"));
            FileDisk.createDirectories(directory.resolve("cluster/node"));
            recording.dump(recordingFile);
        }

        assertThat(RecordingFile.readAllEvents(recordingFile))
                .map(event -> Path.of(event.getString("path")))
                .containsExactly(directory, directory.resolve("cluster"));
    }

    /** The texts of ENOSPC, and of EDQUOT on Linux and macOS. A quota leaves the volume's free space unchanged. */
    @ParameterizedTest
    @ValueSource(strings = {"No space left on device", "Disk quota exceeded", "Disc quota exceeded"})
    void reportsAnExhaustedVolumeOrQuotaAsAFullDisk(String reason) throws IOException {
        for (IOException failure : List.of(new IOException(reason), new FileSystemException("segment", null, reason))) {
            assertThat(classifyFailure(failure)).isInstanceOf(DiskFullException.class);
        }
    }

    @Test
    void leavesOtherWriteFailuresFatal() throws IOException {
        IOException failure = new IOException("Input/output error");

        assertThat(classifyFailure(failure)).isSameAs(failure);
    }

    @Test
    void readsUnalignedRangesWithoutTheCache() throws IOException {
        byte[] content = new byte[(3 << 20) + 100];
        new SplittableRandom(1).nextBytes(content);
        try (FileDisk disk = new FileDisk(directory);
                DiskFile file = disk.openFile("segment")) {
            file.write(0, List.of(Slice.of(content)));
            for (int position : new int[] {0, 4095, content.length - 5000, content.length}) {
                for (int length : new int[] {1, 5000, 2 << 20, content.length}) {
                    byte[] expected =
                            Arrays.copyOfRange(content, position, Math.min(content.length, position + length));
                    assertThat(Arrays.mismatch(file.readUncached(position, length), expected))
                            .as("%d bytes at %d", length, position)
                            .isEqualTo(-1);
                }
            }
        }
    }

    private IOException classifyFailure(IOException failure) throws IOException {
        try (LocalFile file = new LocalFile(directory.resolve("segment"), Files.getFileStore(directory), true)) {
            return file.classifyFailure(failure);
        }
    }

    @Test
    void noticesThatTheDirectoryIsACopy(@TempDir Path original, @TempDir Path copy) throws IOException {
        try (FileDisk originalDisk = new FileDisk(original);
                FileDisk copiedDisk = new FileDisk(copy)) {
            assertThat(originalDisk.readCopyTimeMs(1, true)).isZero();
            for (String name : originalDisk.listFiles()) {
                Files.copy(original.resolve(name), copy.resolve(name), StandardCopyOption.COPY_ATTRIBUTES);
            }

            assertThat(originalDisk.readCopyTimeMs(2, true)).isZero();
            assertThat(copiedDisk.readCopyTimeMs(3, true)).isEqualTo(3);
            assertThat(copiedDisk.readCopyTimeMs(4, true)).isEqualTo(3);
        }
    }

    @Test
    void noticesARestoreThatKeepsTheInode() throws IOException {
        try (FileDisk disk = new FileDisk(directory)) {
            disk.readCopyTimeMs(1, false);
            byte[] snapshot = Files.readAllBytes(directory.resolve("origin"));
            assertThat(disk.readCopyTimeMs(2, true)).isZero();

            Files.write(directory.resolve("origin"), snapshot);

            assertThat(disk.readCopyTimeMs(3, true)).isEqualTo(3);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tellsABackupOfAnEarlierReleaseFromAnEmptiedDirectory(boolean hasData) throws IOException {
        try (FileDisk disk = new FileDisk(directory)) {
            assertThat(disk.readCopyTimeMs(1, true)).as("the upgrade").isZero();

            disk.deleteFile("origin");

            assertThat(disk.readCopyTimeMs(2, hasData)).isEqualTo(hasData ? 2 : 0);
        }
    }

    @Test
    void noticesACopyInPlaceAndChangesTheModificationTimeForRsync() throws IOException {
        Path origin = directory.resolve("origin");
        try (FileDisk disk = new FileDisk(directory)) {
            disk.readCopyTimeMs(1, false);
            FileTime backupTime =
                    FileTime.from(Files.getLastModifiedTime(origin).toInstant().minusSeconds(3600));

            Files.setLastModifiedTime(origin, backupTime);

            assertThat(disk.readCopyTimeMs(2, true)).isEqualTo(2);
            assertThat(Files.getLastModifiedTime(origin)).isGreaterThan(backupTime);
            assertThat(disk.readCopyTimeMs(3, true)).isEqualTo(2);
        }
    }
}
