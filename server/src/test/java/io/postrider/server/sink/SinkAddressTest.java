package io.postrider.server.sink;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.postrider.core.context.WebhookClient;
import io.postrider.core.heap.HeapBudget;
import io.postrider.protocol.client.EncodedValue;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.model.Webhook;
import io.postrider.server.view.Trees;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Posts from a new JVM, because one reads {@code jdk.net.hosts.file} only at its start. */
@Timeout(120)
class SinkAddressTest {
    @Test
    void postReachesTheSecondAddressOfItsHost(@TempDir Path directory) throws IOException, InterruptedException {
        Path hosts = Files.writeString(directory.resolve("hosts"), "127.0.0.2 pager.test\n127.0.0.1 pager.test\n");
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", exchange -> {
            exchange.sendResponseHeaders(204, -1);
            exchange.close();
        });
        server.start();
        try {
            Process poster = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Djdk.net.hosts.file=" + hosts,
                            "-cp",
                            System.getProperty("java.class.path"),
                            Poster.class.getName(),
                            "http://pager.test:" + server.getAddress().getPort())
                    .redirectErrorStream(true)
                    .start();
            assertThat(poster.getInputStream().readAllBytes()).asString().contains("error: null");
            assertThat(poster.waitFor()).isZero();
        } finally {
            server.stop(0);
        }
    }

    static final class Poster {
        private Poster() {}

        static void main(String[] arguments) {
            CompletableFuture<String> error = new CompletableFuture<>();
            Message message = new Message(0, "probe", 1, 1, new EncodedValue(Trees.encodeTree("hot")));
            new HttpWebhookClient(Runnable::run, new HeapBudget(256 << 20, () -> 0), HttpWebhookClient.DEFAULT_TIMEOUT)
                    .postMessage(
                            new WebhookClient.Post(
                                    Webhook.of(arguments[0], Map.of()), "key", "alerts", "pager", message),
                            error::complete);
            System.out.println("error: " + error.join());
        }
    }
}
