package io.postrider.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.cli.Main;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.server.local.LocalCluster;
import io.postrider.server.local.LocalClusterOptions;
import io.postrider.transport.ClusterFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterCommandsTest {
    private final StringWriter errors = new StringWriter();

    @TempDir
    Path directory;

    @Test
    void initWritesTheSettingsOnce() {
        String command = "init --output-dir DIRECTORY --seeds a,b:1 --limit maxNameBytes=99 --failure-domain site";
        assertThat(runCommand(command)).isZero();
        ClusterFile file = ClusterFile.read(directory.resolve("device.json"));
        assertThat(file.seeds()).containsExactly("a", "b:1");
        assertThat(file.limits().maxNameBytes()).isEqualTo(99);
        assertThat(file.failureDomain()).isEqualTo(FailureDomain.SITE);

        assertThat(runCommand(command)).isEqualTo(1);
        assertThat(ClusterFile.read(directory.resolve("device.json"))).isEqualTo(file);
        assertThat(runCommand("node --cluster DIRECTORY/operator.json --data-dir DIRECTORY"))
                .isEqualTo(1);
        assertThat(errors.toString()).contains("already exists", "has role OPERATOR; NODE is required");
    }

    @Test
    void stopFailsIfANodeWithoutAPidFileKeepsRunning() throws IOException {
        try (LocalCluster _ = LocalCluster.start(new LocalClusterOptions(directory));
                DirectoryStream<Path> pidFiles = Files.newDirectoryStream(directory.resolve("logs"), "*.pid")) {
            Files.delete(pidFiles.iterator().next());
            assertThat(runCommand("cluster stop --data-dir DIRECTORY")).isOne();
            assertThat(errors.toString()).contains("is still in use");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "init --output-dir DIRECTORY --seeds a:0, 2, a:0",
        "init --output-dir DIRECTORY --seeds a --limit other=1, 2, unknown limit",
        "init --output-dir DIRECTORY --seeds http://a:7400, 2, omit the URL scheme",
        "init --output-dir pom.xml --seeds a, 1, pom.xml is not a directory",
        "status --cluster src, 2, expected a file such as src/operator.json",
        "status --cluster=, 2, no cluster is selected",
        "staus, 2, expected one of demo",
        "init --output-dir DIRECTORY --seeds a --limit maxNameBytes=0, 2, maxNameBytes is 0",
        "cluster start --data-dir DIRECTORY --machines 2, 2, --machines is 2",
        "cluster stop --data-dir DIRECTORY, 1, layout.json does not exist"
    })
    void reportsAnErrorInOneLine(String command, int expectedExitCode, String expectedText) {
        assertThat(runCommand(command)).isEqualTo(expectedExitCode);
        assertThat(errors.toString()).hasLineCount(1).contains(expectedText);
    }

    private int runCommand(String command) {
        String[] arguments = Arrays.stream(command.split(" "))
                .map(argument -> argument.replace("DIRECTORY", directory.toString()))
                .toArray(String[]::new);
        return Main.createCommandLine().setErr(new PrintWriter(errors)).execute(arguments);
    }
}
