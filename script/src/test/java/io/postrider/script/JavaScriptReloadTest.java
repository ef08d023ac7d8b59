package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.TaskResult;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.value.ValueError;
import io.postrider.protocol.value.ValueMap;
import io.postrider.protocol.value.Values;
import io.postrider.script.definition.DefinitionChecker;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A JavaScript handler's result must not depend on when its briefcase is committed and loaded. */
class JavaScriptReloadTest {
    private static final int PROGRAM_COUNT = Integer.getInteger("programCount", 40);
    private static final int STATEMENT_COUNT = 12;

    /** {@code b} is another value of the briefcase, and {@code n} is a small integer. */
    private static final List<String> EXPRESSIONS = """
            ({ n, child: b })
            ({ 2: 0, k: 1, 1: b, __proto__: null })
            [b, , b, undefined, -0, NaN, 2n ** 70n]
            new Map([[b, b], ['k', {}]])
            new Set([b, {}, {}])
            new Date(n || NaN)
            new Uint8Array(8)
            new Float64Array(2)
            new Int16Array(b.buffer, 2, 2)
            new DataView(b.buffer)
            b.buffer
            Object.assign(new RangeError('text', { cause: b }), { code: n })
            this.phases.heating
            this.phases
            this.table
            this.bytes
            ctx.params.steps[n % 2]
            ctx.params
            message.body
            b
            b.child
            b[0]
            b.k1
            b.get('k1')
            state
            ({ ...b })
            [...b]
            Array.from({ length: 700 }, (_, index) => ({ index }))
            Array.from({ length: 1500 }, (_, index) => index + 0.5)
            Object.fromEntries(Array.from({ length: 500 }, (_, index) => ['k' + index, { index }]))
            new Map(Array.from({ length: 500 }, (_, index) => ['k' + index, [index]]))
            new Set(Array.from({ length: 1500 }, (_, index) => 'k' + index))
            Array.from({ length: 62 + 40 * n }).reduce((child, _, index) => index % 2 ? [child] : { child }, b)
            ({ text: 'x'.repeat(9000), child: b })
            new Uint8Array(9000)""".lines().toList();

    /** {@code a} is a value of the briefcase. */
    private static final List<String> OPERATIONS = """
            a.child = b
            a['k' + n] = n
            a[n] = b
            a[n]++
            delete a['k' + n]
            delete a[n]
            a.push(b)
            a.shift()
            a.splice(n, 2, b)
            a.reverse()
            Array.isArray(a) && (a.length = n)
            a.set(b, n)
            a.set('k' + n, b)
            a.add(b)
            a.delete('k' + n)
            a.delete(b)
            a.clear()
            a.setTime(n)
            Object.freeze(a)
            Object.seal(a)
            Object.preventExtensions(a)
            a === b
            a.indexOf(b)
            a.has(b)
            ctx.params.steps.indexOf(a)
            a === this.phases.heating || a === this.table || a === this.bytes
            JSON.stringify(a).length
            structuredClone(a)""".lines().toList();

    /** Describes all that a handler can observe of a value: types, key order, integrity levels and aliases. */
    private static final String PROGRAM = """
            {
              phases: { heating: { max: 250 } }, table: new Map([['k1', {}]]), bytes: Uint8Array.of(1, 2, 3, 4, 5, 6),
              describeValue(value, ids) {
                if (Object(value) !== value) return Object.is(value, -0) ? '-0' : (typeof value)[0] + String(value).slice(0, 20);
                if (ids.has(value)) return '#' + ids.get(value);
                ids.set(value, ids.size);
                const isBinary = ArrayBuffer.isView(value);
                const members = isBinary ? [[value.byteOffset, value.buffer]] : value instanceof ArrayBuffer ? [[value.byteLength, new Uint8Array(value.slice(0, 16)).join()]]
                  : value instanceof Map || value instanceof Set ? [...value.entries()] : value instanceof Date ? [[+value]] : Object.entries(value);
                return [value.constructor?.name, Object.isExtensible(value), Object.isSealed(value), Object.isFrozen(value), value.k1 === undefined, members.length]
                  + '(' + [...members.slice(0, 4), ...members.slice(4).slice(-3)].flat().map((member) => this.describeValue(member, ids)) + ')';
              },
              createBriefcase: () => ({ trace: '', state: { slot0: {}, slot1: [] } }),
              onMessage(message, ctx) {
                const { state } = ctx.briefcase, [index, n] = message.body;
                let result;
                try { switch (index) {
            CASES
                } } catch (error) { result = error.name; }
                ctx.briefcase.trace += '|' + this.describeValue([result, state], new Map());
                if (index < 0) ctx.briefcase = ctx.briefcase.trace;
              },
            }""";

