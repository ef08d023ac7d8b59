package io.postrider.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import io.postrider.cli.support.SharedCluster;
import io.postrider.protocol.value.JsonValues;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(120)
class SinkScriptTest {
    @RegisterExtension
    final SharedCluster cluster = new SharedCluster();

    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final BlockingQueue<Request> acceptedRequests = new LinkedBlockingQueue<>();

    private record Request(String uri, Headers headers, JsonNode json) {}

    SinkScriptTest() throws IOException {}

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void postsJsonInOrderThroughMovesErrorsAndRedirects() throws InterruptedException {
        AtomicInteger requestCount = new AtomicInteger();
        String url = startServer(_ -> switch (requestCount.incrementAndGet()) {
            case 3 -> 500;
            case 50 -> 307;
            default -> 204;
        });
        cluster.runScript("""
                createMailbox('alerts/1');
                createSink('alerts/*', 'pager', { url: '%s/hook?key=1', headers: { Authorization: 'Bearer 7' } });
                const sender = openSender('probe');
                for (let index = 1; index <= 300; index++) {
                  sender.send('alerts/1', { index, site: 'Zürich' });
                  if (index %% 100 === 0) moveMailbox('alerts/1', { site: `site-${(index / 100) %% 3}` });
                }
                sender.close();
                """.formatted(url)).requireSuccess();

        Map<String, JsonNode> messagesByKey = new LinkedHashMap<>();
        while (messagesByKey.size() < 300) {
            Request request = acceptedRequests.take();
            assertThat(request.uri()).isEqualTo("/hook?key=1");
            assertThat(request.headers().getFirst("Authorization")).isEqualTo("Bearer 7");
            assertThat(request.headers().getFirst("Content-Type")).isEqualTo("application/json");
            messagesByKey.putIfAbsent(request.headers().getFirst("Idempotency-Key"), request.json());
        }
        assertThat(messagesByKey.values())
                .map(json -> json.at("/body/index").asInt())
                .isEqualTo(IntStream.rangeClosed(1, 300).boxed().toList());
        assertThat(messagesByKey.values().iterator().next().toString())
                .startsWith("{\"mailbox\":\"alerts/1\",\"sink\":\"pager\",\"body\":{\"index\":1,\"site\":\"Zürich\"},"
                        + "\"sender\":\"probe\",\"sequence\":1,\"offset\":");
    }

    @Test
    void operatorSkipsARefusedMessageAndDeletesTheSink() throws InterruptedException {
        String url = startServer(json -> json.get("body").asText().equals("refused") ? 400 : 200);
        cluster.runScript("""
                createMailbox('alerts');
                createSink('alerts', 'pager', { url: '%s' });
                sendMessage('alerts', 'refused');
                sendMessage('alerts', 'next');
                const reader = openSubscription('alerts', 'pager');
                reader.acknowledge(reader.poll()[0].offset);
                """.formatted(url)).requireSuccess();
        assertThat(acceptedRequests.take().json().get("body").asText()).isEqualTo("next");

        assertThat(cluster.runScript("""
                console.log(describeMailbox('alerts').subscriptions[0].sinkOrigin);
                deleteSink('alerts', 'pager');
                console.log(describeMailbox('alerts').subscriptions.length);
                """).requireSuccess()).isEqualTo(url + "\n0\n");
    }

    @Test
    void refusesInvalidOptionsWithoutPrintingSecrets() {
        cluster.getClient().createMailbox("alerts").join();
        Map.of(
                        "{ headers: { Authorization: secret } }", "'url' is missing",
                        "'http://localhost/' + secret", "options must be an object",
                        "{ url: [secret] }", "url must be a string",
                        "{ url: 'http://localhost', headers: { a: [secret] } }", "header 'a' must be a string",
                        "{ url: 'localhost/' + secret }", "must start with http",
                        "{ url: 'http://localhost', headers: [secret] }", "headers must be an object",
                        "{ url: 'http://localhost', header: { Authorization: secret } }", "unknown option 'header'")
                .forEach((options, expectedText) -> assertThat(cluster.runScript(
                                        "const secret = 'x'.repeat(9);\ncreateSink('alerts', 'pager', " + options + ")")
                                .requireFailure())
                        .contains(expectedText)
                        .doesNotContain("xxxxxxxxx"));
    }

    /** Returns the server's origin. */
    private String startServer(ToIntFunction<JsonNode> chooseStatus) {
        server.createContext("/", exchange -> {
            JsonNode json = JsonValues.createReader().readTree(exchange.getRequestBody());
            int status = chooseStatus.applyAsInt(json);
            if (status < 300) {
                acceptedRequests.add(
                        new Request(exchange.getRequestURI().toString(), exchange.getRequestHeaders(), json));
            }
            exchange.getResponseHeaders().add("Location", "/redirected");
            exchange.sendResponseHeaders(status, -1);
            exchange.close();
        });
        server.start();
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }
}
