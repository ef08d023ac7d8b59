package io.postrider.bench.faults;

import io.postrider.bench.load.RunClock;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Relays the loopback connections between nodes, with one listening port per pair. A blocked direction holds its bytes
 * and closes nothing, as a network that drops packets does.
 */
public final class PartitionProxy implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartitionProxy.class);
    private static final int BUFFER_BYTES = 64 << 10;

    private final Map<Route, ServerSocket> listeners = new HashMap<>();
    private Predicate<Direction> blocked = _ -> false;
    private volatile ToLongFunction<Direction> delayMicros = _ -> 0;

    /** The traffic from one machine to another, on connections opened by either. */
    public record Direction(int sourceMachine, int destinationMachine) {
        /** Returns whether exactly one end is {@code machineIndex}. */
        boolean crossesBoundaryOf(int machineIndex) {
            return (sourceMachine == machineIndex) != (destinationMachine == machineIndex);
        }
    }

    private record Route(Direction direction, int destinationPort) {}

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

    /** Delays each read of up to 64 KiB, which also limits the bandwidth. */
    public void setDelayMicros(ToLongFunction<Direction> delays) {
        delayMicros = delays;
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
                OutputStream output = to.getOutputStream()) {
            to.setTcpNoDelay(true);
            byte[] buffer = new byte[BUFFER_BYTES];
            while (true) {
                int length = input.read(buffer);
                RunClock.sleepFor(delayMicros.applyAsLong(direction));
                waitUntilUnblocked(direction);
                if (length < 0) {
                    return;
                }
                output.write(buffer, 0, length);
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
