package io.postrider.cli.command;

import static io.postrider.cli.support.Commands.runCommand;
import static io.postrider.cli.support.Commands.runWithInput;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.postrider.cli.Main;
import io.postrider.cli.support.Commands;
import io.postrider.cli.support.SharedCluster;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.LogLine;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MailboxCommandsTest {
    @RegisterExtension
    final SharedCluster cluster = new SharedCluster();

    @BeforeEach
    void createMailbox() {
        cluster.getClient().createMailbox("inbox").join();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"site\":\"Zürich\"}\n2\n",
                "\uFEFF{\"site\":\"Zürich\"}\r\n\r\n \t\r\n2",
                "\r{\"site\":\"Zürich\"}\r2\r"
            })
    void sendIgnoresLineEndingsBlankLinesAndByteOrderMark(String input) {
        runWithInput(
                        input,
                        "send",
                        "inbox",
                        "--cluster",
                        cluster.getLocalCluster().getDeviceFile().toString())
                .requireSuccess();

        assertThat(readBodies()).containsExactly(Map.of("site", "Zürich"), 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{celsius: 3}", "3 4", "\"é\""})
    void sendStopsAtBadLineAndReportsSentCount(String badLine) {
        byte[] input = ("1\r\n\r\n2\r\n" + badLine + "\r\n5\r\n").getBytes(StandardCharsets.ISO_8859_1);

        assertThat(runWithInput(input, "send", "inbox", cluster.getOption()).requireFailure())
                .contains("line 4", "2 messages");
        assertThat(readBodies()).containsExactly(1, 2);
    }

    @Test
    void sendResumesAnInterruptedInputWithoutRepeats() {
        String[] command = {"send", "inbox", "--sender", "loader", "--resume", cluster.getOption()};
        assertThat(runWithInput("1\n\n2\n[\n", command).requireFailure())
                .contains("one complete JSON value per line", "2 messages");
        runWithInput("1\n\n2\n3\n", command).requireSuccess();
        runWithInput("1\n\n2\n3\n", command).requireSuccess();
        assertThat(runWithInput("1\n", command).requireFailure())
                .contains("has saved 3 messages, but the input has only 1");
        assertThat(runWithInput("4", "send", "inbox", "--resume", cluster.getOption())
                        .err())
                .contains("requires --sender");
        assertThat(readBodies()).containsExactly(1, 2, 3);
    }

    @Test
    void resumeDoesNotSaveANumberThatMayBeTruncated() {
        String[] command = {"send", "inbox", "--sender", "loader", "--resume", cluster.getOption()};
        assertThat(runWithInput("1\n2", command).requireFailure()).contains("line 2", "line ending");
        runWithInput("1\n25\n[3]", command).requireSuccess();
        assertThat(readBodies()).containsExactly(1, 25, List.of(3));
    }

    @Test
    void tailEscapesAnUnpairedSurrogate() throws Exception {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        CompletableFuture<Integer> tail = CompletableFuture.supplyAsync(
                () -> runCommand(out, err, "tail", "inbox", "--bodies", "--count=1", cluster.getOption()),
                Thread.ofPlatform()::start);
        Commands.waitForText(err::toString, "Waiting for messages");
        cluster.getClient().sendMessage("inbox", "😀" + (char) 0xd83d).join();

        assertThat(tail.join()).isZero();
        assertThat(out.toString()).isEqualTo("\"😀\\ud83d\"\n");
    }

    @Test
    void sendRefusesToResumeTheMessagesOfAnotherInput() {
        cluster.runScript("const sender = openSender('probe'); sender.send('inbox', 1); sender.close();"
                + " moveMailbox('inbox', { site: 'site-0' }); moveMailbox('inbox', { site: 'site-1' });");

        assertThat(runWithInput("2\n3\n", "send", "inbox", "--sender", "probe", "--resume", cluster.getOption())
                        .requireFailure())
                .contains("differ from the first lines");
        assertThat(readBodies()).containsExactly(1);
    }

    @Test
    void issuedFileWorksUntilItsTokenIsRevoked(@TempDir Path directory) throws IOException {
        String file = directory.resolve("probe.json").toString();
        String id = runCommand("token", "issue", "probe", "--send", "in*", "--output", file, cluster.getOption())
                .requireSuccess()
                .strip();
        runWithInput("1", "send", "inbox", "--cluster", file).requireSuccess();
        assertThat(runCommand("token", "list", cluster.getOption()).requireSuccess())
                .contains("{\"id\":\"" + id + "\",\"name\":\"probe\",\"send\":[\"in*\"]");
        assertThat(runCommand("token", "revoke", "probe", "typo", cluster.getOption())
                        .requireFailure())
                .contains("'typo'");
        runCommand("token", "revoke", "probe", cluster.getOption()).requireSuccess();
        assertThat(runWithInput("2", "send", "inbox", "--cluster", file).requireFailure())
                .contains("is revoked");
        assertThat(readBodies()).containsExactly(1);
        assertThat(cluster.runScript("""
                const { id } = issueToken('a', { send: 'inbox' });
                issueTokens([{ name: 'b', subscribe: ['inbox'] }]);
                console.log(listTokens().length, revokeTokens([id, 'b']).tokenCount, listTokens()[0].name);
                """).requireSuccess()).isEqualTo("3 2 device\n");
    }

    @Test
    void sendReportsLimitsByLineNumber() {
        String tooLarge = "\"" + "x".repeat(Limits.DEFAULT.maxMessageBytes()) + "\"";
        String tooDeep = "[".repeat(65) + "]".repeat(65);

        assertThat(runWithInput("1\n" + tooLarge, "send", "inbox", cluster.getOption())
                        .requireFailure())
                .contains("line 2", "maxMessageBytes");
        assertThat(runWithInput("2\n" + tooDeep, "send", "inbox", cluster.getOption())
                        .requireFailure())
                .contains("line 2", "maxNestingDepth");
        assertThat(readBodies()).containsExactly(1, 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"send", "tail", "logs"})
    void unknownMailboxIsReportedByName(String command) {
        assertThat(runWithInput("", command, "missing", cluster.getOption()).requireFailure())
                .contains("missing");
    }

    @Test
    void tailPrintsNewMessagesWithoutConsumingAny() throws Exception {
        runWithInput("1", "send", "inbox", "--sender", "probe", cluster.getOption())
                .requireSuccess();
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        CompletableFuture<Integer> tail = CompletableFuture.supplyAsync(
                () -> runCommand(out, err, "tail", "inbox", "--count", "1", cluster.getOption()),
                Thread.ofPlatform()::start);
        Commands.waitForText(err::toString, "Waiting for messages");
        runWithInput("\"é\"", "send", "inbox", "--sender", "probe", cluster.getOption())
                .requireSuccess();

        assertThat(tail.join()).isZero();
        assertThat(out.toString())
                .startsWith("{\"body\":\"é\",\"sender\":\"probe\",\"sequence\":2,")
                .hasLineCount(1);
        assertThat(readBodies()).containsExactly(1, "é");
    }

    @ParameterizedTest
    @ValueSource(strings = {"tail", "logs"})
    void globRequiresAMatchAndTheOperatorRole(String command) {
        assertThat(runCommand(command, "missing/*", cluster.getOption()).requireFailure())
                .contains("'missing/*' matches no mailbox");
        assertThat(runCommand(
                                command,
                                "in*",
                                "--cluster=" + cluster.getLocalCluster().getDeviceFile())
                        .requireFailure())
                .contains("'in*' requires operator.json");
    }

    @Test
    void tailReportsTheMessagesThatANewMailboxHasAlreadyHandled() throws Exception {
        cluster.runScript("createMailbox('rig/1');").requireSuccess();
        StringWriter err = new StringWriter();
        TailSet tails = new TailSet(cluster.getClient(), "rig/*", new PrintWriter(err));
        try {
            tails.openTails();
            cluster.runScript("""
                    createMailbox('rig/2', { groups: defineGroup('check', { onMessage() {} }) });
                    sendMessage('rig/2', 1);
                    waitUntilHandled('rig/2');
                    """).requireSuccess();
            tails.openTails();

            assertThat(err.toString()).contains("The messages of rig/2 before offset 1");
        } finally {
            tails.deleteTails();
        }
    }

    @Test
    void tailPrintsTheFirstMessageOfANewMailbox() throws Exception {
        cluster.runScript("createMailbox('rig/1');").requireSuccess();
        TailSet tails = new TailSet(cluster.getClient(), "rig/*", new PrintWriter(new StringWriter()));
        try {
            tails.openTails();
            cluster.runScript("createMailbox('rig/2'); sendMessage('rig/2', 1);")
                    .requireSuccess();
            tails.openTails();
            cluster.getClient().sendMessage("rig/2", 2).join();

            assertThat(tails.takeBatch().messages().getFirst().offset()).isZero();
        } finally {
            tails.deleteTails();
        }
    }

    @Test
    void tailFollowsAGlobThroughMovesDeletionsAndCreations() throws Exception {
        cluster.runScript("createMailboxes(['rig/1', 'rig/2'], { site: 'site-0' }); sendMessage('rig/1', 'old');")
                .requireSuccess();
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        CompletableFuture<Integer> tail = CompletableFuture.supplyAsync(
                () -> runCommand(out, err, "tail", "rig/*", "--count=3", cluster.getOption()),
                Thread.ofPlatform()::start);
        Commands.waitForText(err::toString, "Waiting for messages to rig/1 and 1 more");
        cluster.runScript("""
                sendMessage('inbox', 'unmatched');
                sendMessage('rig/1', 1);
                moveMailbox('rig/1', { site: 'site-1' });
                sendMessage('rig/1', 2);
                deleteMailbox('rig/2');
                createMailbox('rig/2');
                """).requireSuccess();
        Commands.waitForText(out::toString, "\"body\":2");
        Commands.waitForText(err::toString, "rig/2 was deleted\nWaiting for messages to rig/2\n");
        cluster.getClient().sendMessage("rig/2", 3).join();

        assertThat(tail.join()).isZero();
        assertThat(out.toString().lines().map(line -> line.substring(0, line.indexOf(",\"sender\""))))
                .containsExactly(
                        "{\"mailbox\":\"rig/1\",\"body\":1",
                        "{\"mailbox\":\"rig/1\",\"body\":2",
                        "{\"mailbox\":\"rig/2\",\"body\":3");
    }

    @Test
    void historyPrintsEveryPageOfAGlobAndNamesWhatIsMissing() {
        cluster.runScript("""
                const groups = defineGroup('empty', {});
                createMailboxes(['rig/1', 'rig/2'], { site: 'site-0', groups, retention: { maxBytes: 2 ** 30 } });
                const sender = openSender('probe');
                for (let index = 1; index <= 3000; index++) {
                  sender.send('rig/1', [index, 'x'.repeat(1000)]);
                  if (index % 1000 === 0) moveMailbox('rig/1', { site: `site-${(index / 1000) % 3}` });
                }
                sender.send('rig/2', 'only');
                sender.close();
                createMailbox('late', { groups });
                sendMessage('late', 'early');
                waitUntilHandled('late');
                setRetention('late', { maxAgeMs: 3600_000 });
                sendMessage('late', 'kept');
                """).requireSuccess();

        List<String> lines = runCommand("history", "rig/*", cluster.getOption())
                .requireSuccess()
                .lines()
                .toList();
        assertThat(lines).hasSize(3001);
        assertThat(IntStream.range(0, 3000))
                .allMatch(
                        index -> lines.get(index).startsWith("{\"mailbox\":\"rig/1\",\"body\":[" + (index + 1) + ","));
        assertThat(lines.getLast()).contains("\"rig/2\"", "\"only\"", "\"sender\":\"probe\"");
        assertThat(runCommand("history", "rig/1", "--limit=2000", "--bodies", cluster.getOption())
                        .requireSuccess())
                .startsWith("[1001,")
                .hasLineCount(2000);

        Commands.Result late = runCommand("history", "late", "--bodies", cluster.getOption());
        assertThat(late.requireSuccess()).isEqualTo("\"kept\"\n");
        assertThat(late.err()).contains("offsets from 0 to 0 are not retained");
        assertThat(runCommand("history", "late", "--from=2020-01-01T00:00Z", cluster.getOption())
                        .requireFailure())
                .contains("not retained");
        assertThat(runCommand("history", "*", "--limit=1", cluster.getOption()).requireFailure())
                .contains("'inbox' has no retention");
        assertThat(cluster.runScript("setRetention('late', undefined)").requireFailure())
                .contains("pass null");
        assertThat(cluster.runScript("setRetention('late', { maxBytes: 0 })").requireFailure())
                .contains("only positive values");
    }

    @Test
    void tailReportsAVetoedMatchAndTooManyMatches() {
        cluster.runScript("setController({ mailbox: 'inbox' }, { allowSubscribe: () => 'locked' });"
                        + "createMailboxes(Array.from({ length: " + (TailSet.MAX_MAILBOX_COUNT + 1)
                        + " }, (_, index) => `rig/${index}`));")
                .requireSuccess();

        assertThat(runCommand("tail", "in*", cluster.getOption()).requireFailure())
                .contains("'inbox'", "locked");
        assertThat(runCommand("tail", "rig/*", cluster.getOption()).requireFailure())
                .contains("more than " + TailSet.MAX_MAILBOX_COUNT + " mailboxes");
    }

    @Test
    void logsFollowsAGlobInTimeOrderAndPrintsEachLineOnce() throws Exception {
        String definition = "const groups = defineGroup('echo', { onMessage: ({ body }, ctx) => ctx.log(body) });";
        cluster.runScript(definition + """
                createMailboxes(['rig/1', 'rig/2', 'rig/silent', 'other'], { groups, site: 'site-0' });
                for (const [name, body] of [['rig/2', 'a'], ['other', 'x'], ['rig/1', 'b'], ['rig/2', 'c']]) {
                  sendMessage(name, body);
                  waitUntilHandled(name);
                  sleep(5);
                }
                """).requireSuccess();
        String retainedLines =
                runCommand("logs", "rig/*", "--no-follow", cluster.getOption()).requireSuccess();
        StringWriter out = new StringWriter();
        Thread logs = Thread.ofPlatform()
                .start(() -> runCommand(out, new StringWriter(), "logs", "rig/*", cluster.getOption()));
        try {
            Commands.waitForText(out::toString, retainedLines);
            cluster.runScript("moveMailbox('rig/1', { site: 'site-1' }); sendMessage('rig/1', 'd');")
                    .requireSuccess();
            Commands.waitForText(out::toString, "[echo] d");
            cluster.runScript(definition
                            + "deleteMailbox('rig/2'); createMailbox('rig/2', { groups }); sendMessage('rig/2', 'e');")
                    .requireSuccess();
            Commands.waitForText(out::toString, "[echo] e");
        } finally {
            logs.interrupt();
            logs.join();
        }

        assertThat(retainedLines).hasLineCount(3);
        assertThat(out.toString().lines().map(line -> line.substring(line.indexOf(' ') + 1)))
                .containsExactly(
                        "rig/2 [echo] a", "rig/1 [echo] b", "rig/2 [echo] c", "rig/1 [echo] d", "rig/2 [echo] e");
    }

    @Test
    void logsPrintsMoreLinesThanFitInOneResponse() {
        cluster.runScript("""
                const groups = defineGroup('verbose', { onAttach: (ctx) => ctx.log('x'.repeat(16_000)) });
                const { node } = describeMailbox('inbox');
                createMailboxes(Array.from({ length: 800 }, (_, index) => `rig/${index}`), { groups, node });
                waitUntilHandled('rig/*');
                """).requireSuccess();

        assertThat(runCommand("logs", "rig/*", "--no-follow", cluster.getOption())
                        .requireSuccess()
                        .lines()
                        .count())
                .isEqualTo(800);
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void logsFailsIfItsMailboxWasRecreatedWhileItsOutputWasBlocked() throws Exception {
        String creation =
                "createMailbox('rig', { groups: defineGroup('g', { onAttach: (ctx) => ctx.log('attached') }) });";
        cluster.runScript(creation).requireSuccess();
        StringWriter out = new StringWriter() {
            @Override
            public void flush() {
                if (toString().endsWith("attached\n")) {
                    write("recreated");
                    cluster.runScript("deleteMailbox('rig');" + creation).requireSuccess();
                }
            }
        };
        StringWriter err = new StringWriter();

        assertThat(Main.createCommandLine()
                        .setOut(new PrintWriter(out, true))
                        .setErr(new PrintWriter(err, true))
                        .execute("logs", "rig", cluster.getOption()))
                .isOne();
        assertThat(err.toString()).contains("deleted and created again");
    }

    @Test
    void readLogWaitsForALineOrItsTimeout() {
        CompletableFuture<List<LogLine>> lines = cluster.getClient().readLog("inbox", 0, Long.MAX_VALUE);
        assertThat(cluster.getClient().readLog("inbox", 0, 300).join()).isEmpty();
        assertThat(lines).isNotDone();
        cluster.runScript("attachGroup('inbox', defineGroup('g', { onAttach: (ctx) => ctx.log('attached') }));")
                .requireSuccess();

        assertThat(lines.join()).extracting(LogLine::text).containsExactly("attached");
    }

    @Test
    void statusWaitReportsReadinessInItsExitCode() {
        runCommand("status", "--wait", "--nodes=3", cluster.getOption()).requireSuccess();
        Commands.Result result = runCommand("status", "--wait", "--nodes=4", "--timeout=0", cluster.getOption());
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.err()).contains("3 of 4 expected nodes are up");
        assertThat(runCommand("status", "--nodes=3", cluster.getOption()).exitCode())
                .isEqualTo(2);
    }

    @Test
    void statusCountsMoreProblemsThanShardsList() {
        cluster.runScript("""
                const names = Array.from({ length: 900 }, (_, index) => `rig/${index}`);
                createMailboxes(names, { site: 'site-0', groups: defineGroup('check', { onMessage() { throw 1; } }) });
                const sender = openSender();
                for (const name of names) sender.send(name, 1);
                sender.close();
                waitUntilHandled(names, { onSuspended: 'report' });
                """).requireSuccess();

        assertThat(runCommand("status", cluster.getOption()).out()).contains("and 897 more of this kind");
    }

    @Test
    void logsAndStatusShowHandlerTextWithoutControlCharacters() throws IOException {
        cluster.runScript("""
                attachGroup('inbox', defineGroup('noisy', {
                  onAttach: (ctx) => ctx.log('two\\nlines \\x1b[2J'),
                  onMessage() { throw new Error('red \\x1b[31m'); },
                }));
                sendMessage('inbox', 1);
                waitUntilHandled('inbox', { onSuspended: 'report' });
                """).requireSuccess();

        assertThat(runCommand("logs", "inbox", "--no-follow", cluster.getOption())
                        .requireSuccess())
                .endsWith("Z [noisy] two\\nlines \\x1b[2J\n");
        assertThat(runCommand("status", cluster.getOption()).out()).contains("unhealthy", "noisy", "red \\x1b[31m");
        JsonNode status = new ObjectMapper()
                .readTree(runCommand("status", "--json", cluster.getOption()).out());
        assertThat(status.get("healthy").booleanValue()).isFalse();
        assertThat(status.get("nodes"))
                .hasSize(3)
                .allSatisfy(node -> assertThat(node.fieldNames())
                        .toIterable()
                        .contains(
                                "id",
                                "machine",
                                "site",
                                "region",
                                "state",
                                "pid",
                                "dataDir",
                                "httpUrl",
                                "mailboxCount"));
    }

    private List<Object> readBodies() {
        Subscription subscription =
                cluster.getClient().openSubscription("inbox", "test").join();
        return subscription.poll(60_000).join().stream()
                .map(message -> message.body().decode())
                .toList();
    }
}
