package io.postrider.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.runtime.Role;
import io.postrider.server.http.TestCluster.Result;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Sends late and repeated copies of the requests that change state. */
@ExtendWith(TestCluster.Resolver.class)
class RepeatedRequestTest {
    private final TestCluster cluster;
    private String mailbox = "";

    RepeatedRequestTest(TestCluster cluster) {
        this.cluster = cluster;
    }

    @BeforeEach
    void createMailbox(TestInfo test) {
        mailbox = "repeated/" + test.getTestMethod().orElseThrow().getName();
        cluster.client.createMailbox(mailbox).join();
    }

    @Test
    void copiesOfALargeRequestGetTheSameResponse() throws Exception {
        String channel = openChannel("");
        String bodies = ("\"" + "x".repeat(1000) + "\",").repeat(299) + "0";
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(sendBodies(channel, 1, bodies).text()).isEqualTo("{\"lastSequence\":300}");
        }
    }

    @Test
    void newBodiesUnderSavedSequencesAreRefusedAsAWhole() throws Exception {
        String channel = openChannel("");
        sendBodies(channel, 1, "1, 2, 3");
        for (String bodies : List.of("7", "7, 8", "2, 8, 9")) {
            Result refusal = sendBodies(channel, 2, bodies);
            assertThat(refusal.text()).contains("SEQUENCE_CONFLICT", "notApplied", "\"lastSequence\":3");
            assertThat(refusal.status()).isEqualTo(409);
        }
        sendBodies(channel, 4, "4");
        sendRequest("POST /v1/subscriptions", "");
        assertThat(pollBodies()).containsExactly("1", "2", "3", "4");
    }

    @Test
    void requestWithAnUnknownParameterIsRefusedAsAWhole() throws Exception {
        String channel = openChannel("");
        String item = "{\"channel\": \"" + channel + "\", \"firstSequence\": 1, \"bodies\": [7]";
        Map<String, String> bodiesByQuery = Map.of(
                "?delayMs=5", item + "}",
                "", item + ", \"delayMs\": 5}",
                "?timeoutMs=900", "[" + item + "}, " + item + ", \"delayMs\": 5}]",
                "?timeoutMs=901", item + ", \"delayMs\": [5]}");
        for (Map.Entry<String, String> entry : bodiesByQuery.entrySet()) {
            Result refusal = cluster.sendRequest(
                    0, cluster.file.deriveToken(Role.DEVICE), "POST /v1/messages" + entry.getKey(), entry.getValue());
            assertThat(refusal.text()).contains("INVALID_ARGUMENT", "unknown parameter 'delayMs'");
        }
        assertThat(sendRequest("POST /v1/subscriptions", "&fromOffset=0").text())
                .contains("unknown parameter 'fromOffset'");
        assertThat(sendRequest("POST /v1/subscriptions", "&name=other").text()).contains("2 values of name");
        assertThat(sendBodies(channel, 1, "8").text()).isEqualTo("{\"lastSequence\":1}");
    }

    @Test
    void consecutiveItemsOfOneChannelAreSavedInOrder() throws Exception {
        assertRepeatedArrayIsSavedOnce(4);
    }

    @Test
    void arrayWithOver32ItemsOfOneChannelCanBeRepeated() throws Exception {
        assertRepeatedArrayIsSavedOnce(40);
    }

    @Test
    void largestArrayAndItsItemsCanBeRepeatedAfterLaterRequests() throws Exception {
        String channel = openChannel("");
        Result first = sendItems(channel, 1, 10_000, 0);
        assertThat(first.text()).doesNotContain("error").startsWith("[{\"lastSequence\":1},{\"lastSequence\":2},");
        for (int sequence = 10_001; sequence <= 10_040; sequence++) {
            sendBodies(channel, sequence, Integer.toString(sequence));
        }
        assertThat(sendItems(channel, 1, 10_000, 0).text()).doesNotContain("error");
        for (int sequence : List.of(77, 10_001)) {
            assertThat(sendBodies(channel, sequence, Integer.toString(sequence)).text())
                    .isEqualTo("{\"lastSequence\":10040}");
            assertThat(sendBodies(channel, sequence, "0").text()).contains("SEQUENCE_CONFLICT");
        }
    }

    @Test
    void onlyTheChangedItemOfAnArrayIsRefused() throws Exception {
        String channel = openChannel("");
        sendItems(channel, 1, 5, 0);
        Result result = sendItems(channel, 1, 9, 3);
        assertThat(result.readField("").findValuesAsText("code")).containsExactly("SEQUENCE_CONFLICT");
        assertThat(result.readField("/2/error/outcome").asText()).isEqualTo("notApplied");
        sendRequest("POST /v1/subscriptions", "");
        assertThat(pollBodies()).containsExactly("1", "2", "3", "4", "5", "6", "7", "8", "9");
    }

    @Test
    void overlapThatCannotBeComparedIsNoConflict() throws Exception {
        String channel = openChannel("");
        sendBodies(channel, 1, "1, 2, 3");
        sendBodies(channel, 4, "4");
        assertThat(sendBodies(channel, 2, "2, 3, 4, 5").text()).isEqualTo("{\"lastSequence\":5}");
        sendItems(channel, 6, 40, 0);
        sendBodies(channel, 41, "41");
        Result refusal = sendBodies(channel, 2, "2");
        assertThat(refusal.text()).contains("SEQUENCE_UNVERIFIABLE", "unknown", "\"lastSequence\":41");
        assertThat(refusal.status()).isEqualTo(409);
    }

    @Test
    void bigIntWithoutDigitsIsAnInvalidArgument() throws Exception {
        String channel = openChannel("");
        for (String text : List.of("", "-", "+")) {
            assertThat(sendBodies(channel, 1, "{\"$bigint\": \"" + text + "\"}").status())
                    .isEqualTo(400);
        }
    }

    /** Each item's body is its sequence, except that of {@code changedSequence}. */
    private Result sendItems(String channel, int firstSequence, int lastSequence, int changedSequence)
            throws Exception {
        String items = IntStream.rangeClosed(firstSequence, lastSequence)
                .mapToObj(sequence -> "{\"channel\": \"%s\", \"firstSequence\": %s, \"bodies\": [%s]}"
                        .formatted(channel, sequence, sequence == changedSequence ? 0 : sequence))
                .toList()
                .toString();
        return cluster.sendRequest(1, cluster.file.deriveToken(Role.DEVICE), "POST /v1/messages", items);
    }

    private void assertRepeatedArrayIsSavedOnce(int itemCount) throws Exception {
        String channel = openChannel("");
        List<String> sequences =
                IntStream.rangeClosed(1, itemCount).mapToObj(Integer::toString).toList();
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(sendItems(channel, 1, itemCount, 0).text()).doesNotContain("error");
        }
        sendRequest("POST /v1/subscriptions", "");
        assertThat(pollBodies()).isEqualTo(sequences);
    }

    @Test
    void replacementFencesAChannelOfTheSameGenerationOnce() throws Exception {
        Result first = sendRequest("POST /v1/channels", "");
        String query = "&generation=" + first.readField("/generation") + "&replacedChannelId="
                + first.readField("/channelId").asText();
        String second = openChannel(query);
        assertThat(openChannel(query)).isEqualTo(second);
        assertThat(sendBodies(first.readField("/channel").asText(), 1, "1").status())
                .isEqualTo(410);
        assertThat(sendBodies(second, 1, "2").status()).isEqualTo(200);
    }

    @Test
    void lateCopiesWithASessionIdChangeNoSubscription() throws Exception {
        String opening = "&sessionId=first&requestSequence=1";
        String deletion = "&sessionId=second&requestSequence=1";
        sendRequest("POST /v1/subscriptions", opening);
        sendRequest("DELETE /v1/subscriptions", deletion);
        assertThat(sendRequest("POST /v1/subscriptions", opening).status()).isEqualTo(200);
        assertThat(sendRequest("GET /v1/subscriptions/messages", "").status()).isEqualTo(404);

        sendRequest("POST /v1/subscriptions", "");
        cluster.client.sendMessage(mailbox, 1).join();
        assertThat(sendRequest("DELETE /v1/subscriptions", deletion).status()).isEqualTo(200);
        assertThat(sendRequest("DELETE /v1/subscriptions", opening).status()).isEqualTo(400);
        assertThat(pollBodies()).containsExactly("1");
    }

    @Test
    void deleteThatWasAbandonedInAPausedNodeHasNoEffect() throws Exception {
        String token = cluster.file.deriveToken(Role.DEVICE);
        String requestLine = "DELETE /v1/subscriptions?mailbox=" + mailbox + "&name=";
        try {
            try (Socket socket = new Socket(
                    InetAddress.getLoopbackAddress(),
                    cluster.local.listNodes().get(2).port())) {
                socket.getOutputStream().write("GET /healthz HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
                new Scanner(socket.getInputStream(), StandardCharsets.US_ASCII).findWithinHorizon("}", 0);
                cluster.local.pauseMachine(2);
                String request = requestLine + "reader HTTP/1.1\r\nAuthorization: Bearer " + token + "\r\n\r\n";
                socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
            }
            sendRequest("POST /v1/subscriptions", "");
            cluster.client.sendMessage(mailbox, 1).join();
        } finally {
            cluster.local.resumeMachine(2);
            cluster.local.waitUntilServing();
        }
        // These take the path of the abandoned request, which therefore ends before them.
        for (int index = 0; index < 20; index++) {
            assertThat(cluster.sendRequest(2, token, requestLine + "other", "").status())
                    .isEqualTo(200);
        }
        assertThat(pollBodies()).containsExactly("1");
    }

    @Test
    @ExpectedToFail(value = "K26", withExceptions = AssertionError.class)
    void lateOpenWithoutAGenerationDoesNotFenceItsRetry() throws Exception {
        String retriedChannel = openChannel("");
        // A proxy delivers the first copy now, on a connection that it keeps open.
        openChannel("");
        assertThat(sendBodies(retriedChannel, 1, "1").status()).isEqualTo(200);
    }

    private Result sendRequest(String requestLine, String query) throws Exception {
        String key = (requestLine.endsWith("/channels") ? "?sender=rig" : "?name=reader") + "&mailbox=" + mailbox;
        return cluster.sendRequest(0, cluster.file.deriveToken(Role.DEVICE), requestLine + key + query, "");
    }

    private String openChannel(String query) throws Exception {
        return sendRequest("POST /v1/channels", query).readField("/channel").asText();
    }

    private List<String> pollBodies() throws Exception {
        return sendRequest("GET /v1/subscriptions/messages", "&waitMs=20000")
                .readField("/messages")
                .findValuesAsText("body");
    }

    private Result sendBodies(String channel, long firstSequence, String bodies) throws Exception {
        String requestLine = "POST /v1/messages?channel=" + channel + "&firstSequence=" + firstSequence;
        return cluster.sendRequest(
                1, cluster.file.deriveToken(Role.DEVICE), requestLine, "{\"bodies\": [" + bodies + "]}");
    }
}
