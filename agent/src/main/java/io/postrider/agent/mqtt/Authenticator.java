package io.postrider.agent.mqtt;

import io.postrider.agent.forward.ClusterLink;
import io.postrider.agent.spool.Spool;
import io.postrider.agent.spool.SpoolTable;
import io.postrider.agent.support.AgentLoop;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.transport.ClusterFile;
import io.postrider.transport.TokenSigner;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks the tokens of devices. The agent lacks the key that signs them, so it presents each to the cluster. It stores the hashes
 * of the confirmed ones, which admits their devices while the cluster is unreachable, and of the revoked ones, which a node that
 * has missed the revocation would confirm.
 */
final class Authenticator implements AutoCloseable {
    private static final long RECHECK_INTERVAL_MS = 60_000;
    private static final long CONNECT_TIMEOUT_MS = 3000;

    /** Below the time for which MQTT clients wait for CONNACK. The check continues, and can close the connection later. */
    private static final long KNOWN_TOKEN_TIMEOUT_MS = 3000;

    private static final Verdict NO_ANSWER = new Verdict(
            null,
            new Failure(
                    ErrorCode.UNAVAILABLE,
                    "the cluster has not checked the token within " + KNOWN_TOKEN_TIMEOUT_MS + " ms"));
    private static final int THREAD_COUNT = 4;
    private static final int MAX_PENDING_COUNT = 1024;

    private final AgentLoop loop;
    private final ClusterFile cluster;
    private final SpoolTable<DeviceToken> validTokens;
    private final SpoolTable<Failure> revokedTokens;
    private final BiConsumer<DeviceToken, Failure> onRevoked;
    private final Map<String, CompletableFuture<Verdict>> pendingChecks = new HashMap<>();
    private final Map<String, Long> lastCheckTimes = new HashMap<>();
    private final ExecutorService threads =
            Executors.newFixedThreadPool(THREAD_COUNT, AgentLoop.createThreadFactory("agent-tokens"));

    /** Either {@code token} or {@code refusal} is null. */
    record Verdict(@Nullable DeviceToken token, @Nullable Failure refusal, boolean isRevoked) {
        Verdict(@Nullable DeviceToken token, @Nullable Failure refusal) {
            this(token, refusal, false);
        }
    }

    Authenticator(AgentLoop loop, Spool spool, ClusterFile cluster, BiConsumer<DeviceToken, Failure> onRevoked) {
        this.loop = loop;
        this.cluster = cluster;
        this.onRevoked = onRevoked;
        validTokens = spool.openTable(SpoolTable.Id.TOKENS, DeviceToken.class);
        revokedTokens = spool.openTable(SpoolTable.Id.REVOKED_TOKENS, Failure.class);
    }

    /** Asks the cluster for each new connection. If that gives no answer in time, a known token is admitted. The result completes on the loop. */
    CompletableFuture<Verdict> checkToken(String secret) {
        String hash = computeHash(secret);
        CompletableFuture<Verdict> check = startCheck(secret, hash);
        if (validTokens.get(hash) == null) {
            return check;
        }
        return check.copy()
                .completeOnTimeout(NO_ANSWER, KNOWN_TOKEN_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .thenApplyAsync(
                        verdict -> {
                            DeviceToken token = validTokens.get(hash);
                            return token == null ? verdict : new Verdict(token, null);
                        },
                        loop);
    }

    /** Checks the token of an open connection once a minute. */
    void recheckToken(String secret) {
        String hash = computeHash(secret);
        if (Math.abs(System.currentTimeMillis() - lastCheckTimes.getOrDefault(hash, 0L)) >= RECHECK_INTERVAL_MS) {
            var _ = startCheck(secret, hash);
        }
    }

    private CompletableFuture<Verdict> startCheck(String secret, String hash) {
        if (secret.isEmpty() || secret.length() > TokenSigner.MAX_TOKEN_LENGTH) {
            return refuseToken(ErrorCode.UNAUTHORIZED, "the password is not a device token");
        }
        Failure revocation = revokedTokens.get(hash);
        if (revocation != null) {
            return refuseToken(revocation.code(), revocation.message());
        }
        if (pendingChecks.size() >= MAX_PENDING_COUNT) {
            return refuseToken(ErrorCode.UNAVAILABLE, MAX_PENDING_COUNT + " tokens are waiting for the cluster");
        }
        return pendingChecks.computeIfAbsent(
                hash,
                _ -> CompletableFuture.supplyAsync(() -> askCluster(secret), threads)
                        .thenApplyAsync(verdict -> recordVerdict(hash, verdict), loop));
    }

    private static CompletableFuture<Verdict> refuseToken(ErrorCode code, String message) {
        return CompletableFuture.completedFuture(new Verdict(null, new Failure(code, message)));
    }

    private Verdict recordVerdict(String hash, Verdict verdict) {
        pendingChecks.remove(hash);
        DeviceToken knownToken = validTokens.get(hash);
        Failure refusal = verdict.refusal();
        if (verdict.isRevoked() && refusal != null) {
            revokedTokens.put(hash, refusal);
        }
        if (verdict.token() != null && knownToken == null) {
            validTokens.put(hash, verdict.token());
        } else if (knownToken != null && refusal != null && refusal.code() == ErrorCode.UNAUTHORIZED) {
            validTokens.remove(hash);
            onRevoked.accept(knownToken, refusal);
        }
        lastCheckTimes.compute(hash, (_, _) -> validTokens.get(hash) == null ? null : System.currentTimeMillis());
        return verdict;
    }

    /** The handshake checks the signature, so a later {@code UNAUTHORIZED} is a revocation. */
    private Verdict askCluster(String secret) {
        try {
            PostriderClient client = PostriderClient.connect(cluster.withDeviceToken(secret), CONNECT_TIMEOUT_MS);
            try {
                client.getTokens().confirmOwnToken().join();
                return new Verdict(TokenSigner.readUnverifiedToken(secret), null);
            } catch (CompletionException exception) {
                Failure refusal = ClusterLink.describeFailure(exception);
                return new Verdict(null, refusal, refusal.code() == ErrorCode.UNAUTHORIZED);
            } finally {
                client.abort();
            }
        } catch (RuntimeException exception) {
            return new Verdict(null, ClusterLink.describeFailure(exception));
        }
    }

    private static String computeHash(String secret) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException(exception);
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
