package io.postrider.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Peer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** A transport that records its events. As a node, it echoes requests and treats the content "bad" as malformed. */
final class TestEndpoint implements AutoCloseable {
    final Transport transport;
    final BlockingQueue<Received> frames = new LinkedBlockingQueue<>();
    final BlockingQueue<Peer> disconnects = new LinkedBlockingQueue<>();
    final BlockingQueue<String> rejections = new LinkedBlockingQueue<>();
    final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
    NodeInfo info;

    record Received(Peer sender, FrameType type, byte[] content, int loopIndex, boolean onLoop) {}

    TestEndpoint(ClusterFile cluster) {
        transport = Transport.openClient(cluster, 1);
        observeLoop(0);
    }

    TestEndpoint(ClusterFile cluster, long nodeId, int port) {
        info = new NodeInfo(nodeId, "127.0.0.1", port, 3, "region", "site", "machine");
        transport = Transport.openNode(cluster, info, failures::add);
        for (int index = 0; index < info.loopCount(); index++) {
            observeLoop(index);
        }
        int boundPort = transport.listen(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), port), info, new Transport.HttpService() {
                    @Override
                    public TransportLoop getLoop() {
                        return transport.getLoop(0);
                    }

                    @Override
                    public void initializeChannel(Channel channel) {
                        var _ = channel.close();
                    }
                });
        info = new NodeInfo(nodeId, "127.0.0.1", boundPort, 3, "region", "site", "machine");
    }

    static <T> T takeNext(BlockingQueue<T> queue) throws InterruptedException {
        T element = queue.poll(60, TimeUnit.SECONDS);
        assertThat(element).isNotNull();
        return element;
    }

    static Slice encodeText(String text) {
        return Slice.of(text.getBytes(StandardCharsets.UTF_8));
    }

    <T> T callOnLoop(int loopIndex, Function<TransportLoop, T> function) {
        TransportLoop loop = transport.getLoop(loopIndex);
        return CompletableFuture.supplyAsync(() -> function.apply(loop), loop::execute)
                .join();
    }

    Peer sendFrame(NodeInfo node, int shardId, FrameType type, Slice... parts) {
        return callOnLoop(0, loop -> {
            Peer peer = loop.getPeer(node, shardId);
            peer.send(type, parts);
            return peer;
        });
    }

    @Override
    public void close() {
        transport.close();
    }

    private void observeLoop(int index) {
        callOnLoop(index, loop -> {
            loop.addDisconnectListener(disconnects::add);
            loop.addRejectionListener(rejections::add);
            for (FrameType type : FrameType.values()) {
                loop.setReceiver(type, (sender, frame) -> {
                    byte[] content = frame.copyBytes();
                    if (Arrays.equals(content, encodeText("bad").array())) {
                        throw new MalformedDataException("bad content");
                    }
                    frames.add(new Received(sender, type, content, index, loop.isCurrentThread()));
                    if (type == FrameType.REQUEST) {
                        sender.send(FrameType.RESPONSE, frame);
                    }
                });
            }
            return null;
        });
    }
}
