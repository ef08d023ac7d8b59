package io.postrider.bench.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import org.junit.jupiter.api.Test;

class PartitionProxyTest {
    @Test
    void holdsBytesOfBlockedDirectionUntilItIsUnblocked() throws IOException {
        PartitionProxy.Direction forward = new PartitionProxy.Direction(0, 1);
        try (PartitionProxy proxy = new PartitionProxy();
                ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Socket source = new Socket(
                        InetAddress.getLoopbackAddress(), proxy.openRoute(forward, listener.getLocalPort()));
                Socket destination = listener.accept()) {
            proxy.setBlocked(forward::equals);
            source.getOutputStream().write(1);
            destination.getOutputStream().write(2);
            assertThat(source.getInputStream().read()).isEqualTo(2);
            destination.setSoTimeout(100);
            assertThatThrownBy(() -> destination.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);

            proxy.setBlocked(_ -> false);
            destination.setSoTimeout(0);
            assertThat(destination.getInputStream().read()).isEqualTo(1);
            source.shutdownOutput();
            assertThat(destination.getInputStream().read()).isEqualTo(-1);
        }
    }
}
