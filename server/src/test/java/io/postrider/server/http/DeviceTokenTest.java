package io.postrider.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.client.DeviceTokens;
import io.postrider.client.PostriderClient;
import io.postrider.client.Sender;
import io.postrider.client.TokenSpec;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.protocol.runtime.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Checks issued tokens on both the wire format and HTTP. */
@ExtendWith(TestCluster.Resolver.class)
class DeviceTokenTest {
    private final TestCluster cluster;
    private final DeviceTokens tokens;

    DeviceTokenTest(TestCluster cluster) {
        this.cluster = cluster;
        tokens = cluster.client.getTokens();
        for (String name : List.of("token/rig/1", "token/commands")) {
            cluster.client.createMailbox(name).join();
        }
    }

    @Test
    void patternsLimitSendsAndSubscriptions() throws Exception {
        DeviceTokens.Issued issued = issueToken("limited");
        try (PostriderClient device = PostriderClient.connect(tokens.createClusterFile(issued))) {
            device.sendMessage("token/rig/1", 1).join();
            device.openSubscription("token/commands", "reader").join();
            assertUnauthorized(device.sendMessage("token/commands", 1), "may not send");
            assertUnauthorized(device.openSubscription("token/rig/1", "reader"), "may not subscribe");
            assertUnauthorized(device.openTail("token/rig/1"), "may not subscribe");
            assertUnauthorized(device.getTokens().listTokens(), "operator role");
            assertUnauthorized(device.getTokens().issueTokens(List.of()), "operator role");
        }
        assertThat(getStatus(issued, "POST /v1/channels?sender=a&mailbox=token/rig/1"))
                .isEqualTo(200);
        assertThat(getStatus(issued, "POST /v1/channels?sender=a&mailbox=token/commands"))
                .isEqualTo(403);
        assertThat(getStatus(issued, "GET /v1/subscriptions/messages?name=reader&mailbox=token/commands"))
                .isEqualTo(200);
        assertThat(getStatus(issued, "GET /v1/subscriptions/messages?name=reader&mailbox=token/rig/1"))
                .isEqualTo(403);
    }

