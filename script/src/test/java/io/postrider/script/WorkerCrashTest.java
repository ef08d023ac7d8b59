package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.ControllerEvaluator;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerEngine;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.rpc.Failure;
import io.postrider.script.remote.MemoryShortage;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** The end of a worker process fails only the code that causes it. */
class WorkerCrashTest {
    private static final String BUSY_LOOP = "for (const endMs = Date.now() + 700; Date.now() < endMs; );";
    private static final String ABORT_PROCESS = "'7'.repeat(2e8).split('');";

    private final List<ProcessHandle> earlierChildren =
            ProcessHandle.current().children().toList();
    private final ScriptRuntime runtime = new ScriptRuntime(Limits.DEFAULT);
    private final HandlerEngine engine = runtime.createHandlerEngine(Fixtures.LOOP, Fixtures.NODE);
    private final ControllerEvaluator evaluator = runtime.createControllerEvaluator(Fixtures.LOOP, Fixtures.NODE);

    @AfterEach
    void closeRuntime() {
        runtime.close();
    }

    @Test
    void killDuringAHookDoesNotChangeItsVerdict() throws Exception {
        String source = "{ allowCreate() { " + BUSY_LOOP + " return true; }, allowMove: () => 'pinned' }";
        evaluateHooks(source, "allowMove").join();

        assertThat(killWorkerDuring(() -> evaluateHooks(source, "allowCreate", "allowMove")))
                .containsExactly(null, "pinned");
    }

    @Test
    void onlyTheHookThatKeepsEndingItsProcessFails() {
        String source = "{ allowCreate: () => true, allowMove() { " + ABORT_PROCESS + " return true; } }";

        List<String> reasons =
                evaluateHooks(source, "allowCreate", "allowMove", "allowCreate").join();

        assertThat(reasons.get(1)).startsWith("allowMove failed: run ");
        assertThat(reasons).containsExactly(null, reasons.get(1), null);
    }

    @Test
    void killDuringACodeCheckDoesNotRefuseTheDefinition() throws Exception {
        evaluateHooks("{}", "allowMove").join();
        // An initializer cannot read the clock.
        GroupDefinition definition = Fixtures.defineGroup(
                "{ sum: (() => { let sum = 0; for (let n = 0; n < 6e8; n++) sum = Math.imul(sum, sum) ^ n; return sum; })() }");

        Failure refusal = killWorkerDuring(() -> {
            CompletableFuture<Failure> result = new CompletableFuture<>();
            Fixtures.LOOP.execute(() -> engine.prepare(definition, result::complete));
            return result;
        });

        assertThat(refusal).isNull();
    }

    @Test
    void failedWorkerStartsAreNeitherAVetoNorARefusalOfTheCode() {
        String checkedSource = "{ allowMove: () => true }";
        evaluateHooks(checkedSource, "allowMove").join();
        // A closed runtime kills each process that it starts.
        runtime.close();
        CompletableFuture<Failure> check = new CompletableFuture<>();
        Fixtures.LOOP.execute(() -> engine.prepare(Fixtures.defineGroup("{ unchecked: 1 }"), check::complete));
        List<CompletableFuture<List<String>>> hooks =
                List.of(evaluateHooks(checkedSource, "allowMove"), evaluateHooks("{}", "allowMove"));

        assertThat(check.join()).isEqualTo(HandlerEngine.WORKER_UNAVAILABLE);
        hooks.forEach(hook -> assertThat(hook.join()).containsExactly(HandlerEngine.WORKER_UNAVAILABLE.message()));
    }

    @Test
    void runFailsOnlyWhenItEndsItsThirdProcess() {
        HandlerWorker worker = engine.openWorker(false);
        for (int crashCount = 1; crashCount <= 3; crashCount++) {
            assertThat(attachGroup(worker, "{ createBriefcase() { " + BUSY_LOOP + ABORT_PROCESS + " } }")
                            .join())
                    .isInstanceOf(crashCount < 3 ? TaskResult.Evicted.class : TaskResult.Failed.class);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void runThatUsesUpTheMachinesMemoryFails() throws InterruptedException {
        HandlerWorker worker = engine.openWorker(false);
        for (int killCount = 1; killCount <= 3; killCount++) {
            CompletableFuture<TaskResult> result = attachGroup(
                    worker,
                    "{ createBriefcase() { " + BUSY_LOOP
                            + " const bytes = new Uint8Array(5.5e8).fill(1); while (bytes[0]); } }");
            while (!result.isDone()) {
                if (ProcessHandle.current().children().anyMatch(MemoryShortage::isLarge)) {
                    MemoryShortage.reportShortage();
                }
                Thread.sleep(50);
            }

            assertThat(result.join()).isInstanceOf(killCount < 3 ? TaskResult.Evicted.class : TaskResult.Failed.class);
        }
    }

    @Test
    void externalKillsNeverFailARun() throws Exception {
        HandlerWorker worker = engine.openWorker(false);
        for (int killCount = 1; killCount <= 3; killCount++) {
            assertThat(attachGroup(worker, "{ createBriefcase: () => 0 }").join())
                    .isInstanceOf(TaskResult.Committed.class);

            TaskResult result = killWorkerDuring(() -> attachGroup(worker, "{ createBriefcase() { for (;;); } }"));

            assertThat(result).isInstanceOf(TaskResult.Evicted.class);
        }
    }

    /** Kills the only worker process once it has computed for long enough to report which task is running. */
    private <T> T killWorkerDuring(Supplier<CompletableFuture<T>> action) throws Exception {
        ProcessHandle process = ProcessHandle.current()
                .children()
                .filter(child -> !earlierChildren.contains(child))
                .findFirst()
                .orElseThrow();
        long killAtCpuMs = getCpuMs(process) + 250;
        CompletableFuture<T> result = action.get();
        while (!result.isDone() && getCpuMs(process) < killAtCpuMs) {
            Thread.sleep(5);
        }
        process.destroyForcibly();
        return result.get(60, TimeUnit.SECONDS);
    }

    private static long getCpuMs(ProcessHandle process) {
        return process.info().totalCpuDuration().map(Duration::toMillis).orElseThrow();
    }

    private CompletableFuture<List<String>> evaluateHooks(String source, String... hooks) {
        List<ControllerEvaluator.Call> calls = Arrays.stream(hooks)
                .map(hook -> new ControllerEvaluator.Call(source, hook, Map.of()))
                .toList();
        CompletableFuture<List<String>> reasons = new CompletableFuture<>();
        Fixtures.LOOP.execute(() -> evaluator.evaluate(
                calls,
                failures -> reasons.complete(
                        failures.stream().map(Fixtures::getMessage).toList())));
        return reasons;
    }

    private static CompletableFuture<TaskResult> attachGroup(HandlerWorker worker, String source) {
        WorkBatch batch = new WorkBatch();
        batch.loads.add(new WorkBatch.Load(0, "rig/1", Fixtures.defineGroup(source, Map.of(), 10_000), null));
        Fixtures.addTask(batch, 0, Handler.ATTACH, 1);
        CompletableFuture<TaskResult> result = new CompletableFuture<>();
        Fixtures.LOOP.execute(() -> worker.submit(batch, () -> result.complete(batch.results.getFirst())));
        return result;
    }
}
