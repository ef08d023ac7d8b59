package io.postrider.agent.follow;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FileFollowerTest extends FollowerFixture {
    @ParameterizedTest
    @ValueSource(
            strings = {"a\n 5 °C\n", "a\r\n 5 °C\r\n", "\uFEFFa\r\n\r\n \r\n 5 °C\r\n", "a\r 5 °C\r", "\0\0\0a\n 5 °C\n"
            })
    void eachFormGivesTheSameLinesEvenByteByByte(String text) throws Exception {
        for (byte value : text.getBytes(StandardCharsets.UTF_8)) {
            Files.write(file, new byte[] {value}, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            follower.pollFile();
        }
        expectLines("a", " 5 °C");
    }

    @Test
    void otherEncodingsAreNamed() throws Exception {
        Files.writeString(file, "a\n", StandardCharsets.UTF_16);
        expectLines();
        assertThat(subject.output.toString()).contains("UTF-16");
        Files.writeString(file, "5°\n", StandardCharsets.ISO_8859_1);
        expectLines((Object) new byte[] {'5', (byte) 0xB0});
        assertThat(subject.output.toString()).contains("not UTF-8");
    }

    @Test
    void renamedFileIsReadUntilItsWriterLeavesIt() throws Exception {
        appendText(file, "a\npar");
        expectLines("a");
        Path renamed = Files.move(file, directory.resolve("old.txt"));
        appendText(file, "");
        expectLines("a");
        appendText(renamed, "tial\nunterminated");
        appendText(file, "a\n");
        expectLines("a", "partial", "unterminated", "a");
    }

    @Test
    void partialLineIsReportedAndSentWhole() throws Exception {
        appendText(file, "par");
        expectLines();
        assertThat(readLog()).contains("no line ending");
        appendText(file, "tial\n");
        expectLines("partial");
    }

    @Test
    void truncatedFileStartsAgainEvenIfItHasGrown() throws Exception {
        appendText(file, "a\n");
        expectLines("a");
        Files.writeString(file, "b\nc\n");
        expectLines("a", "b", "c");
        assertThat(subject.output.toString()).contains("was truncated or replaced");
    }

    @Test
    void copyThatLacksTheLastLinesIsNotSentAgain() throws Exception {
        appendText(file, "a\n");
        Thread.sleep(20);
        Files.copy(file, directory.resolve("console.log.1"));
        appendText(file, "b\n");
        expectLines("a", "b");
        Files.writeString(file, "c\n");
        expectLines("a", "b", "c");
    }

    @Test
    void logOfAnotherDeviceIsNoRotatedFile() throws Exception {
        appendText(directory.resolve("console-2.log"), "other\n");
        appendText(file, "a\n");
        expectLines("a");
    }

    @ParameterizedTest
    @CsvSource({
        "console2.log, false",
        "console-2.log, false",
        "console-left.log, false",
        "console2.log.1, false",
        "console.log.old, true",
        "console-20270110.log, true"
    })
    void logOfAnotherDeviceWithTheSameStartIsNoCopy(String name, boolean isCopy) throws Exception {
        appendText(file, "boot\n");
        expectLines("boot");
        appendText(directory.resolve(name), "boot\nrest\n");
        Files.writeString(file, "a\n");
        expectLines(isCopy ? new Object[] {"boot", "rest", "a"} : new Object[] {"boot", "a"});
    }

    @Test
    void noiseThatLooksLikeAByteOrderMarkStopsNothing() throws Exception {
        Files.write(file, new byte[] {(byte) 0xFF, (byte) 0xFE, '\n', 'a', '\n'});
        expectLines(new byte[] {(byte) 0xFF, (byte) 0xFE}, "a");
    }

    @Test
    void utf16FileStopsNoLaterFile() throws Exception {
        Files.writeString(file, "a\n", StandardCharsets.UTF_16);
        expectLines();
        rotateByRenaming();
        appendText(file, "b\n");
        expectLines("b");
        assertThat(readLog()).contains("console.log.1 is not sent, because it is UTF-16");
    }

    @Test
    void overlongLineIsSplitBetweenCharacters() throws Exception {
        String line = "€".repeat(MAX_LINE_BYTES / 2);
        appendText(file, line + "\n");
        pollFor(1000);
        assertThat(lines.stream().map(String.class::cast).collect(Collectors.joining()))
                .isEqualTo(line);
    }

    @ParameterizedTest
    @CsvSource({"1, true", "2, true", "3, true", "4, false", "5, false", "6, false"})
    void randomRotationsRestartsAndRefusalsLoseAndRepeatNothing(long seed, boolean copies) throws Exception {
        SplittableRandom random = new SplittableRandom(seed);
        List<Object> expected = new ArrayList<>();
        int rotationCount = 0;
        appendText(file, "");
        for (int step = 0; step < 300; step++) {
            switch (random.nextInt(8)) {
                case 0 -> {
                    for (int number = rotationCount++; number > 0; number--) {
                        Files.move(
                                directory.resolve("console.log." + number),
                                directory.resolve("console.log." + (number + 1)));
                    }
                    if (copies) {
                        Files.copy(file, directory.resolve("console.log.1"));
                    } else {
                        Files.move(file, directory.resolve("console.log.1"), StandardCopyOption.ATOMIC_MOVE);
                    }
                    Files.writeString(file, "");
                }
                case 1 -> {
                    stopFollower();
                    startFollower();
                }
                case 2, 3 -> {
                    sinkCapacity = lines.size() + random.nextInt(200);
                    follower.pollFile();
                }
                default -> {
                    for (int count = random.nextInt(30); count > 0; count--) {
                        expected.add("line " + expected.size());
                        appendText(file, expected.getLast() + "\n");
                    }
                }
            }
        }
        expected.add("end");
        appendText(file, "end\n");
        sinkCapacity = Integer.MAX_VALUE;
        expectLines(expected.toArray());
    }
}
