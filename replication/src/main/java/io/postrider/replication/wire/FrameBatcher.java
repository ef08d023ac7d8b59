package io.postrider.replication.wire;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Peer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Joins the small messages of one loop iteration, from all shards, into one frame per peer. */
public final class FrameBatcher {
    /** A retained entry keeps its whole frame in the receiver's heap, so large messages travel alone. */
    private static final int MAX_SHARED_FRAME_BYTES = 8 << 10;

    private final EventLoop loop;
    private final Map<Peer, Frame> frames = new LinkedHashMap<>();

    private static final class Frame {
        final List<Slice> parts = new ArrayList<>();
        int byteCount;
    }

    public FrameBatcher(EventLoop loop) {
        this.loop = loop;
    }

    public void send(Peer peer, Envelope envelope) {
        if (frames.isEmpty()) {
            loop.execute(this::flushFrames);
        }
        Frame frame = frames.computeIfAbsent(peer, _ -> new Frame());
        int earlierPartCount = frame.parts.size();
        int byteCount = envelope.encode(frame.parts);
        if (earlierPartCount > 0 && frame.byteCount + byteCount > MAX_SHARED_FRAME_BYTES) {
            sendParts(peer, frame.parts.subList(0, earlierPartCount));
            frame.byteCount = 0;
        }
        frame.byteCount += byteCount;
    }

    private void flushFrames() {
        frames.forEach((peer, frame) -> sendParts(peer, frame.parts));
        frames.clear();
    }

    private static void sendParts(Peer peer, List<Slice> parts) {
        peer.send(FrameType.REPLICATION, parts.toArray(new Slice[0]));
        parts.clear();
    }
}
