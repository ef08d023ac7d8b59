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
    void runSeesNoChangeThatAnEarlierRunMadeInAPackage(@TempDir Path directory) {
        Commands.runCommand(
                        "run",
                        cluster.getOption(),
                        "src/test/resources/definitions/lasting-changes.js",
                        directory.toString())
                .requireSuccess();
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
