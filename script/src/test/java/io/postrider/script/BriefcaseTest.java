package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.TaskResult;
import io.postrider.protocol.value.Values;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BriefcaseTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            return { a: undefined }                        | 'a' in b && b.a === undefined
            return [1, , undefined]                        | b.length === 3 && !(1 in b) && 2 in b
            return new Array(3)                            | b.length === 3 && Object.keys(b).length === 0
            return [-0, NaN, 1 / 0, 2 ** 53, 1]            | Object.is(b[0], -0) && b[1] !== b[1] && b[2] > 1e308 && b[3] === 2 ** 53
            return /(?<x>a)(?<y>b)?/.exec('a').groups      | b.x === 'a' && 'y' in b && Object.getPrototypeOf(b) === null
            return /b/.exec('ab')                          | b[0] === 'b' && b.index === 1
            return Object.assign(new Float64Array(1000), { unit: 'C' }) | b.unit === 'C' && b.length === 1000
            return Object.create(null)                     | Object.getPrototypeOf(b) === null
            return { ['__proto__']: 1 }                    | Object.keys(b)[0] === '__proto__' && b instanceof Object
            const a = [1]; return { a, m: new Map([[a, a]]) } | b.m.get(b.a) === b.a
            return '\\ud800é\\u{1F600}'                    | b === '\\ud800é\\u{1F600}'
            return new Set([1.0, 2 ** 40, -5n, 'é'])       | b.has(1) && b.has(2 ** 40) && b.has(-5n) && b.has('é')
            return [new Date(NaN), new Date(5)]            | isNaN(b[0]) && +b[1] === 5
            return Uint8Array.of(1, 2, 3).subarray(1)      | b.join() === '2,3'
            return { b: 1, 2: 1, a: 1, 1: 1 }              | Object.keys(b).join() === '1,2,b,a'
            return { constant: this.constant }             | b.constant === this.constant
            return new Set([this.constant.get(1)])         | b.has(this.constant.get(1))
            return [params, this.onMessage]                | b[0] === ctx.params && b[1] === this.onMessage
            return this.constant                           | b.get(1).push(2) === 1 && b.set(2, 2).size === 2
            const a = []; a.push({ a }); return a          | b[0].a === b
            return [Object.freeze([1]), Object.seal({ a: 1 })] | Object.isFrozen(b[0]) && Object.isSealed(b[1]) && ++b[1].a === 2
            const a = Int16Array.of(1, 2); return [a, a.subarray(1), a.buffer] | ++b[1][0] === b[0][1] && b[2] === b[1].buffer
            return Object.assign(new URIError('a', { cause: 1 }), { code: 2 }) | b instanceof URIError && b.message + b.cause + JSON.stringify(b).length === 'a110'
            return [-129n, 127n, 128n, 0n, -1n, 2n ** 70n] | b.join() === '-129,127,128,0,-1,' + 2n ** 70n
            """)
    void decodedBriefcaseEqualsTheLiveOne(String creation, String condition) {
        try (TestGroup group = new TestGroup("{ constant: new Map([[1, []]]), createBriefcase(params) { " + creation
                + " }, onMessage(message, ctx) { const b = ctx.briefcase; ctx.briefcase = " + condition + "; } }")) {
            group.simulateMove();
            group.commit(0);
            assertThat(group.getBriefcase()).isEqualTo(true);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            b.meter = new (class Meter {})()              | briefcase.meter: it is an instance of Meter
            b.map = new Map([['key', Symbol('s')]])       | briefcase.map[key]: it is Symbol(s)
            b.pattern = /a/                               | it is an instance of RegExp
            b.proxy = new Proxy({}, {})                   | it is a Proxy
            b.lazy = { get value() { return 1; } }        | its property 'value' is not
            b[Symbol('key')] = 1                          | its property 'Symbol(key)' is not
            for (let i = 0; i < 99; i++) b.cause = new Error('', b) | nests more than 32 errors
            b.list = []; b.list.length = 1e9              | maxBriefcaseBytes
            """)
    void valueThatCannotBeRestoredFailsTheCommit(String statement, String expected) {
        assertThat(TestGroup.runStatements("const b = ctx.briefcase; " + statement))
                .isInstanceOfSatisfying(TaskResult.Failed.class, failure -> {
                    // A limit is checked by the commit, and any other refusal ends the run itself.
                    assertThat(failure.completedCount()).isEqualTo(expected.matches("nests.*|max.*") ? 1 : 0);
                    assertThat(failure.message()).contains(expected);
                });
    }

    @Test
    void bytesOfABodyAreStoredWithoutTheBufferThatTheyShare() {
        byte[] content = new byte[100];
        Arrays.fill(content, (byte) 7);
        try (TestGroup group = new TestGroup("{ onMessage({ body }, ctx) { ctx.briefcase = body; } }")) {
            group.commit(new byte[100], content);
            assertThat(group.encodeBriefcase()).isEqualTo(Values.encode(content));
        }
    }

    @Test
    void replacementKeepsTheIdentityOfEqualConstantsAndCopiesTheOthers() {
        String source = """
                { idle: { celsius: 20 }, heating: { celsius: %d },
                  createBriefcase() { return [this.idle, this.heating]; },
                  onMessage(message, ctx) {
                    const [idle, heating] = ctx.briefcase;
                    ctx.briefcase = [idle === this.idle, heating === this.heating, heating.celsius];
                  } }""";
        try (TestGroup group = new TestGroup(source.formatted(250))) {
            group.replace(Fixtures.defineGroup(source.formatted(240)));
            group.commit(0);
            assertThat(group.getBriefcase()).isEqualTo(List.of(true, false, 250));
        }
    }
}
