package io.postrider.cli.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.postrider.cli.support.Commands;
import io.postrider.client.PostriderClient;
import io.postrider.client.TokenSpec;
import io.postrider.transport.ClusterFile;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokenTest extends AgentFixture {
    private static final String PUBLISH = "mosquitto_pub --cafile agent.crt -V 5 -q 1 -u any ";

    private String secret;

    @BeforeEach
    void startAgentWithTls() throws Exception {
        assumeTrue(Commands.hasTool("openssl"), "openssl is not installed");
        String command = "openssl req -x509 -newkey rsa:2048 -nodes -keyout agent.key -out agent.crt -subj /CN=agent"
                + " -addext subjectAltName=IP:127.0.0.1";
        assertThat(new ProcessBuilder(command.split(" ", -1))
                        .directory(directory.toFile())
                        .start()
                        .waitFor())
                .isZero();
        startAgent(SPOOL, "--tls-cert=agent.crt", "--tls-key=agent.key");
        secret = issueToken("probe");
    }

    @Test
    void tokenAdmitsItsDeviceToItsMailboxesOnly() throws Exception {
        client.createMailbox("oven").join();
        assertThat(runMosquitto(PUBLISH + "-t lab/rig -m 0 -c -i probe -P " + secret))
                .isEmpty();
        assertThat(runMosquitto(PUBLISH + "-t lab/oven -m 1 -P " + secret)).contains("Not authorized");
        assertThat(runMosquitto(PUBLISH + "-t lab/rig -m 2")).contains("Not authorized");
        assertThat(runMosquitto(PUBLISH + "-t lab/rig -m 3 -P x" + secret)).contains("Bad User Name or Password");
        assertThat(runMosquitto(PUBLISH + "-t lab/rig -m 4 -i probe -P " + issueToken("other")))
                .contains("Not authorized");
        assertThat(runMosquitto("mosquitto_pub -q 1 -t lab/rig -m 5 -u any -P " + secret))
                .contains("Error");
        assertThat(runMosquitto("mosquitto_sub --cafile agent.crt -t lab/rig -u any -P " + secret))
                .contains("denied");
        assertThat(runMosquitto(PUBLISH + "-t lab/oven -m 6 -P "
                        + ClusterFile.read(cluster.getDeviceFile()).token()))
                .isEmpty();
        assertThat(runMosquitto(PUBLISH + "-t lab/oven -m 7 -P "
                        + ClusterFile.read(cluster.getOperatorFile()).token()))
                .contains("Bad User Name");

        assertThat(readBodies("rig", 1)).containsExactly(0);
        assertThat(readBodies("oven", 1)).containsExactly(6);
        assertThat(agent.readLog()).doesNotContain(secret);
    }

    @Test
    void knownTokenWorksInAnOutageUntilItIsRevoked() throws Exception {
        String unknown = issueToken("other");
        assertThat(runMosquitto(PUBLISH + "-t lab/rig -m 0 -P " + secret)).isEmpty();
        try (var _ = startOutage()) {
            restartAgent();
            assertThat(runMosquitto(PUBLISH + "-t lab/rig -m 1 -P " + secret)).isEmpty();
            assertThat(runMosquitto(PUBLISH + "-t lab/rig -m 2 -P " + unknown)).contains("Server unavailable");
        }
        assertThat(readBodies("rig", 2)).containsExactly(0, 1);

        client.getTokens().revokeTokens(List.of("probe", "other")).join();
        assertThat(runMosquitto(PUBLISH + "-t lab/rig -m 3 -P " + unknown)).contains("Bad User Name or Password");
        restartAgent();
        startMosquitto(PUBLISH + "-t lab/rig -l -i revoked -P " + secret);
        agent.waitForLog("client 'revoked'");
        assertThat(runMosquitto(PUBLISH + "-t lab/rig -m 4 -P " + secret)).contains("Bad User Name or Password");
    }

    @Test
    void firstConnectionAfterARevocationIsRefused() throws Exception {
        runMosquitto(PUBLISH + "-t lab/rig -m 0 -P " + secret);
        client.getTokens().revokeTokens(List.of("probe")).join();
        assertThat(runMosquitto(PUBLISH + "-t lab/rig -m 1 -P " + secret)).contains("Bad User Name or Password");
    }

    @Test
    void firstConnectionAfterARevocationAndARestartIsRefused() throws Exception {
        runMosquitto(PUBLISH + "-t lab/rig -m 0 -P " + secret);
        client.getTokens().revokeTokens(List.of("probe")).join();
        restartAgent();
        assertThat(runMosquitto(PUBLISH + "-t lab/rig -m 1 -P " + secret)).contains("Bad User Name or Password");
    }

    @Test
    void revokedTokenIsRefusedWhileTheDirectoryIsSilent() throws Exception {
        List<String> secrets = List.of(issueToken("a"), issueToken("b"), issueToken("c"));
        client.getTokens().revokeTokens(List.of("a", "b", "c")).join();
        for (int liveIndex = 0; liveIndex < 3; liveIndex++) {
            try (var _ = startOutage()) {
                cluster.resumeMachine(liveIndex);
                assertThat(runMosquitto(PUBLISH + "-t lab/rig -m 0 -P " + secrets.get(liveIndex)))
                        .containsAnyOf("Bad User Name or Password", "Server unavailable");
            }
        }
    }

    @Test
    void revocationIsRememberedThroughARestartAndAnOutage() throws Exception {
        client.getTokens().revokeTokens(List.of("probe")).join();
        waitUntil(() -> runMosquitto(PUBLISH + "-t lab/rig -m 0 -P " + secret).contains("Bad User Name or Password"));
        try (var _ = startOutage()) {
            restartAgent();
            assertThat(runMosquitto(PUBLISH + "-t lab/rig -m 1 -P " + secret)).contains("Bad User Name or Password");
        }
    }

    @Test
    void singleNodeConfirmsAValidToken() throws Exception {
        try (PostriderClient device = PostriderClient.connect(
                        ClusterFile.read(cluster.getDeviceFile()).withDeviceToken(secret));
                var _ = startOutage()) {
            cluster.resumeMachine(0);
            waitUntil(() -> device.getTopology()
                    .thenCompose(_ -> device.getTokens().confirmOwnToken())
                    .handle((_, failure) -> failure == null)
                    .join());
        }
    }

    @Test
    void willOfARevokedTokenIsNotPublished() throws Exception {
        startMosquitto(PUBLISH + "-t lab/rig -l -i first --will-topic lab/rig --will-payload will -P " + secret)
                .outputWriter()
                .append("0\n")
                .flush();
        assertThat(readBodies("rig", 1)).containsExactly(0);
        client.getTokens().revokeTokens(List.of("probe")).join();
        runMosquitto(PUBLISH + "-t lab/rig -m 1 -P " + secret);
        agent.waitForLog("closed client 'first'");
        assertThat(runMosquitto(PUBLISH + "-t lab/rig -m 2 -P " + issueToken("other")))
                .isEmpty();
        assertThat(readBodies("rig", 2)).containsExactly(0, 2);
    }

    @ParameterizedTest
    @CsvSource({
        "-algorithm RSA, does not match the certificate",
        "-algorithm EC -pkeyopt ec_paramgen_curve:P-256, does not match the certificate",
        "-algorithm RSA -aes256 -pass pass:example, is encrypted"
    })
    void unusableKeyIsRefusedAtTheStart(String keyOptions, String expected) throws Exception {
        agent.killProcess();
        assertThat(new ProcessBuilder(("openssl genpkey -out agent.key " + keyOptions).split(" ", -1))
                        .directory(directory.toFile())
                        .start()
                        .waitFor())
                .isZero();
        assertThatThrownBy(agent::startProcess).hasMessageContaining(expected);
    }

    private String issueToken(String name) {
        return client.getTokens()
                .issueTokens(List.of(new TokenSpec(name, List.of("rig*"), List.of())))
                .join()
                .getFirst()
                .secret();
    }
}