    @Test
    void randomProgramsDoNotDependOnReloads() {
        IntStream.range(0, PROGRAM_COUNT).forEach(this::compareProgram);
    }

    void compareProgram(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        // The WeakMap makes the binding check the briefcase after each run.
        String cases = IntStream.range(0, STATEMENT_COUNT)
                .mapToObj(index -> "case " + index + ": { " + generateStatement(random) + "; break; }")
                .collect(Collectors.joining(
                        "\n", (seed % 2 == 0 ? "case -2: new WeakMap(); " : "") + "// seed " + seed + "\n", ""));
        List<List<Integer>> bodies = Stream.concat(
                        Stream.generate(() -> List.of(random.nextInt(STATEMENT_COUNT), random.nextInt(3)))
                                .limit(24),
                        Stream.of(List.of(-1, 0)))
                .toList();
        ReloadComparison.compareSchedules(defineGroup(PROGRAM.replace("CASES", cases)), bodies);
    }

    /** These values either survive a reload, or fail their run even if the next run removes them before a commit. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            Object.assign([1], { extra: 2 })                          | value.extra
            Object.assign(new Map(), { extra: 2 })                    | value.extra
            Object.assign(new Date(0), { extra: 2 })                  | value.extra
            Object.assign(new Uint8Array(1), { extra: 2 })            | value.extra
            Object.assign(new Float64Array(5000), { extra: 2 })       | value.extra
            Object.assign(new Uint8Array(2000), { ['ex' + 'tra']: 2 }) | value['ex' + 'tra']
            Object.assign(new Float64Array(5000), { ['ex' + 'tra']: 2 }) | value['ex' + 'tra']
            Object.freeze(Object.assign(new DataView(new ArrayBuffer(1)), { k: 1 })) | Object.isFrozen(value)
            Object.defineProperty([], 'hidden', { value: 1 })         | value.hidden
            Object.defineProperty(new Map(), 'hidden', { value: 1 })  | value.hidden
            Object.defineProperty(new Set(), 'hidden', { value: 1 })  | value.hidden
            Object.defineProperty(new Int8Array(5000), 'hidden', { value: 1 }) | value.hidden
            Object.defineProperty([1], 0, { writable: false })        | Reflect.set(value, 0, 2)
            Object.defineProperty([1], 'length', { writable: false }) | Reflect.set(value, 1, 2)
            Object.defineProperty(new Error(), 'code', { value: 1 })  | Reflect.set(value, 'code', 2)
            new Uint8Array(Object.assign(new ArrayBuffer(1), { extra: 2 })) | value.buffer.extra
            ((parts) => parts)`text`                                  | value.raw
            () => 1                                                   | value()
            [1].map((element) => () => element)                       | value[0]()
            ({ method() { return 1; } })                              | value.method()
            this.onMessage.bind(this)                                 | typeof value
            new Map([[1, 2]]).keys()                                  | value.next().value
            new TextDecoder()                                         | value.encoding
            ({})['to' + 'String']                                     | value === Object.prototype.toString
            'ab'.match(/(?<last>b)/)                                  | value.index + value.groups?.last
            ({ [Symbol.for('key')]: 1 })                              | value[Symbol.for('key')]
            Object.defineProperty({}, 'hidden', { value: 1 })         | value.hidden
            Object.defineProperty({ k: 1 }, 'k', { writable: false }) | Reflect.set(value, 'k', 2)
            ({ count: 1, get double() { return 2 * this.count; } })   | (value.count++, value.double)
            Object.create({ inherited: 1 })                           | value.inherited
            Object.create(ctx.params)                                 | value.steps?.length
            new (class Local { method() {} })()                       | typeof value.method
            new Proxy({}, { get: () => 1 })                           | value.any
            new ArrayBuffer(1, { maxByteLength: 2 })                  | value.resizable
            /a/g                                                      | value.global
            Object(1)                                                 | value + 1
            new WeakMap([[ctx.params, 1]])                            | value.get?.(ctx.params)
            [1, 2].values()                                           | value.next?.().value
            (function () { return arguments; })(1)                    | value.length
            Math                                                      | value.PI
            ctx.location                                              | value === ctx.location
            ctx                                                       | value.nowMs
            message                                                   | value.body
            this                                                      | value === this
            this.onMessage                                            | typeof value
            """)
    void unusualValueSurvivesOrIsRefused(String expression, String observation) {
        GroupDefinition definition = defineGroup("""
                { onMessage(message, ctx) {
                  const { value } = ctx.briefcase;
                  ctx.briefcase = message.body === 0 ? { value: %s } : String(%s);
                } }""".formatted(expression, observation));
        try (TestGroup group = new TestGroup(definition)) {
            if (group.handle(0) instanceof TaskResult.Failed failure) {
                assertThat(failure.message()).contains("cannot encode briefcase");
                assertThat(group.handle(0, 1)).isEqualTo(failure);
                return;
            }
        }
        ReloadComparison.compareSchedules(definition, List.of(0, 1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"new Uint8Array(2000)", "new Float64Array(5000)", "this.table.subarray(1)"})
    void typedArrayKeepsItsElementsAndAPropertyWithAComputedName(String expression) {
        GroupDefinition definition = defineGroup("""
                { table: new Float64Array(5000), onMessage({ body }, { briefcase }) {
                  const array = (briefcase.array ??= %s), tail = (briefcase.tail ??= array.subarray(1));
                  if (typeof body === 'string') array[body] = briefcase.shared ??= {};
                  else if (array.buffer !== this.table.buffer) tail[0] += body;
                  briefcase.result = [array[1] || 6, Object.keys(array).at(-1), array[Object.keys(array).at(-1)] === briefcase.shared].join();
                } }""".formatted(expression));
        assertThat(ReloadComparison.compareSchedules(definition, List.of(1, 2, "unit", 3, 0)))
                .contains("'6,unit,true'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Date.now()", "new Date()", "Date()", "Math.random()"})
    void constantDoesNotDependOnItsWorker(String expression) {
        String source = "{ constant: %s, onMessage(message, ctx) { ctx.briefcase = JSON.stringify(this.constant); } }"
                .formatted(expression);
        assertThat(Fixtures.prepare(defineGroup(source))).contains("line 1", "a constant cannot depend on");
        ReloadComparison.compareSchedules(defineGroup(DefinitionChecker.BUNDLE_PREFIX + source), List.of(0));
        ReloadComparison.compareSchedules(defineGroup(source).withConstantsTime(1000), List.of(0));
    }

    @Test
    void migratedGroupsReadTheirOwnTimeInOneWorker() {
        GroupDefinition definition = defineGroup("{ timeMs: Date.now(), migrateBriefcase() { return this.timeMs; } }");
        try (TestGroup group = new TestGroup(definition.withConstantsTime(1000))) {
            for (int timeMs : List.of(1000, 2000, 1000)) {
                group.replace(definition.withConstantsTime(timeMs));
                assertThat(group.getBriefcase()).isEqualTo(timeMs);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"{ timeMs: Date.now() }", "{ scale: ((factor) => (value) => factor * value)(2) }"})
    void attachedCodeMayArriveButIsRefusedAsNewCode(String source) {
        CompletableFuture<Failure> refusal = new CompletableFuture<>();
        Fixtures.LOOP.execute(() -> Fixtures.ENGINE.prepareAccepted(defineGroup(source), refusal::complete));
        assertThat(refusal.join()).isNull();
        assertThat(Fixtures.prepare(defineGroup(source))).isNotNull();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Array.from({ length: 70 }).reduce((child) => [child], 0) | 0
            new Array(1e9)                                           | 8
            """)
    void transientExcessGivesTheSameResultOrFailsACommit(String expression, int expectedFailureCount) {
        GroupDefinition definition = defineGroup("""
                { createBriefcase: () => ({ sum: 0 }), onMessage({ body }, { briefcase }) {
                  briefcase.sum += body;
                  briefcase.excess = body === 2 ? %s : null;
                } }""".formatted(expression));
        assertThat(ReloadComparison.countFailingSchedules(definition, List.of(1, 2, 3, 4), "{'sum':10,'excess':null}"))
                .isEqualTo(expectedFailureCount);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{ next }",
                "next.previous = { next }",
                "{ next, text: 'x'.repeat(200) }",
                "Object.freeze({ next })",
                "count % 9 ? Object.assign([], { next }) : { next }"
            })
    void listOfAnyLengthSurvivesAReload(String node) {
        GroupDefinition definition = defineGroup("""
                { onMessage({ body }, ctx) {
                  let next = ctx.briefcase, length = 0;
                  for (let count = 0; count < body; count++) next = %s;
                  for (let node = next; node.next; node = node.next) length++;
                  ctx.briefcase = body > 0 ? next : length;
                } }""".formatted(node));
        assertThat(ReloadComparison.compareSchedules(definition, List.of(65, 20_000, 1, 0)))
                .isEqualTo("20066");
    }

    @Test
    void clientsDecodeALongLinkedListAsTheyDecodeAShortOne() {
        GroupDefinition definition = defineGroup("""
                { onMessage({ body }, { briefcase }) {
                  for (let count = 0; count < body; count++) {
                    const bytes = new Uint8Array(Object.assign(new ArrayBuffer(1), { unit: 'byte' }));
                    const node = { previous: briefcase.tail, links: Object.assign(new Map(), { unit: [] }), bytes };
                    briefcase.tail?.links.set(new Set([node]), new Error('', { cause: [node] }));
                    briefcase.head ??= node;
                    briefcase.tail = node;
                  }
                } }""");
        try (TestGroup group = new TestGroup(definition)) {
            for (int length = 1; length <= 1000; length++) {
                group.commit(1);
                if (length != 3 && length != 1000) {
                    continue;
                }
                Map<?, ?> briefcase = (Map<?, ?>) Values.decodeGraph(Slice.of(group.encodeBriefcase()));
                Map<?, ?> node = (Map<?, ?>) briefcase.get("tail");
                for (int index = 1; index < length; index++) {
                    Map<?, ?> previous = (Map<?, ?>) node.get("previous");
                    var link = ((ValueMap) previous.get("links"))
                            .entries()
                            .entrySet()
                            .iterator()
                            .next();
                    assertThat(((Set<?>) link.getKey()).contains(node)).isTrue();
                    assertThat(((List<?>) ((ValueError) link.getValue())
                                                    .properties()
                                                    .get("cause"))
                                            .getFirst()
                                    == node)
                            .isTrue();
                    assertThat(previous.get("bytes")).isEqualTo(new byte[1]);
                    node = previous;
                }
                assertThat(node == briefcase.get("head")).isTrue();
                assertThat(group.getBriefcaseJson().startsWith("{'$graph'")).isEqualTo(length == 1000);
            }
        }
    }

    /** Only a check after each run could see the excessive size that the second run removes. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "for (const key of ctx.params.steps.slice(1).keys()) if (key) { break; }",
                "[...new Set([1]).values()].sort((a, b) => a - b).map(function (a) { return a; })",
                "const twice = (n) => 2 * n; [twice(1)].map(twice)",
                "/['(]/.test(`a ${ctx.mailbox.split(/b/)} => class`) // Proxy's",
                "new TextDecoder().decode(new Uint8Array(Object.keys(Object.create(null))))"
            })
    void ordinaryCodeIsNotCheckedAfterEachRun(String statement) {
        try (TestGroup group = new TestGroup(defineGroup("{ onMessage(message, ctx) { if (message.body < 0) { "
                + statement + "\n} ctx.briefcase = new Array(message.body); } }"))) {
            assertThat(group.handle(1_000_000_000, 0).completedCount()).isPositive();
        }
    }

    private static String generateStatement(SplittableRandom random) {
        String target = "state.slot" + random.nextInt(2);
        String operands = "const a = " + target + ", b = state.slot" + random.nextInt(2) + "; ";
        if (random.nextInt(3) == 0) {
            return operands + target + " = " + EXPRESSIONS.get(random.nextInt(EXPRESSIONS.size()));
        }
        String operation = OPERATIONS.get(random.nextInt(OPERATIONS.size()));
        return operands + "result = " + operation;
    }

    private static GroupDefinition defineGroup(String source) {
        return Fixtures.defineGroup(
                source, Map.of("steps", List.of(Map.of("name", "ramp"), Map.of("name", "ramp"))), 60_000);
    }
}
