package io.postrider.bench.mqtt;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.mqtt.MqttConnAckMessage;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttPubAckMessage;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttSubAckMessage;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** An MQTT 3.1.1 client with a persistent session, at QoS 1. Each publication is a TCP segment of its own. */
final class MqttConnection extends SimpleChannelInboundHandler<MqttMessage> {
    private static final int TIMEOUT_SECONDS = 30;

    private final CompletableFuture<Void> connection = new CompletableFuture<>();
    private final CompletableFuture<Void> subscription = new CompletableFuture<>();
    private final IntConsumer onAcknowledged;
    private final Consumer<String> onPayload;
    private final Channel channel;

    MqttConnection(
            EventLoopGroup loops,
            InetSocketAddress address,
            String clientId,
            IntConsumer onAcknowledged,
            Consumer<String> onPayload) {
        this.onAcknowledged = onAcknowledged;
        this.onPayload = onPayload;
        channel = new Bootstrap()
                .group(loops)
                .channel(EpollSocketChannel.class)
                .option(ChannelOption.TCP_NODELAY, true)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel created) {
                        created.pipeline().addLast(new MqttDecoder(), MqttEncoder.INSTANCE, MqttConnection.this);
                    }
                })
                .connect(address)
                .syncUninterruptibly()
                .channel();
        sendPacket(MqttMessageBuilders.connect()
                .clientId(clientId)
                .cleanSession(false)
                .build());
        connection.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    }

    void subscribeTopic(String filter) {
        sendPacket(MqttMessageBuilders.subscribe()
                .messageId(1)
                .addSubscription(MqttQoS.AT_LEAST_ONCE, filter)
                .build());
        subscription.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    }

    void publishText(String topic, int packetId, String payload) {
        sendPacket(MqttMessageBuilders.publish()
                .topicName(topic)
                .qos(MqttQoS.AT_LEAST_ONCE)
                .messageId(packetId)
                .payload(Unpooled.wrappedBuffer(payload.getBytes(StandardCharsets.UTF_8)))
                .build());
    }

    private void sendPacket(MqttMessage packet) {
        var _ = channel.writeAndFlush(packet, channel.voidPromise());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, MqttMessage packet) {
        switch (packet) {
            case MqttConnAckMessage _ -> connection.complete(null);
            case MqttSubAckMessage _ -> subscription.complete(null);
            case MqttPubAckMessage reply ->
                onAcknowledged.accept(reply.variableHeader().messageId());
            case MqttPublishMessage publication -> {
                onPayload.accept(publication.payload().toString(StandardCharsets.UTF_8));
                var _ = context.write(MqttMessageBuilders.pubAck()
                        .packetId(publication.variableHeader().packetId())
                        .build());
            }
            default -> throw new IllegalStateException("unexpected packet " + packet);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        context.flush();
    }
}
