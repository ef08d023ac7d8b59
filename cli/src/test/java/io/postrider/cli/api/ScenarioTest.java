package io.postrider.cli.api;

import static io.postrider.cli.support.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.cli.support.Commands;
import io.postrider.cli.support.SharedCluster;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs control scripts on a real cluster. The scripts in {@code scenarios/} hold their own assertions. */
class ScenarioTest {
    @RegisterExtension
    final SharedCluster cluster = new SharedCluster();

    @ParameterizedTest(name = "{0}")
    @ValueSource(
            strings = {
                "mailboxes",
                "lifecycle",
                "templates",
                "deletion",
                "timers",
                "effects",
                "controllers",
                "suspension",
                "repair",
                "replay",
                "diagnostics",
                "runaway-handlers",
                "looping-groups",
                "large-briefcases",
                "senders",
                "supplied-times",
                "hand-over",
                "subscriptions",
                "exclusive"
            })
    void scenarioPassesItsAssertions(String name) {
        runCommand("run", cluster.getOption(), "src/test/resources/scenarios/" + name + ".js")
                .requireSuccess();
    }

    @Test
    void tourExampleVisitsEverySite() {
        assertThat(runCommand("run", "../examples/tour.js", cluster.getOption()).requireSuccess())
                .isEqualTo("Visited site-0 -> site-1 -> site-2\n");
    }

    @Test
    void pipelineExampleAveragesEveryValidLine() {
        assertThat(runCommand("run", "../examples/pipeline.js", cluster.getOption())
                        .requireSuccess())
                .startsWith("{ windowCount: 50, minCelsius: 20, maxCelsius: 69 }\n")
                .containsOnlyOnce("got \"T=?\"");
    }

    @Test
    void scriptThatIsKilledAndRunAgainDeliversEachMessageOnce() throws Exception {
        Path script = cluster.writeScript("""
                const sum = defineGroup('sum', {
                  createBriefcase: () => ({ count: 0, total: 0 }),
                  onMessage({ body }, { briefcase }) { briefcase.total += body * ++briefcase.count; },
                });
                const names = Array.from({ length: 20 }, (_, index) => `resumed/${index}`);
                createMailboxes(names, { site: 'site-0' });
                attachGroup(names, sum);
                const sender = openSender('loader');
                for (const name of names) {
                  for (let value = sender.getLastSequence(name) + 1; value <= 100; value++) {
                    sender.send(name, value);
                    if (args[0] === `${name}:${value}`) console.log('halfway'), sleep(Infinity);
                  }
                  moveMailbox(name, { site: 'site-1' });
                }
                sender.flush();
                waitUntilHandled(names);
                console.log(...new Set(names.map((name) => describeMailbox(name).site + JSON.stringify(getBriefcase(name, sum)))));
                """);
        Process process = new ProcessBuilder(
                        Commands.createProcessCommand("run", cluster.getOption(), script.toString(), "resumed/10:50"))
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try {
            assertThat(process.inputReader(StandardCharsets.UTF_8).readLine()).isEqualTo("halfway");
        } finally {
            process.destroyForcibly().waitFor();
        }

        assertThat(runCommand("run", cluster.getOption(), script.toString()).requireSuccess())
                .isEqualTo("site-1{\"count\":100,\"total\":338350}\n");
    }

    @Test
    void machineCrashRunsOnFailoverAndShowsInStatus() {
        cluster.runScript("""
                const events = defineGroup('events', {
                  createBriefcase: () => [],
                  onMessage: ({ body }, ctx) => ctx.briefcase.push(body),
                  onFailover: (ctx) => ctx.briefcase.push(`failover to ${ctx.location.machine}`),
                });
                createMailbox('survivor', { machine: 'machine-2', groups: [events] });
                sendMessage('survivor', 'before');
                """).requireSuccess();
        cluster.getLocalCluster().killMachine(2);
        try {
            String events = cluster.runScript("""
                    sendMessage('survivor', 'after');
                    waitUntilHandled('survivor');
                    console.log(getBriefcase('survivor', 'events').join());
                    """).requireSuccess();
            Commands.Result status = runCommand("status", cluster.getOption());

            assertThat(events).matches("before(,failover to machine-[01])+,after\n");
            assertThat(status.out()).contains("unhealthy").containsPattern("machine-2 .* down");
        } finally {
            cluster.getLocalCluster().restartMachine(2);
            cluster.getLocalCluster().waitUntilServing();
        }
    }

    @Test
    void runFlushesSendersEvenAfterAnUncaughtError() {
        String err = cluster.runScript("""
                createMailbox('flushed');
                const sender = openSender('unflushed');
                for (let index = 0; index < 1000; index++) sender.send('flushed', index);
                getBriefcase('missing', 'limits');
                """).requireFailure();

        assertThat(err).contains("MAILBOX_NOT_FOUND", "script.js:4").doesNotContain("<postrider>");
        assertThat(cluster.getClient()
                        .openSender("unflushed")
                        .join()
                        .getLastSequence("flushed")
                        .join())
                .isEqualTo(1000);
    }

    @Test
    void runFailsIfItsFinalFlushFails() {
        assertThat(cluster.runScript("openSender().send('missing', 1);").requireFailure())
                .contains("missing");
    }
}
