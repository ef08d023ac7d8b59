package io.postrider.cli.definition;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.cli.io.TextFiles;
import io.postrider.cli.support.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.DefaultTimeZone;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Ships scripts' code to the handler engine. Each script in {@code definitions/} holds its own assertions. */
class HandlerModulesTest {
    @ParameterizedTest(name = "{0}")
    @ValueSource(
            strings = {
                "literals",
                "surplus-arguments",
                "script-code",
                "imports",
                "module-state",
                "test-mailbox",
                "replacement",
                "stored-closures",
                "params-aliases",
                "member-aliases",
                "constants",
                "unicode",
                "template-literals",
                "case-folding",
                "module-settings",
                "package-objects",
                "tree-definitions",
                "lazy-prototypes",
                "collection-subclasses",
                "legacy-globals",
                "clones",
                "error-params",
                "cyclic-params",
                "failed-import",
                "buffer-subclasses",
                "pattern-indexes",
                "stored-schemas",
                "field-functions",
                "one-line-scopes",
                "proxies",
                "changed-package-ids",
                "aborted-package-change",
                "module-decoders",
                "empty-bind",
                "repeated-replacement",
                "unreadable-briefcase",
                "inner-settings"
            })
    void scriptPassesItsAssertions(String name, @TempDir Path directory) {
        Commands.runCommand("run", "src/test/resources/definitions/" + name + ".js", directory.toString())
                .requireSuccess();
    }

    @Test
    @DefaultTimeZone("Europe/Berlin")
    void moduleConstantMustNotDependOnTheTimeZone(@TempDir Path directory) {
        scriptPassesItsAssertions("time-zone", directory);
    }

    @Test
    void unexportedSettingOfAPackageIsShippedOrRefused(@TempDir Path directory) {
        scriptPassesItsAssertions("hidden-setting", directory);
    }

    @Test
    void settingWhoseCallReturnsAValueIsRefused(@TempDir Path directory) {
        scriptPassesItsAssertions("returned-setting", directory);
    }

    @Test
    void reorderedClosuresOfAModuleAreRefused(@TempDir Path directory) {
        scriptPassesItsAssertions("reordered-closures", directory);
    }

    @Test
    void closureOfAnotherModulesFactoryIsCompared(@TempDir Path directory) {
        scriptPassesItsAssertions("foreign-closures", directory);
    }

    @Test
    void settingWhoseReaderAlsoAssignsItIsRefused(@TempDir Path directory) {
        scriptPassesItsAssertions("accessor-setting", directory);
    }

    @Test
    void settingWithoutAParameterIsRefused(@TempDir Path directory) {
        scriptPassesItsAssertions("indirect-settings", directory);
    }

    @Test
    void settingInANestedObjectIsRefused(@TempDir Path directory) {
        scriptPassesItsAssertions("nested-setting", directory);
    }

    @Test
    void settingOfAPackageThatFiltersItsExportsIsRefused(@TempDir Path directory) {
        scriptPassesItsAssertions("guarded-export-setting", directory);
    }

    @Test
    void settingInTheClosureOfAPackagesMethodIsRefused(@TempDir Path directory) {
        scriptPassesItsAssertions("method-setting", directory);
    }

    @Test
    void addedPrivatePropertyOfAPackageInstanceIsStored(@TempDir Path directory) {
        scriptPassesItsAssertions("private-package-state", directory);
    }

    @Test
    void addedStringsOfAPrivatelyHeldPackageInstanceAreStored(@TempDir Path directory) {
        scriptPassesItsAssertions("nested-package-state", directory);
    }

    @Test
    @ExpectedToFail(value = "N86", withExceptions = AssertionError.class)
    void addedPatternOfAPrivatelyHeldPackageInstanceIsStoredOrRefused(@TempDir Path directory) {
        scriptPassesItsAssertions("added-package-pattern", directory);
    }

    @Test
    @ExpectedToFail(value = "N143", withExceptions = AssertionError.class)
    void arrowFunctionOfAFieldHasItsName(@TempDir Path directory) {
        scriptPassesItsAssertions("field-function-name", directory);
    }

    @Test
    void proxyThatAnswersSomeUnknownKeysIsShippedOrRefused(@TempDir Path directory) {
        scriptPassesItsAssertions("partial-proxy", directory);
    }

    @Test
    void paramsWithAnotherSetOrderConflict(@TempDir Path directory) {
        scriptPassesItsAssertions("params-order", directory);
    }

    @Test
    void manualExamplesProduceTheirOutput(@TempDir Path directory) throws IOException {
        String pages = Files.readString(Path.of("../docs/shared-code.md"))
                + Files.readString(Path.of("../docs/testing-handlers.md"));
        Pattern.compile("(?ms)^```js\n// (\\S+)\n(.*?)^```")
                .matcher(pages)
                .results()
                .forEach(block -> TextFiles.writeText(directory.resolve(block.group(1)), block.group(2)));
        String output = Commands.runCommand(
                        "run", directory.resolve("oven.test.js").toString())
                .requireSuccess();
        assertThat(pages).contains("```text\n" + output + "```");
    }
}
