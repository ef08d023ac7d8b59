package io.postrider.agent.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.agent.spool.TestSpool;
import io.postrider.protocol.value.Values;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows {@code console.log} on the test's thread, with real files and a clock that only polls advance. */
@Timeout(240)
abstract class FollowerFixture {
    static final int MAX_LINE_BYTES = 100_000;

    @TempDir
    Path root;

    final List<Object> lines = new ArrayList<>();
    final List<Path> otherPaths = new ArrayList<>();
    int sinkCapacity = Integer.MAX_VALUE;
    Path directory;
    Path file;
    Path followedPath;
    Path spoolDirectory;

    /** Replaces the key that the followed path implies. */
    String key;

    TestSpool subject;
    FileFollower follower;
    long nowNs;
    private final StringBuilder earlierOutput = new StringBuilder();

    interface Action {
        void runAction() throws Exception;
    }

    @BeforeEach
    void createDirectory() throws IOException {
        directory = Files.createDirectory(root.resolve("logs"));
        file = directory.resolve("console.log");
        followedPath = file;
        spoolDirectory = root.resolve("spool");
        startFollower();
    }

    void startFollower() throws IOException {
        subject = new TestSpool(spoolDirectory);
        PositionStore.LineSink sink =
                body -> lines.size() < sinkCapacity && lines.add(Values.decode(body)) ? null : "full";
        List<Path> paths = new ArrayList<>(otherPaths);
        paths.add(followedPath);
        PositionStore store =
                new PositionStore(subject.spool, key == null ? followedPath.toString() : key, Runnable::run, sink);
        follower = new FileFollower(followedPath, paths, store, () -> MAX_LINE_BYTES, () -> nowNs, subject.log);
        follower.recordFiles();
    }

    @AfterEach
    void stopFollower() throws Exception {
        subject.syncChanges();
        killFollower();
    }

    /** Loses the changes that are not synced. */
    void killFollower() throws IOException {
        follower.close();
        subject.close();
        earlierOutput.append(subject.output);
    }

    void runDuringStop(Action action) throws Exception {
        stopFollower();
        action.runAction();
        startFollower();
    }

    /** Runs {@code action} between two polls, or during a stop. */
    void runUnobserved(boolean isStopped, Action action) throws Exception {
        if (isStopped) {
            runDuringStop(action);
        } else {
            action.runAction();
        }
    }

    String readLog() {
        return earlierOutput.toString() + subject.output;
    }

    void pollFor(long durationMs) {
        for (long endNs = nowNs + TimeUnit.MILLISECONDS.toNanos(durationMs); nowNs < endNs; ) {
            nowNs += follower.pollFile() ? 1 : TimeUnit.MILLISECONDS.toNanos(250);
        }
    }

    void expectLines(Object... expected) {
        pollFor(10_000);
        assertThat(lines).as(this::readLog).containsExactly(expected);
    }

    Path getPath(String name) {
        return directory.resolve(name);
    }

    /** Increments the number of each rotated file as logrotate does, and returns the free first name. */
    Path shiftFiles() throws IOException {
        int number = 1;
        while (Files.exists(getPath("console.log." + number))) {
            number++;
        }
        for (; number > 1; number--) {
            Files.move(getPath("console.log." + (number - 1)), getPath("console.log." + number));
        }
        return getPath("console.log.1");
    }

    Path rotateByRenaming() throws IOException {
        Path renamed = Files.move(file, shiftFiles());
        appendText(file, "");
        return renamed;
    }

    void rotateByCopying() throws IOException {
        Files.copy(file, shiftFiles());
        Files.writeString(file, "");
    }

    static void appendText(Path path, String text) throws IOException {
        Files.writeString(path, text, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
}
