package io.postrider.bench.kafka;

import io.postrider.bench.cluster.Processes;
import io.postrider.bench.load.BackgroundTask;
import io.postrider.bench.load.Futures;
import io.postrider.bench.load.Gate;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.peer.PeerTraffic;
import io.postrider.server.local.Directories;
import io.postrider.server.process.NodeLauncher;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** Three brokers that are also KRaft controllers, and three Streams instances. All end with this JVM. */
final class KafkaCluster implements AutoCloseable {
    static final String INPUT_TOPIC = "input";
    static final String OUTPUT_TOPIC = "output";

    private static final int NODE_COUNT = 3;
    /**
     * Bounds the disk use of a backlog. Retention deletes unread records, so it must exceed the largest backlog, which is one
     * trial, because the generator drains after each. The busiest partition gets 9.7% of the records of about 113 bytes,
     * so this holds 45,000,000 messages: 14 s at 3,200,000 per second, even if Streams handles none.
     */
    private static final long INPUT_RETENTION_BYTES = 6_000_000_000L;
    /** Logs, at level INFO, that a consumer's position is out of range and is being reset. */
    private static final String OFFSET_RESET_LOGGER = "org.apache.kafka.clients.consumer.internals.FetchCollector";

    private static final long START_TIMEOUT_MICROS = 120 * RunClock.SECOND;
    private static final String COMMON_JVM_OPTIONS = "-XX:+UseTransparentHugePages -XX:-UsePerfData"
            + " --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow"
            + " -Djava.net.preferIPv4Stack=true -Dorg.slf4j.simpleLogger.defaultLogLevel=warn";
    private static final String BROKER_JVM_OPTIONS =
            "-Xms1500m -Xmx1500m -XX:+AlwaysPreTouch -XX:G1HeapRegionSize=16m -XX:MaxGCPauseMillis=20";
    private static final String STREAMS_JVM_OPTIONS = "-Xms2g -Xmx2g -Xmn1400m -XX:+AlwaysPreTouch"
            + " -XX:+UseParallelGC -XX:ParallelGCThreads=4 -XX:+UseCompactObjectHeaders"
            + " -Dorg.slf4j.simpleLogger.log." + OFFSET_RESET_LOGGER + "=info";

    private final Path directory;
    private final String cpus;
    private final List<Integer> ports = findFreePorts(2 * NODE_COUNT);
    private final List<Process> processes = new ArrayList<>();

    KafkaCluster(Path directory, String cpus) throws IOException {
        this.directory = directory;
        this.cpus = cpus;
    }

