package io.postrider.bench.mqtt;

import io.postrider.bench.cluster.Processes;
import io.postrider.bench.load.RunClock;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An agent or a Mosquitto process on a free loopback port. */
record Broker(Process process, InetSocketAddress address) implements AutoCloseable {
    private static final long START_TIMEOUT_MICROS = 60 * RunClock.SECOND;

    /** The JVM has the options that {@code bin/postrider} gives an agent. */
    static Broker startAgent(Path directory, Path clusterFile, boolean hasSpool, @Nullable String cpus)
            throws IOException {
        InetSocketAddress address = findFreeAddress();
        List<String> command = List.of(
                Processes.getJdkTool("java"),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Dio.netty.leakDetection.level=disabled",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=" + (cpus != null && cpus.matches("\\d+") ? 1 : 4),
                "-Xms160m",
                "-Xmn96m",
                "-cp",
                System.getProperty("java.class.path"),
                "io.postrider.cli.Main",
                "agent",
                "--cluster=" + clusterFile,
                "--mqtt=" + address.getPort(),
                "--route=lab/+/probe=rig/$1",
                (hasSpool ? "--spool-dir=" : "--state-dir=") + directory.resolve("spool"));
        return startProcess(command, address, directory, cpus);
    }

    /** Mosquitto saves its state every 30 minutes by default, and syncs no message before it acknowledges it. */
    static Broker startMosquitto(Path directory, @Nullable String cpus) throws IOException {
        InetSocketAddress address = findFreeAddress();
        Path configuration = Files.writeString(directory.resolve("mosquitto.conf"), """
                listener %d 127.0.0.1
                allow_anonymous true
                user %s
                persistence true
                persistence_location %s/
                max_queued_messages 0
                max_inflight_messages 1024
                set_tcp_nodelay true
                """.formatted(
                        address.getPort(), System.getProperty("user.name"), directory));
        return startProcess(List.of("mosquitto", "-c", configuration.toString()), address, directory, cpus);
    }

    private static Broker startProcess(
            List<String> command, InetSocketAddress address, Path directory, @Nullable String cpus) throws IOException {
        List<String> pinned = new ArrayList<>(cpus == null ? List.of() : List.of("taskset", "-c", cpus));
        pinned.addAll(command);
        Path logFile = directory.resolve("broker.log");
        Process process = new ProcessBuilder(pinned)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        long deadlineMicros = RunClock.getMicros() + START_TIMEOUT_MICROS;
        while (process.isAlive() && RunClock.getMicros() < deadlineMicros) {
            try (var _ = new Socket(address.getAddress(), address.getPort())) {
                return new Broker(process, address);
            } catch (ConnectException _) {
                RunClock.sleepFor(100 * RunClock.MILLISECOND);
            }
        }
        process.destroyForcibly();
        throw new IOException(command.getFirst() + " did not start: " + Files.readString(logFile));
    }

    private static InetSocketAddress findFreeAddress() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return (InetSocketAddress) socket.getLocalSocketAddress();
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
