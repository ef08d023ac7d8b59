package io.postrider.bench.command;

import io.postrider.bench.cluster.BenchCluster;
import io.postrider.bench.load.Report;
import io.postrider.bench.mqtt.MqttRun;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "mqtt", description = "MQTT devices at QoS 1, through an agent or Mosquitto.")
final class MqttScenario extends Scenario {
    private static final int DEFAULT_DEVICE_COUNT = 500;
    private static final int FULL_MQTT_RATE = 50_000;

    @Option(
            names = "--destination",
            paramLabel = "NAME",
            description =
                    "spool (an agent with --spool-dir; the default), agent (without), client (the Java client instead of MQTT) or mosquitto.")
    private MqttRun.Destination destination = MqttRun.Destination.SPOOL;

    @Option(names = "--broker-cpus", paramLabel = "LIST", description = "CPUs of the agent or Mosquitto, such as 31.")
    private @Nullable String brokerCpus;

    @Override
    void prepareOptions() {
        requireOwnCluster("mqtt");
    }

    @Override
    void runScenario(BenchCluster cluster, Report report) {
        int seconds = getDurationSeconds(20);
        MqttRun.Settings settings = new MqttRun.Settings(
                destination,
                brokerCpus,
                Objects.requireNonNullElse(mailboxCount, DEFAULT_DEVICE_COUNT),
                getRate(scaleToMachine(FULL_MQTT_RATE)),
                getWarmUpSeconds(seconds),
                seconds,
                seed);
        report.addFigure("connections", settings.deviceCount()).addFigure("rate", settings.rate());
        try {
            new MqttRun(settings, gate).runLoad(cluster, report);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
