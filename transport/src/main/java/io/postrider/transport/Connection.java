package io.postrider.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One TCP connection. Subclasses run the two sides of the handshake, after which the connection is symmetric. */
@SuppressWarnings("FutureReturnValueIgnored") // The channel's close future reports every failure.
abstract class Connection extends ChannelInboundHandlerAdapter implements FrameDecoder.Listener, FrameAdmission.Input {
    static final int HANDSHAKE_TYPE = 0xff;
    static final int FRAGMENT_TYPE = 0xfe;
    static final long HANDSHAKE_TIMEOUT_SECONDS = 20;
    static final long HIGH_WATER_BYTES = 4 << 20;
    /** A frame that finds more than this in the queue is dropped. */
    static final long MAX_QUEUED_BYTES = 64 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);
    private static final int MAX_HANDSHAKE_BYTES = 512 + TokenSigner.MAX_TOKEN_LENGTH;
    private static final int RESPONSE_TYPE = FrameType.RESPONSE.ordinal();
    private static final int MAX_UNREPORTED_BYTES = 4 << 10;
    private static final int MAX_IDLE_SWEEPS = 5;
    private static final int FRAGMENT_WINDOW_BYTES = 1 << 20;

    final TransportLoop loop;
    private final SendQueue queue;
    private final LargeFrameQueue largeFrames = new LargeFrameQueue();
    private final List<Runnable> largeReleaseTasks = new ArrayList<>();
    private final FrameAdmission admission;
    private final FrameAdmission fragmentAdmission;
    private final FrameDecoder decoder = new FrameDecoder(this);
    private final FrameDecoder fragmentDecoder = new FrameDecoder(new FrameDecoder.Listener() {
        @Override
        public int getMaxFrameBytes() {
            return Connection.this.getMaxFrameBytes();
        }

        @Override
        public void onPartialFrame(int typeCode, int byteCount) {
            admitFrame(fragmentAdmission, typeCode, byteCount);
        }

        @Override
        public boolean isDroppingFrame() {
            return fragmentAdmission.isDropping();
        }

        @Override
        public void onDroppedFrame() {
            endDroppedFrame(fragmentAdmission);
        }

        @Override
        public boolean isWaitingForMemory() {
            return fragmentAdmission.isWaiting();
        }

        @Override
        public void onFrame(int typeCode, Slice content) {
            fragmentAdmission.endFrame();
            deliverFrame(typeCode, content);
        }
    });
    private final Cancellable handshakeTimeout;
    private final SilenceDetector silence;
    private final SlowTransferDetector transfers;
    private final LossDetector loss;
    private @Nullable Channel channel;
    private @Nullable SocketWriter writer;
    private @Nullable TlsSession tls;
    private @Nullable RemotePeer authenticatedPeer;
    private int idleSweepCount;
    private boolean flushRequested;
    private boolean writingFragments;
    private boolean discardingInput;
    private boolean closed;

    Connection(TransportLoop loop) {
        this.loop = loop;
        queue = new SendQueue(loop.buffers);
        admission = new FrameAdmission(loop, this);
        fragmentAdmission = new FrameAdmission(loop, this);
        handshakeTimeout = loop.schedule(HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS, this::close);
        silence = new SilenceDetector(loop, this::sendEmptyFrame, this::close);
        transfers = new SlowTransferDetector(loop::getNanoTime);
        loss = new LossDetector(
                () -> Sockets.countRetransmissions(Objects.requireNonNull(channel)),
                isLossy -> Sockets.tuneForLoss(Objects.requireNonNull(channel), isLossy),
                loop.getNanoTime());
        loop.addConnection(this);
    }

    abstract void onHandshake(Handshake message);

    /** Runs once, as a task of its own. */
    void onClosed() {
        if (authenticatedPeer != null) {
            authenticatedPeer.detachConnection(this);
        }
    }

    void onTlsEstablished() {}

    void onTlsFailure(SSLException exception) {
        LOGGER.debug("TLS with {} failed", Objects.requireNonNull(channel).remoteAddress(), exception);
        close();
    }

    /** {@code preamble} leaves in one packet with the first handshake message. */
    final void attachChannel(Channel newChannel, @Nullable Preamble preamble, @Nullable SslContext tlsContext) {
        channel = newChannel;
        writer = new SocketWriter(newChannel);
        newChannel.closeFuture().addListener(_ -> close());
        newChannel.pipeline().addLast(this);
        if (closed) {
            newChannel.close();
            return;
        }
        ReceiveAllocator.shareBuffer(newChannel, loop);
        if (preamble != null) {
            writer.deferBytes(preamble.encode().nioBuffer());
        }
        if (tlsContext != null) {
            tls = new TlsSession(
                    tlsContext.newEngine(newChannel.alloc()), loop.buffers, writer, this::onTlsEstablished);
            try {
                tls.startHandshake();
                writer.flushBacklog();
            } catch (SSLException exception) {
                onTlsFailure(exception);
            }
        }
    }

    /** Bypasses the queue, which holds frames back until the other end is authenticated. */
    final void sendHandshake(Handshake message) {
        SendQueue immediate = new SendQueue(loop.buffers);
        immediate.addFrame(HANDSHAKE_TYPE, Handshake.CODEC.encode(message));
        flushQueue(immediate, loop.getNanoTime());
        immediate.discardFrames();
    }

    final void completeHandshake(RemotePeer peer) {
        handshakeTimeout.cancel();
        Sockets.setKeepalive(Objects.requireNonNull(channel), false);
        authenticatedPeer = peer;
        if (peer.getRole() == Role.NODE) {
            ConnectionLimit.exemptChannel(channel);
        } else {
            loop.getTransport().countClient(channel);
        }
        requestFlush();
    }

    final boolean isAuthenticated() {
        return authenticatedPeer != null;
    }

    final boolean isWritable() {
        return getQueuedBytes() <= HIGH_WATER_BYTES && largeFrames.isEmpty();
    }

    final boolean hasSlowTransfer() {
        return transfers.hasSlowTransfer();
    }

    final void sendFrame(int typeCode, Slice... parts) {
        int length = SendQueue.sumLengths(parts);
        boolean large = length >= LargeFrameQueue.MIN_FRAME_BYTES;
        if (closed || (large ? largeFrames.getRetainedBytes() : getQueuedBytes()) > MAX_QUEUED_BYTES) {
            loop.getTransport().getStatistics().droppedFrames().increment();
            // The flush lets the silence detector see the attempt.
            requestFlush();
            return;
        }
        if (large) {
            largeFrames.addFrame(typeCode, length, parts);
        } else {
            queue.addFrame(typeCode, parts);
        }
        LongConsumer listener = loop.getTransport().responseListener;
        if (listener != null && typeCode == RESPONSE_TYPE && length > MAX_UNREPORTED_BYTES) {
            listener.accept(length);
            Consumer<Runnable> tasks = large ? largeReleaseTasks::add : queue::addReleaseTask;
            tasks.accept(() -> listener.accept(-length));
        }
        requestFlush();
    }

    final void flushFrames() {
        silence.recordWrite();
        flushRequested = false;
        if (channel != null && !closed) {
            idleSweepCount = 0;
            long nowNs = loop.getNanoTime();
            loss.recordWrite(nowNs);
            if (!writingFragments && !largeFrames.isEmpty()) {
                queueFragments();
            }
            loop.getTransport().getStatistics().sentBytes().add(queue.getBufferedBytes());
            flushQueue(queue, nowNs);
        }
    }

    private void flushQueue(SendQueue frames, long nowNs) {
        try {
            if (!closed) {
                frames.flushTo(Objects.requireNonNull(writer), tls, nowNs);
            }
        } catch (SSLException exception) {
            onTlsFailure(exception);
        }
    }

    private long getQueuedBytes() {
        return queue.getBufferedBytes() + (writer == null ? 0 : writer.getBacklogBytes());
    }

    /** Queues one window of fragments, and requests the next flush once it is written. */
    private void queueFragments() {
        for (int byteCount = 0; byteCount < FRAGMENT_WINDOW_BYTES && !largeFrames.isEmpty(); ) {
            Slice fragment = largeFrames.takeFragment();
            queue.addFrame(FRAGMENT_TYPE, fragment);
            byteCount += fragment.length();
        }
        if (largeFrames.isEmpty()) {
            releaseLargeResponses();
        }
        writingFragments = true;
        // The task lets the loop read before it writes more.
        queue.addReleaseTask(() -> loop.execute(() -> {
            writingFragments = false;
            requestFlush();
        }));
    }

    final void discardInput() {
        discardingInput = true;
    }

    final void closeIfIdle() {
        if (++idleSweepCount > MAX_IDLE_SWEEPS) {
            close();
        }
    }

    @Override
    public final void close() {
        if (closed) {
            return;
        }
        closed = true;
        discardInput();
        handshakeTimeout.cancel();
        // The caller may be inside a flush or inside Peer.send, which must not call back.
        loop.execute(() -> {
            queue.discardFrames();
            admission.endFrame();
            fragmentAdmission.endFrame();
            releaseLargeResponses();
            loop.removeConnection(this);
            if (tls != null) {
                tls.releaseEngine();
            }
            if (channel != null) {
                channel.close();
            }
            onClosed();
        });
    }

    @Override
    public final int getMaxFrameBytes() {
        if (authenticatedPeer == null || discardingInput) {
            return MAX_HANDSHAKE_BYTES;
        }
        return switch (authenticatedPeer.getRole()) {
            case DEVICE -> loop.getTransport().getMaxMessageBytes() + (8 << 20);
            case OPERATOR -> 4 * loop.getTransport().getMaxMessageBytes() + (64 << 20);
            case NODE -> Integer.MAX_VALUE - 16;
        };
    }

    @Override
    public final void onPartialFrame(int typeCode, int byteCount) {
        admitFrame(admission, typeCode, byteCount);
    }

    @Override
    public final boolean isDroppingFrame() {
        return admission.isDropping();
    }

    @Override
    public final void onDroppedFrame() {
        endDroppedFrame(admission);
    }

    private void endDroppedFrame(FrameAdmission frameAdmission) {
        frameAdmission.endFrame();
        transfers.recordFrameEnd();
        loop.getTransport().getStatistics().droppedFrames().increment();
    }

    @Override
    public final boolean isWaitingForMemory() {
        return admission.isWaiting();
    }

    @Override
    public final void updatePause() {
        Objects.requireNonNull(channel).config().setAutoRead(!admission.isWaiting() && !fragmentAdmission.isWaiting());
    }

    @Override
    public final void reportProgress() {
        recordRead();
        sendEmptyFrame(SilenceDetector.PONG_TYPE);
    }

    private void recordRead() {
        idleSweepCount = 0;
        silence.recordRead();
        admission.recordProgress();
        fragmentAdmission.recordProgress();
    }

    /** Replication must not wait for clients, and a node has few connections to other nodes. */
    private void admitFrame(FrameAdmission frameAdmission, int typeCode, int byteCount) {
        FrameBudget budget = loop.getTransport().findFrameBudget(byteCount);
        if (budget != null && !closed && authenticatedPeer != null && authenticatedPeer.getRole() != Role.NODE) {
            frameAdmission.startFrame(budget, byteCount, typeCode != FRAGMENT_TYPE);
        }
    }

    @Override
    public final void onFrame(int typeCode, Slice content) {
        admission.endFrame();
        if (discardingInput) {
            return;
        }
        transfers.recordFrameEnd();
        if (typeCode == HANDSHAKE_TYPE) {
            onHandshake(Handshake.CODEC.decode(content));
        } else if (authenticatedPeer == null) {
            throw new MalformedDataException("frame of type " + typeCode + " before authentication");
        } else if (typeCode == FRAGMENT_TYPE) {
            fragmentDecoder.decodeFrames(Unpooled.wrappedBuffer(content.array(), content.offset(), content.length()));
        } else if (typeCode == SilenceDetector.PING_TYPE) {
            sendEmptyFrame(SilenceDetector.PONG_TYPE);
        } else if (typeCode == SilenceDetector.PONG_TYPE) {
            transfers.recordProgress();
        } else {
            deliverFrame(typeCode, content);
        }
    }

    private void releaseLargeResponses() {
        largeReleaseTasks.forEach(Runnable::run);
        largeReleaseTasks.clear();
    }

    private void sendEmptyFrame(int typeCode) {
        if (isAuthenticated()) {
            sendFrame(typeCode);
        }
    }

    private void deliverFrame(int typeCode, Slice content) {
        RemotePeer peer = Objects.requireNonNull(authenticatedPeer);
        peer.recordInput(this);
        loop.deliverFrame(peer, typeCode, content);
    }

    @Override
    public final void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        try {
            while (input.isReadable() && !discardingInput) {
                decodePlaintext(tls == null ? input : tls.decryptBytes(input));
            }
        } catch (SSLException exception) {
            onTlsFailure(exception);
        } catch (MalformedDataException exception) {
            if (!discardingInput) {
                LOGGER.warn(
                        "Closing the connection with {}: {}",
                        context.channel().remoteAddress(),
                        exception.getMessage());
                close();
            }
        } catch (RuntimeException | Error failure) {
            close();
            loop.getTransport().reportFailure(failure);
        } finally {
            input.release();
            Objects.requireNonNull(writer).flushBacklog();
        }
    }

    /** Ends the event here, because no later handler needs it. */
    @Override
    public final void channelReadComplete(ChannelHandlerContext context) {}

    private void decodePlaintext(ByteBuf input) {
        int byteCount = input.readableBytes();
        if (byteCount > 0 && !discardingInput) {
            recordRead();
            admission.recordInput(byteCount);
            fragmentAdmission.recordInput(byteCount);
            loop.getTransport().getStatistics().receivedBytes().add(byteCount);
            decoder.decodeFrames(input);
            if (decoder.hasPartialFrame()) {
                transfers.recordPartialFrame();
            }
        }
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOGGER.debug("Connection with {} failed", context.channel().remoteAddress(), cause);
        close();
        if (cause instanceof Error) {
            loop.getTransport().reportFailure(cause);
        }
    }

    private void requestFlush() {
        if (!flushRequested && authenticatedPeer != null) {
            flushRequested = true;
            loop.requestFlush(this);
        }
    }
}
