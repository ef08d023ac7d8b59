package io.postrider.agent.follow;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the sent lines with the unique lines that were written. The follower may poll, stop, be killed or find the spool full
 * between any two steps of a rotation. {@code -DrotationSeedCount} extends it.
 */
class RandomRotationTest extends FollowerFixture {
    private static final int STEP_COUNT = 150;

    /** No character repeats, so the rest of a cut line does not start like its previous piece. */
    private static final String PADDING = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ";

    private final List<Object> expected = new ArrayList<>();
    private final List<String> trace = new ArrayList<>();

    /** For each remaining rotated file, the number of lines that had been started before its rotation. */
    private final List<Integer> rotatedLineCounts = new ArrayList<>();

    private SplittableRandom random;
    private Naming naming;
    private boolean stepsClock;
    private boolean isRunning = true;
    private int syncedLineCount;
    private int rotationCount;

    /** The rest of the line in which a buffering writer has stopped. */
    private String unwritten = "";

    private enum Naming {
        NEWEST_FIRST,
        OLDEST_FIRST,
        DATE_SUFFIX,
        DATE_BEFORE_EXTENSION
    }

    private enum Rotation {
        RENAME,
        COPY_AND_TRUNCATE,
        RENAME_AND_COPY,
        COPY_AND_REMOVE,
        REPLACE
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("rotationSeedCount", 100));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void eachLineArrivesOnceAndInOrder(long seed) throws Exception {
        random = new SplittableRandom(seed);
        naming = Naming.values()[random.nextInt(Naming.values().length)];
        stepsClock = random.nextBoolean();
        Rotation usual = Rotation.values()[random.nextInt(Rotation.values().length)];
        boolean mixesRotations = random.nextBoolean();
        // A truncation cuts a line, and the follower can tell that only if no other kind of rotation hides it.
        boolean cutsLines = !mixesRotations && usual == Rotation.COPY_AND_TRUNCATE;
        if (random.nextBoolean()) {
            runDuringStop(() -> followedPath = Files.createSymbolicLink(root.resolve("device.log"), file));
        }
        subject.syncChanges();
        appendText(file, "");
        for (int step = 0; step < STEP_COUNT; step++) {
            if (random.nextInt(6) == 0) {
                if (!cutsLines) {
                    writeText(unwritten);
                    unwritten = "";
                }
                rotateFile(mixesRotations ? Rotation.values()[random.nextInt(Rotation.values().length)] : usual);
            } else if (random.nextInt(10) == 0) {
                deleteOldestFile();
            } else {
                writeLines();
            }
            runFollower(true);
        }
        writeText(unwritten);
        if (!isRunning) {
            startFollower();
        }
        sinkCapacity = Integer.MAX_VALUE;
        pollFor(10_000);
        int index = 0;
        while (index < Math.min(lines.size(), expected.size())
                && lines.get(index).equals(expected.get(index))) {
            index++;
        }
        assertThat(lines.subList(index, Math.min(lines.size(), index + 3)))
                .as("seed %d, %s, at index %d: %s%n%s", seed, naming, index, trace, readLog())
                .isEqualTo(expected.subList(index, Math.min(expected.size(), index + 3)));
    }

    private void writeLines() throws IOException {
        StringBuilder text = new StringBuilder(unwritten);
        for (int count = random.nextInt(random.nextBoolean() ? 3 : 40); count > 0; count--) {
            expected.add(expected.size() + " " + PADDING.substring(random.nextInt(PADDING.length())));
            text.append(expected.getLast()).append(random.nextBoolean() ? "\n" : "\r\n");
        }
        int length = random.nextBoolean() ? text.length() : Math.max(0, text.length() - random.nextInt(20));
        unwritten = text.substring(length);
        writeText(text.substring(0, length));
        appendText(getPath(random.nextBoolean() ? "console2.log.1" : "console-left.log"), "another device\n");
    }

