package io.postrider.bench.faults;

import io.postrider.bench.load.RunClock;
import io.postrider.server.local.LocalClusterOptions;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Relays the loopback connections between nodes, with one listening port per pair. A blocked direction holds its bytes
 * and closes nothing, as a network that drops packets does.
 */
public final class PartitionProxy implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartitionProxy.class);
    private static final int BUFFER_BYTES = 64 << 10;
    private static final long DELAY_MICROS = 100 * RunClock.MILLISECOND;

    private final Map<Route, ServerSocket> listeners = new HashMap<>();
    private Predicate<Direction> blocked = _ -> false;
    private volatile Predicate<Direction> delayed = _ -> false;
    private volatile ToLongFunction<Direction> baseDelayMicros = _ -> 0;
    private volatile Predicate<Direction> throttled = _ -> false;
    private volatile @Nullable Uplink uplink;

    /** The traffic from one machine to another, on connections opened by either. */
    public record Direction(int sourceMachine, int destinationMachine) {
        /** Returns whether exactly one end is {@code machineIndex}. */
        boolean crossesBoundaryOf(int machineIndex) {
            return (sourceMachine == machineIndex) != (destinationMachine == machineIndex);
        }
    }

    private record Route(Direction direction, int destinationPort) {}

    /** The link that all connections of one machine share, with the time at which each of its two directions is free. */
    private record Uplink(int machineIndex, int bytesPerSecond, AtomicLongArray freeTimesMicros) {
        void transmitBytes(Direction direction, int byteCount) {
            if (direction.crossesBoundaryOf(machineIndex)) {
                long nowMicros = RunClock.getMicros();
                RunClock.sleepUntil(freeTimesMicros.updateAndGet(
                        direction.sourceMachine() == machineIndex ? 0 : 1,
                        freeMicros -> Math.max(freeMicros, nowMicros) + byteCount * RunClock.SECOND / bytesPerSecond));
            }
        }
    }

    /** Makes the nodes of a new cluster reach each other through this proxy. */
    public void routeLinks(LocalClusterOptions settings) {
        settings.setLinkRouter((source, destination) ->
                openRoute(new Direction(source.machineIndex(), destination.machineIndex()), destination.port()));
    }

    /** Limits the traffic to and from one machine, each to {@code bytesPerSecond}. The sockets' buffers are the queue. */
    public void limitBandwidth(int machineIndex, int bytesPerSecond) {
        uplink = new Uplink(machineIndex, bytesPerSecond, new AtomicLongArray(2));
    }

    /** Returns the port through which a machine reaches {@code destinationPort} on another. */
    public synchronized int openRoute(Direction direction, int destinationPort) {
        return listeners
                .computeIfAbsent(new Route(direction, destinationPort), this::startListener)
                .getLocalPort();
    }

    /** Replaces the set of blocked directions. */
    public synchronized void setBlocked(Predicate<Direction> directions) {
        blocked = directions;
        notifyAll();
    }

    /** Sets the one-way delay that each direction has without a fault. */
    void setBaseDelayMicros(ToLongFunction<Direction> delays) {
        baseDelayMicros = delays;
    }

    /** Delays the data of {@code directions} by 100 ms. */
    void setDelayed(Predicate<Direction> directions) {
        delayed = directions;
    }

    /** Limits each connection in {@code directions} to 64 KiB per 100 ms. */
    void setThrottled(Predicate<Direction> directions) {
        throttled = directions;
    }

    @Override
    public synchronized void close() {
        setBlocked(_ -> false);
        try {
            for (ServerSocket listener : listeners.values()) {
                listener.close();
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private ServerSocket startListener(Route route) {
        try {
            ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
            Thread.startVirtualThread(() -> acceptConnections(listener, route));
            return listener;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void acceptConnections(ServerSocket listener, Route route) {
        try {
            while (!listener.isClosed()) {
                Socket source = listener.accept();
                Thread.startVirtualThread(() -> relayConnection(source, route));
            }
        } catch (IOException exception) {
            LOGGER.debug("listener of {} closed", route, exception);
        }
    }

    private void relayConnection(Socket source, Route route) {
        Direction forward = route.direction();
        try (source;
                Socket destination = new Socket(InetAddress.getLoopbackAddress(), route.destinationPort())) {
            Direction reverse = new Direction(
                    /* sourceMachine= */ forward.destinationMachine(),
                    /* destinationMachine= */ forward.sourceMachine());
            Thread.startVirtualThread(() -> copyBytes(destination, source, reverse));
            copyBytes(source, destination, forward);
        } catch (IOException exception) {
            LOGGER.debug("destination of {} is down", route, exception);
        }
    }

    /** Copies until either socket is closed, and then closes both. */
    private void copyBytes(Socket from, Socket to, Direction direction) {
        try (InputStream input = from.getInputStream();
                OutputStream output = to.getOutputStream();
                ExecutorService delayedWrites =
                        Executors.newSingleThreadExecutor(Thread.ofVirtual().factory())) {
            to.setTcpNoDelay(true);
            byte[] buffer = new byte[BUFFER_BYTES];
            Future<?> lastDelayedWrite = CompletableFuture.completedFuture(null);
            while (true) {
                int length = input.read(buffer);
                RunClock.sleepFor(throttled.test(direction) ? DELAY_MICROS : 0);
                waitUntilUnblocked(direction);
                if (length < 0) {
                    return;
                }
                long delayMicros =
                        baseDelayMicros.applyAsLong(direction) + (delayed.test(direction) ? DELAY_MICROS : 0);
                Uplink limitedLink = uplink;
                if (limitedLink != null) {
                    limitedLink.transmitBytes(direction, length);
                }
                if (delayMicros == 0 && lastDelayedWrite.isDone()) {
                    output.write(buffer, 0, length);
                } else {
                    long dueMicros = RunClock.getMicros() + delayMicros;
                    byte[] bytes = Arrays.copyOf(buffer, length);
                    lastDelayedWrite = delayedWrites.submit(() -> {
                        RunClock.sleepUntil(dueMicros);
                        output.write(bytes);
                        return bytes.length;
                    });
                }
            }
        } catch (IOException | InterruptedException exception) {
            LOGGER.debug("connection of {} closed", direction, exception);
        }
    }

    private synchronized void waitUntilUnblocked(Direction direction) throws InterruptedException {
        while (direction.sourceMachine() != direction.destinationMachine() && blocked.test(direction)) {
            wait();
        }
    }
}
