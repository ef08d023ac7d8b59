package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.ControllerEvaluator;
import io.postrider.core.handler.Effect;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.model.TimerOrigin;
import io.postrider.protocol.value.JsonValues;
import io.postrider.protocol.value.Values;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HandlerTest {
    @Test
    void handlersSeeTheMessageAndTheContext() {
        GroupDefinition definition = Fixtures.defineGroup("""
                { scale: 2,
                  multiply(value) { return value * this.scale; },
                  createBriefcase: (params) => ({ start: params.start }),
                  onMessage(message, ctx) {
                    const { mailbox, nowMs, location, params } = ctx;
                    ctx.briefcase = { ...ctx.briefcase, ...message, mailbox, nowMs, location, params, scaled: this.multiply(3) };
                  } }""", Map.of("start", 7), 10_000);
        try (TestGroup group = new TestGroup(definition)) {
            group.commit(Map.of("celsius", 91.5));
            assertThat(group.getBriefcaseJson())
                    .isEqualTo(
                            "{'start':7,'body':{'celsius':91.5},'sender':'sonde-é','sequence':1,"
                                    + "'offset':100,'acceptedAtMs':1800000000000,'mailbox':'rig/1','nowMs':1800000000000,"
                                    + "'location':{'node':'node-000000000001','machine':'machine-0','site':'site-0'},'params':{'start':7},'scaled':6}");
        }
    }

    @Test
    void eachEventRunsItsHandler() {
        try (TestGroup group = new TestGroup("""
                { initial: ['created'],
                  createBriefcase() { return this.initial; },
                  onAttach: (ctx) => ctx.briefcase.push('attach'),
                  onTimer: (name, ctx) => ctx.briefcase.push(name),
                  onArrival: (ctx) => ctx.briefcase.push('arrival'),
                  onFailover: (ctx) => ctx.briefcase.push('failover') }""")) {
            List.of(Handler.TIMER, Handler.ARRIVAL, Handler.FAILOVER).forEach(group::runEvent);
            assertThat(group.commit("ignored")).isNull();
            group.replace(Fixtures.defineGroup(
                    "{ migrateBriefcase: (events) => ({ events }), onDetach(ctx) { ctx.briefcase.done = true; } }"));
            group.runEvent(Handler.DETACH);
            assertThat(group.getBriefcaseJson())
                    .isEqualTo("{'events':['created','attach','heartbeat','arrival','failover'],'done':true}");
        }
    }

    @Test
    void contextMethodsBecomeEffectsInOrder() {
        TaskResult result = TestGroup.runStatements("""
                const body = { count: 1 };
                const { send } = ctx;
                send('alerts', body);
                body.count = 2;
                ctx.setTimer('poll', 1.5, { repeat: true });
                ctx.cancelTimer('poll');
                ctx.log('reading', 3, { unit: 'V' });
                ctx.moveMailbox({ site: 'site-1' });
                ctx.moveMailbox('other', { machine: 'machine-2' });
                ctx.deleteMailbox('other', { force: true });
                ctx.detachGroup('other', { name: 'child' });
                const child = { name: 'child', source: '{}' };
                ctx.attachGroup('other', child, { params: 5, onError: 'deadLetter', timeoutMs: 20 });
                ctx.createMailbox('new', { site: 'site-2', groups: [{ group: child, params: 6 }], controller: { allowMove: () => 'no' } });
                """);
        assertThat(result).isInstanceOf(TaskResult.Committed.class);
        GroupCode child = new GroupCode(GroupCode.Language.JAVASCRIPT, new byte[] {'{', '}'}, "", 127);
        List<Effect> expected = List.of(
                new Effect.Send("alerts", Values.encode(Map.of("count", 1))),
                new Effect.SetTimer("poll", 2, true, TimerOrigin.RUN_UNLESS_PENDING, 0),
                new Effect.CancelTimer("poll"),
                new Effect.Log("reading 3 {unit: \"V\"}"),
                new Effect.MoveMailbox("rig/1", Target.ofSite("site-1")),
                new Effect.MoveMailbox("other", Target.ofMachine("machine-2")),
                new Effect.DeleteMailbox("other", true),
                new Effect.DetachGroup("other", "child", false),
                new Effect.AttachGroups(
                        "other",
                        List.of(new GroupSpec(
                                "child", child, Values.encode(5), GroupSpec.ErrorPolicy.DEAD_LETTER, 20, true))),
                new Effect.CreateMailbox(new MailboxSpec(
                        "new",
                        Target.ofSite("site-2"),
                        List.of(new GroupSpec("child", child, Values.encode(6), null, 0, true)),
                        "{\n\"allowMove\":() => 'no',}")));
        assertThat(((TaskResult.Committed) result).effects())
                .usingRecursiveComparison()
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            throw new Error('sensor offline')                    | Error: sensor offline
            for (let i = 0; ; i++) if (i > 1e6) message.a.b      | TypeError
            message.body.missing.field                           | TypeError
            ctx.send(7, {})                                      | mailbox is 7; expected a string
            ctx.send('rig/*', {})                                | glob character
            ctx.send('x'.repeat(257), {})                        | 257 bytes; maxNameBytes is 256
            ctx.send('a', new Uint8Array(4 << 20))               | maxMessageBytes is 4194304
            ctx.send('a', { list: [() => 1] })                   | body.list[0]: it is a function
            let a; for (let i = 0; i < 65; i++) a = [a]; ctx.send('a', a)            | maxNestingDepth is 64
            const b = new Uint8Array(1e6); for (;;) ctx.send('a', b) | maxOutboxBytes is 67108864
            ctx.setTimer('a', NaN)                               | delayMs is NaN
            ctx.setTimer('a', 0, { repeat: true })               | delayMs is 0; expected 1 to
            ctx.setTimer('a', 1, { repeats: true })              | unknown key 'repeats'
            ctx.setTimer('a', 1, { from: 'now' })                | options.from is 'now'; expected 'event' or 'run'
            ctx.moveMailbox({})                                  | target must have
            ctx.deleteMailbox(undefined)                         | mailbox is undefined
            ctx.attachGroup('a', 'limits')                       | expected a result of defineGroup
            """)
    void failureNamesItsCauseAndLine(String statements, String expected) {
        assertThat(TestGroup.runStatements(statements)).isInstanceOfSatisfying(TaskResult.Failed.class, failure -> {
            assertThat(failure.message()).contains(expected);
            assertThat(failure.stack()).contains("onMessage (group 'check', line 2)");
        });
    }

    @Test
    void failedRunLeavesNoEffectOrChangeForTheNextTask() {
        try (TestGroup group = new TestGroup("""
                { createBriefcase: () => [],
                  onMessage({ body }, ctx) { ctx.briefcase.push(body); ctx.log(body); if (body === 'bad') throw 1; } }""")) {
            assertThat(group.handle("bad")).isInstanceOf(TaskResult.Failed.class);
            assertThat(((TaskResult.Committed) group.handle("good")).effects()).containsExactly(new Effect.Log("good"));
            assertThat(group.getBriefcase()).isEqualTo(List.of("good"));
        }
    }

    @Test
    void thrownPrimitiveIsReportedAtItsLine() {
        assertThat(TestGroup.runStatements("throw 'plain text'"))
                .isEqualTo(new TaskResult.Failed(0, 0, "plain text", "    at onMessage (group 'check', line 2)"));
    }

    @Test
    void bodyHoldsTypedArraysErrorsAndCycles() {
        byte[] body = JsonValues.parseJson(
                "[{\"$BigInt64Array\":[-1]},{\"$error\":{\"name\":\"Overheat\",\"cause\":{\"$ref\":0}}}]");
        try (TestGroup group = new TestGroup(
                "{ onMessage({ body }, ctx) { ctx.send(`${body[0][0]} ${body[1]} ${body[1].cause === body}`, body); } }")) {
            assertThat(((TaskResult.Committed) group.handleEncoded(List.of(body))).effects())
                    .usingRecursiveComparison()
                    .isEqualTo(List.of(new Effect.Send("-1 Overheat true", body)));
        }
    }

    @Test
    void malformedBodyFailsItsRun() {
        try (TestGroup group = new TestGroup("{ onMessage() {} }")) {
            assertThat(group.handleEncoded(List.of(new byte[] {99})))
                    .isEqualTo(new TaskResult.Failed(
                            0,
                            0,
                            "message body is malformed: unknown value tag 99",
                            "    at onMessage (group 'check', line 1)"));
        }
    }

    @Test
    void taskWithoutEffectsHasNoResultUntilItsCommit() {
        HandlerWorker worker = Fixtures.ENGINE.openWorker(false);
        WorkBatch batch = new WorkBatch();
        GroupDefinition definition = Fixtures.defineGroup("{ onMessage(message, ctx) { ctx.briefcase++; } }");
        batch.loads.add(new WorkBatch.Load(5, "rig/1", definition, new BriefcaseChange.Whole(Values.encode(41))));
        Fixtures.addTask(batch, 5, Handler.MESSAGE, 1);
        Fixtures.appendRecord(batch.records, "probe", 1, Values.encode(null));
        Fixtures.runBatch(worker, batch);
        assertThat(batch.results).isEmpty();

        batch.clear();
        Fixtures.addTask(batch, 5, Handler.MESSAGE, 0).mustCommit = true;
        Fixtures.runBatch(worker, batch);
        assertThat(batch.results)
                .usingRecursiveComparison()
                .isEqualTo(List.of(
                        new TaskResult.Committed(0, 0, new BriefcaseChange.Whole(Values.encode(42)), List.of())));
        Fixtures.LOOP.execute(worker::close);
    }

    @Test
    void controllersAllowOnlyWithTrue() {
        String source = """
                { allowCreate: () => true,
                  allowMove: (request) => `${request.mailbox} stays at ${request.from.site}`,
                  allowAttach() {},
                  allowSender() { throw new Error('broken'); } }""";
        Map<String, Object> request = Map.of("mailbox", "rig/1", "from", Map.of("site", "site-0"));
        List<ControllerEvaluator.Call> calls = new ArrayList<>();
        for (String hook : List.of("allowCreate", "allowArrival", "allowMove", "allowAttach", "allowSender")) {
            calls.add(new ControllerEvaluator.Call(source, hook, request));
        }
        calls.addAll(Collections.nCopies(
                1000, new ControllerEvaluator.Call("{ allowMove() { for (;;); } }", "allowMove", request)));
        CompletableFuture<List<String>> reasons = new CompletableFuture<>();
        Fixtures.LOOP.execute(() -> Fixtures.RUNTIME
                .createControllerEvaluator(Fixtures.LOOP, Fixtures.NODE)
                .evaluate(
                        calls,
                        failures -> reasons.complete(
                                failures.stream().map(Fixtures::getMessage).toList())));
        assertThat(reasons.join().subList(0, 5))
                .containsExactly(
                        null,
                        null,
                        "rig/1 stays at site-0",
                        "allowAttach returned undefined",
                        "allowSender failed: Error: broken\n    at allowSender (controller, line 4)");
        assertThat(reasons.join().subList(5, calls.size())).allMatch(reason -> reason.contains("timed out"));
    }
}
