package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.value.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No state of a Java worker may pass from one run, group or thread to another. */
class JavaIsolationTest {
    /** Blocks until the run is stopped, at the first call in the worker process with each key. */
    private static final String BLOCK_ONCE = """
            static int blockOnce(String key) {
                if (System.setProperty(key, "") == null) { while (true) {} }
                return 1;
            }
            """;

    private final List<HandlerWorker> workers = new ArrayList<>();

    @AfterEach
    void closeWorkers() {
        workers.forEach(worker -> Fixtures.LOOP.execute(worker::close));
    }

    @Test
    void invalidParamsOfAnotherGroupDoNotReplaceParams() {
        GroupDefinition healthy = defineGroup("", "return context.getParams().getInt(\"limit\");");
        GroupDefinition faulty =
                Fixtures.defineGroup(healthy.code(), List.of(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11), 60_000);
        HandlerWorker worker = openWorker();
        assertThat(readResult(runMessage(worker, 0, healthy, 0))).isEqualTo(85);
        assertThat(runMessage(worker, 1, faulty, 0)).isInstanceOf(TaskResult.Failed.class);
        assertThat(readResult(runMessage(worker, 0, healthy, 0))).isEqualTo(85);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "transient"})
    void preemptedInitializerRunsAgain(String modifier) {
        GroupDefinition definition = defineGroup(
                BLOCK_ONCE
                        + "static class Table { static final %s int SIZE = blockOnce(\"initializer %s\"); }"
                                .formatted(modifier, modifier),
                "return Table.SIZE;");
        HandlerWorker worker = openWorker();
        assertThat(submitMessage(worker, 0, definition, 0)).isInstanceOf(TaskResult.Preempted.class);
        assertThat(readResult(runMessage(worker, 0, definition, 0))).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "static"})
    void noGroupSeesTheCacheOfAPreemptedRun(String modifier) {
        GroupDefinition definition = defineGroup(
                BLOCK_ONCE + modifier + " final transient List<Integer> cache = new ArrayList<>();",
                """
                if (message.getBody().equals("fill") && cache.isEmpty()) {
                    cache.add(0);
                    cache.add(blockOnce("cache %s"));
                }
                return cache.size();""".formatted(modifier));
        HandlerWorker worker = openWorker();
        assertThat(readResult(runMessage(worker, 1, definition, "read"))).isEqualTo(0);
        assertThat(submitMessage(worker, 0, definition, "fill")).isInstanceOf(TaskResult.Preempted.class);
        assertThat(submitMessage(worker, 1, null, "fill")).isInstanceOf(TaskResult.Evicted.class);
        assertThat(readResult(runMessage(worker, 0, definition, "fill"))).isEqualTo(2);
    }

    @Test
    void preemptionOfCodeWithoutCachesEvictsNoOtherGroup() {
        GroupDefinition definition = defineGroup(
                BLOCK_ONCE
                        + "enum Phase { IDLE } static final ObjectShape SHAPE = ObjectShape.of(); static final Object PHASE = Phase.IDLE;",
                "return message.getBody().equals(0) ? blockOnce(\"no cache\") : message.getBody();");
        HandlerWorker worker = openWorker();
        assertThat(readResult(runMessage(worker, 1, definition, 1))).isEqualTo(1);
        assertThat(submitMessage(worker, 0, definition, 0)).isInstanceOf(TaskResult.Preempted.class);
        assertThat(submitMessage(worker, 1, null, 2)).isNotInstanceOf(TaskResult.Evicted.class);
    }

    @Test
    void threadsDoNotShareAStaticBuffer() {
        GroupDefinition definition = defineGroup("static final transient int[] BUFFER = {0};", "return ++BUFFER[0];");
        assertThat(readResult(runMessage(openWorker(), 0, definition, 0))).isEqualTo(1);
        assertThat(readResult(runMessage(openWorker(), 0, definition, 0))).isEqualTo(1);
    }

    @Test
    void interruptFlagEndsWithItsRun() {
        try (TestGroup group = new TestGroup(defineGroup("", """
                boolean wasInterrupted = Thread.currentThread().isInterrupted();
                Thread.currentThread().interrupt();
                return wasInterrupted || Boolean.TRUE.equals(context.getBriefcase().get("result"));"""))) {
            group.commit(1, 2, 3, 4, 5, 6);
            assertThat(group.getBriefcase()).isEqualTo(Map.of("result", false));
        }
    }

    @Test
    void localeDoesNotComeFromTheEnvironment() {
        GroupDefinition definition = defineGroup("", """
                return List.of(Locale.getDefault().toLanguageTag(), Locale.getDefault(Locale.Category.FORMAT).toLanguageTag());""");
        assertThat(readResult(runMessage(openWorker(), 0, definition, 0))).isEqualTo(List.of("en-US", "en-US"));
    }

    private HandlerWorker openWorker() {
        workers.add(Fixtures.ENGINE.openWorker(true));
        return workers.getLast();
    }

    /** Repeats after a preemption as the scheduler does, because any run on a cold JVM can exceed its time slice. */
    private static TaskResult runMessage(HandlerWorker worker, int slot, GroupDefinition definition, Object body) {
        TaskResult result = submitMessage(worker, slot, definition, body);
        for (int attempt = 0; attempt < 20 && result instanceof TaskResult.Preempted; attempt++) {
            result = submitMessage(worker, slot, definition, body);
        }
        return result;
    }

    /** Loads the slot first, unless {@code definition} is null. */
    private static TaskResult submitMessage(HandlerWorker worker, int slot, GroupDefinition definition, Object body) {
        WorkBatch batch = new WorkBatch();
        if (definition != null) {
            batch.loads.add(new WorkBatch.Load(slot, "rig/" + slot, definition, null));
        }
        Fixtures.addTask(batch, slot, Handler.MESSAGE, 1).mustCommit = true;
        Fixtures.appendRecord(batch.records, "probe", 1, Values.encode(body));
        Fixtures.runBatch(worker, batch);
        return batch.results.getFirst();
    }

    private static Object readResult(TaskResult result) {
        assertThat(result).isInstanceOf(TaskResult.Committed.class);
        byte[] briefcase = Values.encodeBriefcase(((TaskResult.Committed) result).briefcase());
        return ((Map<?, ?>) Values.decode(briefcase)).get("result");
    }

    private static GroupDefinition defineGroup(String members, String statements) {
        return JavaReloadTest.defineGroup(
                members
                        + "Object computeResult(HandlerMessage message, HandlerContext<Map<String, Object>> context) {"
                        + statements + "}",
                "state.put(\"result\", computeResult(message, context));");
    }
}
