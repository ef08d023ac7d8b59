package io.postrider.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class LocalSocketTest {
    @Test
    void lengthAboveTheLimitClosesTheSocket() {
        EmbeddedChannel channel = new EmbeddedChannel(new LocalSocket.FrameReader(1000, _ -> {}));

        channel.writeInbound(Unpooled.buffer().writeIntLE(1000).writeZero(1000));
        assertThat(channel.isOpen()).isTrue();
        channel.writeInbound(Unpooled.buffer().writeIntLE(1001));

        assertThat(channel.isOpen()).isFalse();
    }
}
