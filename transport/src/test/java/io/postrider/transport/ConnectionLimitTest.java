package io.postrider.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionLimitTest {
    private final ConnectionLimit limit = new ConnectionLimit(2);

    @Test
    void newConnectionsReplaceInactiveOnesButNoNode() {
        EmbeddedChannel node = addChannel();
        ConnectionLimit.exemptChannel(node);
        EmbeddedChannel active = addChannel();
        EmbeddedChannel previous = addChannel();
        for (int count = 0; count < 10; count++) {
            active.writeInbound("request");
            EmbeddedChannel next = addChannel();
            assertThat(previous.isOpen()).isFalse();
            assertThat(List.of(node, active, next)).allMatch(EmbeddedChannel::isOpen);
            previous = next;
        }
    }

    @Test
    void closedConnectionReleasesItsSlot() {
        EmbeddedChannel first = addChannel();
        addChannel().finish();
        assertThat(List.of(first, addChannel())).allMatch(EmbeddedChannel::isOpen);
    }

    private EmbeddedChannel addChannel() {
        EmbeddedChannel channel = new EmbeddedChannel();
        limit.addChannel(channel);
        return channel;
    }
}
