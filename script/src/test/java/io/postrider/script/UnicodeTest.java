package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.TaskResult;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnicodeTest {
    @Test
    void regularExpressionFoldsTheCaseOfTheOhmSign() {
        try (TestGroup group = new TestGroup("{ createBriefcase: () => /\\u03c9/iu.test('\\u2126') }")) {
            assertThat(group.getBriefcase()).isEqualTo(true);
        }
    }

    @Test
    void backreferenceFoldsTheCaseOfTheOhmSign() {
        try (TestGroup group = new TestGroup("{ createBriefcase: () => /(.)\\1/iu.test('\\u03c9\\u2126') }")) {
            assertThat(group.getBriefcase()).isEqualTo(true);
        }
    }

    @Test
    void foldingThatAModifierPreventsFailsTheRun() {
        assertThat(TestGroup.runStatements("/(?-i:a)\\w/iu.test('a\\u212a')"))
                .isInstanceOfSatisfying(
                        TaskResult.Failed.class,
                        failure -> assertThat(failure.message()).contains("cannot fold the case of '\u212a'"));
    }

    @Test
    void stringOfASetThatV8CannotFoldFailsTheRun() {
        assertThat(TestGroup.runStatements("new RegExp('[\\\\q{a_}]', 'vi')"))
                .isInstanceOfSatisfying(
                        TaskResult.Failed.class,
                        failure -> assertThat(failure.message()).contains("in \\q{a_} because of '_'"));
    }

    /** The expected values are those of GraalJS 25.0.3 with the options of release 0.4.0. */
    @Test
    void codeOfFormat1KeepsItsResults() {
        String source = """
                { createBriefcase: () => [
                    new Date(1.7e12).toLocaleString('de'), new Date(1.7e12).toLocaleDateString('de', { month: 'long' }),
                    new Date(1.7e12).toLocaleTimeString('de'), (1234.56789).toLocaleString('de'), 'i'.toLocaleUpperCase('tr'),
                    ['a b', 'ab', 'a-c', 'aa', 'A', '_', 'f'].sort((first, second) => first.localeCompare(second)).join(),
                    /^\\p{L}+$/u.test('Pr\\u00fcfstand'),
                ] }""";
        try (TestGroup group = new TestGroup(Fixtures.defineGroup(source).withConstantsTime(1000))) {
            assertThat(group.getBriefcase())
                    .isEqualTo(List.of(
                            "Tue Nov 14 2023 22:13:20 GMT+0000 (GMT)",
                            "2023-11-14",
                            "22:13:20",
                            "1234.56789",
                            "I",
                            "_,A,aa,ab,a b,a-c,f",
                            true));
        }
    }
}
