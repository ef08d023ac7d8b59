package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.model.Handler;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RunLimitTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            for (;;) {}                                                 | 50    | timeoutMs is 50
            try { while (true); } finally { while (true); }             | 50    | timeoutMs is 50
            for (;;) try { for (;;); } catch {}                         | 50    | timeoutMs is 50
            /^(a+)+\\1$/.test('a'.repeat(60) + 'b')                     | 50    | timeoutMs is 50
            this.onMessage(message, ctx)                                | 60000 | call stack size exceeded
            const all = []; for (;;) all.push(new Array(10000).fill(1.5)) | 60000 | out of memory
            ctx.briefcase = []; for (;;) ctx.briefcase.push(new Uint8Array(1e6)) | 60000 | out of memory
            const f = () => { try { f(); } catch { f(); } }; f()        | 200   | timeoutMs is 200
            const f = () => { try { f(); } finally { f(); } }; f()      | 200   | timeoutMs is 200
            new Uint8Array(2e9).fill(1)                                 | 60000 | out of memory
            let text = 'x'; for (;;) text += text                       | 60000 | RangeError
            """)
    void runawayHandlerFailsAndTheWorkerContinues(String statement, int timeoutMs, String expected) {
        String source = "{ onMessage(message, ctx) {\n if (!message.body) return ctx.briefcase = 'alive';\n" + statement
                + "\n} }";
        try (TestGroup group = new TestGroup(Fixtures.defineGroup(source, Map.of(), timeoutMs))) {
            assertThat(group.handle(true)).isInstanceOfSatisfying(TaskResult.Failed.class, failure -> {
                assertThat(failure.message()).contains(expected);
                assertThat(failure.stack()).contains("line 3");
            });
            group.commit(false);
            assertThat(group.getBriefcase()).isEqualTo("alive");
        }
    }

    @Test
    void concurrentAllocatingRunsAllFail() {
        GroupDefinition definition = Fixtures.defineGroup(
                "{ onMessage() { for (const all = []; ; ) all.push(new Uint8Array(1e5)); } }", Map.of(), 60_000);
        try (TestGroup first = new TestGroup(definition);
                TestGroup second = new TestGroup(definition)) {
            CompletableFuture<TaskResult> concurrent = CompletableFuture.supplyAsync(() -> first.handle(0));
            assertThat(List.of(second.handle(0), concurrent.join()))
                    .allMatch(result -> result instanceof TaskResult.Failed failure
                            && failure.message().contains("out of memory"));
        }
    }

    @Test
    void garbageDoesNotCountAsRetainedMemory() {
        assertThat(TestGroup.runStatements("for (let i = 0; i < 20000; i++) ctx.briefcase.last = new Uint8Array(1e5);"))
                .isInstanceOf(TaskResult.Committed.class);
    }

    @Test
    void preemptiveWorkerStopsALongRunAndDefersTheRest() {
        HandlerWorker worker = Fixtures.ENGINE.openWorker(true);
        GroupDefinition definition = Fixtures.defineGroup("{ onAttach() { for (;;); } }", Map.of(), Integer.MAX_VALUE);
        assertThat(Fixtures.prepare(definition)).isNull();
        WorkBatch batch = new WorkBatch();
        for (int slot = 0; slot < 10; slot++) {
            batch.loads.add(new WorkBatch.Load(slot, "rig/" + slot, definition, null));
            Fixtures.addTask(batch, slot, Handler.ATTACH, 1);
        }
        Fixtures.runBatch(worker, batch);
        assertThat(batch.results)
                .hasSize(10)
                .startsWith(new TaskResult.Preempted(0, 0))
                .endsWith(new TaskResult.Deferred(9));
        Fixtures.LOOP.execute(worker::close);
    }

    /** Short requests make the watchdog poll, and a pause makes it sleep. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void longRunAfterShortRequestsIsPreemptedAndSampled(int pauseMs) throws InterruptedException {
        HandlerWorker worker = Fixtures.ENGINE.openWorker(true);
        GroupDefinition definition = Fixtures.defineGroup("{ onArrival() { for (;;); } }", Map.of(), Integer.MAX_VALUE);
        WorkBatch batch = new WorkBatch();
        batch.loads.add(new WorkBatch.Load(0, "rig/0", definition, null));
        for (int count = 0; count < 100; count++) {
            batch.addTask();
            Fixtures.runBatch(worker, batch);
            batch.clear();
            Thread.sleep(4);
        }
        Thread.sleep(pauseMs);
        WorkBatch.Task task = Fixtures.addTask(batch, 0, Handler.ARRIVAL, 1);
        Fixtures.runBatch(worker, batch);
        assertThat(batch.results).containsExactly(new TaskResult.Preempted(0, 0));
        assertThat(task.sampledTimeMs).isPositive();
        Fixtures.LOOP.execute(worker::close);
    }

    @Test
    void taskCommitsEarlyWhenItsSliceEnds() {
        try (TestGroup group = new TestGroup(
                "{ createBriefcase: () => 0, onMessage(message, ctx) { ctx.briefcase++; for (const end = Date.now() + 2; Date.now() < end; ); } }")) {
            TaskResult result = group.handle(Collections.nCopies(20_000, 0).toArray());
            assertThat(result.completedCount()).isBetween(1, 19_999);
            assertThat(group.getBriefcase()).isEqualTo(result.completedCount());
        }
    }

    @Test
    void stopRequestsNeverHitAnotherRun() {
        String source = "{ onMessage({ body }) { for (const end = Date.now() + body; Date.now() < end; ); } }";
        try (TestGroup group = new TestGroup(Fixtures.defineGroup(source))) {
            group.commit(1, 0);
            group.replace(Fixtures.defineGroup(source, Map.of(), 4));
            for (int trial = 0; trial < 100; trial++) {
                group.handle(8 + trial % 12);
                assertThat(group.handle(0)).isInstanceOf(TaskResult.Committed.class);
            }
        }
    }
}
