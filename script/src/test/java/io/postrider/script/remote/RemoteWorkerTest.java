package io.postrider.script.remote;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Limits;
import io.postrider.script.Fixtures;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The node's reaction to a shared process that its pool takes for usable. */
@Timeout(120)
class RemoteWorkerTest {
    private final ProcessPool pool = new ProcessPool(WorkerKind.JAVASCRIPT, Limits.DEFAULT);
    private final Path socketPath = pool.getOrStartShared().socketPath.join();
    private final RemoteWorker worker =
            new RemoteWorker(pool, Fixtures.LOOP, Fixtures.NODE, WorkerMode.PREEMPTIVE, _ -> true);

    @AfterEach
    void closePool() {
        Fixtures.LOOP.execute(worker::close);
        pool.close();
    }

    @Test
    void refusedConnectionCostsNoEviction() throws IOException {
        Files.delete(socketPath);

        assertThat(attachGroup().join()).isInstanceOf(TaskResult.Committed.class);
    }

    @Test
    void malformedFrameDiscardsTheIsolate() throws IOException {
        Path realPath = Files.move(socketPath, socketPath.resolveSibling("real"));
        try (ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
            server.bind(UnixDomainSocketAddress.of(socketPath));
            CompletableFuture<TaskResult> result = attachGroup();
            try (SocketChannel isolate = server.accept()) {
                isolate.read(ByteBuffer.allocate(1));
                isolate.write(ByteBuffer.allocate(5)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .putInt(1)
                        .put(Byte.MAX_VALUE)
                        .flip());

                assertThat(result.join()).isInstanceOf(TaskResult.Evicted.class);
                // This returns only when the node has closed the connection.
                assertThat(Channels.newInputStream(isolate).readAllBytes()).isNotEmpty();
            }
        } finally {
            Files.deleteIfExists(socketPath);
            Files.move(realPath, socketPath);
        }
        assertThat(attachGroup().join()).isInstanceOf(TaskResult.Committed.class);
    }

    private CompletableFuture<TaskResult> attachGroup() {
        WorkBatch batch = new WorkBatch();
        batch.loads.add(new WorkBatch.Load(0, "rig/1", Fixtures.defineGroup("{ createBriefcase: () => 0 }"), null));
        Fixtures.addTask(batch, 0, Handler.ATTACH, 1);
        CompletableFuture<TaskResult> result = new CompletableFuture<>();
        Fixtures.LOOP.execute(() -> worker.submit(batch, () -> result.complete(batch.results.getFirst())));
        return result;
    }
}
