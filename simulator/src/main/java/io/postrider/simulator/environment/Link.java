package io.postrider.simulator.environment;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Peer;
import io.postrider.protocol.runtime.Role;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** One direction of a connection. The accepting end uses its link as the {@link Peer} that it answers to. */
final class Link implements Peer {
    private static final long MAX_REORDERING_NANOS = 50 * Scheduler.NANOS_PER_MS;
    private static final long MAX_CONGESTION_NANOS = 200 * Scheduler.NANOS_PER_MS;
    private static final long MAX_LATE_DELIVERY_NANOS = 20_000 * Scheduler.NANOS_PER_MS;

    /** Frames are surrounded by unused bytes, which exposes code that ignores the bounds of a slice. */
    private static final int PADDING_BYTES = 3;

    private final Endpoint source;
    private final Endpoint destination;
    private final Scheduler scheduler;
    private final Link reverse;

    /** The peer under which {@code source} knows {@code destination}. */
    private final Peer handle;

    /** Frames wait for the handshake until this time. */
    private long establishedNanos;

    private long lastDeliveryNanos;
    private long congestionEndNanos;
    private boolean open = true;

    /** Opens a connection. */
    Link(Endpoint source, Endpoint destination, Peer handle) {
        this.source = source;
        this.destination = destination;
        this.handle = handle;
        scheduler = source.network.scheduler;
        establishedNanos = scheduler.getNowNanos()
                + source.network.getHandshakeNanos(source.process.host, destination.process.host);
        reverse = new Link(this);
        source.links.add(this);
    }

    private Link(Link reverse) {
        this.reverse = reverse;
        source = reverse.destination;
        destination = reverse.source;
        scheduler = reverse.scheduler;
        handle = this;
        source.links.add(this);
    }

    boolean isOpen() {
        return open;
    }

    boolean isEstablished() {
        return open && scheduler.getNowNanos() >= establishedNanos;
    }

    void closeConnection() {
        closeDirection();
        reverse.closeDirection();
    }

    private void closeDirection() {
        open = false;
        source.links.remove(this);
        source.notifyDisconnect(handle, destination.process.host);
    }

    @Override
    public void send(FrameType type, Slice... parts) {
        if (!open
                || !source.process.isAlive()
                || source.process.host.blockedDestinations.get(destination.process.host.index)) {
            return;
        }
        NetworkFaults faults = source.network.faults;
        if ((!destination.process.isAlive() && destination.process.host.powered)
                || scheduler.drawChance(faults.reset())) {
            closeConnection();
            return;
        }
        RandomGenerator random = scheduler.getRandom();
        long latencyNanos = source.network.getLatencyNanos(source.process.host, destination.process.host);
        long deliveryNanos = Math.max(scheduler.getNowNanos(), establishedNanos)
                + latencyNanos
                + random.nextLong(source.network.hasRegionJitter ? latencyNanos : source.network.latencyNanos);
        Slice[] frameParts = parts.clone();
        if (scheduler.drawChance(faults.congestion())) {
            congestionEndNanos = scheduler.getNowNanos() + random.nextLong(MAX_CONGESTION_NANOS);
        }
        if (scheduler.drawChance(faults.duplication())) {
            scheduleDelivery(deliveryNanos + random.nextLong(MAX_REORDERING_NANOS), type, frameParts);
        }
        if (scheduler.drawChance(faults.lateDelivery())) {
            scheduleDelivery(
                    deliveryNanos + scheduler.drawLogUniform(MAX_REORDERING_NANOS, MAX_LATE_DELIVERY_NANOS),
                    type,
                    frameParts);
        }
        if (scheduler.drawChance(faults.reordering())) {
            scheduleDelivery(deliveryNanos + random.nextLong(MAX_REORDERING_NANOS), type, frameParts);
        } else if (!scheduler.drawChance(faults.loss())) {
            lastDeliveryNanos = Math.max(lastDeliveryNanos, deliveryNanos);
            scheduleDelivery(lastDeliveryNanos, type, frameParts);
        }
    }

    /** The parts are read at delivery, which exposes a sender that modifies a slice after sending it. */
    private void scheduleDelivery(long timeNanos, FrameType type, Slice[] parts) {
        scheduler.scheduleAt(timeNanos, destination.process, () -> filterFrame(type, concatenateParts(parts)));
    }

    private void filterFrame(FrameType type, Slice frame) {
        scheduler.updateDigest(Arrays.hashCode(frame.array()));
        List<SimulatedNetwork.FrameFilter> filters = source.network.getFilters();
        for (int index = 0; index < filters.size(); index++) {
            Runnable delivery = () -> scheduler.scheduleAt(
                    scheduler.getNowNanos(),
                    destination.process,
                    () -> destination.receiveFrame(reverse.handle, type, frame));
            if (!filters.get(index).acceptFrame(source, destination, type, frame, delivery)) {
                return;
            }
        }
        destination.receiveFrame(reverse.handle, type, frame);
    }

    private static Slice concatenateParts(Slice[] parts) {
        int length = 0;
        for (Slice part : parts) {
            length += part.length();
        }
        byte[] bytes = new byte[length + 2 * PADDING_BYTES];
        int position = PADDING_BYTES;
        for (Slice part : parts) {
            System.arraycopy(part.array(), part.offset(), bytes, position, part.length());
            position += part.length();
        }
        return new Slice(bytes, PADDING_BYTES, length);
    }

    @Override
    public boolean isWritable() {
        return scheduler.getNowNanos() >= congestionEndNanos;
    }

    @Override
    public Role getRole() {
        return destination.role;
    }

    @Override
    public long getNodeId() {
        return destination.getNodeId();
    }
}
