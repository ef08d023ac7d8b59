package io.postrider.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.cli.io.TextFiles;
import io.postrider.cli.support.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApiReferenceTest {
    @Test
    void declarationsListExactlyTheImplementedFunctions(@TempDir Path directory) throws IOException {
        Path script = Files.writeString(
                directory.resolve("globals.js"),
                "console.log(Object.keys(globalThis).filter((name) => typeof globalThis[name] === 'function').join('\\n'));");
        List<String> implemented = Commands.runCommand("run", script.toString())
                .requireSuccess()
                .lines()
                .toList();
        List<String> declared = new ArrayList<>(List.of("setTimeout", "clearTimeout"));
        Pattern.compile("(?m)^  (\\w+) +[A-Z].*\\.$")
                .matcher(new ApiReference().formatOverview())
                .results()
                .forEach(match -> declared.add(match.group(1)));

        assertThat(declared).containsExactlyInAnyOrderElementsOf(implemented);
    }

    @Test
    void everyFunctionTakesExactlyItsDeclaredArgumentCount(@TempDir Path directory) throws IOException {
        List<String> calls = new ArrayList<>();
        List<String> expected = new ArrayList<>();
        Pattern.compile("(?ms)^declare function (\\w+)[^(]*\\((.*?)\\):")
                .matcher(TextFiles.readResource("postrider.d.ts"))
                .results()
                .forEach(match -> {
                    int count = match.group(2).replaceAll("\\{[^}]*}", "").split(":", -1).length - 1;
                    calls.add("try { %s(%s{}); } catch (error) { console.log(error.message); }"
                            .formatted(match.group(1), "'a', ".repeat(count)));
                    expected.add("%s: expected at most %d arguments, but argument %d is {}"
                            .formatted(match.group(1), count, count + 1));
                });
        Path script = Files.write(directory.resolve("surplus.js"), calls);

        assertThat(Commands.runCommand("run", script.toString())
                        .requireSuccess()
                        .lines())
                .hasSizeGreaterThan(30)
                .containsExactlyElementsOf(expected);
    }

    @Test
    void topicShowsSignatureExampleAndParameterTypes() {
        assertThat(new ApiReference().formatTopic("attachGroup"))
                .startsWith("attachGroup(selector: Selector")
                .contains("Example: attachGroup('rig/*'", "type Selector =", "interface AttachOptions");
    }
}
