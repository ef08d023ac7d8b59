package io.postrider.transport.datagram;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The two ends of a stream in simulated time. The socket splits its bytes, and datagrams are lost, repeated and reordered. */
final class StreamPair implements EventLoop {
    final SplittableRandom random;
    final End client = new End();
    final End server = new End();
    double lossProbability;
    double duplicateProbability;
    int maxDelayMs = 2;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeNs).thenComparingLong(Event::number));
    private long nowNs;
    private long eventCount;

    private record Event(long timeNs, long number, Runnable task) {}

    StreamPair(long seed) {
        random = new SplittableRandom(seed);
        client.connect(new ClientStream(this, client, () -> createOutput(0)), server);
        server.connect(new ServerStream(this, server, () -> createOutput(0)), client);
    }

    void runFor(long durationMs) {
        long endNs = nowNs + TimeUnit.MILLISECONDS.toNanos(durationMs);
        while (!events.isEmpty() && events.peek().timeNs <= endNs) {
            Event event = events.remove();
            nowNs = event.timeNs;
            event.task.run();
        }
        nowNs = endNs;
    }

    @Override
    public Cancellable schedule(long delay, TimeUnit unit, Runnable task) {
        Event event = new Event(nowNs + unit.toNanos(delay), eventCount++, task);
        events.add(event);
        return () -> events.remove(event);
    }

    @Override
    public void execute(Runnable task) {
        schedule(0, TimeUnit.NANOSECONDS, task);
    }

    @Override
    public long getNanoTime() {
        return nowNs;
    }

    @Override
    public long getWallClockMs() {
        return 0;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    private static ByteBuffer createOutput(int byteCount) {
        return ByteBuffer.allocate(StreamWriter.HEADROOM_BYTES + byteCount).position(StreamWriter.HEADROOM_BYTES);
    }

    private long chooseDelayNs() {
        return random.nextLong(TimeUnit.MILLISECONDS.toNanos(maxDelayMs));
    }

    final class End implements StreamWriter {
        final ByteArrayOutputStream sent = new ByteArrayOutputStream();
        final ByteArrayOutputStream received = new ByteArrayOutputStream();
        SegmentedStream stream;
        int socketWriteCount;
        int datagramCount;
        private End peer;
        private long socketArrivalNs;

        void sendBytes(int byteCount) {
            byte[] bytes = new byte[byteCount];
            random.nextBytes(bytes);
            sent.writeBytes(bytes);
            stream.writeBytes(createOutput(byteCount).put(HEADROOM_BYTES, bytes), List.of());
        }

        @Override
        public void writeBytes(ByteBuffer bytes, List<Runnable> completionTasks) {
            deferBytes(bytes);
        }

        @Override
        public void deferBytes(ByteBuffer bytes) {
            socketWriteCount++;
            ByteBuf remainder = Unpooled.copiedBuffer(bytes);
            while (remainder.isReadable()) {
                ByteBuf piece = remainder.readSlice(Math.min(remainder.readableBytes(), 1 << random.nextInt(13)));
                socketArrivalNs = Math.max(socketArrivalNs, nowNs + chooseDelayNs());
                schedule(socketArrivalNs - nowNs, TimeUnit.NANOSECONDS, () -> {
                    while (piece.isReadable()) {
                        peer.takeBytes(piece, peer.stream.readSocketInput(piece));
                    }
                });
            }
        }

        private void connect(SegmentedStream newStream, End newPeer) {
            stream = newStream;
            peer = newPeer;
            stream.enableDatagrams(1, this::sendDatagram);
        }

        private void sendDatagram(ByteBuffer bytes) {
            datagramCount++;
            do {
                ByteBuf datagram = Unpooled.copiedBuffer(bytes);
                if (random.nextDouble() >= lossProbability) {
                    schedule(
                            chooseDelayNs(),
                            TimeUnit.NANOSECONDS,
                            () -> peer.takeBytes(datagram, peer.stream.readDatagram(datagram)));
                }
            } while (random.nextDouble() < duplicateProbability);
        }

        private void takeBytes(ByteBuf input, int byteCount) {
            received.writeBytes(ByteBufUtil.getBytes(input.readSlice(byteCount)));
        }
    }
}
