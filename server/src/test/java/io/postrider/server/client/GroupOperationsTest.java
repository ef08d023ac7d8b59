package io.postrider.server.client;

import static io.postrider.client.PostriderClient.defineGroup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.client.PostriderClient;
import io.postrider.client.Sender;
import io.postrider.protocol.client.DetachedGroup;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.client.WaitOptions;
import io.postrider.protocol.history.ReplayOptions;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.LogLine;
import io.postrider.protocol.model.RecordedEffect;
import io.postrider.protocol.model.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupOperationsTest extends ClientFixture {
    private static final String SUM_SOURCE = """
            {
              createBriefcase: () => ({ total: 0 }),
              onMessage(message, ctx) { ctx.briefcase.total += ctx.params.step; },
            }
            """;
    private static final String FORWARDER_SOURCE = """
            {
              onMessage(message, ctx) {
                if (message.body === 0) return;
                ctx.send(ctx.params.next, message.body - 1);
                if (message.body < 0) throw new Error('negative');
              },
            }
            """;

    @Test
    void attachIsIdempotentAndRefusesConflicts() {
        createMailbox(mailbox, defineGroup("sum", SUM_SOURCE, Map.of("step", 1)));
        sendMessages(mailbox, 1);

        client.attachGroup(selector, defineGroup("sum", SUM_SOURCE, Map.of("step", 1)))
                .join();

        assertFailsWith(
                ErrorCode.GROUP_CONFLICT,
                client.attachGroup(selector, defineGroup("sum", SUM_SOURCE, Map.of("step", 2))));
        assertFailsWith(
                ErrorCode.GROUP_CONFLICT,
                client.attachGroup(selector, defineGroup("sum", FORWARDER_SOURCE, Map.of("step", 1))));
        assertFailsWith(
                ErrorCode.INVALID_ARGUMENT, client.attachGroup(selector, defineGroup("broken", "{ onMessage( }")));
        assertThat(awaitBriefcase(mailbox, "sum")).isEqualTo(Map.of("total", 1));
    }

    @Test
    void orderOfParamsConflictsUnlessASetHasNoDefinedOrder() {
        Function<Object, GroupSpec> defineSum =
                steps -> defineGroup("sum", SUM_SOURCE, Map.of("steps", List.of(steps)));
        GroupSpec created = defineSum.apply(new LinkedHashSet<>(List.of(2, 1)));
        GroupSpec reversed = defineSum.apply(new LinkedHashSet<>(List.of(1, 2)));
        GroupSpec unordered = defineSum.apply(new HashSet<>(List.of(1, 2)));
        createMailbox(mailbox, created);

        assertFailsWith(ErrorCode.GROUP_CONFLICT, client.attachGroup(selector, reversed));
        assertThatThrownBy(() -> createMailbox(mailbox, reversed))
                .hasMessageContaining("has other code, params or options");
        client.attachGroup(selector, unordered).join();
        createMailbox(mailbox, unordered);

        // The record of a creation outlasts a replacement, also if it has no order, like those of release 0.5.0.
        createMailbox(getChild("unordered"), unordered);
        for (String name : List.of(mailbox, getChild("unordered"))) {
            client.replaceGroup(Selector.of(name), defineSum.apply(0)).join();
            createMailbox(name, created);
        }
    }

    @Test
    void replaceKeepsBriefcaseParamsAndTimers() {
        String source = SUM_SOURCE.replace(
                "onMessage", "onAttach(ctx) { ctx.setTimer('tick', 20, { repeat: true }); }, onTimer() {}, onMessage");
        createMailbox(getChild("output"));
        createMailbox(mailbox, defineGroup("sum", source, Map.of("step", 5)));
        sendMessages(mailbox, 1, 2);

        client.replaceGroup(selector, defineGroup("sum", """
                {
                  migrateBriefcase: (briefcase) => ({ sum: briefcase.total }),
                  onTimer(name, ctx) {
                    ctx.send(ctx.mailbox + '/output', [name, ctx.briefcase.sum, ctx.params.step]);
                    ctx.cancelTimer(name);
                  },
                }
                """)).join();

        Subscription output =
                client.openSubscription(getChild("output"), "reader").join();
        assertThat(pollMessages(output, 1).getFirst().body().decode()).isEqualTo(List.of("tick", 10, 5));
    }

    @Test
    void onlyFirstGroupGetsRetainedMessages() {
        createMailbox(mailbox);
        sendMessages(mailbox, 1, 2);
        client.attachGroup(selector, RECORDER).join();
        client.attachGroup(selector, defineGroup("sum", SUM_SOURCE, Map.of("step", 1)))
                .join();
        sendMessages(mailbox, 3);

        assertThat(awaitBriefcase(mailbox, "recorder")).isEqualTo(List.of(1, 2, 3));
        assertThat(awaitBriefcase(mailbox, "sum")).isEqualTo(Map.of("total", 1));
    }

    @Test
    void suspensionIsReportedAndHoldsNothingElseBack() {
        createMailbox(mailbox, RECORDER, defineGroup("sum", SUM_SOURCE, Map.of("step", 1)));
        sendMessages(mailbox, 1, "poison", 3);

        assertThat(assertFailsWith(ErrorCode.GROUP_SUSPENDED, client.waitUntilHandled(selector)))
                .hasMessageContainingAll("recorder", "cannot handle poison");
        assertThat(client.waitUntilHandled(selector, new WaitOptions(false, true))
                        .join())
                .singleElement()
                .matches(suspended -> suspended.group().name().equals("recorder"));
        assertThat(client.getStatus().join().reasons()).anyMatch(reason -> reason.contains("suspended"));
        client.moveMailbox(selector, getSite(1)).join();
        assertThat(awaitBriefcase(mailbox, "sum")).isEqualTo(Map.of("total", 3));

        assertFailsWith(ErrorCode.GROUP_SUSPENDED, client.detachGroup(selector, "recorder", false));
        DetachedGroup detached =
                client.detachGroup(selector, "recorder", true).join().get(mailbox);
        assertThat(detached.briefcase().decode()).isEqualTo(List.of(1));
        assertThat(detached.unhandledCount()).isEqualTo(2);
    }

    @Test
    void suspendedGroupRetriesWithReplacedCode() {
        createMailbox(mailbox, RECORDER);
        sendMessages(mailbox, 1, "poison", 3);
        assertThat(awaitBriefcase(mailbox, "recorder")).isEqualTo(List.of(1));

        client.replaceGroup(
                        selector,
                        defineGroup("recorder", "{ onMessage(message, ctx) { ctx.briefcase.push(message.body); } }"))
                .join();

        assertThat(awaitBriefcase(mailbox, "recorder")).isEqualTo(List.of(1, "poison", 3));
    }

    @Test
    void skippedMessageBecomesDeadLetterWithoutItsEffects() {
        createMailbox(getChild("output"), RECORDER);
        createMailbox(mailbox, defineGroup("forwarder", FORWARDER_SOURCE, Map.of("next", getChild("output"))));
        sendMessages(mailbox, 5, -5, 9);
        assertFailsWith(ErrorCode.GROUP_SUSPENDED, client.waitUntilHandled(selector));

        client.resumeGroup(selector, "forwarder", true).join();
        client.waitUntilHandled(selector).join();

        assertThat(awaitBriefcase(getChild("output"), "recorder")).isEqualTo(List.of(4, 8));
        assertThat(client.listDeadLetters(selector).join()).singleElement().satisfies(letter -> {
            assertThat(letter.mailbox()).isEqualTo(mailbox);
            assertThat(letter.group()).isEqualTo("forwarder");
            assertThat(letter.message().body().decode()).isEqualTo(-5);
            assertThat(letter.error().message()).contains("negative");
        });
        assertThat(client.getStatus().join().reasons()).anyMatch(reason -> reason.contains("dead letter"));
        assertThat(client.deleteDeadLetters(selector).join()).isEqualTo(1);
        assertThat(client.listDeadLetters(selector).join()).isEmpty();
    }

    @Test
    void timedOutRunIsRolledBackAndBecomesDeadLetter() {
        GroupCode code = defineGroup("looping", """
                {
                  createBriefcase: () => [],
                  onMessage(message, ctx) {
                    ctx.briefcase.push(message.body);
                    while (message.body === 'loop');
                  },
                }
                """).code();
        createMailbox(mailbox, new GroupSpec("looping", code, null, GroupSpec.ErrorPolicy.DEAD_LETTER, 400));
        sendMessages(mailbox, 1, "loop", 3);

        assertThat(awaitBriefcase(mailbox, "looping")).isEqualTo(List.of(1, 3));
        assertThat(client.deleteDeadLetters(selector, true).join()).isEqualTo(1);
    }

    @Test
    void setTimerSupersedesQueuedExpiration() {
        createMailbox(mailbox);
        sendMessages(mailbox, 1, 0, 3_600_000);

        client.attachGroup(selector, defineGroup("heartbeat", """
                {
                  createBriefcase: () => [],
                  onMessage(message, ctx) {
                    if (message.body > 0) ctx.setTimer('missing', message.body);
                    else for (const endMs = Date.now() + 300; Date.now() < endMs; );
                  },
                  onTimer(name, ctx) { ctx.briefcase.push(name); },
                }
                """)).join();
        client.waitUntilHandled(selector).join();

        assertThat(awaitBriefcase(mailbox, "heartbeat")).isEqualTo(List.of());
    }

    @Test
    void transitiveWaitFollowsCycleUntilIdle() {
        createMailbox(getChild("peer"), defineGroup("forwarder", FORWARDER_SOURCE, Map.of("next", mailbox)));
        createMailbox(
                mailbox,
                defineGroup("forwarder", FORWARDER_SOURCE, Map.of("next", getChild("peer"))),
                defineGroup("sum", SUM_SOURCE, Map.of("step", 1)));
        sendMessages(mailbox, 60);

        client.waitUntilHandled(selector, new WaitOptions(true, false)).join();

        assertThat(client.getBriefcase(mailbox, "sum").join().decode()).isEqualTo(Map.of("total", 31));
    }

    @Test
    void deleteWaitsForMessagesAndOutbox() {
        createMailbox(getChild("output"), RECORDER);
        createMailbox(mailbox, defineGroup("forwarder", FORWARDER_SOURCE, Map.of("next", getChild("output"))));
        sendMessages(mailbox, 1, 2, 3);

        client.deleteMailbox(selector, false).join();

        assertThat(client.describeMailbox(mailbox).join()).isEmpty();
        assertThat(awaitBriefcase(getChild("output"), "recorder")).isEqualTo(List.of(0, 1, 2));
    }

    @Test
    void runsJavaGroupFromSourceFile(@TempDir Path directory) throws IOException {
        Path source = Files.writeString(directory.resolve("Senders.java"), """
                import io.postrider.protocol.handler.*;
                import java.util.*;

                public class Senders implements HandlerGroup<List<Object>> {
                    public List<Object> createBriefcase(Object params) {
                        return new ArrayList<>(List.of(params));
                    }

                    public void onMessage(HandlerMessage message, HandlerContext<List<Object>> context) {
                        context.getBriefcase().add(message.getSender());
                    }
                }
                """);
        createMailbox(mailbox, PostriderClient.defineJavaGroup("senders", source, "Senders", Map.of("key", 1)));
        Sender sender = client.openSender(mailbox).join();

        sender.send(mailbox, 1);
        sender.close().join();

        assertThat(awaitBriefcase(mailbox, "senders")).isEqualTo(List.of(Map.of("key", 1), mailbox));
    }

    @Test
    void javaGroupReplaysTheHistoryWithItsTimers(@TempDir Path directory) throws IOException, InterruptedException {
        Path source = Files.writeString(directory.resolve("Events.java"), """
                import io.postrider.protocol.handler.*;
                import java.util.*;

                public class Events implements HandlerGroup<List<Object>> {
                    public List<Object> createBriefcase(Object params) {
                        return new ArrayList<>();
                    }

                    public void onMessage(HandlerMessage message, HandlerContext<List<Object>> context) {
                        context.getBriefcase().add(message.getBody());
                        if (message.getBody().equals(2)) {
                            context.setTimer("silence", 1, false);
                        }
                    }

                    public void onTimer(String name, HandlerContext<List<Object>> context) {
                        context.getBriefcase().add(name);
                        context.send("pager", name);
                    }
                }
                """);
        createMailbox(mailbox, defineGroup("sum", SUM_SOURCE, Map.of("step", 1)));
        client.setRetention(selector, Retention.ofBytes(1 << 20)).join();
        sendMessages(mailbox, 1, 2);
        client.waitUntilHandled(selector).join();
        // The timer must be due before the attach.
        Thread.sleep(100);

        GroupSpec events = PostriderClient.defineJavaGroup("events", source, "Events", Map.of());
        client.attachGroup(selector, List.of(events), ReplayOptions.FROM_START).join();

        assertThat(awaitBriefcase(mailbox, "events")).isEqualTo(List.of(1, 2, "silence"));
        assertThat(client.listRecordedEffects(selector, "events")
                        .join()
                        .get(mailbox)
                        .effects())
                .map(RecordedEffect::mailbox)
                .containsExactly("pager");
    }

    @Test
    void javaGroupReplaysTheHistoryWithItsLocations(@TempDir Path directory) throws IOException {
        Path source = Files.writeString(directory.resolve("Machines.java"), """
                import io.postrider.protocol.handler.*;
                import java.util.*;

                public class Machines implements HandlerGroup<List<Object>> {
                    public List<Object> createBriefcase(Object params) {
                        return new ArrayList<>();
                    }

                    public void onMessage(HandlerMessage message, HandlerContext<List<Object>> context) {
                        context.getBriefcase().add(context.getLocation().machine());
                    }
                }
                """);
        createMailbox(mailbox, defineGroup("sum", SUM_SOURCE, Map.of("step", 1)));
        client.setRetention(selector, Retention.ofBytes(1 << 20)).join();
        List<String> machines = List.of("machine-0", "machine-1", "machine-2");
        for (String machine : machines) {
            client.moveMailbox(selector, Target.ofMachine(machine)).join();
            sendMessages(mailbox, 1);
            client.waitUntilHandled(selector).join();
        }

        GroupSpec group = PostriderClient.defineJavaGroup("machines", source, "Machines", Map.of());
        client.attachGroup(selector, List.of(group), ReplayOptions.FROM_START).join();

        assertThat(awaitBriefcase(mailbox, "machines")).isEqualTo(machines);
    }

    @Test
    void readsLogLines() {
        createMailbox(mailbox, defineGroup("logger", "{ onMessage(message, ctx) { ctx.log(message.body); } }"));
        sendMessages(mailbox, "first");

        List<LogLine> lines = client.readLog(mailbox, 0, 60_000).join();

        assertThat(lines).map(LogLine::text).containsExactly("first");
        assertThat(client.readLog(mailbox, lines.getLast().id(), 0).join()).isEmpty();
    }
}
