package io.postrider.bench.mqtt;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.postrider.bench.cluster.BenchCluster;
import io.postrider.bench.cluster.OwnedCluster;
import io.postrider.bench.cluster.Processes;
import io.postrider.bench.load.Gate;
import io.postrider.bench.load.Latencies;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.RunClock;
import io.postrider.client.Channel;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.value.JsonValues;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** An open-loop load of JSON readings from devices that each have a connection and a mailbox. */
public final class MqttRun {
    private static final int OUTPUT_INTERVAL = 10;
    private static final int MAX_PACKET_ID = 65_535;
    private static final long DRAIN_TIMEOUT_MICROS = 120 * RunClock.SECOND;
    private static final String OUTPUT_MAILBOX = "outputs";
    private static final GroupSpec CHECKER =
            PostriderClient.defineGroup("checker", """
            {
              createBriefcase: () => ({ count: 0, errorCount: 0 }),
              onMessage({ sender, body }, ctx) {
                const isExpected = body.sequence === ++ctx.briefcase.count && sender === 'probe-' + body.device && body.celsius === 21.5;
                if (!isExpected) ctx.briefcase.errorCount++;
                if (body.sequence %% %d === 0) ctx.send('%s', body.intendedMicros);
              },
            }
            """.formatted(OUTPUT_INTERVAL, OUTPUT_MAILBOX));

    /** What the devices send to. */
    public enum Destination {
        /** An agent with {@code --spool-dir}. */
        SPOOL,
        /** An agent that acknowledges what the cluster has saved. */
        AGENT,
        /** The cluster, through the Java client. */
        CLIENT,
        /** Mosquitto with persistence and one subscriber, without the cluster. */
        MOSQUITTO
    }

    public record Settings(
            Destination destination,
            @Nullable String brokerCpus,
            int deviceCount,
            int rate,
            int warmUpSeconds,
            int durationSeconds,
            long seed) {}

    private final Settings settings;
    private final Gate gate;
    private final List<Device> devices = new ArrayList<>();
    private final Histogram acknowledgementLatencies = Latencies.createHistogram();
    private final Histogram outputLatencies = Latencies.createHistogram();
    private final AtomicLong acknowledgedCount = new AtomicLong();
    private final AtomicLong outputCount = new AtomicLong();
    private volatile long windowStartMicros = Long.MAX_VALUE;

    private final class Device {
        final int index = devices.size();
        final ArrayDeque<Long> unacknowledgedTimes = new ArrayDeque<>();
        Consumer<String> transport = _ -> {};
        int sentCount;
        int savedCount;
        int deliveredCount;

        void sendReading(long intendedMicros) {
            synchronized (this) {
                unacknowledgedTimes.add(intendedMicros);
            }
            transport.accept("{\"device\":" + index + ",\"sequence\":" + ++sentCount + ",\"intendedMicros\":"
                    + intendedMicros + ",\"celsius\":21.5,\"probe\":\"thermocouple-k\"}");
        }

        synchronized void recordAcknowledgements(long sequence) {
            for (; savedCount < sequence; savedCount++) {
                recordLatency(acknowledgementLatencies, unacknowledgedTimes.removeFirst());
                acknowledgedCount.incrementAndGet();
            }
        }

        void recordPacketId(int packetId) {
            if (packetId != savedCount % MAX_PACKET_ID + 1) {
                gate.addViolation("device " + index + " got PUBACK " + packetId + " after " + savedCount + " others");
            }
            recordAcknowledgements(savedCount + 1);
        }
    }

    public MqttRun(Settings settings, Gate gate) {
        this.settings = settings;
        this.gate = gate;
        while (devices.size() < settings.deviceCount()) {
            devices.add(new Device());
        }
    }

    public void runLoad(BenchCluster cluster, Report report) throws IOException {
        OwnedCluster owned = cluster.findOwnedCluster().orElseThrow();
        Path deviceFile = owned.getProcesses().getDeviceFile();
        boolean usesCluster = settings.destination() != Destination.MOSQUITTO;
        if (usesCluster) {
            createMailboxes(cluster.getClient());
        }
        EventLoopGroup loops = new MultiThreadIoEventLoopGroup(2, EpollIoHandler.newFactory());
        try (PostriderClient client = PostriderClient.connect(deviceFile);
                Broker broker = switch (settings.destination()) {
                    case SPOOL, AGENT ->
                        Broker.startAgent(
                                owned.getDirectory(),
                                deviceFile,
                                settings.destination() == Destination.SPOOL,
                                settings.brokerCpus());
                    case MOSQUITTO -> Broker.startMosquitto(owned.getDirectory(), settings.brokerCpus());
                    case CLIENT -> null;
                }) {
            for (Device device : devices) {
                if (broker == null) {
                    Channel channel =
                            client.openSender("probe-" + device.index).join().getChannel("rig/" + device.index);
                    channel.setListener(device::recordAcknowledgements);
                    device.transport = json -> {
                        byte[] body = JsonValues.parseJson(json);
                        channel.send(body, 0, body.length);
                    };
                } else {
                    MqttConnection connection = new MqttConnection(
                            loops, broker.address(), "probe-" + device.index, device::recordPacketId, _ -> {});
                    String topic = "lab/" + device.index + "/probe";
                    device.transport =
                            json -> connection.publishText(topic, (device.sentCount - 1) % MAX_PACKET_ID + 1, json);
                }
            }
            if (broker != null && !usesCluster) {
                new MqttConnection(loops, broker.address(), "subscriber", _ -> {}, this::checkDelivery)
                        .subscribeTopic("lab/#");
            }
            sendReadings(broker == null ? null : broker.process().toHandle(), report);
        } finally {
            loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
        }
        checkCounts(usesCluster ? cluster.getClient() : null);
    }

