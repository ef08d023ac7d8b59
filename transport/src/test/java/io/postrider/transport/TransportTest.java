package io.postrider.transport;

import static io.postrider.transport.TestEndpoint.encodeText;
import static io.postrider.transport.TestEndpoint.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Peer;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.topology.FailureDomain;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransportTest {
    private static final ClusterFile CLUSTER = generateCluster();

    private final List<TestEndpoint> endpoints = new ArrayList<>();
    private final TestEndpoint server = addEndpoint(new TestEndpoint(CLUSTER, 7, 0));

    @AfterEach
    void closeEndpoints() {
        endpoints.forEach(TestEndpoint::close);
        assertThat(endpoints)
                .allSatisfy(endpoint -> assertThat(endpoint.failures).isEmpty());
    }

    @Test
    void dialsTheNextAddressOfAName() throws InterruptedException {
        NodeInfo named = new NodeInfo(7, TestResolverProvider.HOST, server.info.port(), 3, "region", "site", "machine");

        addEndpoint(new TestEndpoint(CLUSTER)).sendFrame(named, 0, FrameType.REQUEST, Slice.of(new byte[] {1}));

        assertThat(TestEndpoint.takeNext(server.frames).content()).containsExactly(1);
    }

    @Test
    void knowsOfAClientOnItsMachine() throws InterruptedException {
        addEndpoint(new TestEndpoint(CLUSTER, 8, 0))
                .sendFrame(server.info, 0, FrameType.REQUEST, Slice.of(new byte[1]));
        TestEndpoint.takeNext(server.frames);
        assertThat(server.transport.hasLocalClients()).isFalse();

        addEndpoint(new TestEndpoint(CLUSTER.withRole(Role.DEVICE)))
                .sendFrame(server.info, 0, FrameType.REQUEST, Slice.of(new byte[1]));
        TestEndpoint.takeNext(server.frames);
        assertThat(server.transport.hasLocalClients()).isTrue();
    }

    @Test
    void closingReleasesAConnectionThatIsStillDialling() {
        TestEndpoint client = addEndpoint(new TestEndpoint(CLUSTER));
        client.callOnLoop(0, loop -> {
            loop.getPeer(server.info, 0).send(FrameType.REQUEST, new Slice(new byte[1], 0, 1));
            client.close();
            return null;
        });
        client.close();
        assertThat(client.transport.getStatistics().openConnections().sum()).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void echoesFramesOnTheLoopOfTheShard(Role role) throws Exception {
        TestEndpoint client = addEndpoint(new TestEndpoint(CLUSTER.withRole(role)));
        int shardId = 0;
        for (int size : new int[] {0, 1, 16_379, 16_380, 300_000, 5 << 20}) {
            byte[] content = new byte[size];
            new SplittableRandom(size).nextBytes(content);
            shardId++;
            Peer peer = client.sendFrame(
                    server.info,
                    shardId,
                    FrameType.REQUEST,
                    new Slice(content, 0, size / 3),
                    new Slice(content, size / 3, size - size / 3));

            TestEndpoint.Received request = takeNext(server.frames);
            assertThat(request.loopIndex()).isEqualTo(shardId % 3);
            assertThat(request.onLoop()).isTrue();
            assertThat(request.sender().getRole()).isEqualTo(role);
            assertThat(request.sender().getNodeId()).isZero();
            TestEndpoint.Received response = takeNext(client.frames);
            assertThat(Arrays.mismatch(response.content(), content)).isEqualTo(-1);
            assertThat(response.sender()).isSameAs(peer);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {100_000, LargeFrameQueue.MIN_FRAME_BYTES})
    void reportsALargeResponseUntilItIsWritten(int byteCount) throws Exception {
        BlockingQueue<Long> changes = new LinkedBlockingQueue<>();
        server.transport.setResponseListener(changes::add);

        addEndpoint(new TestEndpoint(CLUSTER))
                .sendFrame(server.info, 0, FrameType.REQUEST, Slice.of(new byte[byteCount]));

        assertThat(List.of(takeNext(changes), takeNext(changes))).containsExactly((long) byteCount, (long) -byteCount);
    }

    /** An initializer that runs later can find the channel closed and its pipeline empty. */
    @Test
    void initializesAChannelBeforeItsFirstEvent() throws Exception {
        BlockingQueue<String> events = new LinkedBlockingQueue<>();
        Channel channel = Sockets.createChannel();
        channel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRegistered(ChannelHandlerContext context) {
                events.add("registered");
            }
        });
        TransportLoop loop = server.transport.getLoop(0);
        loop.execute(() -> loop.registerChannel(channel, () -> events.add("initialized")));
        assertThat(List.of(takeNext(events), takeNext(events))).containsExactly("initialized", "registered");
    }

    @Test
    void runsBackgroundTasksInOrderAfterOtherTasks() throws Exception {
        BlockingQueue<String> events = new LinkedBlockingQueue<>();
        TransportLoop loop = server.transport.getLoop(0);
        loop.execute(() -> {
            loop.execute(() -> events.add("task"));
            loop.executeInBackground(() -> events.add("first"));
            loop.executeInBackground(() -> events.add("second"));
        });
        assertThat(List.of(takeNext(events), takeNext(events), takeNext(events)))
                .containsSubsequence("task", "second")
                .containsSubsequence("first", "second");
    }

    @Test
    void runsBackgroundTasksOnASaturatedLoop() throws Exception {
        BlockingQueue<String> events = new LinkedBlockingQueue<>();
        TransportLoop loop = server.transport.getLoop(0);
        boolean[] hasRun = new boolean[1];
        loop.execute(new Runnable() {
            @Override
            public void run() {
                if (hasRun[0]) {
                    events.add("finished");
                } else {
                    loop.execute(this);
                }
            }
        });
        loop.schedule(20, TimeUnit.MILLISECONDS, () -> loop.executeInBackground(() -> hasRun[0] = true));
        assertThat(takeNext(events)).isEqualTo("finished");
    }

    @Test
    void survivesConnectionsThatAreResetWhileTheyChangeLoops() throws Exception {
        for (int delayMicros = 0; delayMicros < 600; delayMicros++) {
            try (Socket socket = openSocket(Preamble.VERSION)) {
                socket.setSoLinger(true, 0);
                LockSupport.parkNanos(delayMicros * 1000L);
            }
        }
        TestEndpoint client = addEndpoint(new TestEndpoint(CLUSTER));
        client.sendFrame(server.info, 0, FrameType.REQUEST, encodeText("a"));
        takeNext(client.frames);
        assertThat(server.failures).isEmpty();
    }

    @Test
    void seedAddressReachesTheLoopOfTheShard() throws Exception {
        TestEndpoint client = addEndpoint(new TestEndpoint(CLUSTER));
        NodeInfo seed = CLUSTER.withSeeds(List.of("localhost:" + server.info.port()))
                .listSeedNodes()
                .getFirst();
        client.sendFrame(seed, 5, FrameType.REQUEST, encodeText("a"));
        assertThat(takeNext(server.frames).loopIndex()).isEqualTo(2);
        assertThat(takeNext(client.frames).sender().getNodeId()).isEqualTo(7);
    }

    @Test
    void nodesShareOneConnectionForBothDirections() throws Exception {
        TestEndpoint other = addEndpoint(new TestEndpoint(CLUSTER, 8, 0));
        other.sendFrame(server.info, 0, FrameType.REPLICATION, encodeText("a"));
        Peer sender = takeNext(server.frames).sender();
        assertThat(server.sendFrame(other.info, 0, FrameType.REPLICATION, encodeText("b")))
                .isSameAs(sender);
        assertThat(takeNext(other.frames).sender().getNodeId()).isEqualTo(7);
        assertThat(server.transport.getStatistics().openConnections().sum()).isEqualTo(1);
    }

    @Test
    void nodeCallsItsOwnLoopsWithoutASocket() throws Exception {
        Peer peer = server.sendFrame(server.info, 1, FrameType.REQUEST, encodeText("a"), encodeText("b"));
        assertThat(takeNext(server.frames).loopIndex()).isEqualTo(1);
        TestEndpoint.Received response = takeNext(server.frames);
        assertThat(response.sender()).isSameAs(peer);
        assertThat(response.content()).asString(StandardCharsets.UTF_8).isEqualTo("ab");
        assertThat(server.transport.getStatistics().openConnections().sum()).isZero();
    }

    @Test
    void reconnectsAfterARestartButNotToAnotherNodeId() throws Exception {
        TestEndpoint client = addEndpoint(new TestEndpoint(CLUSTER));
        Peer peer = client.sendFrame(server.info, 0, FrameType.REQUEST, encodeText("a"));
        takeNext(client.frames);
        server.close();
        assertThat(takeNext(client.disconnects)).isSameAs(peer);

        try (TestEndpoint replacement = new TestEndpoint(CLUSTER, 9, server.info.port())) {
            client.sendFrame(server.info, 0, FrameType.REQUEST, encodeText("b"));
            assertThat(takeNext(client.disconnects)).isSameAs(peer);
            assertThat(replacement.frames).isEmpty();
            assertThat(client.rejections).isEmpty();
        }
        addEndpoint(new TestEndpoint(CLUSTER, 7, server.info.port()));
        client.sendFrame(server.info, 0, FrameType.REQUEST, encodeText("c"));
        assertThat(takeNext(client.frames).content())
                .asString(StandardCharsets.UTF_8)
                .isEqualTo("c");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesTheDeviceTokenForHigherRoles(boolean tls) throws Exception {
        for (Role role : List.of(Role.OPERATOR, Role.NODE)) {
            assertRejected(
                    replaceCredentials(role, CLUSTER.deriveToken(Role.DEVICE)),
                    tls,
                    "the token is not that of role " + role);
        }
    }

    @Test
    void refusesAWrongDeviceToken() throws Exception {
        assertRejected(replaceCredentials(Role.DEVICE, "wrong"), true, "the token is not that of role DEVICE");
    }

    @Test
    void refusesAnotherCluster() throws Exception {
        assertRejected(generateCluster(), false, "the node belongs to cluster " + CLUSTER.clusterId());
        assertRejected(generateCluster(), true, "the node's certificate is not that of cluster");
    }

    @ParameterizedTest
    @EnumSource
    void sendsNeitherTokenNorFramesToAnUnauthenticatedServer(Role role) throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            TestEndpoint client = addEndpoint(new TestEndpoint(CLUSTER.withRole(role)));
            client.sendFrame(
                    new NodeInfo(1, "127.0.0.1", listener.getLocalPort(), 1, "", "", ""),
                    0,
                    FrameType.REQUEST,
                    encodeText("confidential"));
            try (Socket socket = listener.accept()) {
                assertThat(socket.getInputStream().readNBytes(Preamble.BYTES)).hasSize(Preamble.BYTES);
                client.close();
                assertThat(socket.getInputStream().readAllBytes())
                        .asString(StandardCharsets.ISO_8859_1)
                        .isNotEmpty()
                        .doesNotContain(CLUSTER.deriveToken(role), "confidential");
            }
        }
    }

    @Test
    void refusesFramesBeforeAuthentication() throws Exception {
        try (Socket socket = openSocket(Preamble.VERSION)) {
            socket.getOutputStream().write(new byte[] {1, 0, 0, 0, 0, 42});
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
        assertThat(server.frames).isEmpty();
    }

    @Test
    void namesAnUnknownWireVersion() throws Exception {
        try (Socket socket = openSocket(1)) {
            int length = LittleEndian.getInt(socket.getInputStream().readNBytes(FrameDecoder.HEADER_BYTES), 0);
            assertThat(Handshake.CODEC.decode(Slice.of(socket.getInputStream().readNBytes(length))))
                    .isEqualTo(
                            new Handshake.Rejected("wire format version 1 is unknown; the node has version 5", true));
        }
    }

    @Test
    void badFrameClosesOnlyItsConnection() throws Exception {
        TestEndpoint unaffected = addEndpoint(new TestEndpoint(CLUSTER));
        unaffected.sendFrame(server.info, 0, FrameType.REQUEST, encodeText("a"));
        takeNext(unaffected.frames);
        takeNext(server.frames);

        TestEndpoint device = addEndpoint(new TestEndpoint(CLUSTER.withRole(Role.DEVICE)));
        device.sendFrame(server.info, 0, FrameType.REQUEST, encodeText("bad"));
        takeNext(device.disconnects);
        device.sendFrame(server.info, 0, FrameType.REPLICATION, encodeText("a"));
        takeNext(device.disconnects);
        device.sendFrame(server.info, 0, FrameType.RESPONSE, encodeText("a"));
        takeNext(device.disconnects);
        device.sendFrame(server.info, 0, FrameType.REQUEST, Slice.of(new byte[(12 << 20) + 1]));
        takeNext(device.disconnects);
        assertThat(server.frames).isEmpty();

        unaffected.sendFrame(server.info, 0, FrameType.REQUEST, encodeText("b"));
        takeNext(unaffected.frames);
        assertThat(unaffected.disconnects).isEmpty();
    }

    @Test
    void smallFrameOvertakesAFrameAboveTheQueueLimit() throws Exception {
        TestEndpoint client = addEndpoint(new TestEndpoint(CLUSTER));
        byte[] content = new byte[(int) Connection.MAX_QUEUED_BYTES + 1];
        new SplittableRandom(1).nextBytes(content);
        Peer peer = client.callOnLoop(0, loop -> {
            Peer target = loop.getPeer(server.info, 0);
            target.send(
                    FrameType.REPLICATION,
                    new Slice(content, 0, 7),
                    new Slice(content, 7, content.length - 7),
                    Slice.EMPTY);
            target.send(FrameType.REPLICATION, encodeText("heartbeat"));
            assertThat(target.isWritable()).isFalse();
            return target;
        });
        assertThat(takeNext(server.frames).content().length).isEqualTo("heartbeat".length());
        assertThat(Arrays.mismatch(takeNext(server.frames).content(), content)).isEqualTo(-1);
        assertThat(client.<Boolean>callOnLoop(0, _ -> peer.isWritable())).isTrue();

        client.sendFrame(server.info, 0, FrameType.REQUEST, new Slice(content, 0, LargeFrameQueue.MIN_FRAME_BYTES));
        assertThat(Arrays.mismatch(takeNext(client.frames).content(), content))
                .isEqualTo(LargeFrameQueue.MIN_FRAME_BYTES);
    }

    @Test
    void boundsTheSendQueue() {
        TestEndpoint client = addEndpoint(new TestEndpoint(CLUSTER));
        Slice mebibyte = Slice.of(new byte[1 << 20]);
        boolean writable = client.callOnLoop(0, loop -> {
            Peer peer = loop.getPeer(server.info, 0);
            for (int count = 0; count < 70; count++) {
                peer.send(FrameType.REPLICATION, mebibyte);
            }
            return peer.isWritable();
        });
        assertThat(writable).isFalse();
        assertThat(client.transport.getStatistics().droppedFrames().sum()).isEqualTo(6);
    }

    @Test
    void reportsAnUncaughtException() throws Exception {
        server.transport.getLoop(0).execute(() -> {
            throw new IllegalStateException("expected");
        });
        assertThat(takeNext(server.failures)).hasMessage("expected");
    }

    private Socket openSocket(int version) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.info.port());
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write(new Preamble(version, false, 0).encode().array());
        return socket;
    }

    /** A route from a remote name to loopback makes the client use TLS. */
    private void assertRejected(ClusterFile file, boolean tls, String expectedReason) throws InterruptedException {
        TestEndpoint client = addEndpoint(
                new TestEndpoint(file.withRoutes(Map.of("node.invalid:1", "127.0.0.1:" + server.info.port()))));
        client.sendFrame(
                tls ? new NodeInfo(7, "node.invalid", 1, 3, "", "", "") : server.info,
                0,
                FrameType.REQUEST,
                Slice.of(new byte[100_000]));
        assertThat(takeNext(client.rejections)).contains(expectedReason);
        assertThat(server.frames).isEmpty();
    }

    private TestEndpoint addEndpoint(TestEndpoint endpoint) {
        endpoints.add(endpoint);
        return endpoint;
    }

    private static ClusterFile replaceCredentials(Role role, String token) {
        return new ClusterFile(
                CLUSTER.clusterId(),
                role,
                List.of(),
                Map.of(),
                token,
                CLUSTER.certificate(),
                "",
                Limits.DEFAULT,
                false,
                CLUSTER.failureDomain());
    }

    static ClusterFile generateCluster() {
        return ClusterFile.generate(List.of(), Limits.DEFAULT, false, FailureDomain.MACHINE);
    }
}
