package io.postrider.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.runtime.Role;
import io.postrider.server.http.TestCluster.Result;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** A plain HTTP device uploads readings of ten minutes ago to a watchdog of 8 s, which lists their ages and its alarms. */
@ExtendWith(TestCluster.Resolver.class)
class SuppliedTimeTest {
    private final TestCluster cluster;
    private final String mailbox = "supplied/" + UUID.randomUUID();
    private final long startMs = System.currentTimeMillis() - 600_000;
    private String channel;

    SuppliedTimeTest(TestCluster cluster) throws Exception {
        this.cluster = cluster;
        String source = """
                { createBriefcase: () => [],
                  onMessage({ sentAtMs }, ctx) { ctx.briefcase.push(String(sentAtMs - %d)); ctx.setTimer('silence', 8000); },
                  onTimer(name, ctx) { ctx.briefcase.push(`alarm ${ctx.uncertainty}`); } }""".formatted(startMs);
        cluster.client.createMailbox(mailbox).join();
        cluster.client
                .attachGroup(Selector.of(mailbox), PostriderClient.defineGroup("watchdog", source))
                .join();
        channel = openChannel();
    }

    @Test
    @Timeout(120)
    void timersFollowTheTimesAndPromisesAcrossNodesAndARestartOfTheDevice() throws Exception {
        assertThat(sendBodies(0, 1, "1, 2", List.of(startMs, startMs + 7000)).status())
                .isEqualTo(200);
        channel = openChannel();
        assertThat(sendBodies(1, 3, "3", startMs + 16_000).status()).isEqualTo(200);
        assertThat(readEvents()).containsExactly("0", "7000", "alarm null", "16000");

        callAsDevice(2, "POST /v1/channels/promises?untilMs=" + (startMs + 25_000) + "&channel=" + channel, "");
        while (readEvents().size() < 5) {
            Thread.sleep(20);
        }
        assertThat(readEvents()).last().isEqualTo("alarm null");
    }

    @Test
    void badTimeIsRefusedAndLeavesItsSequenceFree() throws Exception {
        sendBodies(0, 1, "1", startMs);
        sendBodies(2, 1, "1", startMs);
        assertRefused(sendBodies(1, 2, "7", startMs - 1), "before the time " + startMs);
        assertRefused(sendBodies(1, 2, "7, 8", List.of(startMs + 2, startMs + 1)), "before the time");
        assertRefused(sendBodies(1, 2, "7", startMs + 3_600_000), "in the future");
        assertRefused(sendBodies(1, 2, "7", startMs / 1000), "Unix epoch");
        assertRefused(sendBodies(1, 2, "7, 8", List.of(startMs)), "each of the 2 bodies");

        assertThat(sendBodies(1, 2, "2", startMs + 1).status()).isEqualTo(200);
        assertThat(sendBodies(2, 1, "1", startMs).status()).as("a late repeat").isEqualTo(200);
        assertThat(readEvents()).containsExactly("0", "1");
    }

    private String openChannel() throws Exception {
        return callAsDevice(0, "POST /v1/channels?sender=rig&mailbox=" + mailbox, "")
                .readField("/channel")
                .asText();
    }

    private Result sendBodies(int nodeIndex, long firstSequence, String bodies, Object sentAtMs) throws Exception {
        String item = "{\"channel\": \"%s\", \"firstSequence\": %d, \"bodies\": [%s], \"sentAtMs\": %s}"
                .formatted(channel, firstSequence, bodies, sentAtMs);
        return callAsDevice(nodeIndex, "POST /v1/messages", item);
    }

    private List<Object> readEvents() {
        cluster.client.waitUntilHandled(Selector.of(mailbox)).join();
        return List.copyOf((List<?>)
                cluster.client.getBriefcase(mailbox, "watchdog").join().decode());
    }

    private Result callAsDevice(int nodeIndex, String requestLine, String body) throws Exception {
        return cluster.sendRequest(nodeIndex, cluster.file.deriveToken(Role.DEVICE), requestLine, body);
    }

    private static void assertRefused(Result result, String expectedText) {
        assertThat(result.text()).contains("INVALID_ARGUMENT", "notApplied", expectedText);
    }
}