    /** Returns when each Streams instance has its partitions. */
    void startProcesses(boolean fsync, int commitIntervalMs) throws IOException {
        String clusterId = Uuid.randomUuid().toString();
        for (int node = 0; node < NODE_COUNT; node++) {
            String settings = Files.writeString(
                            directory.resolve("broker-" + node + ".properties"), formatBrokerSettings(node, fsync))
                    .toString();
            Process format = startJava(
                    "format-" + node, "-Xmx512m", "kafka.tools.StorageTool", "format", "-t", clusterId, "-c", settings);
            if (format.onExit().join().exitValue() != 0) {
                throw new IllegalStateException("formatting broker " + node + " failed; see " + directory);
            }
            processes.add(startJava("broker-" + node, BROKER_JVM_OPTIONS, "kafka.Kafka", settings));
        }
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", getBootstrapServers()))) {
            waitUntil(
                    "all brokers are registered",
                    () -> admin.describeCluster().nodes(),
                    brokers -> brokers.size() == NODE_COUNT);
            String retentionBytes = String.valueOf(INPUT_RETENTION_BYTES / PeerTraffic.PARTITION_COUNT);
            NewTopic input = new NewTopic(INPUT_TOPIC, PeerTraffic.PARTITION_COUNT, (short) NODE_COUNT)
                    .configs(Map.of("retention.bytes", retentionBytes));
            NewTopic output = new NewTopic(OUTPUT_TOPIC, PeerTraffic.PARTITION_COUNT, (short) NODE_COUNT);
            awaitResult(admin.createTopics(List.of(input, output)).all());
            for (int node = 0; node < NODE_COUNT; node++) {
                String stateDirectory = directory.resolve("state-" + node).toString();
                processes.add(startJava(
                        "streams-" + node,
                        STREAMS_JVM_OPTIONS,
                        StreamsInstance.class.getName(),
                        getBootstrapServers(), stateDirectory, String.valueOf(commitIntervalMs)));
            }
            waitUntil(
                    "the Streams instances have equal assignments",
                    () -> admin.describeConsumerGroups(List.of(StreamsInstance.APPLICATION_ID))
                            .all(),
                    groups -> groups.values().stream().allMatch(KafkaCluster::isBalanced));
        }
    }

    /** Deletes the input that Streams has committed, so that the brokers rarely have to write it to the disk. */
    BackgroundTask startInputCleaner(Gate gate) {
        return BackgroundTask.start("input-cleaner", gate, task -> {
            try (Admin admin = Admin.create(Map.of("bootstrap.servers", getBootstrapServers()))) {
                while (task.sleepFor(500 * RunClock.MILLISECOND)) {
                    Map<TopicPartition, RecordsToDelete> records = new HashMap<>();
                    awaitResult(admin.listConsumerGroupOffsets(StreamsInstance.APPLICATION_ID)
                                    .partitionsToOffsetAndMetadata())
                            .forEach((partition, committed) ->
                                    records.put(partition, RecordsToDelete.beforeOffset(committed.offset())));
                    awaitResult(admin.deleteRecords(records).all());
                }
            }
        });
    }

    private static <T> T awaitResult(KafkaFuture<T> future) {
        return future.toCompletionStage().toCompletableFuture().join();
    }

    String getBootstrapServers() {
        return IntStream.range(0, NODE_COUNT).mapToObj(this::getAddress).collect(Collectors.joining(","));
    }

    double readCpuSeconds() {
        return processes.stream()
                .map(Process::toHandle)
                .mapToDouble(Processes::readCpuSeconds)
                .sum();
    }

    /** Returns the first offset reset and the first error in the log of each Streams instance. */
    List<String> listLoggedFailures() throws IOException {
        List<String> failures = new ArrayList<>();
        for (int node = 0; node < NODE_COUNT; node++) {
            List<String> lines = Files.readAllLines(directory.resolve("streams-" + node + ".log"));
            lines.stream()
                    .filter(line -> line.contains("is out of range for partition " + INPUT_TOPIC))
                    .findFirst()
                    .ifPresent(line -> failures.add("retention deleted unread input; raise INPUT_RETENTION_BYTES from "
                            + INPUT_RETENTION_BYTES + ": " + line));
            lines.stream()
                    .filter(line -> line.contains("] ERROR "))
                    .findFirst()
                    .ifPresent(line -> failures.add("Streams logged an error: " + line));
        }
        return failures;
    }

    /** Deletes the topics' files and keeps the processes' logs. Call it after {@link #close}. */
    static void deleteBrokerData(Path directory) throws IOException {
        for (int node = 0; node < NODE_COUNT; node++) {
            Directories.deleteTree(directory.resolve("broker-" + node));
        }
    }

    @Override
    public void close() {
        Futures.joinAll(
                processes.stream().map(process -> process.destroyForcibly().onExit()));
    }

    private <T> void waitUntil(String description, Supplier<KafkaFuture<T>> query, Predicate<T> condition) {
        long deadlineMicros = RunClock.getMicros() + START_TIMEOUT_MICROS;
        while (!query.get()
                .toCompletionStage()
                .handle((result, error) -> error == null && condition.test(result))
                .toCompletableFuture()
                .join()) {
            if (RunClock.getMicros() > deadlineMicros) {
                throw new IllegalStateException("timed out waiting until " + description + "; see " + directory);
            }
            RunClock.sleepFor(500 * RunClock.MILLISECOND);
        }
    }

    /** Each stream thread is a member of the group, and there are as many as partitions. */
    private static boolean isBalanced(ConsumerGroupDescription group) {
        return group.groupState() == GroupState.STABLE
                && group.members().stream()
                        .allMatch(
                                member -> member.assignment().topicPartitions().size() == 1);
    }

    private String formatBrokerSettings(int node, boolean fsync) {
        String voters = IntStream.range(0, NODE_COUNT)
                .mapToObj(voter -> voter + "@" + getAddress(NODE_COUNT + voter))
                .collect(Collectors.joining(","));
        String flushSettings = fsync
                ? "log.flush.interval.messages=1\nnum.io.threads=8\nnum.replica.fetchers=2"
                : "num.io.threads=4\nnum.replica.fetchers=1";
        return """
                node.id=%d
                listeners=PLAINTEXT://%s,CONTROLLER://%s
                controller.quorum.voters=%s
                log.dirs=%s
                %s
                add.partitions.to.txn.retry.backoff.ms=2
                controller.listener.names=CONTROLLER
                log.initial.task.delay.ms=1000
                log.retention.check.interval.ms=250
                log.segment.bytes=33554432
                log.segment.delete.delay.ms=250
                min.insync.replicas=2
                offsets.topic.num.partitions=3
                process.roles=broker,controller
                replica.fetch.max.bytes=8388608
                replica.socket.receive.buffer.bytes=-1
                socket.receive.buffer.bytes=-1
                socket.send.buffer.bytes=-1
                transaction.state.log.num.partitions=3
                """.formatted(
                        node,
                        getAddress(node),
                        getAddress(NODE_COUNT + node),
                        voters,
                        directory.resolve("broker-" + node),
                        flushSettings);
    }

    private String getAddress(int portIndex) {
        return "127.0.0.1:" + ports.get(portIndex);
    }

    private Process startJava(String name, String jvmOptions, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of("taskset", "-c", cpus, Processes.getJdkTool("java")));
        Collections.addAll(command, (COMMON_JVM_OPTIONS + " " + jvmOptions).split(" "));
        Collections.addAll(command, "-Djava.io.tmpdir=" + directory, "-cp", System.getProperty("java.class.path"));
        Collections.addAll(command, arguments);
        return NodeLauncher.createAttachedProcess(command)
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve(name + ".log").toFile())
                .start();
    }

    private static List<Integer> findFreePorts(int count) throws IOException {
        Set<Integer> freePorts = new LinkedHashSet<>();
        while (freePorts.size() < count) {
            try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                freePorts.add(socket.getLocalPort());
            }
        }
        return List.copyOf(freePorts);
    }
}
