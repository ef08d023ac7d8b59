package io.postrider.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.util.UncheckedBooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The buffers into which one channel reads. A channel keeps the allocator of its first read, when its protocol is unknown. */
@SuppressWarnings("deprecation") // Netty's channels still use the interface Handle.
final class ReceiveAllocator extends AdaptiveRecvByteBufAllocator {
    private static final int MAX_READS_PER_ITERATION = 16;

    private @Nullable ByteBuf sharedBuffer;

    static void installAllocator(Channel channel) {
        channel.config().setAllocator(Sockets.ALLOCATOR);
        channel.config().setRecvByteBufAllocator(new ReceiveAllocator().maxMessagesPerRead(MAX_READS_PER_ITERATION));
    }

    /** Makes all further reads use the buffer of {@code loop}. The handlers of {@code channel} must not keep their input. */
    static void shareBuffer(Channel channel, TransportLoop loop) {
        channel.config().<ReceiveAllocator>getRecvByteBufAllocator().sharedBuffer = loop.buffers.received;
    }

    @Override
    public Handle newHandle() {
        return new SharingHandle((ExtendedHandle) super.newHandle());
    }

    private final class SharingHandle extends DelegatingHandle implements ExtendedHandle {
        private final ExtendedHandle adaptiveHandle;

        SharingHandle(ExtendedHandle adaptiveHandle) {
            super(adaptiveHandle);
            this.adaptiveHandle = adaptiveHandle;
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
            return sharedBuffer == null
                    ? adaptiveHandle.allocate(allocator)
                    : sharedBuffer.clear().retain();
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier mayHaveMoreData) {
            return adaptiveHandle.continueReading(mayHaveMoreData);
        }
    }
}
