package io.postrider.cli.io;

import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.runtime.Role;
import io.postrider.transport.ClusterFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code --cluster} option and the client that it selects. */
public final class ClusterConnection implements AutoCloseable {
    @Spec(Spec.Target.MIXEE)
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    private @Nullable Path file;
    private @Nullable CompletableFuture<PostriderClient> client;

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            defaultValue = "${env:POSTRIDER_CLUSTER}",
            description = "The file with addresses and credentials (default: POSTRIDER_CLUSTER).")
    void setFile(@Nullable Path path) {
        // An exported variable without a value is the empty path.
        file = path == null || path.toString().isEmpty() ? null : path;
        if (file != null && Files.isDirectory(file)) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--cluster " + file + " is a directory; expected a file such as "
                            + ClusterFile.getRoleFile(file, Role.OPERATOR));
        }
    }

    public Output getOutput() {
        return Output.of(spec);
    }

    /** Returns the limits of the cluster file, or the defaults if no cluster is selected. */
    public Limits getLimits() {
        return file == null ? Limits.DEFAULT : ClusterFile.read(file).limits();
    }

    /** Returns the limits of the running cluster, or those of {@link #getLimits} if it cannot be reached. */
    public Limits fetchLimits() {
        try {
            return file == null ? getLimits() : getClient().getLimits();
        } catch (PostriderException _) {
            return getLimits();
        }
    }

    /** Connects in the background, if a cluster is selected, so that the script engine can start meanwhile. */
    public void startConnecting() {
        Path selectedFile = file;
        if (client == null && selectedFile != null) {
            client = CompletableFuture.supplyAsync(() -> PostriderClient.connect(selectedFile));
        }
    }

    /** Throws a usage error unless a cluster is selected. */
    public void requireCluster() {
        if (file == null) {
            throw new ParameterException(
                    spec.commandLine(), "no cluster is selected: pass --cluster FILE or set POSTRIDER_CLUSTER");
        }
    }

    public ClusterFile readClusterFile() {
        requireCluster();
        return ClusterFile.read(Objects.requireNonNull(file));
    }

    public PostriderClient getClient() {
        requireCluster();
        startConnecting();
        try {
            return new ProgressBar(getOutput(), "connect").awaitResult(Objects.requireNonNull(client));
        } catch (PostriderException exception) {
            // The next call tries again.
            client = null;
            throw exception;
        }
    }

    /** Flushes the open senders, and throws if that fails. */
    @Override
    public void close() {
        if (client != null && client.state() == Future.State.SUCCESS) {
            client.resultNow().close();
        } else if (client != null) {
            var _ = client.thenAccept(PostriderClient::close);
        }
    }
}
