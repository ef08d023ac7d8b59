package io.postrider.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.postrider.client.PostriderClient;
import io.postrider.client.TokenSpec;
import io.postrider.protocol.client.EncodedValue;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.value.JsonValues;
import io.postrider.server.http.TestCluster.Result;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Scanner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(TestCluster.Resolver.class)
class HttpApiTest {
    private final TestCluster cluster;

    HttpApiTest(TestCluster cluster) {
        this.cluster = cluster;
    }

    @Test
    void retriesOnAnyNodeSaveEachMessageOnce() throws Exception {
        cluster.client.createMailbox("http/é", Target.ofSite("site-0")).join();
        String channel = openChannel("http/é").readField("/channel").asText();
        assertThat(sendBodies(0, channel, 1, "1, 2").text()).isEqualTo("{\"lastSequence\":2}");
        cluster.client
                .moveMailbox(Selector.of("http/é"), Target.ofSite("site-1"))
                .join();
        assertThat(sendBodies(1, channel, 1, "1, 2").text()).isEqualTo("{\"lastSequence\":2}");
        assertThat(sendBodies(2, channel, 2, "2, 3").text()).isEqualTo("{\"lastSequence\":3}");
        assertError(sendBodies(2, channel, 1, "NaN"), 409, "SEQUENCE_CONFLICT", "\"lastSequence\":3");
        assertError(sendBodies(0, channel, 5, "5"), 409, "SEQUENCE_GAP", "\"lastSequence\":3");

        String key = "?mailbox=http/%C3%A9&name=reader";
        assertThat(callAsDevice("POST /v1/subscriptions" + key, "").status()).isEqualTo(200);
        Result page = callAsDevice("GET /v1/subscriptions/messages" + key + "&waitMs=20000", "");
        assertThat(page.readField("/messages").findValuesAsText("body")).containsExactly("1", "2", "3");
        callAsDevice(
                "POST /v1/subscriptions/acknowledgements" + key + "&offset=" + page.readField("/messages/2/offset"),
                "");
        assertThat(callAsDevice("GET /v1/subscriptions/messages" + key, "").readField("/messages"))
                .isEmpty();
        callAsDevice("DELETE /v1/subscriptions" + key, "");
        assertError(callAsDevice("GET /v1/subscriptions/messages" + key, ""), 404, "SUBSCRIPTION_NOT_FOUND");
    }

    @Test
    void exclusiveReaderRepeatsALostPageAndStaysWithinItsToken() throws Exception {
        String token = cluster.client
                .getTokens()
                .issueTokens(List.of(new TokenSpec("http-reader", List.of(), List.of("http/leased/a*"))))
                .join()
                .getFirst()
                .secret();
        List.of("a0", "b0")
                .forEach(name ->
                        cluster.client.createMailbox("http/leased/" + name).join());
        assertError(
                cluster.sendRequest(0, token, "POST /v1/readers?selector=http/leased/b0&name=w", ""),
                403,
                "UNAUTHORIZED");
        String readerId = cluster.sendRequest(0, token, "POST /v1/readers?selector=http/leased/*&name=w", "")
                .readField("/readerId")
                .asText();
        List.of("a1", "b1")
                .forEach(name ->
                        cluster.client.createMailbox("http/leased/" + name).join());
        assertThat(cluster.client.listMailboxes(Selector.of("http/leased/*")).join())
                .extracting(mailbox -> mailbox.description().subscriptions().size())
                .containsExactly(1, 1, 0, 0);
        sendBodies(0, openChannel("http/leased/a1").readField("/channel").asText(), 1, "7");

        String poll = "GET /v1/readers/messages?readerId=" + readerId + "&fromIndex=";
        Result page = cluster.sendRequest(0, token, poll + "0&waitMs=20000", "");
        assertThat(page.readField("/messages").findValuesAsText("body")).containsExactly("7");
        assertThat(cluster.sendRequest(0, token, poll + "0", "").text()).isEqualTo(page.text());
        assertThat(cluster.sendRequest(0, token, poll + "1", "").text()).isEqualTo("{\"messages\":[],\"nextIndex\":1}");
        assertError(cluster.sendRequest(0, token, poll + "5", ""), 400, "fromIndex is 5");
        assertError(cluster.sendRequest(1, token, poll + "1", ""), 404, "SUBSCRIPTION_NOT_FOUND");
        assertError(cluster.sendRequest(0, cluster.file.token(), poll + "1", ""), 404, "SUBSCRIPTION_NOT_FOUND");

        String acknowledgement = "POST /v1/readers/acknowledgements?mailbox=http/leased/a1&name=w&offset="
                + page.readField("/messages/0/offset") + "&leaseId=";
        String leaseId = page.readField("/messages/0/leaseId").asText();
        assertError(cluster.sendRequest(1, token, acknowledgement + "1", ""), 409, "LEASE_LOST");
        assertError(callAsDevice(acknowledgement + leaseId, ""), 403, "belongs to 'http-reader'");
        assertThat(cluster.sendRequest(1, token, acknowledgement + leaseId, "").status())
                .isEqualTo(200);
        assertThat(cluster.sendRequest(0, token, "DELETE /v1/readers/subscription?readerId=" + readerId, "")
                        .status())
                .isEqualTo(200);
        assertThat(cluster.client.listGlobSubscriptions().join())
                .noneMatch(info -> info.owner().equals("http-reader"));
        assertThat(cluster.client.listMailboxes(Selector.of("http/leased/*")).join())
                .allMatch(mailbox -> mailbox.description().subscriptions().isEmpty());
    }

