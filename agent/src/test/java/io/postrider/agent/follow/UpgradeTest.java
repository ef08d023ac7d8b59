package io.postrider.agent.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.agent.spool.SpoolQueue;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Continues from a spool of release 0.7.0. That agent had no cluster. It had read the two lines of a file that was then renamed to
 * {@code console.log.1}, and 300 lines of the next.
 */
class UpgradeTest extends FollowerFixture {
    private static final long ROTATION_TIME_SECONDS = 4_000_000_000L;

    @ParameterizedTest
    @ValueSource(strings = {"none", "rename", "copy"})
    void formerPositionContinuesWithoutAGapOrARepeat(String rotation) throws Exception {
        runDuringStop(() -> {
            spoolDirectory = Files.createDirectory(root.resolve("former"));
            key = "/tmp/lab/console.log\0rig";
            try (InputStream segment = getClass().getResourceAsStream("/spool-version-1/0000000001.spool")) {
                Files.copy(segment, spoolDirectory.resolve("0000000001.spool"));
            }
            setTime(Files.writeString(getPath("console.log.2"), "before the first start\n"), 1_000_000_000);
            setTime(Files.writeString(getPath("console.log.1"), "a\nb\n"), ROTATION_TIME_SECONDS);
            Files.write(
                    file,
                    IntStream.rangeClosed(1, 301)
                            .mapToObj(number -> "line " + number)
                            .toList());
            for (int number = 302; number <= 303; number++) {
                if (!rotation.equals("none")) {
                    if (rotation.equals("copy")) {
                        rotateByCopying();
                    } else {
                        rotateByRenaming();
                    }
                    setTime(getPath("console.log.1"), ROTATION_TIME_SECONDS + number);
                }
                appendText(file, "line " + number + "\n");
            }
        });
        expectLines("line 301", "line 302", "line 303");
        runDuringStop(this::rotateByRenaming);
        appendText(file, "line 304\n");
        expectLines("line 301", "line 302", "line 303", "line 304");

        SpoolQueue queue = subject.spool.getQueue(1);
        assertThat(queue.getTailIndex() - queue.getHeadIndex()).isEqualTo(302);
        for (int number = 1; number <= 300; number++) {
            assertThat(new String(queue.readItem(number + 1).copyBytes(), StandardCharsets.ISO_8859_1))
                    .endsWith("line " + number);
        }
    }

    private static void setTime(Path path, long seconds) throws Exception {
        Files.setLastModifiedTime(path, FileTime.from(seconds, TimeUnit.SECONDS));
    }
}
