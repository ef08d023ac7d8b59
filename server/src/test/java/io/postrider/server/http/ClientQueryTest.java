package io.postrider.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.runtime.Role;
import io.postrider.server.http.TestCluster.Result;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sends bad input to the endpoints through which HTTP clients answer the queries of timers. */
@ExtendWith(TestCluster.Resolver.class)
class ClientQueryTest {
    private final TestCluster cluster;
    private final String mailbox = "query/" + UUID.randomUUID();
    private final String clientId;
    private final String message;

    ClientQueryTest(TestCluster cluster) throws Exception {
        this.cluster = cluster;
        cluster.client.createMailbox(mailbox).join();
        Result opened = callAsDevice("POST /v1/channels?sender=rig&mailbox=" + mailbox, "");
        clientId = opened.readField("/clientId").asText();
        message = "{\"firstSequence\": 1, \"bodies\": [1], \"clockMs\": 9, \"stampsMs\": [9], \"channel\": "
                + opened.readField("/channel") + "}";
    }

    @Test
    void onlyAnIdOfThisClusterAndTokenIsAccepted() throws Exception {
        String signature = clientId.substring(clientId.lastIndexOf('.'));
        for (String requestLine : List.of(
                "POST /v1/clients/promises?",
                "DELETE /v1/clients?",
                "POST /v1/messages?",
                "POST /v1/channels?sender=other&mailbox=" + mailbox + "&")) {
            String request = requestLine + "timeoutMs=2000&clientId=";
            String body = requestLine.startsWith("POST /v1/messages") ? message : "{}";
            for (String text :
                    List.of("", "..", "9", "9.1", "4000.1", "4000.1" + signature, "9.-1.a", "0" + clientId)) {
                assertRefused(callAsDevice(request + text, body), "clientId is not");
            }
            assertRefused(cluster.sendRequest(0, cluster.file.token(), request + clientId, body), "clientId is not");
            assertThat(callAsDevice(request + clientId, body).status()).isEqualTo(200);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "stampsMs": [1, 2]                                       | clockMs is required
            "clockMs": 9                                             | stampsMs must be an array
            "clockMs": 9, "stampsMs": [1]                            | each of the 2 bodies
            "clockMs": 9, "stampsMs": [2, 1]                         | before the preceding 2
            "clockMs": 9, "stampsMs": [1, 10]                        | stampsMs[1] is '10'
            "clockMs": 9, "stampsMs": [1, 2.5]                       | stampsMs[1] is '2.5'
            "clockMs": 9, "stampsMs": [1, 2], "blockedMs": [0, -1]   | blockedMs[1] is '-1'
            """)
    void invalidStampsAreRefusedByName(String members, String expectedText) throws Exception {
        String body = message.replaceFirst("\\[1].*\\[9]", "[1, 2], " + members);
        assertRefused(callAsDevice("POST /v1/messages?clientId=" + clientId, body), expectedText);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {}                                                | answers must be an array
            [7]                                               | expected an object with any of id, clockMs, promises
            [{"id": 1}]                                       | clockMs is required
            [{"id": 1, "clockMs": 9, "promises": {"a": 1}}]   | promises must be an array
            [{"id": 1, "clockMs": 9, "promises": [{"promiseMs": 10}]}]                | integer from 0 to 9
            [{"id": 1, "clockMs": 9, "promises": [{"promiseMs": 1.5}]}]               | integer from 0 to 9
            [{"id": 1, "clockMs": 9, "promises": [{"promiseMs": 9, "blockedMs": -1}]}] | blockedMs is
            [{"clockMs": 9}]                                  | id is required
            [{"id": -1}]                                      | id is
            [{"id": []}]                                      | id is
            """)
    void malformedAnswerIsRefusedByName(String answers, String expectedText) throws Exception {
        assertRefused(pollQueries(answers), expectedText);
    }

    @Test
    @Timeout(120)
    void answerWithAnotherNumberOfPromisesLeavesItsQueryOpen() throws Exception {
        String source = "{ onMessage(message, ctx) { ctx.setTimer('silence', 1000); }, onTimer() {} }";
        cluster.client
                .attachGroup(Selector.of(mailbox), PostriderClient.defineGroup("watchdog", source))
                .join();
        pollQueries("[]");
        callAsDevice("POST /v1/messages?clientId=" + clientId, message);
        JsonNode queries = pollQueries("[]").readField("/queries");
        while (queries.at("/0/channelIds").isEmpty()) {
            // The first message has made the owner ask for the client's clock alone.
            queries = pollQueries(
                            queries.isEmpty()
                                    ? "[]"
                                    : "[{\"id\": " + queries.at("/0/id") + ", \"clockMs\": 9, \"promises\": []}]")
                    .readField("/queries");
        }
        String answer = "[{\"id\": " + queries.at("/0/id") + ", \"clockMs\": 9, \"promises\": ";
        String promise = "{\"promiseMs\": 9}";

        assertRefused(pollQueries(answer + "[]}]"), "has 0 promises; expected 1");
        assertRefused(pollQueries(answer + "[" + promise + ", " + promise + "]}]"), "has 2 promises; expected 1");

        assertThat(pollQueries("[{\"id\": 0, \"clockMs\": 9}]").readField("/queries"))
                .isEqualTo(queries);
        assertThat(pollQueries(answer + "[" + promise + "]}]").readField("/queries"))
                .isNotEqualTo(queries);
    }

    @Test
    @Timeout(120)
    void clientThatPollsAgainAfterItsCloseIsQueried() throws Exception {
        String source = "{ onMessage(message, ctx) { ctx.setTimer('silence', 1000); }, onTimer() {} }";
        cluster.client
                .attachGroup(Selector.of(mailbox), PostriderClient.defineGroup("watchdog", source))
                .join();
        callAsDevice("DELETE /v1/clients?clientId=" + clientId, "");
        pollQueries("[]");
        pollQueries("[]");
        callAsDevice("POST /v1/messages?clientId=" + clientId, message);

        JsonNode queries = pollQueries("[]").readField("/queries");
        for (int attempt = 0; attempt < 30 && queries.isEmpty(); attempt++) {
            queries = pollQueries("[]").readField("/queries");
        }

        assertThat(queries).isNotEmpty();
    }

    private Result pollQueries(String answers) throws Exception {
        return callAsDevice("POST /v1/clients/promises?clientId=" + clientId, "{\"answers\": " + answers + "}");
    }

    private Result callAsDevice(String requestLine, String body) throws Exception {
        return cluster.sendRequest(0, cluster.file.deriveToken(Role.DEVICE), requestLine, body);
    }

    private static void assertRefused(Result result, String expectedText) {
        assertThat(result.text()).contains("INVALID_ARGUMENT", expectedText);
        assertThat(result.status()).isEqualTo(400);
    }
}
