package io.postrider.script.v8;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.script.Fixtures;
import io.postrider.script.TestGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RequestMemoryTest {
    @Test
    void requestsStayIntactWhileTheMemoryGrowsAndNothingOutlastsTheConnection() throws IOException {
        try (RequestMemory probe = RequestMemory.tryCreate(1 << 16)) {
            assertThat(probe).as("memory in /dev/shm").isNotNull();
        }
        List<String> earlierMappings = listMappings();
        try (TestGroup group = new TestGroup(
                "{ onMessage({ body }, ctx) { ctx.briefcase = [body[0], body.at(-1), body.length].join(); } }")) {
            for (int byteCount : new int[] {150_000, 1, 900_000, 1, 150_000}) {
                for (int index = 0; index < 40; index++) {
                    byte[] body = new byte[byteCount];
                    Arrays.fill(body, (byte) index);
                    group.commit((Object) body);
                    assertThat(group.getBriefcase()).isEqualTo(index + "," + index + "," + byteCount);
                }
            }
            assertThat(listMappings())
                    .filteredOn(line -> !earlierMappings.contains(line))
                    .singleElement()
                    .matches(line -> line.endsWith("(deleted)"));
        }
        // The group closes its worker in a task of the loop.
        CompletableFuture.runAsync(() -> {}, Fixtures.LOOP::execute).join();
        assertThat(listMappings()).isSubsetOf(earlierMappings);
    }

    @Test
    void memoryThatTheWorkerHasClosedCannotBeOpened() {
        RequestMemory memory = RequestMemory.tryCreate(1 << 16);
        assertThat(memory).as("memory in /dev/shm").isNotNull();
        memory.close();
        assertThat(RequestMemory.getPath(memory.id)).doesNotExist();
        assertThat(RequestMemory.tryOpen(memory.id)).isNull();
    }

    private static List<String> listMappings() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/maps")).stream()
                .filter(line -> line.contains("postrider.requests."))
                .toList();
    }
}
