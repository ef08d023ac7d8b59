package io.postrider.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TlsSessionTest {
    private static final byte[] PLAINTEXT = {1, 2, 3};
    private static final int FLIGHT_COUNT = 4;

    private final TlsContexts contexts = new TlsContexts(TransportTest.generateCluster());
    private final LoopBuffers buffers = new LoopBuffers();

    @AfterEach
    void releaseBuffers() {
        buffers.releaseBuffers();
    }

    @Test
    void deliversPlaintextWhereverTheInputIsSplit() throws SSLException {
        for (int seed = 0; seed < 50; seed++) {
            assertThat(runExchange(new SplittableRandom(seed), -1)).isEqualTo(PLAINTEXT);
        }
    }

    /** A damaged record version can be harmless, and a damaged length leaves the session waiting. */
    @Test
    @Timeout(120)
    void damagedInputYieldsNoOtherPlaintext() {
        int failureCount = 0;
        for (int seed = 0; seed < 600; seed++) {
            try {
                assertThat(runExchange(new SplittableRandom(seed), seed % FLIGHT_COUNT))
                        .isIn(PLAINTEXT, new byte[0]);
            } catch (SSLException _) {
                failureCount++;
            }
        }
        assertThat(failureCount).isGreaterThan(300);
    }

    /** Returns what the client receives from the server, whose data is the last flight. */
    private byte[] runExchange(SplittableRandom random, int damagedFlightIndex) throws SSLException {
        try (End client = new End(contexts.getClientContext());
                End server = new End(contexts.getServerContext())) {
            client.session.startHandshake();
            server.session.startHandshake();
            for (int index = 0; index < FLIGHT_COUNT; index++) {
                if (index == FLIGHT_COUNT - 1 && server.isEstablished) {
                    server.session.encryptBytes(ByteBuffer.wrap(PLAINTEXT), 2, buffers.output.clear());
                    server.writer.deferBytes(buffers.output.flip());
                }
                byte[] flight = (index % 2 == 0 ? client : server).takeOutput();
                (index % 2 == 0 ? server : client)
                        .readInPieces(index == damagedFlightIndex ? damageBytes(flight, random) : flight, random);
            }
            byte[] received = client.received.toByteArray();
            // The records before a damaged one are delivered.
            return Arrays.equals(received, Arrays.copyOf(PLAINTEXT, 2)) ? new byte[0] : received;
        }
    }

    private static byte[] damageBytes(byte[] bytes, SplittableRandom random) {
        bytes[random.nextInt(random.nextBoolean() ? 6 : bytes.length)] ^= (byte) random.nextInt(1, 256);
        return bytes;
    }

    private final class End implements AutoCloseable {
        final EmbeddedChannel channel = new EmbeddedChannel();
        final SocketWriter writer = new SocketWriter(channel);
        final ByteArrayOutputStream received = new ByteArrayOutputStream();
        final TlsSession session;
        boolean isEstablished;

        End(SslContext context) {
            session = new TlsSession(context.newEngine(Sockets.ALLOCATOR), buffers, writer, () -> isEstablished = true);
        }

        byte[] takeOutput() {
            writer.flushBacklog();
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
                output.writeBytes(ByteBufUtil.getBytes(part));
                part.release();
            }
            return output.toByteArray();
        }

        void readInPieces(byte[] bytes, SplittableRandom random) throws SSLException {
            ByteBuf input = Unpooled.wrappedBuffer(bytes);
            while (input.isReadable()) {
                ByteBuf piece = input.readSlice(Math.min(input.readableBytes(), 1 << random.nextInt(12)));
                received.writeBytes(ByteBufUtil.getBytes(session.decryptBytes(piece)));
            }
        }

        @Override
        public void close() {
            session.releaseEngine();
            channel.finishAndReleaseAll();
        }
    }
}