    @Test
    void revocationEndsOpenChannelsAndSparesTheReplacement() throws Exception {
        DeviceTokens.Issued leaked = issueToken("rotated");
        DeviceTokens.Issued replacement = issueToken("rotated");
        String body = "{\"firstSequence\": 1, \"bodies\": [1], \"channel\": "
                + cluster.sendRequest(0, leaked.secret(), "POST /v1/channels?sender=b&mailbox=token/rig/1", "")
                        .readField("/channel")
                + "}";
        try (PostriderClient device = PostriderClient.connect(tokens.createClusterFile(leaked))) {
            var waitingPoll = device.openTail("token/commands").join().poll(30_000);
            device.sendMessage("token/rig/1", 1).join();
            assertThat(tokens.revokeTokens(List.of(leaked.token().formatId())).join())
                    .isEqualTo(new DeviceTokens.Revocation(1));
            cluster.client.sendMessage("token/commands", "after the revocation").join();
            assertUnauthorized(waitingPoll, "is revoked");
            assertUnauthorized(device.sendMessage("token/rig/1", 2), "is revoked");
            assertUnauthorized(device.openSender("rig"), "is revoked");
            assertUnauthorized(device.openTail("token/commands"), "is revoked");
        }
        for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
            assertThat(cluster.sendRequest(nodeIndex, leaked.secret(), "POST /v1/messages", body)
                            .status())
                    .isEqualTo(401);
        }
        assertThat(cluster.sendRequest(0, issueToken("other").secret(), "POST /v1/messages", body)
                        .status())
                .isEqualTo(403);
        assertThat(cluster.sendRequest(0, replacement.secret(), "POST /v1/messages", body)
                        .text())
                .isEqualTo("{\"lastSequence\":1}");
        assertThat(tokens.listTokens().join())
                .contains(DeviceToken.SHARED, replacement.token())
                .doesNotContain(leaked.token());
    }

    @Test
    void revocationEndsAWaitingHttpPoll() throws Exception {
        DeviceTokens.Issued issued = issueToken("polling");
        String key = "?name=polling&mailbox=token/commands";
        assertThat(getStatus(issued, "POST /v1/subscriptions" + key)).isEqualTo(200);
        long nextOffset = cluster.sendRequest(
                        0, issued.secret(), "GET /v1/subscriptions/messages" + key + "&waitMs=500", "")
                .readField("/nextOffset")
                .asLong();
        try (Socket socket = openSocket()) {
            String request = "GET /v1/subscriptions/messages" + key + "&waitMs=25000&fromOffset=" + nextOffset
                    + " HTTP/1.1\r\nExpect: 100-continue\r\nConnection: close\r\nAuthorization: Bearer "
                    + issued.secret() + "\r\n\r\n";
            socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
            assertThat(socket.getInputStream().readNBytes(12))
                    .asString(StandardCharsets.US_ASCII)
                    .endsWith("100");
            tokens.revokeTokens(List.of("polling")).join();
            cluster.client.sendMessage("token/commands", "after the revocation").join();
            assertThat(socket.getInputStream()).asString(StandardCharsets.UTF_8).contains("HTTP/1.1 401");
        }
    }

    @Test
    void bodyWithoutATokenIsNotBuffered() throws Exception {
        // A buffered body of this size would exceed maxRequestBytes.
        int byteCount = 21 << 20;
        try (Socket socket = openSocket()) {
            String request = "GET /dashboard.css HTTP/1.1\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n"
                    + Integer.toHexString(byteCount) + "\r\n" + " ".repeat(byteCount) + "\r\n0\r\n\r\n";
            socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
            assertThat(socket.getInputStream()).asString(StandardCharsets.UTF_8).startsWith("HTTP/1.1 200");
        }
    }

    @Test
    void operatorThatOnlyReadsTheLastSequenceReleasesTheName() throws Exception {
        Sender sender = cluster.client.openSender("queried").join();
        sender.getLastSequence("token/rig/1").join();
        sender.close().join();
        assertThat(getStatus(issueToken("queried"), "POST /v1/channels?sender=queried&mailbox=token/rig/1"))
                .isEqualTo(200);
    }

    @Test
    void earlierInstanceOfHigherRankCannotTakeTheNameBack() throws Exception {
        try (PostriderClient device = PostriderClient.connect(tokens.createClusterFile(issueToken("earlier")))) {
            Sender issuedSender = device.openSender("ranked").join();
            Sender operatorSender = cluster.client.openSender("ranked").join();
            cluster.sendRequest(
                    0,
                    cluster.file.deriveToken(Role.DEVICE),
                    "POST /v1/channels?sender=ranked&mailbox=token/rig/1",
                    "");
            assertUnauthorized(issuedSender.getLastSequence("token/rig/1"), "belongs to 'device'");
            assertUnauthorized(operatorSender.getLastSequence("token/rig/1"), "belongs to 'device'");
            assertThat(device.openSender("ranked")
                            .join()
                            .getLastSequence("token/rig/1")
                            .join())
                    .isZero();
        }
    }

    @Test
    void sharedTokenCannotFenceAnOperatorThroughASecondMailbox() throws Exception {
        cluster.client.createMailbox("token/second").join();
        Sender sender = cluster.client.openSender("spread").join();
        sender.openChannels(List.of("token/rig/1")).join();
        cluster.sendRequest(
                0, cluster.file.deriveToken(Role.DEVICE), "POST /v1/channels?sender=spread&mailbox=token/second", "");

        assertUnauthorized(sender.openChannels(List.of("token/second")), "belongs to 'device'");
        sender.send("token/rig/1", 1);
        sender.close().join();
    }

    @Test
    void sharedTokenCannotFenceAnOpenSenderOfTheOperator() throws Exception {
        String requestLine = "POST /v1/channels?sender=displaced&mailbox=token/rig/1";
        cluster.sendRequest(0, cluster.file.token(), requestLine, "").readField("/channel");
        assertThat(cluster.sendRequest(0, cluster.file.deriveToken(Role.DEVICE), requestLine, "")
                        .status())
                .isEqualTo(403);
    }

    @Test
    @ExpectedToFail(value = "K48", withExceptions = AssertionError.class)
    void deviceCannotUseTheNameOfAnotherTokenAsItsSender() throws Exception {
        issueToken("impersonated");
        assertThat(getStatus(issueToken("forger"), "POST /v1/channels?sender=impersonated&mailbox=token/rig/1"))
                .isEqualTo(403);
    }

    @Test
    @ExpectedToFail(value = "K43", withExceptions = AssertionError.class)
    void secondTokenOfOneNameCannotFenceTheFirst() throws Exception {
        String requestLine = "POST /v1/channels?sender=twin&mailbox=token/rig/1";
        cluster.sendRequest(0, issueToken("twin").secret(), requestLine, "").readField("/channel");
        assertThat(getStatus(issueToken("twin"), requestLine)).isEqualTo(403);
    }

    @Test
    @ExpectedToFail(value = "K47", withExceptions = AssertionError.class)
    void monitorTokenCanBeRevoked() throws Exception {
        tokens.revokeTokens(List.of("monitor")).exceptionally(_ -> null).join();
        assertThat(cluster.sendRequest(0, cluster.file.deriveMonitorToken(), "GET /v1/status", "")
                        .status())
                .isEqualTo(401);
    }

    @Test
    void revocationCountsOnlyListedTokens() {
        List<String> ids = List.of(issueToken("counted").token().formatId(), "0123456789abcdef");
        assertThat(tokens.revokeTokens(ids).join().tokenCount()).isOne();
    }

    @Test
    void revocationFailsUntilEveryNodeHasSavedIt() throws Exception {
        DeviceTokens.Issued issued = issueToken("unconfirmed");
        String tokenId = issued.token().formatId();
        cluster.local.pauseMachine(2);
        try {
            assertThatThrownBy(tokens.revokeTokens(List.of("unconfirmed"))::join)
                    .cause()
                    .hasMessageContaining(tokenId)
                    .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
                    .hasFieldOrPropertyWithValue("outcome", PostriderException.Outcome.UNKNOWN);
        } finally {
            cluster.local.resumeMachine(2);
            cluster.local.waitUntilServing();
        }

        tokens.revokeTokens(List.of(tokenId)).join();

        assertThat(cluster.sendRequest(2, issued.secret(), "GET /v1/nodes", "").status())
                .isEqualTo(401);
    }

    @Test
    void tokenWithTheSignatureOfAnotherIsRefused() throws Exception {
        String altered = issueToken("first").secret().split("[.]", 2)[0] + "."
                + issueToken("second").secret().split("[.]", 2)[1];
        assertThat(cluster.sendRequest(0, altered, "GET /v1/nodes", "").status())
                .isEqualTo(401);
    }

    private DeviceTokens.Issued issueToken(String name) {
        return tokens.issueTokens(List.of(new TokenSpec(name, List.of("token/rig/*"), List.of("token/commands"))))
                .join()
                .getFirst();
    }

    private Socket openSocket() throws IOException {
        return new Socket(
                InetAddress.getLoopbackAddress(),
                cluster.local.listNodes().getFirst().port());
    }

    private int getStatus(DeviceTokens.Issued issued, String requestLine) throws Exception {
        return cluster.sendRequest(0, issued.secret(), requestLine, "").status();
    }

    private static void assertUnauthorized(CompletableFuture<?> call, String expectedText) {
        assertThatThrownBy(call::join)
                .cause()
                .hasMessageContaining(expectedText)
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHORIZED);
    }
}
