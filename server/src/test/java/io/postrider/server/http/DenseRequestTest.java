package io.postrider.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.runtime.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** Requests whose JSON fits the budget for bodies, but whose messages together exceed the heap. */
class DenseRequestTest {
    private static final int DEVICE_COUNT = 100;
    private static final int BODY_COUNT = 100_000;

    @Test
    void concurrentBatchesOfSmallNumbersAreSavedOrRefused() throws Exception {
        try (TestCluster cluster = new TestCluster(List.of("-Xms64m", "-Xmx256m", "-XX:+ExitOnOutOfMemoryError"));
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            String token = cluster.file.deriveToken(Role.DEVICE);
            List<Callable<Integer>> sends = new ArrayList<>();
            for (int index = 0; index < DEVICE_COUNT; index++) {
                cluster.client.createMailbox("rig/" + index).join();
                String channel = cluster.sendRequest(
                                0, token, "POST /v1/channels?sender=probe&mailbox=rig/" + index, "")
                        .readField("/channel")
                        .asText();
                String body = "{\"channel\":\"%s\",\"firstSequence\":1,\"bodies\":[%s1]}"
                        .formatted(channel, "1,".repeat(BODY_COUNT - 1));
                sends.add(() ->
                        cluster.sendRequest(0, token, "POST /v1/messages", body).status());
            }

            assertThat(executor.invokeAll(sends))
                    .extracting(Future::resultNow)
                    .contains(200)
                    .isSubsetOf(200, 503);
            assertThat(sends.getLast().call()).isEqualTo(200);
        }
    }
}
