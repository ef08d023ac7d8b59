package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.core.heap.HeapBudget;
import io.postrider.core.heap.HeapCharge;
import io.postrider.core.heap.ProcessHeap;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Limits;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Results stay in the worker process until the node's heap can hold them. */
class LargeResultTest {
    private static final HeapBudget BUDGET = ProcessHeap.BUDGET;
    private static final int LARGE_BYTES = (int) BUDGET.getLargeResultBytes() + 1;

    private final HandlerWorker worker = Fixtures.ENGINE.openWorker(false);

    @AfterEach
    void checkReservationsAndCloseWorker() {
        long reservedBytes = CompletableFuture.supplyAsync(BUDGET.largeResults::getUsedBytes, Fixtures.LOOP::execute)
                .join();
        Fixtures.LOOP.execute(worker::close);
        assertThat(reservedBytes).isZero();
    }

    @Test
    void batchEndsWhenItsResultsAreLarge() {
        assertThat(attachGroups(LARGE_BYTES * 2 / 3, LARGE_BYTES * 2 / 3, 1))
                .hasExactlyElementsOfTypes(
                        TaskResult.Committed.class, TaskResult.Committed.class, TaskResult.Deferred.class);
    }

    @Test
    void largeResultPassesOneThatDoesNotApply() {
        long earlierBytes = BUDGET.getCommitWindowBytes() + 1;
        assertThat(BUDGET.tryReserveLargeResult(earlierBytes, 0)).isTrue();
        try {
            assertThat(BUDGET.tryReserveLargeResult(LARGE_BYTES, 0)).isFalse();
            assertThat(attachGroups(LARGE_BYTES)).hasExactlyElementsOfTypes(TaskResult.Committed.class);
        } finally {
            BUDGET.largeResults.addUsedBytes(-earlierBytes);
        }
    }

    @Test
    void largeResultWaitsForEarlierOnesIfTheHeapCannotCommitBoth() {
        long earlierBytes = Runtime.getRuntime().maxMemory() / 3;
        assertThat(BUDGET.tryReserveLargeResult(earlierBytes, 0)).isTrue();
        CompletableFuture<List<TaskResult>> results;
        try {
            assertThat(attachGroups(LARGE_BYTES / 2)).hasExactlyElementsOfTypes(TaskResult.Committed.class);
            results = CompletableFuture.supplyAsync(() -> attachGroups(LARGE_BYTES));
            assertThatThrownBy(() -> results.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        } finally {
            BUDGET.largeResults.addUsedBytes(-earlierBytes);
        }
        assertThat(results.join()).hasExactlyElementsOfTypes(TaskResult.Committed.class);
    }

    @Test
    void resultThatExceedsTheFreeHeapFailsOnlyItsOwnRun() {
        int heapKib = (int) (Runtime.getRuntime().maxMemory() >> 10);
        int byteCount = heapKib / 9 * 1024;
        HeapCharge state = new HeapCharge(BUDGET);
        state.setBytes(heapKib / 100 * 54L * 1024);
        List<TaskResult> results;
        try {
            results = attachGroups(byteCount, 1);
        } finally {
            state.setBytes(0);
        }

        assertThat(results).hasExactlyElementsOfTypes(TaskResult.Failed.class, TaskResult.Committed.class);
        assertThat(((TaskResult.Failed) results.getFirst()).message()).contains("the node's heap has space to commit");
    }

    @Test
    void javaBriefcaseThatExceedsTheFreeHeapFailsWhileItIsEncoded() {
        String source = """
                import io.postrider.protocol.handler.*;
                import java.util.*;
                public class Growing implements HandlerGroup<Map<String, Object>> {
                    static final transient List<Object> LIVE_DATA = new ArrayList<>();
                    public Map<String, Object> createBriefcase(Object params) { return new LinkedHashMap<>(); }
                    public void onMessage(HandlerMessage message, HandlerContext<Map<String, Object>> context) {
                        if (message.getBodyReader().readLong() == 1) {
                            LIVE_DATA.add(new byte[(int) (Runtime.getRuntime().maxMemory() >> 10) / 100 * 7][1024]);
                            return;
                        }
                        context.getBriefcase().put("lines", new ArrayList<>(Collections.nCopies(2000, ".".repeat(100_000))));
                    }
                }""";
        GroupCode code =
                new GroupCode(GroupCode.Language.JAVA_SOURCE, source.getBytes(StandardCharsets.UTF_8), "Growing", -1);
        // The runtime is the test's own, because its worker keeps the live data.
        try (ScriptRuntime runtime = new ScriptRuntime(Limits.DEFAULT);
                TestGroup group = new TestGroup(
                        runtime.createHandlerEngine(Fixtures.LOOP, Fixtures.NODE),
                        Fixtures.defineGroup(code, Map.of(), 60_000))) {
            for (int count = 0; count < 10; count++) {
                group.commit(1);
            }
            assertThat(group.handle(0))
                    .isInstanceOfSatisfying(
                            TaskResult.Failed.class,
                            failed -> assertThat(failed.message()).contains("the node's heap has no space to copy it"));
        }
    }

    /** Runs one batch, in which each group creates a briefcase of the given size. */
    private List<TaskResult> attachGroups(int... byteCounts) {
        WorkBatch batch = new WorkBatch();
        batch.minTimeSliceMs = 60_000;
        for (int slot = 0; slot < byteCounts.length; slot++) {
            GroupDefinition definition = Fixtures.defineGroup(
                    "{ createBriefcase: ({ length }) => ({ bytes: new Uint8Array(length) }), onMessage() {} }",
                    Map.of("length", byteCounts[slot]),
                    60_000);
            batch.loads.add(new WorkBatch.Load(slot, "rig/" + slot, definition, null));
            Fixtures.addTask(batch, slot, Handler.ATTACH, 1);
        }
        Fixtures.runBatch(worker, batch);
        return batch.results;
    }
}
