package io.postrider.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.client.PostriderClient;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.runtime.Role;
import io.postrider.transport.Addresses;
import io.postrider.transport.ClusterFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ConnectTest extends ClientFixture {
    @Test
    void reportsRefusedCredentials() {
        ClusterFile valid = ClusterFile.read(cluster.getOperatorFile());
        ClusterFile mismatched = new ClusterFile(
                valid.clusterId(),
                Role.OPERATOR,
                valid.seeds(),
                valid.routes(),
                ClusterFile.read(cluster.getDeviceFile()).token(),
                valid.certificate(),
                valid.privateKey(),
                valid.limits(),
                valid.allowJavaHandlers(),
                valid.failureDomain());

        assertThrowsWith(ErrorCode.UNAUTHORIZED, () -> PostriderClient.connect(mismatched));
    }

    @Test
    void laterClientStartsWithoutItsSeed() {
        ClusterFile valid = ClusterFile.read(cluster.getOperatorFile());
        String seed = valid.seeds().getFirst().replace("127.0.0.1", "127.0.0.2");
        ClusterFile file = valid.withSeeds(List.of(seed));
        PostriderClient.connect(file.withRoutes(Map.of(seed, valid.seeds().getFirst())))
                .close();

        try (PostriderClient later = PostriderClient.connect(file)) {
            assertThat(later.listNodes().join()).hasSize(3);
        }
    }

    @Test
    void namesSilentSeedAndUsesAnotherIfThereIsOne() throws IOException {
        ClusterFile valid = ClusterFile.read(cluster.getOperatorFile());
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            String address = Addresses.formatAddress(silent.getInetAddress().getHostAddress(), silent.getLocalPort());

            assertThat(assertThrowsWith(
                            ErrorCode.UNAVAILABLE,
                            () -> PostriderClient.connect(valid.withSeeds(List.of(address)), 200)))
                    .hasMessageContaining(address);
            try (PostriderClient other = PostriderClient.connect(
                    valid.withSeeds(List.of(address, valid.seeds().getFirst())))) {
                assertThat(other.listNodes().join()).hasSize(3);
            }
        }
    }
}
