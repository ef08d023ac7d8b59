package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WarmUpTask;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.rpc.RunSample;
import io.postrider.protocol.value.Values;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CodeWarmUpTest {
    private static final GroupDefinition COUNTER = Fixtures.defineGroup("""
            {
              createBriefcase: () => ({ count: 0 }),
              onMessage(message, ctx) { ctx.send('output', ++ctx.briefcase.count); },
            }""");
    private static final BriefcaseChange BRIEFCASE = new BriefcaseChange.Whole(Values.encode(Map.of("count", 5)));

    @AutoClose
    private final ScriptRuntime runtime = new ScriptRuntime(Limits.DEFAULT, true);

    private final HandlerEngine engine = runtime.createHandlerEngine(Fixtures.LOOP, Fixtures.NODE);
    private final List<TaskResult> warmUpResults = new ArrayList<>();

    @Test
    void warmUpLeavesTheSlotsOfTheSharedIsolateUnchanged() {
        HandlerWorker worker = engine.openWorker(true);
        assertThat(runMessage(worker, true)).isEqualTo(6);
        assertThat(engine.isCold(COUNTER)).isTrue();

        CompletableFuture<Boolean> done = new CompletableFuture<>();
        Fixtures.LOOP.execute(
                () -> engine.warmUpCode(List.of(createTask(COUNTER, BRIEFCASE)), () -> done.complete(true)));

        assertThat(done).succeedsWithin(Duration.ofMinutes(1));
        assertThat(engine.isCold(COUNTER)).isFalse();
        assertThat(runMessage(worker, false)).isEqualTo(7);
    }

    @Test
    void everyBatchStartsFromTheSampleBriefcase() {
        runSamples(createTask(COUNTER, BRIEFCASE));

        assertThat(warmUpResults).isNotEmpty().allMatch(result -> getOutput(result) == 6);
    }

    @Test
    void handlerOnAWarmBindingGetsFewBatches() {
        runSamples(List.of(createTask(COUNTER, BRIEFCASE)), true);

        assertThat(warmUpResults).hasSizeBetween(1, 20);
    }

    @Test
    void sampleWithoutABriefcaseGetsANewOne() {
        runSamples(createTask(COUNTER, null));

        assertThat(warmUpResults.getFirst()).isInstanceOf(TaskResult.Committed.class);
        assertThat(warmUpResults.stream().skip(1)).allMatch(result -> getOutput(result) == 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"for (;;);", "throw 1;"})
    void faultyCodeRunsOnce(String statement) {
        runSamples(createTask(Fixtures.defineGroup("{ onMessage() { " + statement + " } }"), BRIEFCASE));

        assertThat(warmUpResults).hasSize(1).noneMatch(TaskResult.Committed.class::isInstance);
    }

    @Test
    void followerRunsSamplesUntilTheCodeHasHadEnoughMessages() {
        List<WarmUpTask> tasks =
                List.of(new WarmUpTask("rig", COUNTER, createSample(BRIEFCASE, createRecords(1, 4096), 4096)));

        CompletableFuture.runAsync(() -> engine.runSamples(tasks), Fixtures.LOOP::execute)
                .join();
        assertThat(engine.isCold(COUNTER)).isFalse();
        assertThat(engine.needsSamples(COUNTER)).isTrue();

        CompletableFuture.runAsync(() -> engine.runSamples(tasks), Fixtures.LOOP::execute)
                .join();
        assertThat(engine.needsSamples(COUNTER)).isFalse();
    }

    @Test
    void faultyCodeGetsNoFurtherSamples() {
        GroupDefinition faulty = Fixtures.defineGroup("{ onMessage() { throw 1; } }");
        List<WarmUpTask> tasks = List.of(createTask(COUNTER, BRIEFCASE), createTask(faulty, BRIEFCASE));
        CompletableFuture<Boolean> done = new CompletableFuture<>();

        Fixtures.LOOP.execute(() -> engine.warmUpCode(tasks, () -> done.complete(true)));

        assertThat(done).succeedsWithin(Duration.ofMinutes(1));
        assertThat(engine.needsSamples(faulty)).isFalse();
        assertThat(engine.needsSamples(COUNTER)).isTrue();
    }

    @Test
    void eachTaskOfSeveralBatchesReadsItsOwnRecords() {
        GroupDefinition echo = Fixtures.defineGroup("""
                {
                  createBriefcase: () => ({}),
                  onMessage(message, ctx) { if (message.offset === 299) ctx.send('output', message.body); },
                }""");
        List<WarmUpTask> tasks = new ArrayList<>();
        for (int body = 1; body <= 3; body++) {
            Slice records = createRecords(body, 300);
            tasks.add(new WarmUpTask("rig", echo, createSample(body == 2 ? null : BRIEFCASE, records, 300)));
            tasks.add(new WarmUpTask("rig", echo, createSample(BRIEFCASE, records, 300)));
        }

        runSamples(tasks, true);

        assertThat(warmUpResults.stream()
                        .filter(result ->
                                !((TaskResult.Committed) result).effects().isEmpty())
                        .map(CodeWarmUpTest::getOutput))
                .containsExactly(1, 1, 2, 3, 3, 1, 1, 2, 2, 3, 3);
    }

    private static Slice createRecords(int body, int count) {
        ByteWriter records = new ByteWriter();
        for (int sequence = 1; sequence <= count; sequence++) {
            Fixtures.appendRecord(records, "probe", sequence, Values.encode(body));
        }
        return records.toSlice();
    }

    private static RunSample createSample(BriefcaseChange briefcase, Slice records, int runCount) {
        return new RunSample(0, briefcase, 0, runCount, records);
    }

    private static WarmUpTask createTask(GroupDefinition definition, BriefcaseChange briefcase) {
        return new WarmUpTask("rig", definition, createSample(briefcase, createRecords(1, 1), 1));
    }

    private static int getOutput(TaskResult result) {
        Effect.Send send =
                (Effect.Send) ((TaskResult.Committed) result).effects().getFirst();
        return ((Number) Values.decode(send.body())).intValue();
    }

    private static int runMessage(HandlerWorker worker, boolean loadsBriefcase) {
        WorkBatch batch = new WorkBatch();
        if (loadsBriefcase) {
            batch.loads.add(new WorkBatch.Load(0, "rig", COUNTER, BRIEFCASE));
        }
        Fixtures.addTask(batch, 0, Handler.MESSAGE, 1);
        Fixtures.appendRecord(batch.records, "probe", 1, Values.encode(1));
        Fixtures.runBatch(worker, batch);
        return getOutput(batch.results.getFirst());
    }

    private void runSamples(WarmUpTask task) {
        runSamples(List.of(task), false);
    }

    private void runSamples(List<WarmUpTask> tasks, boolean isBindingWarm) {
        HandlerWorker worker = engine.openWorker(true);
        HandlerWorker recorder = new HandlerWorker() {
            @Override
            public void submit(WorkBatch batch, Runnable onComplete) {
                worker.submit(batch, () -> {
                    warmUpResults.addAll(batch.results);
                    onComplete.run();
                });
            }

            @Override
            public void loadCode(List<GroupDefinition> definitions, Runnable onComplete) {
                worker.loadCode(definitions, onComplete);
            }

            @Override
            public void close() {
                worker.close();
            }
        };
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        Fixtures.LOOP.execute(() -> worker.loadCode(
                List.of(tasks.getFirst().definition()),
                () -> SampleRunner.start(
                        Fixtures.LOOP, recorder, tasks, isBindingWarm, _ -> {}, () -> done.complete(true))));
        assertThat(done).succeedsWithin(Duration.ofMinutes(1));
    }
}
