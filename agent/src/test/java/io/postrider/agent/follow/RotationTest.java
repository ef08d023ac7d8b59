package io.postrider.agent.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RotationTest extends FollowerFixture {
    @ParameterizedTest
    @CsvSource({"console-run1.log, false", "other.txt, false", "console.log.old, true", "console.log.bak, true"})
    void fileThatIsRenamedBeforeItsFirstLineIsSent(String name, boolean isStopped) throws Exception {
        appendText(file, "");
        expectLines();
        runUnobserved(isStopped, () -> {
            appendText(file, "a\n");
            Files.move(file, getPath(name));
            appendText(file, "b\n");
        });
        expectLines("a", "b");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateLineOfASecondWriterArrivesOnce(boolean isStopped) throws Exception {
        appendText(file, "a\n");
        expectLines("a");
        Path renamed = rotateByRenaming();
        appendText(file, "b\n");
        pollFor(60_000);
        runUnobserved(isStopped, () -> appendText(renamed, "late\n"));
        expectLines("a", "b", "late");
        rotateByRenaming();
        appendText(file, "c\n");
        expectLines("a", "b", "late", "c");
    }

    @ParameterizedTest
    @ValueSource(strings = {"old\n", "d\nol"})
    void writerThatNeverReopensDelaysNoOtherForGood(String text) throws Exception {
        appendText(file, text.startsWith("d") ? "ol" : "");
        pollFor(1000);
        Path renamed = rotateByRenaming();
        for (int count = 0; count < 100; count++) {
            appendText(renamed, text);
            appendText(file, "new\n");
            nowNs += 100_000_000;
            follower.pollFile();
        }
        assertThat(lines).hasSize(200).containsOnly("old", "new");
    }

    @ParameterizedTest
    @CsvSource({"out.ch1, out.ch2", "10.0.0.1, 10.0.0.2", "rig-1.log, rig-2.log", "rig, rig-2", "rig1, rig10"})
    void otherDeviceWithTheSameFormOfNameIsNeverSent(String name, String otherName) throws Exception {
        runDuringStop(() -> {
            followedPath = getPath(name);
        });
        for (int number = 1; number <= 2; number++) {
            appendText(followedPath, "boot\n");
            pollFor(1000);
            for (Path log : List.of(getPath(otherName), followedPath)) {
                appendText(log, log.equals(followedPath) ? "own\n" : "boot\nother\n");
                Files.copy(log, Path.of(log + "." + number));
                Files.writeString(log, "");
            }
            appendText(getPath(otherName), "other\n");
            pollFor(1000);
        }
        expectLines("boot", "own", "boot", "own");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void linkLeadsToTheRotatedFilesOfItsTarget(boolean isStopped) throws Exception {
        runDuringStop(() -> followedPath = Files.createSymbolicLink(root.resolve("device.log"), file));
        appendText(file, "a\n");
        expectLines("a");
        runUnobserved(isStopped, () -> {
            for (String text : List.of("b\n", "c\n")) {
                appendText(file, text);
                rotateByRenaming();
            }
            appendText(file, "d\n");
        });
        expectLines("a", "b", "c", "d");
    }

    @Test
    void linkMovesThroughDatedFilesAndBack() throws Exception {
        runDuringStop(() -> {
            followedPath = root.resolve("current");
            appendText(getPath("2027-01-09.txt"), "before the first start\n");
            appendThroughLink("2027-01-10.txt", "a\n");
        });
        expectLines("a");
        runDuringStop(() -> {
            appendThroughLink("2027-01-11.txt", "b\n");
            appendThroughLink("2027-01-12.txt", "c\n");
        });
        expectLines("a", "b", "c");
        appendThroughLink("2027-01-10.txt", "d\n");
        expectLines("a", "b", "c", "d");
    }

    @Test
    void followedLogWithARotatedNameIsNeverSent() throws Exception {
        runDuringStop(() -> otherPaths.add(getPath("console.log.2")));
        appendText(file, "boot\n");
        expectLines("boot");
        appendText(getPath("console.log.2"), "boot\nother\n");
        appendText(getPath("console.log.2.1"), "boot\nother\n");
        Files.writeString(file, "a\n");
        expectLines("boot", "a");
    }

    @ParameterizedTest
    @CsvSource({"3, 0, false", "3, 0, true", "200, 200, false"})
    void fileThatHasLostItsEndContinuesThere(int lostCount, int maxRepeatCount, boolean keepsSize) throws Exception {
        List<String> written =
                IntStream.range(0, 2000).mapToObj("line %04d"::formatted).toList();
        Files.write(file, written);
        expectLines(written.toArray());
        runDuringStop(() -> {
            try (RandomAccessFile log = new RandomAccessFile(file.toFile(), "rw")) {
                long size = log.length();
                log.setLength(size - 10L * lostCount);
                log.setLength(keepsSize ? size : log.length());
            }
            appendText(file, "booted\n");
        });
        pollFor(1000);
        assertThat(lines).hasSizeBetween(2001, 2001 + maxRepeatCount).endsWith("booted");
        assertThat(readLog()).contains("has lost its end");
    }

    @Test
    void newRunWithTheSameBannerIsSentWhole() throws Exception {
        appendText(file, "boot\nPASS\n");
        expectLines("boot", "PASS");
        runDuringStop(() -> Files.writeString(file, "boot\nFAIL\n"));
        expectLines("boot", "PASS", "boot", "FAIL");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyOfARemovedFileIsNotSentAgain(boolean isStopped) throws Exception {
        appendText(file, "a\n");
        expectLines("a");
        runUnobserved(isStopped, () -> {
            appendText(file, "b\n");
            Files.copy(file, shiftFiles());
            Files.delete(file);
            appendText(file, "c\n");
        });
        expectLines("a", "b", "c");
        pollFor(60_000);
        runDuringStop(() -> {});
        expectLines("a", "b", "c");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void equalLinesHideNoCopy(boolean isStopped) throws Exception {
        appendText(file, "OK\n");
        expectLines("OK");
        runUnobserved(isStopped, () -> {
            appendText(file, "FAIL\n");
            rotateByCopying();
            appendText(file, "OK\nOK\n");
        });
        expectLines("OK", "FAIL", "OK", "OK");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void equalRunsAreAllSentAndReported(boolean copies) throws Exception {
        appendText(file, "PASS\n");
        expectLines("PASS");
        runDuringStop(() -> {
            for (int count = 0; count < 2; count++) {
                if (copies) {
                    rotateByCopying();
                } else {
                    rotateByRenaming();
                }
                appendText(file, "PASS\n");
            }
            appendText(file, "last\n");
        });
        expectLines("PASS", "PASS", "PASS", "last");
        assertThat(readLog()).contains("both are sent");
    }

    @Test
    void backupOfTheLiveFileIsNotSent() throws Exception {
        appendText(file, "a\n");
        expectLines("a");
        Files.copy(file, shiftFiles());
        appendText(file, "b\n");
        expectLines("a", "b");
        runDuringStop(this::rotateByRenaming);
        appendText(file, "c\n");
        expectLines("a", "b", "c");
    }

    @Test
    void filesThatAreCompressedWhileTheSpoolIsFullArrive() throws Exception {
        sinkCapacity = 0;
        for (int number = 1; number <= 3; number++) {
            appendText(file, number + "\n");
            pollFor(1000);
            compressFile(Files.move(file, getPath("console.log-" + number)));
        }
        pollFor(60_000);
        sinkCapacity = Integer.MAX_VALUE;
        expectLines("1", "2", "3");
        assertThat(readLog()).doesNotContain("not sent");
    }

    @Test
    void fileThatIsCompressedUnseenIsReported() throws Exception {
        appendText(file, "a\n");
        expectLines("a");
        compressFile(Files.move(file, getPath("console.log.2")));
        appendText(file, "b\n");
        compressFile(Files.move(file, getPath("console.log.1")));
        appendText(file, "c\n");
        expectLines("a", "c");
        assertThat(readLog()).containsOnlyOnce("was compressed before the agent had seen it");
    }

    @Test
    void clockThatIsSetBackHidesNoFile() throws Exception {
        appendText(file, "a\n");
        expectLines("a");
        runDuringStop(() -> {
            for (int number = 1; number <= 2; number++) {
                rotateByRenaming();
                appendText(file, number + "\n");
                Files.setLastModifiedTime(file, FileTime.fromMillis(10_000L - 1000L * number));
            }
            rotateByRenaming();
        });
        expectLines("a", "1", "2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lineContinuesAcrossATruncation(boolean leavesHole) throws Exception {
        appendText(file, "a\ncelsius=9");
        expectLines("a");
        rotateByCopying();
        expectLines("a");
        runDuringStop(() -> {
            compressFile(getPath("console.log.1"));
            appendText(file, "\0".repeat(leavesHole ? 11 : 0) + "1.5\n");
        });
        expectLines("a", "celsius=91.5");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacementThatContinuesTheFileRepeatsNothing(boolean isStopped) throws Exception {
        appendText(file, "a\n");
        expectLines("a");
        runUnobserved(
                isStopped,
                () -> Files.move(
                        Files.writeString(getPath(".console.log.x1"), "a\nb\n"), file, StandardCopyOption.ATOMIC_MOVE));
        expectLines("a", "b");
    }

    @Test
    void restoredDirectoryRepeatsNothing() throws Exception {
        appendText(file, "a\n");
        rotateByRenaming();
        appendText(file, "b\n");
        expectLines("a", "b");
        runDuringStop(() -> Files.move(directory, root.resolve("unmounted")));
        expectLines("a", "b");
        runDuringStop(() -> {
            Files.createDirectory(directory);
            for (String name : List.of("console.log", "console.log.1")) {
                Files.copy(root.resolve("unmounted").resolve(name), getPath(name));
            }
            appendText(file, "c\n");
        });
        expectLines("a", "b", "c");
    }

    @Test
    void deletedFileIsClosedAndReported() throws Exception {
        assumeTrue(Files.exists(Path.of("/proc/self/fd")), "/proc is not available");
        appendText(file, "a\nb");
        expectLines("a");
        Files.delete(file);
        pollFor(1000);
        assertThat(listOpenFiles()).contains(file + " (deleted)");
        pollFor(40_000);
        assertThat(listOpenFiles()).doesNotContain(file + " (deleted)");
        expectLines("a", "b");
        assertThat(readLog()).contains("closed the former " + file);
    }

    @Test
    void filesAreFoundWhileTheyAreRenamed() throws Exception {
        List<Object> expected = new ArrayList<>(
                IntStream.range(0, 100).mapToObj(number -> "line " + number).toList());
        FutureTask<Boolean> writer = new FutureTask<>(() -> {
            for (Object line : expected) {
                appendText(file, line + "\n");
                rotateByRenaming();
            }
            return true;
        });
        Thread.ofPlatform().start(writer);
        while (!writer.isDone()) {
            follower.pollFile();
        }
        assertThat(writer.get()).isTrue();
        expectLines(expected.toArray());
    }

    private void appendThroughLink(String name, String text) throws IOException {
        Files.deleteIfExists(followedPath);
        appendText(Files.createSymbolicLink(followedPath, getPath(name)), text);
    }

    private static void compressFile(Path path) throws IOException {
        Files.write(Path.of(path + ".gz"), new byte[] {0x1F, (byte) 0x8B});
        Files.delete(path);
    }

    private static List<String> listOpenFiles() {
        List<String> targets = new ArrayList<>();
        for (File descriptor : new File("/proc/self/fd").listFiles()) {
            try {
                targets.add(Files.readSymbolicLink(descriptor.toPath()).toString());
            } catch (IOException _) {
                // It was that of the listing.
            }
        }
        return targets;
    }
}
