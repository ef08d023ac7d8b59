package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.TaskResult;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The timeout of a run does not apply to loading or storing, and a failure tells which of them it was. */
class LoadLimitTest {
    private static final int TIMEOUT_MS = 300;
    private static final String SLEEP = """
            static int sleep(int durationMs) {
                try { Thread.sleep(durationMs); } catch (InterruptedException exception) { throw new IllegalStateException(exception); }
                return 0;
            }""";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "public Map<String, Object> readBriefcase(ValueReader reader) { sleep(600); return (Map<String, Object>) reader.readValue(); }",
                "public void writeBriefcase(Map<String, Object> state, ValueWriter writer) { sleep(600); writer.writeValue(state); }",
                "static final int SIZE = sleep(1500);"
            })
    void slowJavaLoadOrCommitDoesNotTimeOut(String member) {
        try (TestGroup group = new TestGroup(defineJavaGroup(SLEEP + member, "state.put(\"count\", 1);"))) {
            group.simulateMove();
            group.commit(0);
            assertThat(group.getBriefcase()).isEqualTo(Map.of("count", 1));
        }
    }

    @Test
    void slowEvaluationOfAcceptedCodeDoesNotTimeOut() {
        // The clock is not readable here. This loop takes about 2 s.
        String source =
                "{ size: ((hash) => { for (let i = 0; i < 1e9; i++) hash = Math.imul(hash, hash + i) | 1; return hash & 1; })(1),"
                        + " onMessage(_, ctx) { ctx.briefcase = this.size; } }";
        try (TestGroup group = new TestGroup(Fixtures.defineGroup(source, Map.of(), TIMEOUT_MS))) {
            group.commit(0);
            assertThat(group.getBriefcase()).isEqualTo(1);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            throw new IllegalStateException(); | ''                                 | false | true
            while (true) {}                    | ''                                 | true  | true
            return new HashMap<>();            | throw new IllegalStateException(); | false | false
            return new HashMap<>();            | while (true) {}                    | true  | false
            """)
    void javaFailureTellsItsCause(String readBody, String runBody, boolean wasStopped, boolean isLoadFailure) {
        String member =
                "public Map<String, Object> readBriefcase(ValueReader reader) { reader.readValue(); " + readBody + " }";
        try (TestGroup group = new TestGroup(defineJavaGroup(member, runBody))) {
            assertCause(group.handle(0), wasStopped, isLoadFailure);
        }
    }

    @ParameterizedTest
    @CsvSource({"throw new Error(), false", "for (;;);, true"})
    void javaScriptFailureTellsItsCause(String statement, boolean wasStopped) {
        try (TestGroup group =
                new TestGroup(Fixtures.defineGroup("{ onMessage() { " + statement + " } }", Map.of(), TIMEOUT_MS))) {
            assertCause(group.handle(0), wasStopped, false);
            group.replace(Fixtures.defineGroup("{ size: null.size, onMessage() {} }"));
            assertCause(group.handle(0), false, true);
        }
    }

    private static void assertCause(TaskResult result, boolean wasStopped, boolean isLoadFailure) {
        assertThat(result).isInstanceOfSatisfying(TaskResult.Failed.class, failed -> {
            assertThat(failed.completedCount()).isZero();
            assertThat(failed.wasStopped()).as(failed.message()).isEqualTo(wasStopped);
            assertThat(failed.isLoadFailure()).as(failed.message()).isEqualTo(isLoadFailure);
        });
    }

    private static GroupDefinition defineJavaGroup(String members, String statements) {
        return Fixtures.defineGroup(
                JavaReloadTest.defineGroup(members, statements).code(), Map.of(), TIMEOUT_MS);
    }
}
