package io.postrider.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.client.PostriderClient;
import io.postrider.client.TokenSpec;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.MailboxTemplate;
import io.postrider.protocol.model.Target;
import io.postrider.server.local.LocalNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Runs the tests in {@code python/tests} with the device role. */
@ExtendWith(TestCluster.Resolver.class)
class PythonClientTest {
    private final TestCluster cluster;

    PythonClientTest(TestCluster cluster) {
        this.cluster = cluster;
    }

    @Test
    void packageTestsPass() throws Exception {
        createMailboxes("python/values", "python/reboot", "python/mixed");
        cluster.client
                .setMailboxTemplate(
                        new MailboxTemplate(new MailboxSpec("python/exclusive/*", Target.ANY, List.of(), null), false))
                .join();
        String temporary =
                "{ onMessage({ body }, ctx) { if (body === 'delete') ctx.deleteMailbox('python/temporary', { force: true }); } }";
        cluster.client
                .setMailboxTemplate(new MailboxTemplate(
                        new MailboxSpec(
                                "python/temporary",
                                Target.ANY,
                                List.of(PostriderClient.defineGroup("temporary", temporary)),
                                null),
                        false))
                .join();
        String watchdog = """
                { onMessage(message, ctx) { ctx.setTimer('silence', 1000); ctx.briefcase.body = message.body; },
                  onTimer(name, ctx) { ctx.send('python/alarms', ctx.briefcase.body); } }""";
        createMailboxes("python/watched", "python/alarms");
        cluster.client
                .attachGroup(Selector.of("python/watched"), PostriderClient.defineGroup("watchdog", watchdog))
                .join();
        createMailboxes("python/replying", "python/replies");
        String replying = """
                { onMessage({ body }, ctx) {
                    for (let index = 0, endMs = Date.now() + body; Date.now() < endMs; index++);
                    ctx.setTimer('silence', 2000, { from: 'event' });
                    if (body === 0) ctx.send('python/replies', 'reply');
                  },
                  onTimer(name, ctx) { ctx.send('python/replies', 'alarm'); } }""";
        cluster.client
                .attachGroup(Selector.of("python/replying"), PostriderClient.defineGroup("replying", replying))
                .join();
        String buffered = """
                { onMessage({ sentAtMs }, ctx) { ctx.setTimer('silence', 8000); ctx.briefcase.sentAtMs = sentAtMs; },
                  onTimer(name, ctx) { ctx.send('python/buffered-alarms', ctx.briefcase.sentAtMs); } }""";
        createMailboxes("python/buffered", "python/buffered-alarms");
        cluster.client
                .attachGroup(Selector.of("python/buffered"), PostriderClient.defineGroup("watchdog", buffered))
                .join();
        createMailboxes("python/deferred");
        String timeout = "{ onMessage(message, ctx) { ctx.setTimer('silence', 1000); } }";
        cluster.client
                .attachGroup(Selector.of("python/deferred"), PostriderClient.defineGroup("timeout", timeout))
                .join();
        assertThat(Programs.runProgram(
                        createRunner("test_values", "test_channel", "test_discovery", "test_cluster.ClusterTest"), ""))
                .containsPattern("\nOK( \\(skipped=1\\))?\n$");
    }

    @Test
    void failureTestsPass() throws Exception {
        for (String name : List.of(
                "fork", "backlog", "close", "flush", "repeat", "reopen", "sequence", "body", "other", "owner")) {
            createMailboxes("python/failure/" + name);
        }
        createMailboxes("python/failure/watched", "python/failure/alarms");
        String watchdog = """
                { onMessage(message, ctx) { ctx.setTimer('silence', 2000); ctx.briefcase.body = message.body; },
                  onTimer(name, ctx) { ctx.send('python/failure/alarms', ctx.briefcase.body); } }""";
        cluster.client
                .attachGroup(Selector.of("python/failure/watched"), PostriderClient.defineGroup("watchdog", watchdog))
                .join();
        ProcessBuilder runner = createRunner("test_failures");
        TokenSpec token = new TokenSpec("python", List.of("python/failure/owner"), List.of());
        runner.environment().put("OPERATOR_TOKEN", cluster.file.token());
        runner.environment()
                .put(
                        "ISSUED_TOKEN",
                        cluster.client
                                .getTokens()
                                .issueTokens(List.of(token))
                                .join()
                                .getFirst()
                                .secret());
        assertThat(Programs.runProgram(runner, "")).endsWith("\nOK\n");
    }

    @Test
    void historyTestsPass() throws Exception {
        List<GroupSpec> groups = List.of(PostriderClient.defineGroup("empty", "{}"));
        cluster.client
                .createMailbox(new MailboxSpec("python/history", Target.ANY, groups, null, Retention.ofBytes(1 << 30)))
                .join();
        ProcessBuilder runner = createRunner("test_history");
        runner.environment().put("OPERATOR_TOKEN", cluster.file.token());
        assertThat(Programs.runProgram(runner, "")).endsWith("\nOK\n");
    }

    @Test
    void orderHoldsThroughMovesAndACrash() throws Exception {
        createMailboxes("python/fault/0", "python/fault/1", "python/fault/2");
        Process python =
                Programs.startProgram(createRunner("test_cluster.FaultTest").redirectErrorStream(true));
        try (BufferedReader output = python.inputReader(StandardCharsets.UTF_8)) {
            for (int siteIndex = 0; siteIndex < 3; siteIndex++) {
                waitForRound(output);
                cluster.client
                        .moveMailbox(Selector.of("python/fault/*"), Target.ofSite("site-" + siteIndex))
                        .join();
            }
            // The killed machine both owns the mailboxes and serves Python's requests.
            LocalNode gateway = waitForRound(output);
            cluster.client
                    .moveMailbox(Selector.of("python/fault/*"), Target.ofMachine(gateway.machine()))
                    .join();
            cluster.local.killMachine(gateway.machineIndex());
            try {
                waitForRound(output);
                assertThat(waitForRound(output)).isNotEqualTo(gateway);
                python.getOutputStream().close();
                assertThat(output.readAllAsString()).endsWith("OK\n");
            } finally {
                cluster.local.restartMachine(gateway.machineIndex());
                cluster.local.waitUntilServing();
            }
        } finally {
            python.destroyForcibly();
        }
    }

    /** After each verified round, Python prints the URL that it uses. */
    private LocalNode waitForRound(BufferedReader output) throws IOException {
        String line;
        do {
            line = String.valueOf(output.readLine());
            if (!line.startsWith("http://")) {
                throw new AssertionError(line + "\n" + output.readAllAsString());
            }
        } while (output.ready());
        String url = line;
        return cluster.local.listNodes().stream()
                .filter(node -> url.endsWith(node.getAddress()))
                .findAny()
                .orElseThrow();
    }

    private void createMailboxes(String... names) {
        Arrays.stream(names).map(cluster.client::createMailbox).toList().forEach(CompletableFuture::join);
    }

    private ProcessBuilder createRunner(String... testNames) {
        ProcessBuilder builder = new ProcessBuilder("python3", "-B", "-m", "unittest")
                .directory(Path.of("../python/tests").toFile());
        builder.command().addAll(List.of(testNames));
        builder.environment().put("PYTHONPATH", "..");
        builder.environment()
                .put("POSTRIDER_CLUSTER", cluster.local.getDeviceFile().toString());
        return builder;
    }
}
