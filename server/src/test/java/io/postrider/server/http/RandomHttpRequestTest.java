package io.postrider.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.postrider.client.TokenSpec;
import io.postrider.server.http.TestCluster.Result;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Mutates valid requests and tokens. The property {@code requestSeedCount} extends the search. */
@ExtendWith(TestCluster.Resolver.class)
class RandomHttpRequestTest {
    private static final int REQUEST_COUNT = 1500;
    private static final List<String> REQUEST_LINES = List.of(
            "POST /v1/senders",
            "POST /v1/channels",
            "POST /v1/messages",
            "POST /v1/messages",
            "POST /v1/clients/promises",
            "GET /v1/channels/outputs",
            "POST /v1/channels/promises",
            "DELETE /v1/clients",
            "POST /v1/subscriptions",
            "DELETE /v1/subscriptions",
            "GET /v1/subscriptions/messages",
            "POST /v1/subscriptions/acknowledgements",
            "GET /v1/briefcase",
            "GET /v1/mailbox",
            "GET /v1/mailboxes");
    private static final List<String> EXTREME_VALUES = List.of("""
            null true 0 1 -1 0.5 1e400 2147483648 9007199254740991 -9007199254740991 9223372036854775807 99999999999999999999
            "" "*" "." "%s" "\\u0000" "\\ud800" "\\uffff" "9.1" [] [[]] [null] [{}] {} {"$ref":0} [{"$ref":0}] {"$ref":-1}
            {"$bytes":"*"} {"$date":"+1000000000-12-31T23:59:59Z"} {"$date":""} {"$bigint":"1e9"} {"$number":"x"} {"$set":[[],[]]}
            {"$set":[{"$ref":0}]} {"$map":[[1]]} {"$map":[[{"$ref":0},1]]} {"$error":7} {"$error":{}} {"$object":[]}
            {"$BigInt64Array":[0.5]} {"$Uint16Array":[-1,null]} {"__proto__":1}""".split("\\s+"));

    private final Random random = new Random(0);

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("requestSeedCount", 1));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyRequestGetsAResultOrANamedRefusal(int seed, TestCluster cluster) throws Exception {
        random.setSeed(seed);
        String mailbox = "random/" + seed;
        cluster.client.createMailbox(mailbox).join();
        String deviceToken = cluster.client
                .getTokens()
                .issueTokens(List.of(new TokenSpec("random", List.of(mailbox), List.of(mailbox))))
                .join()
                .getFirst()
                .secret();
        Result opened = cluster.sendRequest(0, deviceToken, "POST /v1/channels?sender=first&mailbox=" + mailbox, "");
        ObjectNode valid = (ObjectNode) Reply.MAPPER.readTree("""
                {"sender": "second", "site": "a", "name": "reader", "group": "a", "glob": "random/*", "limit": 1, "offset": 0,
                 "fromOffset": 0, "waitMs": 0, "firstSequence": 1, "bodies": [{"a": [1]}], "generation": null, "mailboxId": null,
                 "sentAtMs": null, "untilMs": 1, "stampsMs": [1], "blockedMs": [0], "clockMs": 1,
                 "answers": [{"id": 1, "clockMs": 1, "promises": [{"promiseMs": 1, "blockedMs": 0}]}]}""");
        valid.put("mailbox", mailbox).set("channel", opened.readField("/channel"));
        valid.set("clientId", opened.readField("/clientId"));

        for (int index = 0; index < REQUEST_COUNT; index++) {
            JsonNode request = valid.deepCopy().put("firstSequence", 1 + random.nextInt(3));
            for (int count = 1 + random.nextInt(6); count > 0; count--) {
                request = mutateValue(request);
            }
            String requestLine = chooseElement(REQUEST_LINES) + "?timeoutMs=50";
            String body = Reply.MAPPER.writeValueAsString(random.nextInt(8) == 0 ? List.of(request, valid) : request);
            if (random.nextInt(8) == 0) {
                requestLine += formatQuery(request);
                body = "";
            }
            boolean isForged = random.nextInt(10) == 0;
            String token =
                    isForged ? mutateText(deviceToken) : chooseElement(List.of(deviceToken, cluster.file.token()));

            Result result = cluster.sendRequest(random.nextInt(3), token, requestLine, escapeSurrogates(body));

            assertThat(result.text()).as("%s %s", requestLine, body).doesNotContain("INTERNAL");
            assertThat(result.status() == 401).as(token).isEqualTo(isForged && !token.equals(deviceToken));
        }
        assertThat(cluster.sendRequest(0, deviceToken, "GET /v1/nodes", "").status())
                .isEqualTo(200);
    }

    private JsonNode mutateValue(JsonNode value) throws Exception {
        if (value instanceof ObjectNode object && !object.isEmpty() && random.nextInt(20) != 0) {
            List<String> names = new ArrayList<>();
            object.fieldNames().forEachRemaining(names::add);
            String name = chooseElement(names);
            return object.set(name, mutateValue(object.get(name)));
        }
        if (value.isArray() && !value.isEmpty() && random.nextInt(4) != 0) {
            return Reply.MAPPER.createArrayNode().add(mutateValue(value.get(0)));
        }
        return value.isTextual() && random.nextBoolean()
                ? Reply.MAPPER.valueToTree(mutateText(value.asText()))
                : Reply.MAPPER.readTree(chooseElement(EXTREME_VALUES));
    }

    /** Replaces up to two characters with one. */
    private String mutateText(String text) {
        int start = random.nextInt(text.length() + 1);
        return text.substring(0, start)
                + (char) random.nextInt('!', '~')
                + text.substring(Math.min(text.length(), start + random.nextInt(3)));
    }

    private static String formatQuery(JsonNode request) {
        StringBuilder query = new StringBuilder();
        request.properties().stream()
                .filter(member -> !member.getValue().isNull())
                .forEach(member -> query.append('&')
                        .append(member.getKey())
                        .append('=')
                        .append(URLEncoder.encode(member.getValue().asText(), StandardCharsets.UTF_8)));
        return query.toString();
    }

    private static String escapeSurrogates(String json) {
        return json.replace("\ud800", "\\ud800");
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
