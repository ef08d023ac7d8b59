package io.postrider.agent.follow;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Covers files whose name or fingerprint resembles that of another generation or another device's log. */
class SimilarFilesTest extends FollowerFixture {
    @ParameterizedTest
    @CsvSource({
        "console-%s-%d.log, true",
        "console-%s-%d.log, false",
        "console-%s-100%d.log, false",
        "console-%1$s-1%1$s-%2$d.log, false",
        "%s.%d, true"
    })
    void datedTargetOfAnotherDeviceIsNeverSent(String format, boolean isFollowed) throws Exception {
        Path otherLink = getPath("console2.log");
        runDuringStop(() -> otherPaths.addAll(isFollowed ? List.of(otherLink) : List.of()));
        for (String date : List.of("20270110", "20270111", "20270112")) {
            appendThroughLink(file, format.formatted(date, 1), date + "\n");
            pollFor(1000);
            appendThroughLink(otherLink, format.formatted(date, 2), "other\n");
            pollFor(1000);
        }
        expectLines("20270110", "20270111", "20270112");
        assertThat(readLog().contains("another device's log")).isEqualTo(!isFollowed);
    }

    @Test
    void linkMovesThroughTimestampedTargetsDuringAStop() throws Exception {
        appendThroughLink(file, "run-20270110-103000-1.log", "a\n");
        expectLines("a");
        runDuringStop(() -> {
            appendThroughLink(file, "run-20270110-114500-1.log", "b\n");
            appendText(getPath("run-20270110-114501-2.log"), "other\n");
            appendThroughLink(file, "run-20270111-090000-1.log", "c\n");
        });
        expectLines("a", "b", "c");
    }

    @ParameterizedTest
    @CsvSource({"false, 1000", "true, 1000", "false, 0"})
    void replacementThatDiffersOnlyInItsMiddleIsSentWhole(boolean isStopped, int capacity) throws Exception {
        List<String> firstRun =
                IntStream.range(0, 400).mapToObj("test %03d: PASS"::formatted).toList();
        List<String> secondRun = new ArrayList<>(firstRun);
        secondRun.set(200, "test 200: FAIL");
        secondRun.add("end");
        sinkCapacity = capacity;
        Files.write(file, firstRun);
        pollFor(1000);
        runUnobserved(
                isStopped,
                () -> Files.move(Files.write(root.resolve("next"), secondRun), file, StandardCopyOption.ATOMIC_MOVE));
        pollFor(1000);
        sinkCapacity = Integer.MAX_VALUE;
        List<String> expected = new ArrayList<>(firstRun);
        expected.addAll(secondRun);
        expectLines(expected.toArray());
    }

    @Test
    void middleThatIsRewrittenDuringAStopIsSent() throws Exception {
        checkRewrittenMiddle(true);
    }

    @Test
    @ExpectedToFail(value = "N483", withExceptions = AssertionError.class)
    void middleThatIsRewrittenBetweenPollsIsSent() throws Exception {
        checkRewrittenMiddle(false);
    }

    private void checkRewrittenMiddle(boolean isStopped) throws Exception {
        List<String> expected = new ArrayList<>(
                IntStream.range(0, 400).mapToObj("test %03d: PASS"::formatted).toList());
        Files.write(file, expected);
        expectLines(expected.toArray());
        runUnobserved(
                isStopped,
                () -> Files.writeString(file, Files.readString(file).replace("200: PASS", "200: FAIL") + "end\n"));
        expected.addAll(Files.readAllLines(file));
        expectLines(expected.toArray());
    }

    @Test
    void unverifiableCopyAfterAVerifiedOneIsReported() throws Exception {
        appendText(file, "a\n");
        expectLines("a");
        runDuringStop(() -> {
            copyAndTruncate("console.log-Mon");
            appendText(file, "b\n");
            copyAndTruncate("console.log-Tue");
            appendText(file, "c\n");
        });
        pollFor(10_000);
        assertThat(readLog()).containsOnlyOnce("console.log-Tue is not sent");
    }

    @Test
    void copyOfATemporaryFileSuppliesItsRest() throws Exception {
        appendText(file, "a\n");
        expectLines("a");
        sinkCapacity = 1;
        appendText(file, "b\n");
        Path temporary = Files.move(file, getPath("console.log.tmp"));
        appendText(file, "");
        pollFor(1000);
        Files.copy(temporary, getPath("console.1.log"));
        pollFor(2000);
        runDuringStop(() -> Files.delete(temporary));
        sinkCapacity = Integer.MAX_VALUE;
        appendText(file, "c\n");
        expectLines("a", "b", "c");
    }

    @Test
    void unsentLinesContinueInACopyWithAnInnerIndex() throws Exception {
        sinkCapacity = 0;
        appendText(file, "a\n");
        pollFor(1000);
        copyAndTruncate("console.1.log");
        appendText(file, "b\n");
        pollFor(1000);
        sinkCapacity = Integer.MAX_VALUE;
        expectLines("a", "b");
    }

    @Test
    void shiftedFileIdentifiesACopyWithAnInnerIndex() throws Exception {
        runDuringStop(() -> {
            key = "new follower";
            appendText(getPath("console.1.log"), "before the first start\n");
            appendText(file, "");
        });
        runDuringStop(() -> {
            Files.move(getPath("console.1.log"), getPath("console.2.log"));
            appendText(file, "a\n");
            copyAndTruncate("console.1.log");
            appendText(file, "b\n");
        });
        expectLines("a", "b");
    }

