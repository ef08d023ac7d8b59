package io.postrider.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.client.PostriderClient;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.runtime.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Messages in the wire format whose sum exceeds the heap of the node that receives them. */
class ConcurrentUploadTest {
    private static final int CLIENT_COUNT = 100;

    @Test
    void allClientsSaveALargeMessage() throws Exception {
        List<PostriderClient> clients = new ArrayList<>();
        try (TestCluster cluster = new TestCluster(List.of("-Xms64m", "-Xmx256m", "-XX:+ExitOnOutOfMemoryError"))) {
            Target target =
                    Target.ofMachine(cluster.local.listNodes().getFirst().machine());
            for (int index = 0; index < CLIENT_COUNT; index++) {
                cluster.client.createMailbox("rig/" + index, target).join();
                clients.add(PostriderClient.connect(cluster.file, 180_000));
                clients.getLast().sendMessage("rig/" + index, 0).join();
            }

            byte[] body = new byte[4_000_000];
            CompletableFuture<?>[] sends = new CompletableFuture<?>[CLIENT_COUNT];
            for (int index = 0; index < CLIENT_COUNT; index++) {
                sends[index] = clients.get(index).sendMessage("rig/" + index, body);
            }

            assertThat(CompletableFuture.allOf(sends)).succeedsWithin(3, TimeUnit.MINUTES);
            for (int index = 0; index < cluster.local.listNodes().size(); index++) {
                assertThat(cluster.sendRequest(index, cluster.file.deriveToken(Role.DEVICE), "GET /v1/nodes", "")
                                .status())
                        .isEqualTo(200);
            }
            clients.forEach(PostriderClient::close);
        }
    }
}
