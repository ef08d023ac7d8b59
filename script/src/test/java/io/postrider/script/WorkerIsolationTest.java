package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.core.shard.warmup.StandbyEngine;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.value.Values;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerIsolationTest {
    /** Two crashes until the worker announces its tasks, and three until one fails. */
    private static final int MAX_JAVA_ATTEMPT_COUNT = 5;

    private static final GroupDefinition COUNTER =
            Fixtures.defineGroup("{ onMessage(message, ctx) { ctx.briefcase++; } }");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Array.from({ length: 0xffffffff })",
                "BigInt('7'.repeat(2e7))",
                "'7'.repeat(2e8).split('')",
                "let value = 1; for (let i = 0; i < 2e9; i++) value = (value * 69621 + 7) % 1000000007"
            })
    void runawayRunIsPreemptedAndThenFailsWhileOthersContinue(String statement) {
        GroupDefinition faulty = Fixtures.defineGroup("{ onMessage() { " + statement + " } }", Map.of(), 100);
        HandlerWorker shared = Fixtures.ENGINE.openWorker(true);
        assertThat(runUntilNotEvicted(shared, faulty, Values.encode(0))).isEqualTo(new TaskResult.Preempted(0, 0));
        assertThat(runUntilNotEvicted(shared, COUNTER, Values.encode(0))).isInstanceOf(TaskResult.Committed.class);
        HandlerWorker dedicated = Fixtures.ENGINE.openWorker(false);
        assertThat(runUntilNotEvicted(dedicated, faulty, Values.encode(0)))
                .isInstanceOfSatisfying(
                        TaskResult.Failed.class,
                        failure -> assertThat(failure.message()).containsAnyOf("timeoutMs is 100", "out of memory"));
        Fixtures.LOOP.execute(shared::close);
        Fixtures.LOOP.execute(dedicated::close);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            java.util.List<Object> all = new java.util.ArrayList<>(); while (true) all.add(new long[1 << 20]); | out of memory
            Object all = new long[1 << 12][1 << 20];                                                        | out of memory
            java.util.stream.Stream.generate(StringBuilder::new).toList();                                  | out of memory
            System.exit(1);                                                                                 | ended its worker process
            """)
    void javaHandlerThatFillsTheHeapOrExitsFailsOnlyItsOwnRun(String statement, String expected) {
        GroupDefinition faulty = defineJavaGroup(statement);
        try (ScriptRuntime runtime = new ScriptRuntime(Limits.DEFAULT)) {
            HandlerEngine engine = runtime.createHandlerEngine(Fixtures.LOOP, Fixtures.NODE);
            HandlerWorker shared = engine.openWorker(true);

            assertThat(runUntilNotEvicted(shared, faulty, Values.encode(0))).isEqualTo(new TaskResult.Preempted(0, 0));
            assertThat(runUntilNotEvicted(shared, defineJavaGroup(""), Values.encode(0)))
                    .isInstanceOf(TaskResult.Committed.class);
            assertThat(runUntilNotEvicted(engine.openWorker(false), faulty, Values.encode(0)))
                    .isInstanceOfSatisfying(
                            TaskResult.Failed.class,
                            failure -> assertThat(failure.message()).contains(expected));
        }
    }

    @Test
    void abortInQuarantineKeepsTheSlotsOfTheSharedWorker() {
        try (ScriptRuntime runtime = new ScriptRuntime(Limits.DEFAULT)) {
            HandlerEngine engine = runtime.createHandlerEngine(Fixtures.LOOP, Fixtures.NODE);
            HandlerWorker shared = engine.openWorker(true);
            GroupDefinition faulty = Fixtures.defineGroup("{ onMessage() { '7'.repeat(2e8).split(''); } }");
            assertThat(runUntilNotEvicted(shared, COUNTER, Values.encode(0))).isInstanceOf(TaskResult.Committed.class);

            assertThat(runUntilNotEvicted(engine.openQuarantineWorker(), faulty, Values.encode(0)))
                    .isEqualTo(new TaskResult.Preempted(0, 0));

            WorkBatch batch = createBatch(Values.encode(0));
            Fixtures.runBatch(shared, batch);
            assertThat(batch.results.getFirst())
                    .usingRecursiveComparison()
                    .isEqualTo(new TaskResult.Committed(0, 1, new BriefcaseChange.Whole(Values.encode(43)), List.of()));
        }
    }

    @Test
    void codeThatCostTwoIsolatesIsExcludedFromEverySharedWorker() {
        try (ScriptRuntime runtime = new ScriptRuntime(Limits.DEFAULT)) {
            HandlerEngine engine = runtime.createHandlerEngine(Fixtures.LOOP, Fixtures.NODE);
            GroupDefinition faulty = Fixtures.defineGroup("{ onMessage() { Array.from({ length: 0xffffffff }); } }");
            for (int count = 0; count < 2; count++) {
                assertThat(runUntilNotEvicted(engine.openWorker(true), faulty, Values.encode(0)))
                        .isEqualTo(new TaskResult.Preempted(0, 0));
            }

            HandlerWorker worker = engine.openWorker(true);
            WorkBatch batch;
            do {
                batch = createBatch(Values.encode(0));
                Fixtures.addTask(batch, 1, Handler.MESSAGE, 1).mustCommit = true;
                Fixtures.appendRecord(batch.records, "probe", 1, Values.encode(0));
                batch.loads.add(new WorkBatch.Load(0, "rig/1", faulty, new BriefcaseChange.Whole(Values.encode(0))));
                batch.loads.add(new WorkBatch.Load(1, "rig/2", COUNTER, new BriefcaseChange.Whole(Values.encode(0))));
                Fixtures.runBatch(worker, batch);
                // The replacement of the stuck process evicts a batch without blaming any code.
            } while (batch.destructiveCodeHashes.isEmpty());

            assertThat(batch.indexResults()[0]).isEqualTo(new TaskResult.Evicted(0));
            assertThat(batch.indexResults()[1]).isInstanceOf(TaskResult.Committed.class);
            assertThat(batch.destructiveCodeHashes).containsExactly(faulty.codeHash());
            assertThat(batch.requiresQuarantine).isTrue();
            assertThat(runUntilNotEvicted(engine.openQuarantineWorker(), faulty, Values.encode(0)))
                    .isEqualTo(new TaskResult.Preempted(0, 0));
        }
    }

    @Test
    void nestedArraysKeepTheirJavaSemantics() {
        GroupDefinition definition = defineJavaGroup("""
                Check[][][] partial = new Check[2][3][];
                long[][][] complete = new long[2][3][4];
                if (partial.length != 2 || partial[1].length != 3 || partial[1][2] != null
                        || complete[1][2].length != 4 || complete[0] == complete[1]) {
                    throw new AssertionError("wrong dimensions");
                }
                try {
                    throw new AssertionError(new int[0][-1]);
                } catch (NegativeArraySizeException expected) {
                }""");
        HandlerWorker worker = Fixtures.ENGINE.openWorker(false);
        assertThat(runUntilNotEvicted(worker, definition, Values.encode(0))).isInstanceOf(TaskResult.Committed.class);
        Fixtures.LOOP.execute(worker::close);
    }

    @Test
    void standbyWorkerOfJavaGroupsStartsNoJavaScriptProcess() {
        List<ProcessHandle> earlierChildren = ProcessHandle.current().children().toList();
        GroupDefinition definition = defineJavaGroup("");
        try (ScriptRuntime runtime = new ScriptRuntime(Limits.DEFAULT)) {
            StandbyEngine engine =
                    new StandbyEngine(runtime.createHandlerEngine(Fixtures.LOOP, Fixtures.NODE), Fixtures.LOOP);
            CompletableFuture<Void> ready = new CompletableFuture<>();

            Fixtures.LOOP.execute(() -> engine.startStandby(List.of(definition), () -> ready.complete(null)));

            assertThat(ready).succeedsWithin(Duration.ofMinutes(1));
            assertThat(ProcessHandle.current().children().filter(child -> !earlierChildren.contains(child)))
                    .hasSize(1);
        }
    }

    @Test
    void decodingAHugeBodyIsPreempted() {
        HandlerWorker worker = Fixtures.ENGINE.openWorker(true);
        assertThat(runUntilNotEvicted(worker, COUNTER, Values.encode(Collections.nCopies(2_000_000, Set.of()))))
                .isEqualTo(new TaskResult.Preempted(0, 0));
        Fixtures.LOOP.execute(worker::close);
    }

    @Test
    void killedWorkerLosesOnlyUncommittedRuns() {
        Set<ProcessHandle> earlierChildren = ProcessHandle.current().children().collect(Collectors.toSet());
        Supplier<List<ProcessHandle>> listWorkers = () -> ProcessHandle.current()
                .children()
                .filter(child -> !earlierChildren.contains(child))
                .toList();
        try (ScriptRuntime runtime = new ScriptRuntime(Limits.DEFAULT)) {
            HandlerWorker worker =
                    runtime.createHandlerEngine(Fixtures.LOOP, Fixtures.NODE).openWorker(false);
            assertThat(runUntilNotEvicted(worker, COUNTER, Values.encode(0))).isInstanceOf(TaskResult.Committed.class);
            for (ProcessHandle process : listWorkers.get()) {
                process.destroyForcibly();
                process.onExit().join();
            }
            WorkBatch batch = createBatch(Values.encode(0));
            Fixtures.runBatch(worker, batch);
            assertThat(batch.results).containsExactly(new TaskResult.Evicted(0));
            assertThat(runUntilNotEvicted(worker, COUNTER, Values.encode(0)))
                    .usingRecursiveComparison()
                    .isEqualTo(new TaskResult.Committed(0, 1, new BriefcaseChange.Whole(Values.encode(42)), List.of()));
        }
    }

    @Test
    void batchMayHaveBothLanguages() {
        String source =
                "public class Group implements io.postrider.protocol.handler.HandlerGroup<String> { public String createBriefcase(Object params) { return \"java\"; } }";
        GroupDefinition java = Fixtures.defineGroup(
                new GroupCode(GroupCode.Language.JAVA_SOURCE, source.getBytes(StandardCharsets.UTF_8), "Group", -1),
                Map.of(),
                10_000);
        GroupDefinition javaScript = Fixtures.defineGroup("{ createBriefcase: () => 'js' }");
        WorkBatch batch = new WorkBatch();
        batch.minTimeSliceMs = 60_000;
        for (int slot = 0; slot < 4; slot++) {
            batch.loads.add(new WorkBatch.Load(slot, "rig/1", slot % 2 == 0 ? java : javaScript, null));
            Fixtures.addTask(batch, slot, Handler.ATTACH, 1);
        }
        HandlerWorker worker = Fixtures.ENGINE.openWorker(false);
        Fixtures.runBatch(worker, batch);
        batch.results.sort(Comparator.comparingInt(TaskResult::taskIndex));
        assertThat(batch.results)
                .map(result -> Values.decode(Values.encodeBriefcase(((TaskResult.Committed) result).briefcase())))
                .containsExactly("java", "js", "java", "js");
        Fixtures.LOOP.execute(worker::close);
    }

    private static GroupDefinition defineJavaGroup(String statement) {
        return JavaHandlerTest.defineSource("""
                import io.postrider.protocol.handler.*;
                public class Check implements HandlerGroup<Object> {
                    public Object createBriefcase(Object params) { return 0; }
                    public void onMessage(HandlerMessage message, HandlerContext<Object> context) { %s }
                }""".formatted(statement), 60_000);
    }

    /** The shared process may be replaced at any time after an earlier test's run. */
    private static TaskResult runUntilNotEvicted(HandlerWorker worker, GroupDefinition definition, byte[] body) {
        for (int attemptCount = 1; ; attemptCount++) {
            WorkBatch batch = createBatch(body);
            batch.loads.add(new WorkBatch.Load(0, "rig/1", definition, new BriefcaseChange.Whole(Values.encode(41))));
            Fixtures.runBatch(worker, batch);
            if (attemptCount
                            == (definition.code().language() == GroupCode.Language.JAVASCRIPT
                                    ? 3
                                    : MAX_JAVA_ATTEMPT_COUNT)
                    || !(batch.results.getFirst() instanceof TaskResult.Evicted)) {
                return batch.results.getFirst();
            }
        }
    }

    private static WorkBatch createBatch(byte[] body) {
        WorkBatch batch = new WorkBatch();
        Fixtures.addTask(batch, 0, Handler.MESSAGE, 1).mustCommit = true;
        Fixtures.appendRecord(batch.records, "probe", 1, body);
        return batch;
    }
}
