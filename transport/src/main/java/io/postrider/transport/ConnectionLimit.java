package io.postrider.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.management.ManagementFactory;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Bounds the accepted connections that do not belong to nodes, so that file descriptors remain for files and replication.
 * At the limit a new connection replaces an inactive one: refusing it would lock out nodes and operators too.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The close listener handles the result.
final class ConnectionLimit {
    private static final long HEAP_BYTES_PER_CONNECTION = 32 << 10;

    private final int maxCount;
    private final LinkedHashSet<Entry> entries = new LinkedHashSet<>();

    /** The evicted connections that their loops have not yet closed. */
    private final Set<Entry> closingEntries = new HashSet<>();

    ConnectionLimit(int maxCount) {
        this.maxCount = maxCount;
    }

    static ConnectionLimit createForProcess() {
        long maxCount = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION;
        if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                && system.getMaxFileDescriptorCount() > 0) {
            maxCount = Math.min(maxCount, system.getMaxFileDescriptorCount() / 2);
        }
        return new ConnectionLimit(Math.clamp(maxCount, 1, Integer.MAX_VALUE));
    }

    /** Stops counting {@code channel}, if it is counted. */
    static void exemptChannel(Channel channel) {
        Entry entry = channel.pipeline().get(Entry.class);
        if (entry != null) {
            channel.pipeline().remove(entry);
            entry.releaseSlot();
        }
    }

    /** Counts {@code channel}, and returns false if that closed it or another one. Call it on the accepting thread. */
    synchronized boolean addChannel(Channel channel) {
        boolean isFull = entries.size() >= maxCount;
        if (isFull && (closingEntries.size() > maxCount / 8 || !evictChannel())) {
            channel.close();
            return false;
        }
        Entry entry = new Entry(channel);
        entries.add(entry);
        channel.pipeline().addFirst(entry);
        channel.closeFuture().addListener(_ -> entry.releaseSlot());
        return !isFull;
    }

    /** The clock algorithm, which approximates least recently used without a lock on each read. */
    private boolean evictChannel() {
        for (int remaining = 2 * entries.size(); remaining > 0; remaining--) {
            Entry entry = entries.removeFirst();
            // A channel that is closed between two loops would not release its buffers.
            if (!entry.hasRead && entry.channel.isRegistered()) {
                closingEntries.add(entry);
                entry.channel.close();
                return true;
            }
            entry.hasRead = false;
            entries.add(entry);
        }
        return false;
    }

    private final class Entry extends ChannelInboundHandlerAdapter {
        private final Channel channel;
        private volatile boolean hasRead;

        Entry(Channel channel) {
            this.channel = channel;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            hasRead = true;
            context.fireChannelRead(message);
        }

        void releaseSlot() {
            synchronized (ConnectionLimit.this) {
                entries.remove(this);
                closingEntries.remove(this);
            }
        }
    }
}
