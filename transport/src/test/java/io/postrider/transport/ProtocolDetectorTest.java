package io.postrider.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.runtime.WorkBudget;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ProtocolDetectorTest {
    @Test
    void refusedHandshakeRetainsNoInputAndClosesAtItsTimeout() {
        WorkBudget handshakes = new WorkBudget(ProtocolDetector.MAX_HANDSHAKE_DELAY_NS, System.nanoTime());
        handshakes.reserveTime(TimeUnit.DAYS.toNanos(1), System.nanoTime());
        NodeInfo node = new NodeInfo(7, "127.0.0.1", 0, 1, "region", "site", "machine");
        // A refused connection reaches neither the transport nor the HTTP service.
        EmbeddedChannel channel = new EmbeddedChannel(new ProtocolDetector(null, node, null, handshakes));
        channel.freezeTime();
        UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
        channel.config().setAllocator(allocator);

        channel.writeInbound(new Preamble(Preamble.VERSION, true, 0).encode());
        for (int count = 0; count < 3; count++) {
            ByteBuf input = allocator.heapBuffer().writeZero(64 << 10);
            channel.writeInbound(input);
            assertThat(allocator.metric().usedHeapMemory()).isZero();
        }

        assertThat(channel.isOpen()).isTrue();
        channel.advanceTimeBy(Connection.HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        channel.runPendingTasks();
        assertThat(channel.isOpen()).isFalse();
    }
}
