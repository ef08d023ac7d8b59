package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.value.Values;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A run that changes state of its worker fails, and the next group neither sees the change nor is blamed for it. */
class SharedStateTest {
    private final HandlerWorker worker = Fixtures.ENGINE.openWorker(false);

    @AfterEach
    void closeWorker() {
        Fixtures.LOOP.execute(worker::close);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1     | ''                                 | a run has changed Check.LIMITS
            10000 | ''                                 | a run has changed Check.LIMITS
            1     | throw new IllegalStateException(); | IllegalStateException
            10000 | throw new IllegalStateException(); | IllegalStateException
            1     | while (true) {}                    | timed out
            """)
    void changeOfAStaticFieldFailsOnlyItsGroup(int length, String ending, String expectedMessage) {
        GroupDefinition definition = defineJavaGroup(length, ending);
        assertThat(runMessages(0, definition, false, 100))
                .isInstanceOfSatisfying(
                        TaskResult.Failed.class,
                        failed -> assertThat(failed.message()).contains(expectedMessage));
        assertThat(readBriefcase(runMessages(1, definition, true, "read"))).isEqualTo(Map.of("limit", 0));
    }

    @Test
    void changeThatTheNextRunRevertsFailsToo() {
        assertThat(runMessages(0, defineJavaGroup(1, ""), false, 100, 0)).isInstanceOf(TaskResult.Failed.class);
    }

    @Test
    void changeByTheCodecCommitsAndReachesNoRun() {
        GroupDefinition definition = JavaReloadTest.defineGroup("""
                static final int[] COUNTS = {0};
                public void writeBriefcase(Map<String, Object> state, ValueWriter writer) {
                    COUNTS[0] += state.size();
                    writer.writeValue(state);
                }""", "state.put(\"count\", COUNTS[0]);");
        assertThat(readBriefcase(runMessages(0, definition, true, 1))).isEqualTo(Map.of("count", 0));
        assertThat(readBriefcase(runMessages(1, definition, true, 1))).isEqualTo(Map.of("count", 0));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{ onMessage() { Array.prototype[Symbol.iterator] = function* () {}; } }",
                "{ onMessage() { Array.prototype[Symbol.iterator] = null; throw new Error(); } }",
                "{ onMessage() { Array.prototype.length = 1; throw new Error(); } }",
                "{ onMessage() { Array.prototype.constructor = null; for (;;); } }",
                "{ onMessage() { throw { toString() { Array.prototype.length = 1; }, get name() { Array.prototype.length = 1; } }; } }",
                "{ onMessage() { Object.defineProperty(Array.prototype, 'length', { value: 1, writable: false }); } }",
                "{ length: (Array.prototype.length = 1) }",
            })
    void changeOfArrayPrototypeFailsOnlyItsGroup(String source) {
        assertThat(runMessages(0, Fixtures.defineGroup(source, Map.of(), 100), false, 0))
                .isInstanceOf(TaskResult.Failed.class);
        GroupDefinition healthy = Fixtures.defineGroup("{ onMessage(_, ctx) { ctx.briefcase = [...[1, 2]].join(); } }");
        assertThat(readBriefcase(runMessages(1, healthy, true, 0))).isEqualTo("1,2");
    }

    /** A number is assigned to the limit, and any other body reads it. */
    private static GroupDefinition defineJavaGroup(int length, String ending) {
        GroupDefinition definition = JavaReloadTest.defineGroup(
                "static final int[] LIMITS = new int[" + length + "];",
                "if (message.getBody() instanceof Integer limit) { LIMITS[0] = limit; " + ending
                        + " } else { state.put(\"limit\", LIMITS[0]); }");
        return Fixtures.defineGroup(definition.code(), Map.of(), 500);
    }

    /** Returns null if the runs completed and were not committed. */
    private @Nullable TaskResult runMessages(
            int slot, GroupDefinition definition, boolean mustCommit, Object... bodies) {
        WorkBatch batch = new WorkBatch();
        batch.loads.add(new WorkBatch.Load(slot, "rig/" + slot, definition, null));
        Fixtures.addTask(batch, slot, Handler.MESSAGE, bodies.length).mustCommit = mustCommit;
        for (Object body : bodies) {
            Fixtures.appendRecord(batch.records, "probe", 1, Values.encode(body));
        }
        Fixtures.runBatch(worker, batch);
        return batch.results.isEmpty() ? null : batch.results.getFirst();
    }

    private static Object readBriefcase(@Nullable TaskResult result) {
        assertThat(result).isInstanceOf(TaskResult.Committed.class);
        return Values.decode(Values.encodeBriefcase(((TaskResult.Committed) result).briefcase()));
    }
}
