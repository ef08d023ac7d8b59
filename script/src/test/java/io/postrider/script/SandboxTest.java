package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.TaskResult;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SandboxTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "globalThis.count = 1",
                "Math.count = 1",
                "Object.prototype.count = 1",
                "Array.prototype.push = null",
                "Array.prototype.constructor = null",
                "Array.prototype.length = 1",
                "Object.prototype.toString = null",
                "Object.getPrototypeOf([].values()).count = 1",
                "({}).toString.count = 1",
                "this.count = 1",
                "this.onMessage.count = 1",
                "this.list.push(1)",
                "this.list[0].count = 1",
                "this.map.set(1, 1)",
                "this.map.get(0).push(1)",
                "this.set.add(1)",
                "this.date.setTime(1)",
                "Map.prototype.set.call(this.map, 1, 1)",
                "Map.prototype.clear.call(this.map)",
                "Set.prototype.add.call(this.set, 1)",
                "Set.prototype.delete.call(ctx.params.set, 1)",
                "Date.prototype.setTime.call(this.date, 1)",
                "new DataView(this.bytes.buffer).setUint8(0, 1)",
                "this.bytes.set(Uint8Array.of(1))",
                "this.bytes.buffer.transfer()",
                "new TextEncoder().encodeInto('a', this.bytes)",
                "Error.captureStackTrace(this.list[0])",
                "this.bytes[0] = 1",
                "this.bytes.fill(1)",
                "this.helper.prototype.count = 1",
                "this.pattern.test('a')",
                "ctx.params.count = 1",
                "ctx.params.set.clear()",
                "ctx.params.bytes[0] = 1",
                "ctx.count = 1",
                "ctx.send.count = 1",
                "ctx.params = {}",
                "Object.setPrototypeOf(ctx, {})",
                "globalThis.Java.type('java.io.File')",
                "globalThis.load('a.js')",
                "globalThis.Promise.resolve()",
            })
    void handlerHasNoStateOutsideItsBriefcase(String statement) {
        String source =
                "{ list: [{}], map: new Map([[0, []]]), set: new Set(), date: new Date(0), bytes: new Uint8Array(1), "
                        + "helper: function () {}, pattern: /a/g, onMessage(message, ctx) { " + statement + " } }";
        try (TestGroup group =
                new TestGroup(Fixtures.defineGroup(source, Map.of("set", Set.of(1), "bytes", new byte[1]), 10_000))) {
            assertThat(group.handle(0))
                    .isInstanceOfSatisfying(
                            TaskResult.Failed.class,
                            failure -> assertThat(failure.message()).startsWith("TypeError"));
        }
    }

    @Test
    @ExpectedToFail(value = "N139", withExceptions = AssertionError.class)
    void assignmentMayShadowAMethodOfABuiltInPrototype() {
        assertThat(TestGroup.runStatements("const rows = []; rows.keys = ['id']; ctx.briefcase = rows.keys;"))
                .isInstanceOf(TaskResult.Committed.class);
    }

    @Test
    void globalsAreOnlyTheLanguageBuiltins() {
        try (TestGroup group =
                new TestGroup("{ createBriefcase: () => Object.getOwnPropertyNames(globalThis).join(' ') }")) {
            assertThat(((String) group.getBriefcase()).split(" ", -1))
                    .contains("Math", "Date", "JSON", "TextDecoder")
                    .doesNotContain(
                            "Java",
                            "Packages",
                            "java",
                            "Polyglot",
                            "Graal",
                            "load",
                            "print",
                            "read",
                            "eval",
                            "Promise",
                            "WeakRef");
        }
        assertThat(TestGroup.runStatements("Function('return 1')()")).isInstanceOf(TaskResult.Failed.class);
    }

    @Test
    void oneGroupCannotChangeTheContextOfOthers() {
        try (TestGroup group = new TestGroup("{ onMessage(message, ctx) { try { Object.freeze(ctx); } catch {} } }")) {
            group.commit(0);
            group.replace(Fixtures.defineGroup("{ onMessage(message, ctx) { ctx.briefcase = 5; } }"));
            group.commit(0);
            assertThat(group.getBriefcase()).isEqualTo(5);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            const o = {}; o.constructor = 1; o.toString = () => 'text'; o['valueOf'] = 2; return `${o}` + Object.keys(o) | textconstructor,toString,valueOf
            const e = new TypeError(); e.name = 'Custom'; e.message = 'text'; return String(e) | Custom: text
            class Fault extends Error { static #count = 2; size = Fault.#count; constructor() { super('x'); this.name = new.target.name; } } return new Fault().name + new Fault().size | Fault2
            function* count() { yield arguments.length; } return [...count(1, 2)].join() | 2
            const { a: [b = 1, ...c], ...d } = { a: [], e: 2 }; return JSON.stringify({ b, c, d }).length + '' | 26
            return ((x, { y } = { y: x }, ...z) => x + y + z.length)(1) + '' | 2
            outer: for (const i of [1]) for (let j in [1]) { var k = i + j; continue outer; } return k | 10
            try { null.a } catch ({ name }) { switch (name) { default: let n = name; return n; } } | TypeError
            let r = '€'; try { throw 1; } catch (e) /* { */ { r += e; } finally /* { */ { r += 2; } return r | €12
            return (function fact(n) { return n ? n * fact(n - 1) : 1; })(4) + '' | 24
            return new TextDecoder().decode(this.bytes.slice()) + this.bytes[0] + this.map.get(1) + (this.map instanceof Map) | A652true
            return new Date(0).toString().slice(0, 24) + (1234.5).toFixed(1) + 'a-b'.replace(/-/g, '+') | Thu Jan 01 1970 00:00:001234.5a+b
            """)
    void ordinaryCodeWorks(String statements, String expected) {
        try (TestGroup group = new TestGroup(
                "{ bytes: Uint8Array.of(65), map: new Map([[1, 2]]), createBriefcase() { " + statements + " } }")) {
            assertThat(group.getBriefcase()).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            onMessage() { return limit; }                      | line 2: free variable 'limit'
            onMessage() { return { limit }; }                  | line 2: free variable 'limit'
            onMessage() { total = 1; }                         | line 2: free variable 'total'
            onMessage() { { let a; } return a; }               | line 2: free variable 'a'
            onMessage({ [key]: a = 1 }) {}                     | line 2: free variable 'key'
            helper() { helper(); }                             | line 2: free variable 'helper'
            helper: function () { helper(); }                  | line 2: free variable 'helper'
            onMessage() { console.log(1); }                    | use ctx.log
            onMessage() { sendMessage('a', 1); }               | use ctx.send
            onMessage: () => this.limit                        | line 2: 'this' is the definition only in a method
            onMessage() { let 1; }                             | line 2: SyntaxError
            async onMessage() {}                               | line 2: function 'onMessage' is async
            onMessage() { import('a'); }                       | line 2: 'import' is not available
            *onMessage() {}                                    | line 2: handler 'onMessage' is a generator
            onMesage() {}                                      | line 2: unknown handler 'onMesage'
            onMesage() {}                                      | unknown handler 'onMesage'
            createBriefCase() {}                               | line 2: unknown handler 'createBriefCase'
            onMessage: 5                                       | handler 'onMessage' is 5
            next: (() => { let n = 0; return () => n++; })()   | a member is a closure
            next: ((n) => () => n++)(0)                        | a member is a closure
            ids: [1, 2].values()                               | definition.ids is an instance of
            limit: null.value                                  | TypeError
            }); ({                                             | must be one object expression
            """)
    void prepareRefusesInvalidDefinitions(String member, String expected) {
        assertThat(Fixtures.prepare(Fixtures.defineGroup("{\n" + member + "\n}")))
                .contains(expected);
    }

    @Test
    void prepareAcceptsAByteOrderMarkAndCrlf() {
        assertThat(Fixtures.prepare(Fixtures.defineGroup("\uFEFF({\r\n onMessage() { throw 1; } });\r\n")))
                .isNull();
    }
}
