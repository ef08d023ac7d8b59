package io.postrider.cli;

import io.postrider.client.PostriderClient;
import io.postrider.protocol.model.Target;
import io.postrider.server.local.LocalCluster;
import io.postrider.server.local.LocalClusterOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Makes nodes and workers load the classes that {@code postrider prepare} archives. Its argument is an empty directory. */
public final class TrainingRun {
    private TrainingRun() {}

    public static void main(String[] arguments) {
        LocalClusterOptions options = new LocalClusterOptions(Path.of(arguments[0]))
                .setMachineCount(4)
                .setJvmOptions(List.of("-Xmx256m", "-XX:ActiveProcessorCount=1", "-XX:TieredStopAtLevel=1"));
        int exitCode;
        try (LocalCluster cluster = LocalCluster.start(options)) {
            exitCode = runCommand(
                    cluster,
                    "bench campaign --mailboxes=60 --rate=2000 --message-bytes=1000 --moves-per-minute=600 --warm-up-seconds=1 --duration-seconds=3");
            // On loopback, only devices use TLS.
            PostriderClient.connect(cluster.getDeviceFile()).close();
            cluster.killMachine(0);
            cluster.restartMachine(0);
            cluster.waitUntilServing();
            // The other machines then copy snapshots, as in a repair.
            try (PostriderClient client = PostriderClient.connect(cluster.getOperatorFile())) {
                client.drain(Target.ofMachine("machine-3")).join();
            }
            runCommand(cluster, "status");
            // A JVM lists its linked lambdas only if it exits normally.
            cluster.stop();
        }
        System.exit(exitCode);
    }

    private static int runCommand(LocalCluster cluster, String command) {
        return Main.createCommandLine()
                .execute(Stream.concat(
                                Stream.of(command.split(" ")), Stream.of("--cluster=" + cluster.getOperatorFile()))
                        .toArray(String[]::new));
    }
}
