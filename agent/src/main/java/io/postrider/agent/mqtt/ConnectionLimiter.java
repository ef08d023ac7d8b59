package io.postrider.agent.mqtt;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.postrider.agent.support.AgentLog;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;

/** Closes the accepted connections that would leave the spool without file descriptors, or the agent without heap. */
final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
    private static final int MIN_SPARE_DESCRIPTOR_COUNT = 128;
    private static final int HEAP_BYTES_PER_CONNECTION = 16 << 10;
    private static final long REPORT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

    private final AgentLog log;
    private final Runnable onRefused;
    private final long maxConnectionCount;
    private final String limitName;
    private int connectionCount;
    private long nextReportNs = System.nanoTime();

    ConnectionLimiter(AgentLog log, int reservedDescriptorCount, Runnable onRefused) {
        this.log = log;
        this.onRefused = onRefused;
        long heapLimit = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION;
        long descriptorLimit = Long.MAX_VALUE;
        if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system) {
            long freeCount =
                    system.getMaxFileDescriptorCount() - system.getOpenFileDescriptorCount() - reservedDescriptorCount;
            descriptorLimit = Math.max(freeCount / 4, freeCount - Math.max(MIN_SPARE_DESCRIPTOR_COUNT, freeCount / 8));
        }
        maxConnectionCount = Math.min(heapLimit, descriptorLimit);
        limitName = heapLimit < descriptorLimit ? "heap" : "limit on open files";
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        Channel accepted = (Channel) message;
        if (connectionCount < maxConnectionCount) {
            connectionCount++;
            var _ = context.fireChannelRead(accepted);
            // Listeners need the event loop, which the channel has only now.
            var _ = accepted.closeFuture().addListener(_ -> connectionCount--);
            return;
        }
        if (System.nanoTime() - nextReportNs >= 0) {
            nextReportNs = System.nanoTime() + REPORT_INTERVAL_NS;
            log.printLine("refusing new connections, because the agent's " + limitName + " allows only "
                    + maxConnectionCount);
        }
        onRefused.run();
        accepted.unsafe().closeForcibly();
    }
}
