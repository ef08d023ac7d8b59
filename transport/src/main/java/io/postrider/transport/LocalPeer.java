package io.postrider.transport;

import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Peer;
import io.postrider.protocol.runtime.Role;
import java.util.concurrent.atomic.AtomicLong;

/** A loop of the same node, reached through its task queue. */
final class LocalPeer implements Peer {
    /** Makes the bound on queued bytes also a bound on queued frames. */
    private static final int FRAME_OVERHEAD_BYTES = 64;

    private final TransportLoop source;
    private final TransportLoop destination;
    private final AtomicLong queuedBytes = new AtomicLong();

    LocalPeer(TransportLoop source, TransportLoop destination) {
        this.source = source;
        this.destination = destination;
    }

    @Override
    public void send(FrameType type, Slice... parts) {
        if (queuedBytes.get() > Connection.MAX_QUEUED_BYTES) {
            source.getTransport().getStatistics().droppedFrames().increment();
            return;
        }
        Slice frame = parts.length == 1 ? parts[0] : concatenateParts(parts);
        long byteCount = (long) frame.length() + FRAME_OVERHEAD_BYTES;
        queuedBytes.addAndGet(byteCount);
        destination.execute(() -> {
            queuedBytes.addAndGet(-byteCount);
            destination.deliverFrame(destination.getLocalPeer(source.getIndex()), type.ordinal(), frame);
        });
    }

    @Override
    public boolean isWritable() {
        return queuedBytes.get() <= Connection.HIGH_WATER_BYTES;
    }

    @Override
    public Role getRole() {
        return Role.NODE;
    }

    @Override
    public long getNodeId() {
        return source.getTransport().getNodeId();
    }

    private static Slice concatenateParts(Slice[] parts) {
        ByteWriter writer = new ByteWriter(SendQueue.sumLengths(parts));
        for (Slice part : parts) {
            writer.writeRaw(part.array(), part.offset(), part.length());
        }
        return writer.toSlice();
    }
}
