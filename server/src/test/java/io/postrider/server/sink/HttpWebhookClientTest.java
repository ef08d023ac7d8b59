package io.postrider.server.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.context.WebhookClient;
import io.postrider.core.heap.HeapBudget;
import io.postrider.core.heap.HeapLevel;
import io.postrider.protocol.client.EncodedValue;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.Webhook;
import io.postrider.protocol.value.JsonValues;
import io.postrider.server.view.Trees;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class HttpWebhookClientTest {
    private static final byte[] CLOSING_RESPONSE =
            "HTTP/1.1 200 OK\r\nContent-Length: 0\r\nConnection: close\r\n\r\n".getBytes(StandardCharsets.US_ASCII);

    private final CompletableFuture<String> error = new CompletableFuture<>();
    private final HeapBudget budget = new HeapBudget(256 << 20, () -> 0);

    @Test
    void endlessResponseTimesOutAndLosesItsConnection() throws IOException {
        try (ServerSocket server = openServer()) {
            new HttpWebhookClient(Runnable::run, budget, Duration.ofSeconds(3))
                    .postMessage(createPost(server), error::complete);
            try (Socket socket = server.accept()) {
                socket.getOutputStream()
                        .write("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n".getBytes(StandardCharsets.US_ASCII));
                assertThat(socket.getInputStream().readAllBytes()).asString().startsWith("POST /secret HTTP/1.1");
            }
            assertThat(error.join()).isEqualTo("no response within 3000 ms");
        }
    }

    @Test
    void cancellationClosesTheConnection() throws IOException {
        try (ServerSocket server = openServer()) {
            var attempt = new HttpWebhookClient(Runnable::run, budget, Duration.ofHours(1))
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
        new HttpWebhookClient(Runnable::run, budget, Duration.ofHours(1)).postMessage(post, error::complete);
        assertThat(error.join()).isEqualTo("cannot connect");
    }

    @Test
    void invalidResponseIsReportedWithoutItsText() throws IOException {
        try (ServerSocket server = openServer()) {
            new HttpWebhookClient(Runnable::run, budget, Duration.ofHours(1))
                    .postMessage(createPost(server), error::complete);
            try (Socket socket = server.accept()) {
                socket.getOutputStream().write("POST /secret HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
                assertThat(error.join()).isEqualTo("the response is not valid HTTP");
            }
        }
    }

    @Test
    void unpairedSurrogateIsEscaped() throws IOException {
        try (ServerSocket server = openServer()) {
            new HttpWebhookClient(Runnable::run, budget, Duration.ofHours(1))
                    .postMessage(createPost(server), error::complete);
            try (Socket socket = server.accept();
                    Scanner scanner = new Scanner(socket.getInputStream(), StandardCharsets.UTF_8)) {
                assertThat(scanner.useDelimiter("}").next()).containsIgnoringCase("\"body\":\"hot\\ud83d\"");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "204 No Content\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
                "204 No Content\r\nContent-Length: 2\r\n\r\nok",
                "200 OK\r\nContent-Length: 9\r\n\r\n",
                "200 OK\r\nContent-Length: 2\r\nContent-Length: 2\r\n\r\nok",
                "200 OK\r\nTransfer-Encoding: identity\r\n\r\n",
                "200 OK\r\nno colon\r\n\r\n"
            })
    void statusCountsWhateverTheBodyAndTheConnectionIsClosed(String response) throws IOException {
        try (ServerSocket server = openServer()) {
            postMessage(createPost(server));
            try (Socket socket = server.accept()) {
                socket.getOutputStream().write(("HTTP/1.1 " + response).getBytes(StandardCharsets.US_ASCII));
                assertThat(error.join()).isNull();
                assertThat(socket.getInputStream().readAllBytes()).asString().startsWith("POST /secret HTTP/1.1");
            }
        }
    }

    @Test
    void urlIsPercentEncoded() throws IOException {
        try (ServerSocket server = openServer()) {
            Webhook webhook = Webhook.of("http://127.0.0.1:" + server.getLocalPort() + "/試験?site=Köln", Map.of());
            postMessage(new WebhookClient.Post(
                    webhook, "key", "alerts", "pager", createPost(server).message()));
            try (Socket socket = server.accept()) {
                socket.getOutputStream().write(CLOSING_RESPONSE);
                assertThat(socket.getInputStream().readAllBytes())
                        .asString()
                        .startsWith("POST /%E8%A9%A6%E9%A8%93?site=K%C3%B6ln HTTP/1.1");
            }
        }
    }

    @Test
    void referencesAreThoseOfTheBodyAndAllHeadersAreSent() throws IOException {
        String body = "{\"self\":{\"$ref\":0}}";
        try (ServerSocket server = openServer()) {
            postMessage(createPost(server, Slice.of(JsonValues.parseJson(body))));
            try (Socket socket = server.accept()) {
                socket.getOutputStream().write(CLOSING_RESPONSE);
                assertThat(socket.getInputStream().readAllBytes())
                        .asString()
                        .contains("Proxy-Authorization: secret")
                        .endsWith("{\"mailbox\":\"alerts\",\"sink\":\"pager\",\"body\":" + body
                                + ",\"sender\":\"probe\",\"sequence\":1,\"offset\":0,\"acceptedAtMs\":1}");
            }
        }
    }

    @Test
    void expandedBodyIsStreamedAndItsReservationEnds() throws IOException {
        String grid = "{\"$graph\":[" + Collections.nCopies(2000, "{\"$ref\":1}") + ","
                + Collections.nCopies(2000, false) + "]}";
        try (ServerSocket server = openServer()) {
            postMessage(createPost(server, Slice.of(JsonValues.parseJson(grid))));
            try (Socket socket = server.accept()) {
                assertThat(socket.getInputStream().read()).isEqualTo('P');
                assertThat(budget.hasTransientSpace(budget.getFreeBytes(HeapLevel.TRANSIENT)))
                        .isFalse();
                assertThat(budget.hasTransientSpace(budget.getFreeBytes(HeapLevel.TRANSIENT) - (4 << 20)))
                        .isTrue();
                socket.getOutputStream().write(CLOSING_RESPONSE);
                assertThat(socket.getInputStream().transferTo(OutputStream.nullOutputStream()))
                        .isGreaterThan(24_000_000);
            }
        }
        assertThat(error.join()).isNull();
        assertThat(budget.hasTransientSpace(budget.getFreeBytes(HeapLevel.TRANSIENT)))
                .isTrue();
    }

    @Test
    void messageWhoseTreeExceedsTheHeapIsReported() throws IOException {
        try (ServerSocket server = openServer()) {
            postMessage(createPost(server, Trees.encodeTree(Collections.nCopies(1_000_000, List.of(1, 2)))));
            assertThat(error.join()).startsWith("the JSON form of the message at offset 0 needs about");
        }
    }

    private void postMessage(WebhookClient.Post post) {
        new HttpWebhookClient(Runnable::run, budget, Duration.ofSeconds(20)).postMessage(post, error::complete);
    }

    private static ServerSocket openServer() throws IOException {
        return new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    }

    private static WebhookClient.Post createPost(ServerSocket server) {
        return createPost(server, Trees.encodeTree("hot\ud83d"));
    }

    private static WebhookClient.Post createPost(ServerSocket server, Slice body) {
        return new WebhookClient.Post(
                Webhook.of(
                        "http://127.0.0.1:" + server.getLocalPort() + "/secret",
                        Map.of("Proxy-Authorization", "secret")),
                "key",
                "alerts",
                "pager",
                new Message(0, "probe", 1, 1, new EncodedValue(body)));
    }
}
