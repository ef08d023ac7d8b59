package io.postrider.server.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.context.WebhookClient;
import io.postrider.protocol.client.EncodedValue;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.model.Webhook;
import io.postrider.server.view.Trees;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HttpWebhookClientTest {
    private final CompletableFuture<String> error = new CompletableFuture<>();

    @Test
    void endlessResponseTimesOutAndLosesItsConnection() throws IOException {
        try (ServerSocket server = openServer()) {
            new HttpWebhookClient(Runnable::run, Duration.ofSeconds(3))
                    .postMessage(createPost(server), error::complete);
            try (Socket socket = server.accept()) {
                socket.getOutputStream()
                        .write("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
                assertThat(socket.getInputStream().readAllBytes()).asString().startsWith("POST /secret HTTP/1.1");
            }
            assertThat(error.join()).isEqualTo("no response within 3000 ms");
        }
    }

    @Test
    void cancellationClosesTheConnection() throws IOException {
        try (ServerSocket server = openServer()) {
            var attempt = new HttpWebhookClient(Runnable::run, Duration.ofHours(1))
                    .postMessage(createPost(server), error::complete);
            try (Socket socket = server.accept()) {
                assertThat(socket.getInputStream().read()).isEqualTo('P');
                attempt.cancel();
                assertThat(socket.getInputStream().readAllBytes()).asString().startsWith("OST");
            }
            assertThat(error).isNotDone();
        }
    }

    @Test
    void closedPortIsReportedWithoutTheUrl() throws IOException {
        WebhookClient.Post post;
        try (ServerSocket server = openServer()) {
            post = createPost(server);
        }
        new HttpWebhookClient(Runnable::run, Duration.ofHours(1)).postMessage(post, error::complete);
        assertThat(error.join()).isEqualTo("cannot connect");
    }

    @Test
    void invalidResponseIsReportedWithoutItsText() throws IOException {
        try (ServerSocket server = openServer()) {
            new HttpWebhookClient(Runnable::run, Duration.ofHours(1)).postMessage(createPost(server), error::complete);
            try (Socket socket = server.accept()) {
                socket.getOutputStream().write("POST /secret HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
                assertThat(error.join()).isEqualTo("the response is not valid HTTP");
            }
        }
    }

    @Test
    void unpairedSurrogateIsEscaped() throws IOException {
        try (ServerSocket server = openServer()) {
            new HttpWebhookClient(Runnable::run, Duration.ofHours(1)).postMessage(createPost(server), error::complete);
            try (Socket socket = server.accept();
                    Scanner scanner = new Scanner(socket.getInputStream(), StandardCharsets.UTF_8)) {
                assertThat(scanner.useDelimiter("}").next()).containsIgnoringCase("\"body\":\"hot\\ud83d\"");
            }
        }
    }

    private static ServerSocket openServer() throws IOException {
        return new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    }

    private static WebhookClient.Post createPost(ServerSocket server) {
        return new WebhookClient.Post(
                Webhook.of("http://127.0.0.1:" + server.getLocalPort() + "/secret", Map.of()),
                "key",
                "alerts",
                "pager",
                new Message(0, "probe", 1, 1, new EncodedValue(Trees.encodeTree("hot\ud83d"))));
    }
}
