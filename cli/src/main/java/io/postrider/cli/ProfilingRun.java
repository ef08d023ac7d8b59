package io.postrider.cli;

import io.postrider.server.local.LocalCluster;
import io.postrider.server.local.LocalClusterOptions;
import io.postrider.transport.Addresses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.ExitCode;

/** Records the method profiles of a node under load, in {@code node.aotconf} of the directory that is its argument. */
public final class ProfilingRun {
    private ProfilingRun() {}

    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        System.setProperty(Addresses.LOOPBACK_TLS_PROPERTY, "true");
        LocalClusterOptions options = new LocalClusterOptions(directory.resolve("cluster"))
                .setJvmOptions(List.of(
                        "-Xmx512m",
                        "-XX:ActiveProcessorCount=1",
                        "-XX:+UseSerialGC",
                        "-D" + Addresses.LOOPBACK_TLS_PROPERTY + "=true",
                        "-XX:AOTMode=record",
                        "-XX:AOTConfiguration=" + directory.resolve("%p.aotconf")));
        int exitCode;
        try (LocalCluster cluster = LocalCluster.start(options)) {
            // The cache replaces the class archive, so it needs the classes of a restart too.
            cluster.killMachine(0);
            cluster.restartMachine(0);
            cluster.waitUntilServing();
            long pid = cluster.findProcess(cluster.listNodes().getFirst())
                    .orElseThrow()
                    .pid();
            exitCode = TrainingRun.runCommand(
                    cluster,
                    "bench campaign --mailboxes=600 --rate=16000 --hot-mailboxes=1 --hot-rate=8000 --moves-per-minute=600 --warm-up-seconds=4 --duration-seconds=26");
            // A JVM writes its profiles when it exits normally.
            cluster.stop();
            Files.move(directory.resolve("pid" + pid + ".aotconf"), directory.resolve("node.aotconf"));
        }
        // A slow machine does not sustain the load, but still records profiles.
        System.exit(exitCode == ExitCode.USAGE ? exitCode : ExitCode.OK);
    }
}