    @Test
    void bodyAboveTheExpansionLimitDoesNotFailItsPage() throws Exception {
        GroupSpec group = PostriderClient.defineGroup("views", """
                { onMessage(message, ctx) {
                  const { buffer } = new Uint8Array(500_000);
                  ctx.briefcase = Array.from({ length: 200 }, (_, index) => new Uint8Array(buffer, index));
                } }""");
        cluster.client
                .createMailbox(new MailboxSpec("http/expansion", Target.ANY, List.of(group), null))
                .join();
        String key = "?mailbox=http/expansion&name=reader";
        callAsDevice("POST /v1/subscriptions" + key, "");
        String repeated = "[]";
        for (int index = 39; index >= 0; index--) {
            repeated = "[" + repeated + ", {\"$ref\": " + (index + 1) + "}]";
        }
        cluster.client
                .sendMessage("http/expansion", new EncodedValue(Slice.of(JsonValues.parseJson(repeated))))
                .join();
        cluster.client.waitUntilHandled(Selector.of("http/expansion")).join();
        cluster.client
                .sendMessage(
                        "http/expansion",
                        cluster.client.getBriefcase("http/expansion", "views").join())
                .join();
        cluster.client.sendMessage("http/expansion", 3).join();

        Result page = callAsDevice("GET /v1/subscriptions/messages" + key, "");
        assertThat(page.readField("/messages/0/body/$graph")).hasSize(41);
        assertThat(page.readField("/messages/1/body/$unreadable").asText()).startsWith("references expand");
        assertThat(page.readField("/messages/2/body").asInt()).isEqualTo(3);
        assertError(
                cluster.sendRequest(
                        0,
                        cluster.file.deriveToken(Role.OPERATOR),
                        "GET /v1/briefcase?mailbox=http/expansion&group=views",
                        ""),
                413,
                "LIMIT_EXCEEDED");
    }

    @Test
    void pageEndsOnceItsBodiesHaveExpandedToSeveralMegabytes() throws Exception {
        cluster.client.createMailbox("http/repeated").join();
        String key = "?mailbox=http/repeated&name=reader";
        callAsDevice("POST /v1/subscriptions" + key, "");
        String repeated = "[]";
        for (int index = 19; index >= 0; index--) {
            repeated = "[" + repeated + ", {\"$ref\": " + (index + 1) + "}]";
        }
        String channel = openChannel("http/repeated").readField("/channel").asText();
        String bodies = "\"\\ud800é😀\"" + ("," + repeated).repeat(2000);
        assertThat(sendBodies(0, channel, 1, bodies).status()).isEqualTo(200);

        Result page = callAsDevice("GET /v1/subscriptions/messages" + key + "&waitMs=20000", "");

        JsonNode json = page.readField("");
        assertThat(json.at("/messages").findValuesAsText("offset")).containsExactly("0", "1");
        assertThat(json.at("/messages/0/body").asText()).isEqualTo("\ud800é😀");
        assertThat(json.at("/nextOffset").asLong()).isEqualTo(2);
    }

