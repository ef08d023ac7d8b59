package io.postrider.cli.definition;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.cli.support.Commands;
import io.postrider.cli.support.SharedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class ClusterModulesTest {
    @RegisterExtension
    final SharedCluster cluster = new SharedCluster();

    @Test
    void readsAndMovesDoNotChangeTheResult(@TempDir Path directory) {
        Commands.runCommand("run", cluster.getOption(), "src/test/resources/definitions/moves.js", directory.toString())
                .requireSuccess();
    }

    @Test
    void randomOperationsGiveTheResultsOfPlainJavaScript() {
        Commands.runCommand("run", cluster.getOption(), "src/test/resources/definitions/differential.js")
                .requireSuccess();
    }

    @Test
    void importedFunctionsAreShippedWithoutInstrumentation(@TempDir Path directory) {
        Commands.runCommand(
                        "run",
                        cluster.getOption(),
                        "src/test/resources/definitions/imported-functions.js",
                        directory.toString())
                .requireSuccess();
    }

    @Test
    void skippedMigrationKeepsStoredClasses() {
        Commands.runCommand("run", cluster.getOption(), "src/test/resources/definitions/skipped-migration.js")
                .requireSuccess();
    }

    @Test
    void runSeesNoChangeThatAnEarlierRunMadeInAPackage(@TempDir Path directory) {
        Commands.runCommand(
                        "run",
                        cluster.getOption(),
                        "src/test/resources/definitions/lasting-changes.js",
                        directory.toString())
                .requireSuccess();
    }

    @Test
    void consoleShipsTheVariablesThatAHandlerSeesOrRefusesIt() {
        Commands.Result console = Commands.runWithInput("""
                const runGroup = (createBriefcase) => createTestMailbox('m', { groups: defineGroup('g', { createBriefcase }) }).getBriefcase('g');
                function parseFloat(text) { return 1; }
                const isFinite = () => 2, max = 250;
                runGroup(() => parseFloat('7') + isFinite())
                function createReader(interface, max) { return () => max; }
                runGroup(createReader('eth0', 85))
                runGroup(((max) => eval('() => max'))(85))
                class Settings { static #max = 250; static lowerMax() { Settings.#max = 85; } static getMax() { return Settings.#max; } }
                Settings.lowerMax()
                runGroup(() => Settings.getMax())
                """, "console", cluster.getOption());
        assertThat(console.out()).as(console.err()).isEqualTo("3\n");
        assertThat(console.err())
                .containsSubsequence("free variable 'max'", "free variable 'max'", "Settings would have another value");
    }

    @Test
    void consoleShipsTheConstantsOfEarlierInputs() {
        Commands.Result console = Commands.runWithInput("""
                const limit = 85; let count = 0;
                class Base { getLimit() { return limit; } }
                class Check extends Base {}
                function createCheck() { return new Check(); }
                const group = defineGroup('g', { createBriefcase: () => createCheck().getLimit() });
                createTestMailbox('m', { groups: group }).getBriefcase(group)
                defineGroup('g', { onMessage() { count++; } })
                """, "console", cluster.getOption());
        assertThat(console.out()).isEqualTo("85\n");
        assertThat(console.err()).contains("free variable 'count' is not a const");
    }
}
