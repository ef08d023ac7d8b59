package io.postrider.transport;

import static io.postrider.transport.TestEndpoint.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The buffers that a loop's connections share, partial writes and partial TLS records. On loopback, only devices use TLS. */
class FramePathTest {
    private static final ClusterFile CLUSTER = TransportTest.generateCluster();
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    private final TestEndpoint server = new TestEndpoint(CLUSTER, 7, 0);
    private final SplittableRandom random = new SplittableRandom(1);

    @AfterEach
    void closeServer() {
        server.close();
        assertThat(server.failures).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"DEVICE", "OPERATOR"})
    void keepsTheOrderWhileTheSocketFillsAndDrains(Role role) throws Exception {
        try (TestEndpoint client = new TestEndpoint(CLUSTER.withRole(role))) {
            expectEchoes(client, sendFrames(client, server.info, 1, 4));
            Semaphore resumption = new Semaphore(0);
            server.transport.getLoop(0).execute(resumption::acquireUninterruptibly);
            List<byte[]> contents = sendFrames(client, server.info, 400, 20);
            resumption.release();
            contents.addAll(sendFrames(client, server.info, 400, 10));

            expectEchoes(client, contents);
        }
    }

    @Test
    void joinsTheSplitRecordsOfInterleavedConnections() throws Exception {
        try (ServerSocket relay = new ServerSocket(0, 2, LOOPBACK);
                TestEndpoint first = new TestEndpoint(CLUSTER.withRole(Role.DEVICE));
                TestEndpoint second = new TestEndpoint(CLUSTER.withRole(Role.DEVICE))) {
            NodeInfo address = new NodeInfo(7, "127.0.0.1", relay.getLocalPort(), 3, "", "", "");
            List<byte[]> firstContents = sendFrames(first, address, 30, 15);
            List<byte[]> secondContents = sendFrames(second, address, 30, 15);
            for (int count = 0; count < 2; count++) {
                Socket inbound = relay.accept();
                Socket outbound = new Socket(LOOPBACK, server.info.port());
                Thread.startVirtualThread(() -> copyInPieces(inbound, outbound));
                Thread.startVirtualThread(() -> copyInPieces(outbound, inbound));
            }

            expectEchoes(first, firstContents);
            expectEchoes(second, secondContents);
        }
    }

    /** No TLS record, a malformed handshake message, early application data, and a record above the protocol's limit. */
    @ParameterizedTest
    @ValueSource(strings = {"474554202f", "1603030010", "1703030020", "160303ffff"})
    void closesAConnectionWithAnInvalidRecord(String header) throws Exception {
        try (Socket socket = openTlsConnection(Preamble.VERSION)) {
            socket.setSoTimeout((int) Connection.HANDSHAKE_TIMEOUT_SECONDS * 900);
            socket.getOutputStream().write(Arrays.copyOf(HexFormat.of().parseHex(header), 30_000));

            assertThat(countBytesUntilClosed(socket)).isLessThan(100);
        }
    }

    @Test
    void namesAnUnknownWireVersionToTheJdksTlsClient() throws Exception {
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        try (Socket socket = context.getSocketFactory().createSocket(openTlsConnection(1), "node", 0, true)) {
            InputStream input = socket.getInputStream();
            int length = LittleEndian.getInt(input.readNBytes(FrameDecoder.HEADER_BYTES), 0);

            assertThat(Handshake.CODEC.decode(Slice.of(input.readNBytes(length))))
                    .isInstanceOfSatisfying(
                            Handshake.Rejected.class,
                            rejected -> assertThat(rejected.reason()).startsWith("wire format version 1 is unknown"));
        }
    }

    private Socket openTlsConnection(int version) throws IOException {
        Socket socket = new Socket(LOOPBACK, server.info.port());
        socket.getOutputStream().write(ByteBufUtil.getBytes(new Preamble(version, true, 0).encode()));
        return socket;
    }

    /** Each frame has its own flush. Their sizes are spread over the powers of two up to {@code maxSizeBits}. */
    private List<byte[]> sendFrames(TestEndpoint client, NodeInfo address, int frameCount, int maxSizeBits) {
        List<byte[]> contents = new ArrayList<>();
        for (int index = 0; index < frameCount; index++) {
            byte[] content = new byte[random.nextInt(2 << random.nextInt(maxSizeBits))];
            random.nextBytes(content);
            contents.add(content);
            client.sendFrame(address, 0, FrameType.REQUEST, Slice.of(content));
        }
        return contents;
    }

    private static void expectEchoes(TestEndpoint client, List<byte[]> contents) throws InterruptedException {
        for (byte[] content : contents) {
            assertThat(Arrays.mismatch(takeNext(client.frames).content(), content))
                    .isEqualTo(-1);
        }
    }

    private static int countBytesUntilClosed(Socket socket) throws IOException {
        try {
            return socket.getInputStream().readAllBytes().length;
        } catch (SocketException _) {
            // Unread input turns the close into a reset.
            return 0;
        }
    }

    private static void copyInPieces(Socket source, Socket destination) {
        SplittableRandom sizes = new SplittableRandom(2);
        try (source;
                destination) {
            destination.setTcpNoDelay(true);
            byte[] piece = new byte[1024];
            int length;
            while ((length = source.getInputStream().read(piece, 0, 1 << sizes.nextInt(11))) >= 0) {
                destination.getOutputStream().write(piece, 0, length);
                LockSupport.parkNanos(20_000);
            }
        } catch (IOException _) {
            // The other direction has closed both sockets.
        }
    }
}