    @Test
    @ExpectedToFail(value = "N484", withExceptions = AssertionError.class)
    void firstCopyWithAnInnerIndexIsSent() throws Exception {
        copyUnseenLines("console.1.log");
        expectLines("a", "b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"console.1.log", "console.log.bak"})
    void unverifiableCopyIsReportedOnce(String name) throws Exception {
        copyUnseenLines(name);
        expectLines("b");
        assertThat(readLog()).containsOnlyOnce(name + " is not sent");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "-30-10-2026 -31-10-2026 -01-11-2026 -02-11-2026",
                ".30.12.2026 .31.12.2026 .01.01.2027 .02.01.2027",
                "-12-30-2026-1030 -12-31-2026-1030 -01-01-2027-1030 -01-02-2027-1030",
                "-31 -01 -02 -03"
            })
    void modificationTimesOrderOtherFormsOfDates(String suffixes) throws Exception {
        appendText(file, "0\n");
        expectLines("0");
        runDuringStop(() -> {
            int index = 0;
            for (String suffix : suffixes.split(" ", -1)) {
                Files.setLastModifiedTime(file, FileTime.fromMillis(1000L * ++index));
                Files.move(file, getPath("console.log" + suffix));
                appendText(file, index + "\n");
            }
        });
        expectLines("0", "1", "2", "3", "4");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void decompressedFileIsNotSentAgain(boolean isStopped) throws Exception {
        appendText(file, "a\nb\n");
        expectLines("a", "b");
        Path rotated = rotateByRenaming();
        appendText(file, "c\n");
        expectLines("a", "b", "c");
        FileTime time = Files.getLastModifiedTime(rotated);
        Path compressed = Files.setLastModifiedTime(Files.writeString(getPath("console.log.1.gz"), "gzip"), time);
        Files.delete(rotated);
        pollFor(60_000);
        runUnobserved(isStopped, () -> appendText(rotated, "a\n"));
        pollFor(2000);
        appendText(rotated, "b\n");
        Files.setLastModifiedTime(rotated, time);
        Files.delete(compressed);
        appendText(file, "d\n");
        expectLines("a", "b", "c", "d");
    }

    @Test
    void fileThatReturnsToTheDirectoryIsReported() throws Exception {
        appendText(file, "a\n");
        Path rotated = rotateByRenaming();
        appendText(file, "b\n");
        expectLines("a", "b");
        Path moved = Files.move(rotated, root.resolve("moved"));
        pollFor(60_000);
        Files.move(moved, rotated);
        pollFor(10_000);
        assertThat(readLog()).containsOnlyOnce("console.log.1 has appeared after later lines were sent");
    }

    @Test
    void mirroredRotationsKeepTheOrder() throws Exception {
        transferFile("console.log", "a\n", 1);
        expectLines("a");
        transferFile("console.log", "c\n", 3);
        transferFile("console.log.1", "a\nb\n", 2);
        pollFor(60_000);
        transferFile("console.log", "e\n", 5);
        transferFile("console.log.1", "c\nd\n", 4);
        transferFile("console.log.2", "a\nb\n", 2);
        expectLines("a", "b", "c", "d", "e");
    }

    @Test
    void lateCopyOfAReplacedFileRepeatsNothing() throws Exception {
        transferFile("console.log", "a\n", 1);
        expectLines("a");
        transferFile("console.log", "c\n", 3);
        expectLines("a", "c");
        transferFile("console.log.1", "a\nb\n", 2);
        pollFor(10_000);
        assertThat(lines).containsExactlyInAnyOrder("a", "b", "c");
        assertThat(readLog()).contains("out of order");
    }

    @Test
    void abandonedTransferDelaysNoRotationForGood() throws Exception {
        appendText(getPath(".console.log.1.aB3xYz"), "partial");
        appendText(file, "a\n");
        rotateByRenaming();
        appendText(file, "b\n");
        pollFor(10_000);
        expectLines("a", "b");
    }

    private void copyUnseenLines(String name) throws Exception {
        appendText(file, "");
        expectLines();
        runDuringStop(() -> {
            appendText(file, "a\n");
            copyAndTruncate(name);
            appendText(file, "b\n");
        });
    }

    private void copyAndTruncate(String name) throws IOException {
        Files.copy(file, getPath(name));
        Files.writeString(file, "");
    }

    /** Writes a hidden file while the follower polls, and renames it, as rsync does. */
    private void transferFile(String name, String text, long modifiedAtSeconds) throws IOException {
        Path temporary = Files.writeString(getPath("." + name + ".aB3xYz"), text);
        pollFor(2000);
        Files.setLastModifiedTime(temporary, FileTime.fromMillis(1000 * modifiedAtSeconds));
        Files.move(temporary, getPath(name), StandardCopyOption.ATOMIC_MOVE);
    }

    private void appendThroughLink(Path link, String name, String text) throws IOException {
        Files.deleteIfExists(link);
        appendText(Files.createSymbolicLink(link, getPath(name)), text);
    }
}
