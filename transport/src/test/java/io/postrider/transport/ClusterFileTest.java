package io.postrider.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.protocol.runtime.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFileTest {
    private final ClusterFile cluster = TransportTest.generateCluster();

    @TempDir
    Path directory;

    @Test
    void lowerRolesGetNoSecretOfHigherRoles() throws IOException {
        cluster.writeRoleFiles(directory);
        assertThat(ClusterFile.read(directory.resolve("node.json"))).isEqualTo(cluster);
        assertThat(directory.resolve("operator.json")).content().doesNotContain(cluster.token(), "PRIVATE KEY");
        assertThat(directory.resolve("device.json"))
                .content()
                .doesNotContain(cluster.token(), cluster.deriveToken(Role.OPERATOR), "PRIVATE KEY");
        assertThat(Files.getPosixFilePermissions(directory.resolve("device.json")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThatThrownBy(() -> cluster.withRole(Role.DEVICE).withRole(Role.OPERATOR))
                .hasMessage("the cluster file has role DEVICE; OPERATOR is required");
    }

    @Test
    void emptyFileIsNamedAsSuch() throws IOException {
        Path path = Files.createFile(directory.resolve("node.json"));
        assertThatThrownBy(() -> ClusterFile.read(path)).hasMessage(path + " is empty");
    }

    @Test
    void readsAFileSavedOnWindowsAndNamesAnUnknownVersion() throws IOException {
        Path path = directory.resolve("node.json");
        cluster.write(path);
        String text = Files.readString(path);
        Files.writeString(path, "\uFEFF" + text.replace("\n", "\r\n"));
        assertThat(ClusterFile.read(path)).isEqualTo(cluster);
        Files.writeString(path, text.replace("\"formatVersion\" : 1", "\"formatVersion\" : 2"));
        assertThatThrownBy(() -> ClusterFile.read(path))
                .hasMessage(path + " has formatVersion 2; this release reads version 1");
        Files.writeString(path, "{\"formatVersion\": 1}");
        assertThatThrownBy(() -> ClusterFile.read(path))
                .hasMessage(path + " is invalid: the field 'clusterId' is missing or null");
    }

    @Test
    void parsesSeedAddresses() {
        assertThat(cluster.withSeeds(List.of("a", "b:1", "[::1]:2", "::1")).listSeedNodes())
                .map(Addresses::formatHttpUrl)
                .containsExactly("https://a:7400", "https://b:1", "http://[::1]:2", "http://[::1]:7400");
        assertThatThrownBy(() -> Addresses.parseAddress("a:70000", 1)).hasMessageContaining("a:70000");
    }

    @Test
    void hostCertificateCoversTheSeeds() throws Exception {
        ClusterFile file = TransportTest.generateCluster().withSeeds(List.of("lab-0:7400", "10.0.0.2"));
        String certificate =
                Certificates.issueHostCertificate(file, "lab-0.example.test").certificate();
        assertThat(Pem.parseCertificate(certificate).getSubjectAlternativeNames())
                .map(name -> name.get(1).toString())
                .containsExactly("lab-0.example.test", "lab-0", "10.0.0.2");
    }

    @Test
    void certificatesAreValidWhateverTheClocks() throws Exception {
        ClusterFile file = TransportTest.generateCluster();
        for (String certificate : List.of(
                file.certificate(),
                Certificates.issueHostCertificate(file, "localhost").certificate())) {
            for (String time : List.of("1970-01-01T00:01:00Z", "2200-01-01T00:00:00Z")) {
                assertThatCode(() -> Pem.parseCertificate(certificate).checkValidity(Date.from(Instant.parse(time))))
                        .doesNotThrowAnyException();
            }
        }
    }
}