    @Test
    void reopeningFencesAndRecreatingExpiresAChannel() throws Exception {
        cluster.client.createMailbox("http/fence").join();
        String first = openChannel("http/fence").readField("/channel").asText();
        sendBodies(0, first, 1, "1");
        Result second = openChannel("http/fence");
        assertThat(second.readField("/lastSequence").asInt()).isEqualTo(1);
        assertError(sendBodies(1, first, 2, "2"), 409, "SENDER_FENCED");

        cluster.client.deleteMailbox(Selector.of("http/fence"), true).join();
        cluster.client.createMailbox("http/fence").join();
        assertError(sendBodies(1, second.readField("/channel").asText(), 2, "2"), 410, "SENDER_EXPIRED");
    }

    @Test
    void abandonedOpenDoesNotFenceItsRetry() throws Exception {
        cluster.client.createMailbox("http/retry").join();
        String requestLine = "POST /v1/channels?sender=rig&mailbox=http/retry";
        String token = cluster.file.deriveToken(Role.DEVICE);
        Result retry;
        try {
            try (Socket socket = new Socket(
                    InetAddress.getLoopbackAddress(),
                    cluster.local.listNodes().get(2).port())) {
                socket.getOutputStream().write("GET /healthz HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
                // Unread input would turn the close into a reset, which discards the request.
                new Scanner(socket.getInputStream(), StandardCharsets.US_ASCII).findWithinHorizon("}", 0);
                cluster.local.pauseMachine(2);
                String request = requestLine + " HTTP/1.1\r\nAuthorization: Bearer " + token + "\r\n\r\n";
                socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
            }
            retry = callAsDevice(requestLine, "");
        } finally {
            cluster.local.resumeMachine(2);
            cluster.local.waitUntilServing();
        }
        // These take the path of the abandoned request, which therefore ends before them.
        for (int index = 0; index < 20; index++) {
            assertThat(cluster.sendRequest(2, token, "POST /v1/channels?sender=other&mailbox=http/retry", "")
                            .status())
                    .isEqualTo(200);
        }

        assertThat(sendBodies(0, retry.readField("/channel").asText(), 1, "1").text())
                .isEqualTo("{\"lastSequence\":1}");
    }

    @Test
    void alteredHandleReachesNoOtherChannel() throws Exception {
        cluster.client.createMailbox("http/owner").join();
        cluster.client.sendMessage("http/owner", 1).join();
        ChannelHandle handle = ChannelHandle.parseText(
                openChannel("http/owner").readField("/channel").asText());
        ChannelHandle altered = new ChannelHandle(
                handle.mailbox(),
                handle.mailboxId(),
                1,
                handle.sender(),
                handle.generation(),
                handle.signature(),
                handle.location());
        assertError(sendBodies(0, altered.formatText(), 2, "2"), 410, "does not have this channel");
        ChannelHandle unsigned = new ChannelHandle(
                handle.mailbox(), handle.mailboxId(), handle.channelId(), handle.sender(), handle.generation(), "", "");
        assertThat(sendBodies(0, unsigned.formatText(), 1, "1").text()).isEqualTo("{\"lastSequence\":1}");
    }

    @Test
    void unallocatedGenerationFencesNothing() throws Exception {
        cluster.client.createMailbox("http/generation").join();
        assertError(
                callAsDevice(
                        "POST /v1/channels?sender=rig&mailbox=http/generation&generation=" + Parameters.MAX_INTEGER,
                        ""),
                400,
                "was not allocated");
        assertThat(openChannel("http/generation").status()).isEqualTo(200);
    }

    @Test
    void deviceCannotChangeAnOperatorsSubscription() throws Exception {
        cluster.client.createMailbox("http/alerts").join();
        cluster.client.sendMessage("http/alerts", 1).join();
        Subscription pager =
                cluster.client.openSubscription("http/alerts", "pager").join();
        cluster.client.openSubscription("http/alerts", "display", "device").join();
        for (String requestLine : List.of(
                "POST /v1/subscriptions", "POST /v1/subscriptions/acknowledgements", "DELETE /v1/subscriptions")) {
            String request = requestLine + (requestLine.endsWith("acknowledgements") ? "?offset=0&" : "?")
                    + "mailbox=http/alerts&name=";
            assertError(callAsDevice(request + "pager", ""), 403, "belongs to 'operator'");
            assertThat(callAsDevice(request + "display", "").status())
                    .isEqualTo(requestLine.startsWith("DELETE") ? 403 : 200);
        }
        String poll = "GET /v1/subscriptions/messages?mailbox=http/alerts&name=";
        assertError(callAsDevice(poll + "pager", ""), 403, "belongs to 'operator'");
        assertThat(callAsDevice(poll + "display", "").status()).isEqualTo(200);
        try (PostriderClient device = PostriderClient.connect(cluster.file.withRole(Role.DEVICE))) {
            assertThatThrownBy(device.openSubscription("http/alerts", "pager")::join)
                    .hasMessageContaining("belongs to 'operator'");
        }
        assertThat(pager.poll(60_000).join()).hasSize(1);
        pager.close().join();
    }

    @Test
    void invalidRequestsAreRefusedByNameAndSaveNothing() throws Exception {
        cluster.client.createMailbox("http/invalid").join();
        String channel = openChannel("http/invalid").readField("/channel").asText();
        assertError(openChannel("http/missing"), 404, "MAILBOX_NOT_FOUND");
        assertError(openChannel("http/\\ud800"), 400, "unpaired surrogate");
        assertThat(sendBodies(0, channel, 1, "[".repeat(990) + "]".repeat(990)).text())
                .contains("nesting depth");
        assertError(callAsDevice("POST /v1/messages", "{\"channel\": "), 400, "invalid JSON");
        assertError(callAsDevice("POST /v1/channels", "{\"sender\": \"a\"}"), 400, "mailbox is required");
        assertError(sendBodies(0, channel.substring(1), 1, "1"), 400, "channel is not a handle");
        assertError(sendBodies(0, channel, 0, "1"), 400, "firstSequence is '0'");
        assertError(sendBodies(0, channel, 1, "1, {\"$bytes\": 7}"), 400, "bodies[1]");
        assertError(sendBodies(0, channel, 1, "[".repeat(65) + "]".repeat(65)), 413, "maxNestingDepth");
        assertError(sendBodies(0, channel, 1, "1, \"" + "x".repeat(4 << 20) + "\""), 413, "maxMessageBytes");
        assertError(sendBodies(0, channel, 1, " ".repeat(20 << 20)), 413, "maxRequestBytes");
        assertError(callAsDevice("GET /v1/messages", ""), 405, "POST");
        assertError(callAsDevice("GET /v2", ""), 404, "unknown path");
        assertThat(openChannel("http/invalid").readField("/lastSequence").asInt())
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "POST /v1/senders, DEVICE",
        "POST /v1/channels, DEVICE",
        "POST /v1/messages, DEVICE",
        "POST /v1/subscriptions, DEVICE",
        "DELETE /v1/subscriptions, DEVICE",
        "GET /v1/subscriptions/messages, DEVICE",
        "POST /v1/subscriptions/acknowledgements, DEVICE",
        "GET /v1/nodes, DEVICE",
        "GET /v1/briefcase, OPERATOR",
        "GET /v1/monitor-token, OPERATOR",
        "GET /v1/mailbox, MONITOR",
        "GET /v1/mailboxes, MONITOR",
        "GET /v1/status, MONITOR",
        "POST /v1/readers, DEVICE",
        "DELETE /v1/readers, DEVICE",
        "DELETE /v1/readers/subscription, DEVICE",
        "GET /v1/readers/messages, DEVICE",
        "POST /v1/readers/acknowledgements, DEVICE",
        "GET /metrics, MONITOR"
    })
    void endpointIsDocumentedAndNeedsItsToken(String requestLine, String role) throws Exception {
        assertThat(cluster.sendRequest(0, "", "GET /openapi.yaml", "").text())
                .contains(requestLine.split(" ", 2)[1] + ":");
        for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
            assertError(cluster.sendRequest(nodeIndex, "", requestLine, ""), 401, "UNAUTHORIZED");
            assertError(cluster.sendRequest(nodeIndex, "0".repeat(64), requestLine, ""), 401, "UNAUTHORIZED");
        }
        assertThat(callAsDevice(requestLine, "").status() == 403).isEqualTo(!role.equals("DEVICE"));
        assertThat(cluster.sendRequest(0, cluster.file.deriveMonitorToken(), requestLine, "")
                                .status()
                        == 403)
                .isEqualTo(!role.equals("MONITOR"));
        assertThat(cluster.sendRequest(0, cluster.file.token(), requestLine, "").status())
                .isIn(200, 400);
    }

    @Test
    void pipelinedRequestsAreAnsweredInOrder() throws IOException {
        try (Socket socket = new Socket(
                InetAddress.getLoopbackAddress(),
                cluster.local.listNodes().getFirst().port())) {
            String requests = "GET /dashboard.css HTTP/1.1\r\n\r\nGET /metrics HTTP/1.1\r\n\r\nnot http\r\n\r\n";
            socket.getOutputStream().write(requests.getBytes(StandardCharsets.US_ASCII));
            assertThat(socket.getInputStream())
                    .asString(StandardCharsets.UTF_8)
                    .containsSubsequence("HTTP/1.1 200", "HTTP/1.1 401", "HTTP/1.1 400");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1000})
    void requestsBeforeAHalfCloseAreAnswered(int requestCount) throws IOException {
        try (Socket socket = new Socket(
                InetAddress.getLoopbackAddress(),
                cluster.local.listNodes().getFirst().port())) {
            String requests = "GET /healthz HTTP/1.1\r\n\r\n".repeat(requestCount);
            socket.getOutputStream().write(requests.getBytes(StandardCharsets.US_ASCII));
            socket.shutdownOutput();
            String responses = new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            assertThat(responses.split("serving", -1).length - 1).isEqualTo(requestCount);
        }
    }

    @Test
    void httpsCertificateVerifiesAgainstTheClusterFile() throws Exception {
        Path certificate = Files.writeString(cluster.directory.resolve("certificate.pem"), cluster.file.certificate());
        String url = cluster.getUrl(0).replace("http:", "https:") + "/healthz";
        assertThat(Programs.runProgram(
                        new ProcessBuilder(
                                "curl", "-sS", "--noproxy", "127.0.0.1", "--cacert", certificate.toString(), url),
                        ""))
                .isEqualTo("{\"serving\":true}");
    }

    @Test
    void metricsPassPromtool() throws Exception {
        String metrics =
                cluster.sendRequest(0, cluster.file.token(), "GET /metrics", "").text();
        assertThat(metrics)
                .containsPattern("postrider_replicas [1-9]")
                .containsPattern(
                        "postrider_stage_seconds_bucket\\{shard=\"\\d+\",stage=\"replication\",le=\"\\+Inf\"} \\d")
                .contains("postrider_accepted_messages_total{shard=");
        assertThat(Programs.runProgram(new ProcessBuilder("promtool", "check", "metrics"), metrics))
                .isEmpty();
    }

    private Result callAsDevice(String requestLine, String body) throws Exception {
        return cluster.sendRequest(0, cluster.file.deriveToken(Role.DEVICE), requestLine, body);
    }

    /** Sends the body as an editor on Windows saves it. */
    private Result openChannel(String mailbox) throws Exception {
        return callAsDevice(
                "POST /v1/channels", "\uFEFF{\"sender\": \"rig\",\r\n\"mailbox\": \"" + mailbox + "\"}\r\n");
    }

    private Result sendBodies(int nodeIndex, String channel, long firstSequence, String bodies) throws Exception {
        String body = "{\"channel\": \"%s\", \"firstSequence\": %s, \"bodies\": [%s]}"
                .formatted(channel, firstSequence, bodies);
        return cluster.sendRequest(nodeIndex, cluster.file.deriveToken(Role.DEVICE), "POST /v1/messages", body);
    }

    private static void assertError(Result result, int expectedStatus, String... expectedTexts) {
        assertThat(result.text()).contains(expectedTexts);
        assertThat(result.status()).isEqualTo(expectedStatus);
    }
}
