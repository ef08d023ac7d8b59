package io.postrider.cli.command;

import io.postrider.agent.Agent;
import io.postrider.agent.AgentOptions;
import io.postrider.agent.mqtt.Route;
import io.postrider.cli.io.ClusterConnection;
import io.postrider.transport.Addresses;
import io.postrider.transport.ClusterFile;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code postrider agent}. */
@Command(name = "agent", description = "Forward a site's MQTT publications and log files to the cluster.")
public final class AgentCommand implements Callable<Integer> {
    private static final int MQTT_PORT = 1883;
    private static final int MQTT_TLS_PORT = 8883;
    private static final int MAX_SPOOL_MIB = 65_536;

    @Mixin
    private final ClusterConnection connection = new ClusterConnection();

    @Option(names = "--site", paramLabel = "SITE", description = "The site to which planMoves attributes the messages.")
    private String site = "";

    @Option(
            names = "--mqtt",
            paramLabel = "[HOST:]PORT",
            description = "Accept MQTT 3.1.1 and 5. HOST defaults to 127.0.0.1; any other than loopback requires TLS.")
    private @Nullable String mqttAddress;

    @Option(
            names = "--route",
            paramLabel = "FILTER=MAILBOX",
            description =
                    "Map the matching topics to a mailbox, in whose name $1 is the first wildcard. The first match applies.")
    private List<String> routes = new ArrayList<>();

    @Option(
            names = "--tls-cert",
            paramLabel = "FILE",
            description = "A certificate chain in PEM format. Each client's password must then be a device token.")
    private @Nullable Path certificateFile;

    @Option(names = "--tls-key", paramLabel = "FILE", description = "The certificate's private key in PEM format.")
    private @Nullable Path keyFile;

    @Option(
            names = "--follow",
            paramLabel = "FILE=MAILBOX",
            description = "Send each line of a text file, through rotations and restarts.")
    private List<String> followedFiles = new ArrayList<>();

    @Option(
            names = "--spool-dir",
            paramLabel = "DIR",
            description = "Answer a device once its message is synced to DIR, also while the cluster is unreachable."
                    + " Such a receipt rests on one disk, and is not an acknowledged send.")
    private @Nullable Path spoolDirectory;

    @Option(
            names = "--state-dir",
            paramLabel = "DIR",
            description =
                    "Without --spool-dir, keep sessions, file positions and unsaved messages in DIR (default: agent-state).")
    private @Nullable Path stateDirectory;

    @Option(
            names = "--spool-size",
            paramLabel = "MIB",
            description = "Refuse messages while this many MiB are unsaved (default: 1024).")
    private int spoolMib = 1024;

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        try (Agent agent = Agent.start(
                createOptions(connection.readClusterFile()),
                connection.getOutput().err())) {
            Runtime.getRuntime().addShutdownHook(new Thread(agent::close));
            agent.getTermination().join();
            return ExitCode.OK;
        }
    }

    private AgentOptions createOptions(ClusterFile cluster) {
        try {
            checkUsage(mqttAddress != null || !followedFiles.isEmpty(), "pass --mqtt, --follow or both");
            checkUsage((mqttAddress == null) == routes.isEmpty(), "--mqtt and --route require each other");
            checkUsage((certificateFile == null) == (keyFile == null), "--tls-cert and --tls-key require each other");
            checkUsage(certificateFile == null || mqttAddress != null, "--tls-cert requires --mqtt");
            checkUsage(
                    spoolDirectory == null || stateDirectory == null,
                    "--spool-dir also has the state; omit --state-dir");
            checkUsage(
                    spoolMib >= 1 && spoolMib <= MAX_SPOOL_MIB,
                    "--spool-size is " + spoolMib + "; expected 1 to " + MAX_SPOOL_MIB);
            return new AgentOptions(
                    cluster,
                    site,
                    spoolDirectory != null
                            ? spoolDirectory
                            : Objects.requireNonNullElse(stateDirectory, Path.of("agent-state")),
                    spoolDirectory != null,
                    (long) spoolMib << 20,
                    mqttAddress == null ? null : createMqttOptions(mqttAddress),
                    followedFiles.stream().map(AgentOptions.FollowedFile::parse).toList());
        } catch (IllegalArgumentException exception) {
            throw new ParameterException(spec.commandLine(), exception.getMessage(), exception);
        }
    }

    private AgentOptions.Mqtt createMqttOptions(String text) {
        AgentOptions.Tls tls =
                certificateFile == null || keyFile == null ? null : new AgentOptions.Tls(certificateFile, keyFile);
        InetSocketAddress address = Addresses.parseAddress(
                text.matches("\\d+") ? "127.0.0.1:" + text : text, tls == null ? MQTT_PORT : MQTT_TLS_PORT);
        return new AgentOptions.Mqtt(
                new InetSocketAddress(address.getHostString(), address.getPort()),
                routes.stream().map(Route::parse).toList(),
                tls);
    }

    private static void checkUsage(boolean isValid, String message) {
        if (!isValid) {
            throw new IllegalArgumentException(message);
        }
    }
}
