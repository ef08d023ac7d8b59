package io.postrider.cli.cluster;

import io.postrider.protocol.model.Limits;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.transport.ClusterFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Generates the credentials of a cluster on real machines. */
@Command(name = "init", description = "Generate node.json, operator.json and device.json for a new cluster.")
@SuppressWarnings("NullAway.Init")
public final class InitCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Option(
            names = {"--output-dir", "--data-dir"},
            paramLabel = "DIRECTORY",
            defaultValue = ".",
            description = "Where to write the files (default: the current directory).")
    private Path outputDirectory;

    @Option(
            names = "--seeds",
            required = true,
            split = ",",
            paramLabel = "HOST[:PORT]",
            converter = AddressConverter.class,
            description = "Three or more nodes on different machines, through which all others find the cluster.")
    private List<String> seeds;

    @Mixin
    private ClusterSettingsOptions settings;

    @Override
    public void run() {
        Limits limits = Objects.requireNonNullElse(settings.createLimits(spec.commandLine()), Limits.DEFAULT);
        for (Role role : Role.values()) {
            Path file = ClusterFile.getRoleFile(outputDirectory, role);
            if (Files.exists(file)) {
                throw new IllegalStateException(file + " already exists; init never replaces credentials");
            }
        }
        ClusterFile.generate(
                        seeds,
                        limits,
                        settings.allowJavaHandlers,
                        Objects.requireNonNullElse(settings.failureDomain, FailureDomain.MACHINE))
                .writeRoleFiles(outputDirectory);
        spec.commandLine()
                .getErr()
                .println("Wrote node.json, operator.json and device.json to "
                        + outputDirectory.toAbsolutePath().normalize()
                        + ". Copy node.json to each machine and run there:\n"
                        + "  postrider node --cluster node.json --bind 0.0.0.0 --data-dir DIRECTORY");
    }
}
