package io.postrider.agent.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.agent.spool.Spool;
import io.postrider.agent.support.AgentLog;
import io.postrider.agent.support.AgentLoop;
import io.postrider.protocol.value.Values;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class FollowerThreadTest {
    @TempDir
    Path directory;

    /** The limit is read right before the file, so blocking there stands for a slow disk. */
    @Test
    void blockedReadDelaysNoTaskOfTheLoop() throws Exception {
        Path file = Files.writeString(directory.resolve("console.log"), "a\n");
        AgentLog log = new AgentLog(new PrintWriter(new StringWriter()));
        CompletableFuture<Void> blocked = new CompletableFuture<>();
        CompletableFuture<Integer> limit = new CompletableFuture<>();
        CompletableFuture<Object> line = new CompletableFuture<>();
        IntSupplier blockingLimit = () -> {
            blocked.complete(null);
            return limit.join();
        };
        AgentLoop loop = new AgentLoop();
        try (Spool spool = new Spool(directory.resolve("spool"), 1 << 20, loop::scheduleTask, log);
                loop) {
            FollowerThread thread = new FollowerThread(loop, spool);
            PositionStore store =
                    new PositionStore(spool, "key", thread, body -> line.complete(Values.decode(body)) ? null : "full");
            thread.startPolling(
                    List.of(new FileFollower(file, List.of(file), store, blockingLimit, System::nanoTime, log)));
            blocked.get();
            loop.execute(() -> limit.complete(1000));
            assertThat(line.get()).isEqualTo("a");
        }
    }
}
