package io.postrider.cli.command;

import static io.postrider.cli.support.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunCommandTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void runsModuleWithImportsArgumentsAndTopLevelAwait(boolean isWindowsFormat) throws IOException {
        Function<String, String> encode = text -> isWindowsFormat ? "\uFEFF" + text.replace("\n", "\r\n") : text;
        writeFile("library.js", encode.apply("export const text = `Zürich\n東京`;\n"));
        String data = writeFile("data.txt", encode.apply("é\nb\n"));
        String script = writeFile("main.js", encode.apply("""
                #!/usr/bin/env postrider
                import { text } from './library.js';

                const value = await new Promise((resolve) => setTimeout(resolve, 1, 42));
                console.log(JSON.stringify([text, value, readTextFile(args[0]), ...args.slice(1)]));
                """));

        assertThat(runCommand("run", script, data, "--rate", "-5").requireSuccess())
                .isEqualTo("[\"Zürich\\n東京\",42,\"é\\nb\\n\",\"--rate\",\"-5\"]\n");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "null.member;",
                "throw 'text';",
                "function fail() { throw { code: 1 }; }\nfail();",
                "setTimeout(() => { throw 'text'; });",
                "const = 1;",
                "JSON.parse('{');",
                "sleep('long');",
                "await new Promise((resolve) => setTimeout(resolve)); throw new Error('late');",
                "(async () => { throw new Error('unhandled'); })();"
            })
    void uncaughtErrorNamesFileAndLine(String statement) throws IOException {
        assertThat(runCommand("run", writeFile("failing.js", "\n\n" + statement))
                        .requireFailure())
                .contains("failing.js:3");
    }

    @Test
    void syntaxErrorQuotesOnlyTheUsersText() throws IOException {
        assertThat(runCommand("run", writeFile("twice.js", "let a; let a;")).requireFailure())
                .contains("\nlet a; let a;\n           ^");
    }

    @Test
    void unsettledTopLevelAwaitFails() throws IOException {
        assertThat(runCommand("run", writeFile("pending.js", "await new Promise(() => {});"))
                        .requireFailure())
                .contains("never settles");
    }

    @Test
    void unreadableScriptIsRefusedWithItsCause() throws IOException {
        Path script =
                Files.writeString(directory.resolve("latin.js"), "console.log('é');", StandardCharsets.ISO_8859_1);

        assertThat(runCommand("run", script.toString()).requireFailure()).contains("latin.js is not valid UTF-8");
        assertThat(runCommand("run", "missing.js").requireFailure()).contains("missing.js does not exist");
    }

    @Test
    void consoleFormatsValuesAndTables() throws IOException {
        String script = writeFile("format.js", """
                const cycle = { 'a b': [1n, -0, 'it\\'s'], map: new Map([[1, new Set([null])]]) };
                cycle.self = cycle;
                console.log('%s has %d%%', 'rig', 5, cycle, new Date(0), Uint8Array.of(7));
                console.table([{ name: 'a\\x1b', count: 1 }, { name: 'b' }]);
                """);

        assertThat(runCommand("run", script).requireSuccess()).isEqualTo("""
                rig has 5% { 'a b': [ 1n, -0, 'it\\'s' ], map: Map(1) { 1 => Set(1) { null } }, self: [Circular] } \
                1970-01-01T00:00:00.000Z Uint8Array(1) [ 7 ]
                ┌───┬─────────┬───────┐
                │   │ name    │ count │
                ├───┼─────────┼───────┤
                │ 0 │ a\\u001b │ 1     │
                │ 1 │ b       │       │
                └───┴─────────┴───────┘
                """);
    }

    private String writeFile(String name, String text) throws IOException {
        return Files.writeString(directory.resolve(name), text).toString();
    }
}