    /** Frees an inode for the next file, once the lines of the oldest one are durable. */
    private void deleteOldestFile() throws IOException {
        if (rotatedLineCounts.isEmpty() || rotatedLineCounts.getFirst() > syncedLineCount) {
            return;
        }
        trace.add("delete");
        Files.delete(
                naming == Naming.NEWEST_FIRST
                        ? getPath("console.log." + rotatedLineCounts.size())
                        : getRotatedPath(rotationCount - rotatedLineCounts.size()));
        rotatedLineCounts.removeFirst();
    }

    private void writeText(String text) throws IOException {
        if (!text.isEmpty()) {
            trace.add("write " + expected.size());
            appendText(file, text);
            stampFile(file);
        }
    }

    private void stampFile(Path path) throws IOException {
        if (stepsClock) {
            Files.setLastModifiedTime(path, FileTime.fromMillis(random.nextLong(1, 4_000_000_000_000L)));
        }
    }

    private void rotateFile(Rotation rotation) throws Exception {
        trace.add(rotation.name());
        Path rotated = rotation == Rotation.REPLACE ? getPath(".console.log.new") : chooseRotatedPath();
        runFollower(true);
        switch (rotation) {
            case RENAME -> Files.move(file, rotated);
            case COPY_AND_TRUNCATE -> {
                copyFile(file, rotated);
                Files.writeString(file, "");
            }
            case RENAME_AND_COPY -> {
                Path temporary = Files.move(file, getPath("console.log.tmp"));
                appendText(file, "");
                copyFile(temporary, rotated);
                Files.delete(temporary);
            }
            case COPY_AND_REMOVE -> {
                copyFile(file, rotated);
                Files.delete(file);
            }
            case REPLACE -> {
                expected.add(expected.size() + " by rsync");
                Files.writeString(rotated, Files.readString(file) + expected.getLast() + "\n");
                Files.move(rotated, file, StandardCopyOption.ATOMIC_MOVE);
            }
        }
        trace.add("rotated");
        runFollower(true);
        appendText(file, "");
    }

    private Path chooseRotatedPath() throws IOException {
        rotatedLineCounts.add(expected.size());
        return getRotatedPath(rotationCount++);
    }

    private Path getRotatedPath(int index) throws IOException {
        String date = LocalDate.of(2027, 1, 1).plusDays(index).format(DateTimeFormatter.BASIC_ISO_DATE);
        return switch (naming) {
            case NEWEST_FIRST -> shiftFiles();
            case OLDEST_FIRST -> getPath("console.log-" + (index + 1));
            case DATE_SUFFIX -> getPath("console.log-" + date);
            case DATE_BEFORE_EXTENSION -> getPath("console-" + date + ".log");
        };
    }

    private void copyFile(Path source, Path target) throws Exception {
        String content = Files.readString(source);
        int length = random.nextInt(content.length() + 1);
        for (String part : List.of("", content.substring(0, length), content.substring(length))) {
            appendText(target, part);
            stampFile(target);
            trace.add("copy " + part.length());
            runFollower(false);
        }
    }

    /** Within a copy, no time passes. */
    private void runFollower(boolean advancesTime) throws Exception {
        int choice = random.nextInt(20);
        if (!isRunning) {
            if (choice < 3) {
                trace.add("start");
                startFollower();
                isRunning = true;
            }
        } else if (choice < 2) {
            trace.add(choice == 0 ? "stop" : "kill");
            if (choice == 0) {
                syncLines();
            }
            killFollower();
            lines.subList(syncedLineCount, lines.size()).clear();
            isRunning = false;
        } else if (choice < 12) {
            sinkCapacity =
                    random.nextBoolean() ? Integer.MAX_VALUE : lines.size() + random.nextInt(2) * random.nextInt(30);
            for (int count = random.nextInt(1, 5); count > 0; count--) {
                nowNs += advancesTime ? TimeUnit.MILLISECONDS.toNanos(random.nextInt(10) == 0 ? 40_000 : 50) : 0;
                follower.pollFile();
            }
            trace.add("poll " + lines.size());
            if (random.nextInt(4) == 0) {
                syncLines();
            }
        }
    }

    private void syncLines() throws InterruptedException {
        trace.add("sync");
        subject.syncChanges();
        syncedLineCount = lines.size();
    }
}
