package io.postrider.agent.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.agent.follow.FilePosition.Rotation;
import io.postrider.agent.follow.OpenFile.Entry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class RotatedFilesTest {
    private static final int FILE_COUNT = 30;

    @TempDir
    Path directory;

    @Test
    void fileIsFoundWhileItIsRenamed() throws Exception {
        for (int number = 1; number <= FILE_COUNT; number++) {
            Files.writeString(getPath(number), "line\n");
        }
        String key = Objects.requireNonNull(Entry.read(getPath(FILE_COUNT / 2))).key();
        RotatedFiles files = new RotatedFiles(directory.resolve("console.log"));
        for (int round = 0; round < 300; round++) {
            int firstNumber = round + 1;
            FutureTask<Integer> rotation = new FutureTask<>(() -> renameFiles(firstNumber));
            Thread.ofPlatform().start(rotation);
            do {
                assertThat(files.addFile(new Rotation(0, List.of(), ""), key).fileKeys())
                        .containsExactly(key);
            } while (!rotation.isDone());
            assertThat(rotation.get()).isEqualTo(FILE_COUNT);
        }
    }

    /** Increments the number of each file as logrotate does, and returns how many it has renamed. */
    private int renameFiles(int firstNumber) throws IOException {
        int renamedCount = 0;
        for (int number = firstNumber + FILE_COUNT - 1; number >= firstNumber; number--, renamedCount++) {
            Files.move(getPath(number), getPath(number + 1));
        }
        return renamedCount;
    }

    private Path getPath(int number) {
        return directory.resolve("console.log." + number);
    }
}
