package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.value.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BriefcaseTest {
    private static final String KEYED_GROUP = """
            { createBriefcase: () => Object.fromEntries(Array.from({ length: 2000 }, (_, i) => [`key${i}`, { count: 0 }])),
              onMessage({ body }, { briefcase }) { briefcase[body].count += briefcase.key0.count + 1; } }""";

    private static final String OPERATIONS_GROUP = """
            { createBriefcase: () => ({ trace: 0 }),
              onMessage({ body: [operation, key, otherKey] }, ctx) {
                const briefcase = ctx.briefcase;
                switch (operation) {
                  case 0: briefcase[key] = { items: ['x'.repeat(1500)] }; break;
                  case 1: briefcase[key] = otherKey; break;
                  case 2: delete briefcase[key]; break;
                  case 3: briefcase[key]?.items?.push(otherKey); break;
                  case 4: if (Object.hasOwn(briefcase, otherKey)) briefcase[key] = briefcase[otherKey]; break;
                  case 5: ctx.briefcase = { ...briefcase }; break;
                  case 6: briefcase.trace = JSON.stringify(briefcase).length + Object.keys(briefcase).join(); break;
                  case 7: briefcase.trace += `${key in briefcase}${typeof briefcase[key]}`; break;
                }
              },
              onDetach(ctx) { ctx.briefcase = JSON.stringify(ctx.briefcase); } }""";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            return { a: undefined }                        | 'a' in b && b.a === undefined
            return [1, , undefined]                        | b.length === 3 && !(1 in b) && 2 in b
            return new Array(3)                            | b.length === 3 && Object.keys(b).length === 0
            return [-0, NaN, 1 / 0, 2 ** 53, 1]            | Object.is(b[0], -0) && b[1] !== b[1] && b[2] > 1e308 && b[3] === 2 ** 53
            return /(?<x>a)(?<y>b)?/.exec('a').groups      | b.x === 'a' && 'y' in b && Object.getPrototypeOf(b) === null
            return Object.create(null)                     | Object.getPrototypeOf(b) === null
            return { ['__proto__']: 1 }                    | Object.keys(b)[0] === '__proto__' && b instanceof Object
            const a = [1]; return { a, m: new Map([[a, a]]) } | b.m.get(b.a) === b.a
            return '\\ud800é\\u{1F600}'                    | b === '\\ud800é\\u{1F600}'
            return new Set([1.0, 2 ** 40, -5n, 'é'])       | b.has(1) && b.has(2 ** 40) && b.has(-5n) && b.has('é')
            return [new Date(NaN), new Date(5)]            | isNaN(b[0]) && +b[1] === 5
            return Uint8Array.of(1, 2, 3).subarray(1)      | b.join() === '2,3'
            return { b: 1, 2: 1, a: 1, 1: 1 }              | Object.keys(b).join() === '1,2,b,a'
            return { constant: this.constant }             | b.constant.get(1).push(2) === 1 && b.constant.set(2, 2).size === 2
            """)
    void decodedBriefcaseEqualsTheLiveOne(String creation, String condition) {
        try (TestGroup group = new TestGroup("{ constant: new Map([[1, []]]), createBriefcase() { " + creation
                + " }, onMessage(message, ctx) { const b = ctx.briefcase; ctx.briefcase = " + condition + "; } }")) {
            group.simulateMove();
            group.commit(0);
            assertThat(group.getBriefcase()).isEqualTo(true);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            b.list = [b]                                  | briefcase.list[0]: it is a cyclic reference
            b.meter = new (class Meter {})()              | briefcase.meter: it is an instance of Meter
            b.map = new Map([['key', Symbol('s')]])       | briefcase.map[key]: it is Symbol(s)
            b.samples = new Float64Array(1)               | it is an instance of Float64Array
            b.context = ctx                               | briefcase.context: it is ctx
            b.proxy = new Proxy({}, {})                   | it is a Proxy
            b.lazy = { get value() { return 1; } }        | its property 'value' is not
            b.list = []; b.list.total = 1                 | its property 'total' is not
            b.a = new Uint8Array(4); b.b = b.a.subarray(1) | shares its buffer
            for (let i = 0; i < 64; i++) b.next = [b.next] | nesting depth of at least 65
            b.list = []; b.list.length = 1e9              | maxBriefcaseBytes
            """)
    void valueThatCannotBeRestoredFailsTheCommit(String statement, String expected) {
        assertThat(TestGroup.runStatements("const b = ctx.briefcase; " + statement))
                .isInstanceOfSatisfying(TaskResult.Failed.class, failure -> {
                    assertThat(failure.completedCount()).isEqualTo(1);
                    assertThat(failure.message()).contains(expected);
                });
    }

    @Test
    void largeBriefcaseCommitsOnlyChangedKeys() {
        try (TestGroup group = new TestGroup(KEYED_GROUP)) {
            for (int count = 1; count <= 3; count++) {
                assertThat(group.commit("key7"))
                        .usingRecursiveComparison()
                        .isEqualTo(new BriefcaseChange.Patch(
                                false,
                                List.of(new BriefcaseChange.KeyChange("key7", Values.encode(Map.of("count", count))))));
                if (count == 2) {
                    group.simulateMove();
                }
            }
        }
    }

    @Test
    void largeBriefcaseDecodesOnlyTheKeysThatAreRead() {
        BriefcaseChange stored = new BriefcaseChange.Patch(
                true,
                List.of(
                        new BriefcaseChange.KeyChange("key0", Values.encode(Map.of("count", 0))),
                        new BriefcaseChange.KeyChange("undecodable", new byte[8192])));
        HandlerWorker worker = Fixtures.ENGINE.openWorker(false);
        WorkBatch batch = new WorkBatch();
        batch.loads.add(new WorkBatch.Load(0, "rig/1", Fixtures.defineGroup(KEYED_GROUP), stored));
        Fixtures.addTask(batch, 0, Handler.MESSAGE, 1).mustCommit = true;
        Fixtures.appendRecord(batch.records, "probe", 1, Values.encode("key0"));
        Fixtures.runBatch(worker, batch);
        assertThat(batch.results).singleElement().isInstanceOf(TaskResult.Committed.class);
        worker.close();
    }

    /** The reference applies all operations in one run, so its briefcase is an ordinary object throughout. */
    @Property(tries = 40, seed = "1")
    void resultDoesNotDependOnCommitsAndMoves(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<String> keys = List.of("a", "b", "c", "d", "e", "f", "7", "3", "constructor", "\ud800");
        List<Object> operations = new ArrayList<>();
        for (int index = 0; index < 120; index++) {
            operations.add(List.of(
                    Math.max(0, random.nextInt(-1, 8)),
                    keys.get(random.nextInt(keys.size())),
                    keys.get(random.nextInt(keys.size()))));
        }
        String referenceSource = OPERATIONS_GROUP.replace(
                "onMessage(",
                "onMessage({ body }, ctx) { for (const each of body) this.apply({ body: each }, ctx); }, apply(");
        try (TestGroup reference = new TestGroup(referenceSource);
                TestGroup group = new TestGroup(OPERATIONS_GROUP)) {
            reference.commit(operations);
            for (int start = 0; start < operations.size(); ) {
                int end = Math.min(operations.size(), start + random.nextInt(1, 6));
                group.commit(operations.subList(start, end).toArray());
                if (random.nextInt(3) == 0) {
                    group.simulateMove();
                }
                start = end;
            }
            reference.runEvent(Handler.DETACH);
            group.runEvent(Handler.DETACH);
            assertThat(group.getBriefcase()).isInstanceOf(String.class).isEqualTo(reference.getBriefcase());
        }
    }
}
