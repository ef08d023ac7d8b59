package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.script.definition.DefinitionChecker;
import io.postrider.script.definition.SourceMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DefinitionCheckerTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "a() { class F extends Error { static #n = 2; size = F.#n; static { this.x = 1; } has(o) { return #n in o; } } return new F(); }",
                "a() { const { a: [b = 1, ...c], ['k']: e, f = b, ...d } = {}; ({ e = 1 } = { b, c, d, f }); }",
                "a() { outer: for (const i of [1]) for (let j in [1]) { var k = i + j; continue outer; } return k; }",
                "a() { try {} catch ({ name }) { switch (name) { default: let n = name; return `${n}`; } } try {} catch {} }",
                "a: function fact(n) { return n?.[0] ? fact(arguments) : hoisted(); function hoisted() {} }",
                "get a() { return this.b; }, set a(value) { this.b = value; }, ['c']() { return [, this]; }",
                "a() { let n = 0; return () => n++; }",
                "a: Object.values({ b() { let n = 0; return () => n++; } })[0]",
                "table: Array.from({ length: 3 }, (_, row) => [1, 2].map((column) => row * column))",
                "table: (() => { const rows = []; for (let n = 0; n < 3; n++) rows.push(n); return rows; })()",
            })
    void acceptsSelfContainedMembers(String members) {
        assertThatCode(() -> checkMembers(members)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            a() { ({ total = 1 } = {}); }                    | line 2: free variable 'total'
            a() { for (index of []); }                       | line 2: free variable 'index'
            a() { (class Local {}); return Local; }          | line 2: free variable 'Local'
            a: () => arguments                               | line 2: free variable 'arguments'
            a() { return new Intl.NumberFormat(); }          | free variable 'Intl'; handlers have no locale data
            a: [0].map((n) => () => n++)                     | line 2: a member is a closure
            a: class { static #n = 0; }                      | line 2: a member is a class
            """)
    void refusesFreeVariablesAndHiddenState(String members, String expected) {
        assertThatThrownBy(() -> checkMembers(members)).hasMessageContaining(expected);
    }

    @Test
    void refusesDeepNesting() {
        assertThatThrownBy(() -> checkMembers("a: " + "[".repeat(100_000) + "]".repeat(100_000)))
                .isInstanceOf(IllegalArgumentException.class);
    }

    private static void checkMembers(String members) {
        DefinitionChecker.checkSource("{\n" + members + "\n}", SourceMap.ofGroup("check", ""));
    }
}
