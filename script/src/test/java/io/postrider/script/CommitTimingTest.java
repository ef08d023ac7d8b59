package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.TaskResult;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A commit between two runs must not decide whether the second one fails. */
class CommitTimingTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "for (const row of rows) row.pattern = new RegExp('a')",
                "rows.length = 1e9",
                "table.set('pattern', new RegExp('a'))"
            })
    void commitIgnoresObjectsThatARunHasRemoved(String statement) {
        String source = """
                { createBriefcase() {
                    const rows = Array.from({ length: 3000 }, (_, index) => ({ index })), table = new Map(rows.map((_, key) => [key, 0]));
                    return { rows, table: table.set('cycle', table).set('last', 'x'.repeat(2000)), text: 'x'.repeat(5000) };
                  },
                  onMessage({ body }, ctx) {
                    const { rows, table, text } = ctx.briefcase;
                    ctx.briefcase = body === 0 ? { text } : text.length;
                    if (body === 0) { %s; }
                  } }""".formatted(statement);
        assertThat(ReloadComparison.compareSchedules(Fixtures.defineGroup(source), List.of(0, 1)))
                .isEqualTo("5000");
    }

    @Test
    void commitStoresARemovedObjectThatAnUnreadPageStillHolds() {
        String source = """
                { createBriefcase() {
                    const latest = { count: 0 };
                    return { latest, rows: [...new Array(20000).fill(0), latest] };
                  },
                  onMessage({ body }, ctx) {
                    if (body === 1) return void (ctx.briefcase = ctx.briefcase.rows.at(-1).count);
                    ctx.briefcase.latest.count++;
                    ctx.briefcase.latest = null;
                  } }""";
        assertThat(ReloadComparison.compareSchedules(Fixtures.defineGroup(source), List.of(0, 1)))
                .isEqualTo("1");
    }

    /** The run needs a small fraction of its CPU time limit with an ordinary array, and a multiple with a paged one. */
    @Test
    void runThatTimesOutWithAPagedArrayIsRepeatedWithAnOrdinaryOne() {
        String source = """
                { createBriefcase: () => ({ serials: Array.from({ length: 20000 }, (_, index) => index), count: 0 }),
                  onMessage({ body }, { briefcase }) {
                    for (let serial = 1; serial <= body; serial++) if (!briefcase.serials.includes(-serial)) briefcase.count++;
                  } }""";
        try (TestGroup group = new TestGroup(Fixtures.defineGroup(source, Map.of(), 1000))) {
            if (group.handle(5000) instanceof TaskResult.Evicted) {
                group.commit(5000);
            }
            assertThat(((Map<?, ?>) group.getBriefcase()).get("count")).isEqualTo(5000);
            assertThat(group.handle(Double.POSITIVE_INFINITY)).isInstanceOf(TaskResult.Failed.class);
        }
    }

    @Test
    void transientExcessFailsWithEveryScheduleOfCommitsOrWithNone() {
        String source = "{ onMessage({ body }, ctx) { ctx.briefcase = new Array(body); } }";
        assertThat(ReloadComparison.countFailingSchedules(
                        Fixtures.defineGroup(source), List.of(1_000_000_000, 0), "[]"))
                .isIn(0, 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"'x'.repeat(body)", "new Map([[0, { bytes: new Uint8Array(body) }]])"})
    void transientExcessBesideALargeStringFailsWithEverySchedule(String value) {
        assertThat(countFailingSchedules("'x'.repeat(100000)", value)).isEqualTo(2);
    }

    /** After some runs, compiled code bounds the briefcases that have the usual layout. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "briefcase.name = text",
                "briefcase.count = text",
                "briefcase.added = text",
                "delete briefcase.count; briefcase.added = text",
                "delete briefcase.toString; briefcase.added = text",
                "briefcase.range.low = [text]",
                "briefcase.range.added = text",
                "briefcase.range = Object.assign(new Map([[0, text]]), briefcase.range)",
                "briefcase.list[1] = text",
                "briefcase.list.push({ text })",
                "briefcase.list.length = text.length",
                "briefcase.list = new Uint8Array(text.length)",
                "briefcase.table.set(0, text)",
                "ctx.briefcase = text"
            })
    void transientExcessAfterManyRunsFailsWithoutACommit(String statements) {
        String source = """
                { createBriefcase: () =>
                    ({ count: 0, name: '', toString: 0, range: { low: 0.5 }, list: [1, 2], table: new Map() }),
                  onMessage({ body }, ctx) {
                    const { briefcase } = ctx, text = 'x'.repeat(body);
                    if (body > 0) { %s; }
                  } }""".formatted(statements);
        try (TestGroup group = new TestGroup(source)) {
            group.commit(Collections.nCopies(100, 0).toArray());
            assertThat(group.handleOne(300_000_000, false))
                    .isInstanceOfSatisfying(
                            TaskResult.Failed.class,
                            failure -> assertThat(failure.message()).contains("maxBriefcaseBytes"));
        }
    }

    @Test
    @ExpectedToFail(value = "K19", withExceptions = AssertionError.class)
    void transientExcessBesideManyValuesFailsWithEveryScheduleOrWithNone() {
        assertThat(countFailingSchedules("new Array(2000).fill(0)", "new Array(body)"))
                .isIn(0, 2);
    }

    private static int countFailingSchedules(String initialValue, String transientValue) {
        String source = """
                { createBriefcase: () => ({ initial: %s }),
                  onMessage({ body }, ctx) { if (body === 0) ctx.briefcase = []; else ctx.briefcase.excess = %s; } }""".formatted(initialValue, transientValue);
        return ReloadComparison.countFailingSchedules(Fixtures.defineGroup(source), List.of(300_000_000, 0), "[]");
    }

    /** A shard skips no message if all runs of the task completed. */
    @Test
    void briefcaseLimitFailsTheCommitOfCodeWithReflection() {
        TaskResult result = TestGroup.runStatements("ctx.briefcase = Reflect.construct(Array, [1e9]);");
        assertThat(((TaskResult.Failed) result).message()).contains("maxBriefcaseBytes");
        assertThat(result.completedCount()).isOne();
    }
}