    private void createMailboxes(PostriderClient client) {
        client.createMailbox(OUTPUT_MAILBOX).join();
        client.createMailboxes(IntStream.range(0, devices.size())
                        .mapToObj(index -> new MailboxSpec("rig/" + index, Target.ANY, List.of(CHECKER), null))
                        .toList())
                .join();
        readOutputs(client.openSubscription(OUTPUT_MAILBOX, "bench").join());
    }

    private void readOutputs(Subscription outputs) {
        var _ = outputs.poll(1000).thenAccept(messages -> {
            for (Message message : messages) {
                recordOutput(((Number) Objects.requireNonNull(message.body().decode())).longValue());
            }
            if (!messages.isEmpty()) {
                var _ = outputs.acknowledge(messages.getLast().offset());
            }
            readOutputs(outputs);
        });
    }

    private void checkDelivery(String json) {
        Device device = devices.get((int) readField(json, "\"device\":"));
        if (readField(json, "\"sequence\":") != ++device.deliveredCount) {
            gate.addViolation("expected sequence " + device.deliveredCount + ", but got " + json);
        }
        if (device.deliveredCount % OUTPUT_INTERVAL == 0) {
            recordOutput(readField(json, "\"intendedMicros\":"));
        }
    }

    private static long readField(String json, String prefix) {
        int start = json.indexOf(prefix) + prefix.length();
        return Long.parseLong(json, start, json.indexOf(',', start), 10);
    }

    private void recordOutput(long intendedMicros) {
        recordLatency(outputLatencies, intendedMicros);
        outputCount.incrementAndGet();
    }

    private void recordLatency(Histogram histogram, long intendedMicros) {
        if (intendedMicros >= windowStartMicros) {
            synchronized (histogram) {
                histogram.recordValue(Math.max(0, RunClock.getMicros() - intendedMicros));
            }
        }
    }

    private void sendReadings(@Nullable ProcessHandle broker, Report report) {
        SplittableRandom random = new SplittableRandom(settings.seed());
        long warmUpCount = (long) settings.rate() * settings.warmUpSeconds();
        long measuredCount = (long) settings.rate() * settings.durationSeconds();
        long startMicros = RunClock.getMicros();
        windowStartMicros = startMicros + settings.warmUpSeconds() * RunClock.SECOND;
        double startCpuSeconds = 0;
        for (long index = 0; index < warmUpCount + measuredCount; index++) {
            if (index == warmUpCount && broker != null) {
                startCpuSeconds = Processes.readCpuSeconds(broker);
            }
            long intendedMicros = startMicros + index * RunClock.SECOND / settings.rate();
            RunClock.sleepUntil(intendedMicros);
            devices.get(random.nextInt(devices.size())).sendReading(intendedMicros);
        }
        if (broker != null) {
            double cpuSeconds = Processes.readCpuSeconds(broker) - startCpuSeconds;
            report.addFigure("brokerCores", cpuSeconds / settings.durationSeconds())
                    .addFigure("brokerCpuMicrosPerMessage", cpuSeconds * RunClock.SECOND / measuredCount)
                    .addFigure("brokerRssMiB", Processes.readRssMiB(broker));
        }
        awaitResults(warmUpCount + measuredCount);
        Latencies acknowledgements = Latencies.copyOf(acknowledgementLatencies);
        Latencies outputs = Latencies.copyOf(outputLatencies);
        report.addFigure("ackP50Ms", acknowledgements.getPercentileMs(50))
                .addFigure("ackP99Ms", acknowledgements.getPercentileMs(99))
                .addFigure("latencyP50Ms", outputs.getPercentileMs(50))
                .addFigure("latencyP99Ms", outputs.getPercentileMs(99))
                .addFigure("latencyMaxMs", outputs.getPercentileMs(100))
                .addFigure("sustained", outputs.getPercentileMs(50) < 300 && outputs.getPercentileMs(99) < 1000);
    }

    private void awaitResults(long sentCount) {
        long expectedOutputCount = devices.stream()
                .mapToLong(device -> device.sentCount / OUTPUT_INTERVAL)
                .sum();
        long deadlineMicros = RunClock.getMicros() + DRAIN_TIMEOUT_MICROS;
        while ((acknowledgedCount.get() < sentCount || outputCount.get() < expectedOutputCount)
                && RunClock.getMicros() < deadlineMicros) {
            RunClock.sleepFor(100 * RunClock.MILLISECOND);
        }
        // The last messages of a device have no output.
        RunClock.sleepFor(2 * RunClock.SECOND);
        if (acknowledgedCount.get() != sentCount || outputCount.get() != expectedOutputCount) {
            gate.addViolation("expected %d acknowledgements and %d outputs, but got %s and %s"
                    .formatted(sentCount, expectedOutputCount, acknowledgedCount, outputCount));
        }
    }

    private void checkCounts(@Nullable PostriderClient client) {
        if (client != null) {
            client.waitUntilHandled(Selector.of("rig/*")).join();
        }
        for (Device device : devices) {
            Object actual = client == null
                    ? Map.of("count", device.deliveredCount, "errorCount", 0)
                    : client.getBriefcase("rig/" + device.index, CHECKER.name())
                            .join()
                            .decode();
            if (!Map.of("count", device.sentCount, "errorCount", 0).equals(actual)) {
                gate.addViolation("device " + device.index + " sent " + device.sentCount
                        + " messages, but the result is " + actual);
            }
        }
    }
}
