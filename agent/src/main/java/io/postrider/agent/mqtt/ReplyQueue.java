package io.postrider.agent.mqtt;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.ssl.SslHandler;
import io.postrider.agent.support.AgentLoop;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends the packets of one connection in the order of their causes (MQTT 4.6), although they become ready in any order. */
final class ReplyQueue {
    private static final long CLOSE_TIMEOUT_MS = 5000;

    private final AgentLoop loop;
    private final Channel channel;
    private final ConnectionWaits waits;
    private final Runnable onFlushed;
    private final ArrayDeque<Reply> replies = new ArrayDeque<>();
    private int unorderedCount;

    /** The packets that were written since the channel was last writable. */
    private int queuedCount;

    private boolean isFlushScheduled;
    private boolean hasSentPacket;
    private boolean hasEnded;

    /** A position in the queue. */
    final class Reply {
        private final boolean isAwaited;
        private @Nullable MqttMessage packet;
        private boolean isReady;
        private boolean closesConnection;

        private Reply(boolean isAwaited) {
            this.isAwaited = isAwaited;
        }

        /** A null packet only releases the position. */
        void complete(@Nullable MqttMessage newPacket) {
            packet = newPacket;
            isReady = true;
            if (!isFlushScheduled && replies.peekFirst() == this) {
                isFlushScheduled = true;
                loop.execute(ReplyQueue.this::flushReplies);
            }
        }

        void completeAndClose(@Nullable MqttMessage lastPacket) {
            closesConnection = true;
            complete(lastPacket);
            // An earlier reply may wait for the cluster, or the client may not read.
            var _ = loop.schedule(CLOSE_TIMEOUT_MS, () -> {
                var _ = channel.close();
            });
        }
    }

    ReplyQueue(AgentLoop loop, Channel channel, ConnectionWaits waits, Runnable onFlushed) {
        this.waits = waits;
        this.loop = loop;
        this.channel = channel;
        this.onFlushed = onFlushed;
    }

    Reply addReply() {
        return addReply(true);
    }

    /** Without {@code isAwaited}, the client expects no packet. */
    Reply addReply(boolean isAwaited) {
        Reply reply = new Reply(isAwaited);
        replies.add(reply);
        if (isAwaited) {
            waits.addReply();
        }
        return reply;
    }

    /** Sends {@code packet} ahead of the queue, but never ahead of CONNACK or after DISCONNECT. */
    void sendEarly(MqttMessage packet) {
        if (hasSentPacket && !hasEnded) {
            writePacket(packet);
            channel.flush();
        } else {
            addReply(false).complete(packet);
        }
    }

    /** Returns the consumer of a reply that delays no other, and waits for none. */
    Consumer<MqttMessage> addUnorderedReply() {
        unorderedCount++;
        waits.addSubscribe();
        return packet -> loop.execute(() -> {
            unorderedCount--;
            waits.removeSubscribe();
            sendEarly(packet);
            onFlushed.run();
        });
    }

    /** Returns the number of replies that are not ready, or wait behind data that the client has not read. */
    int getSize() {
        return replies.size() + unorderedCount + (channel.isWritable() ? 0 : queuedCount);
    }

    private void writePacket(MqttMessage packet) {
        queuedCount = channel.isWritable() ? 0 : queuedCount + 1;
        var _ = channel.write(packet, channel.voidPromise());
    }

    /** Closing a socket that has unread input would reset it, which can discard the last packets. */
    private void shutDownOutput() {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        var _ = (tls == null ? channel.newSucceededFuture() : tls.closeOutbound()).addListener(_ -> {
            var _ = ((DuplexChannel) channel).shutdownOutput();
        });
    }

    private void flushReplies() {
        int awaitedCount = 0;
        while (!replies.isEmpty() && replies.getFirst().isReady) {
            Reply reply = replies.removeFirst();
            awaitedCount += reply.isAwaited ? 1 : 0;
            if (!hasEnded && channel.isActive()) {
                writeReply(reply);
            }
        }
        isFlushScheduled = false;
        waits.removeReplies(awaitedCount);
        if (!hasEnded) {
            channel.flush();
            onFlushed.run();
        }
    }

    private void writeReply(Reply reply) {
        if (reply.packet != null) {
            hasSentPacket = true;
            writePacket(reply.packet);
        }
        if (reply.closesConnection) {
            hasEnded = true;
            var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> shutDownOutput());
        }
    }
}
