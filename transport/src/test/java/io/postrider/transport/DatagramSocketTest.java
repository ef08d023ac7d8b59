package io.postrider.transport;

import static io.postrider.transport.TestEndpoint.encodeText;
import static io.postrider.transport.TestEndpoint.takeNext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import java.net.DatagramPacket;
import java.net.InetAddress;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class DatagramSocketTest {
    private static final ClusterFile CLUSTER = TransportTest.generateCluster();

    private final TestEndpoint server = new TestEndpoint(CLUSTER, 7, 0, 1);
    private final TestEndpoint client = new TestEndpoint(CLUSTER.withRole(Role.DEVICE));

    @BeforeEach
    void startDatagrams() throws InterruptedException {
        assumeTrue(Sockets.supportsDatagrams());
        waitForDatagrams();
    }

    @AfterEach
    void closeEndpoints() {
        client.close();
        server.close();
        assertThat(server.failures).isEmpty();
    }

    @Test
    void keepsTheOrderOfSmallAndLargeFrames() throws InterruptedException {
        int[] sizes = {10, 20, 300_000, 30, 2000, 40};
        for (int size : sizes) {
            client.sendFrame(server.info, 0, FrameType.REQUEST, Slice.of(new byte[size]));
        }

        for (int size : sizes) {
            assertThat(takeNext(client.frames).content()).hasSize(size);
        }
        assertThat(client.disconnects).isEmpty();
    }

    @Test
    void ignoresDatagramsOfNoConnection() throws Exception {
        try (java.net.DatagramSocket stranger = new java.net.DatagramSocket()) {
            for (int size : new int[] {0, 7, 24, 60_000}) {
                stranger.send(
                        new DatagramPacket(new byte[size], size, InetAddress.getLoopbackAddress(), server.info.port()));
            }
        }

        waitForDatagrams();
        assertThat(client.disconnects).isEmpty();
    }

    @Test
    void reportsTheEndOfTheNode() throws InterruptedException {
        server.close();

        assertThat(takeNext(client.disconnects)).isNotNull();
    }

    private void waitForDatagrams() throws InterruptedException {
        long expectedCount = countDatagrams() + 3;
        for (int index = 0; countDatagrams() < expectedCount; index++) {
            Thread.sleep(100);
            Slice content = encodeText("call " + index);
            client.sendFrame(server.info, 0, FrameType.REQUEST, content);
            assertThat(takeNext(client.frames).content()).isEqualTo(content.array());
        }
    }

    private long countDatagrams() {
        return client.transport.getStatistics().receivedDatagrams().sum();
    }
}
