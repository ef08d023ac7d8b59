package io.postrider.client;

import io.postrider.protocol.calls.Arguments;
import io.postrider.protocol.calls.Call;
import io.postrider.protocol.calls.CallRunner;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Refusals;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.runtime.Role;
import io.postrider.routing.access.Router;
import io.postrider.transport.ClusterFile;
import io.postrider.transport.TokenSigner;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Issues, lists and revokes device tokens. All but {@link #confirmOwnToken} needs the operator role. */
public final class DeviceTokens {
    private static final int BATCH_SIZE = 2048;
    private static final long NODE_TIMEOUT_MS = 3000;

    private final ClusterFile cluster;
    private final Router router;
    private final CallRunner runner;
    private final CallOptions options;

    /** {@code secret} replaces the token in a device's cluster file. The cluster does not store it. */
    public record Issued(DeviceToken token, String secret) {}

    public record Revocation(int tokenCount) {}

    DeviceTokens(ClusterFile cluster, Router router, CallRunner runner, CallOptions options) {
        this.cluster = cluster;
        this.router = router;
        this.runner = runner;
        this.options = options;
    }

    public DeviceTokens withOptions(CallOptions newOptions) {
        return new DeviceTokens(cluster, router, runner, newOptions);
    }

    public CompletableFuture<List<Issued>> issueTokens(List<TokenSpec> specs) {
        List<TokenSpec> copy = List.copyOf(specs);
        return runner.runCall("issueTokens", options, call -> {
            Arguments.throwIfFailed(
                    Refusals.checkRole(new ClusterRequest.AddTokens(List.of()), cluster.role(), Role.OPERATOR));
            TokenSigner signer = new TokenSigner(cluster);
            addTokens(call, copy.stream().map(spec -> createToken(spec, signer)).toList(), 0);
        });
    }

    public ClusterFile createClusterFile(Issued issued) {
        return cluster.withDeviceToken(issued.secret());
    }

    /** Returns the valid tokens by name, including the shared one. */
    public CompletableFuture<List<DeviceToken>> listTokens() {
        return runner.runCall(
                "listTokens",
                options,
                call -> fetchTokens(call, new ArrayList<>(), tokens -> {
                    tokens.sort(Comparator.comparing(DeviceToken::name).thenComparingLong(DeviceToken::issuedAtMs));
                    call.complete(tokens);
                }));
    }

    /** Revokes each token with one of the names or ids. If a name matches no token, it revokes none. An unlisted id is revoked but not counted. */
    public CompletableFuture<Revocation> revokeTokens(Collection<String> namesOrIds) {
        Set<String> selection = new LinkedHashSet<>(namesOrIds);
        return runner.runCall(
                "revokeTokens",
                options,
                call -> fetchTokens(call, new ArrayList<>(), tokens -> {
                    List<DeviceToken> named = tokens.stream()
                            .filter(token -> selection.contains(token.name()))
                            .toList();
                    Set<Long> tokenIds = new LinkedHashSet<>();
                    for (DeviceToken token : named) {
                        tokenIds.add(token.id());
                        selection.remove(token.name());
                    }
                    for (String text : selection) {
                        if (text.length() != 2 * Long.BYTES || !text.chars().allMatch(HexFormat::isHexDigit)) {
                            call.finish(new Failure(
                                    ErrorCode.NO_MATCH, "no valid token has the name or id '" + text + "'"));
                            return;
                        }
                        tokenIds.add(HexFormat.fromHexDigitsToLong(text));
                    }
                    int listedCount = (int) tokens.stream()
                            .filter(token -> tokenIds.contains(token.id()))
                            .count();
                    call.setAbortHandler(failure -> new PostriderException(failure, true));
                    callCatalog(
                            call,
                            new ClusterRequest.RevokeTokens(List.copyOf(tokenIds)),
                            response -> finishRevocation(
                                    call,
                                    tokenIds,
                                    listedCount,
                                    ((ClusterResponse.Revoked) response).unconfirmedNodes()));
                }));
    }

    /** Completes only after a node has compared this client's token with the revocations. A handshake checks just its signature. */
    public CompletableFuture<Void> confirmOwnToken() {
        return runner.runCall(
                "confirmOwnToken",
                options,
                call -> call.setStep(router.getLocator()
                        .getDirectory()
                        .allocateGeneration(
                                "token-check",
                                generation -> {
                                    if (SenderIdentity.isProvisional(generation)) {
                                        confirmAtConnectedNode(call);
                                    } else {
                                        call.complete(null);
                                    }
                                },
                                call::finish)));
    }

    /** A site that is cut off from the directory still admits its devices. */
    private void confirmAtConnectedNode(Call<Void> call) {
        Failure unconfirmed = new Failure(ErrorCode.UNAVAILABLE, "no node has confirmed the token");
        NodeInfo node = router.getTopology().chooseWatchedNode();
        if (node == null) {
            call.finish(unconfirmed);
            return;
        }
        call.setStep(router.callNode(
                node, ShardIds.CATALOG, new ClusterRequest.CheckToken(), NODE_TIMEOUT_MS, response -> {
                    if (response.equals(Response.DONE)) {
                        call.complete(null);
                    } else {
                        call.finish(response instanceof Failure failure ? failure : unconfirmed);
                    }
                }));
    }

    private static void finishRevocation(
            Call<Revocation> call, Set<Long> tokenIds, int listedCount, List<String> unconfirmedNodes) {
        if (unconfirmedNodes.isEmpty() || tokenIds.isEmpty()) {
            call.complete(new Revocation(listedCount));
            return;
        }
        String message = "the revocation is saved, but " + String.join(", ", unconfirmedNodes)
                + " may accept the tokens until reaching the catalog; to check again, revoke the id "
                + HexFormat.of().toHexDigits(tokenIds.iterator().next());
        call.finish(new Failure(ErrorCode.UNAVAILABLE, message, true));
    }

    private Issued createToken(TokenSpec spec, TokenSigner signer) {
        Limits limits = router.getTopology().getSnapshot().getLimits();
        Arguments.checkName("token", spec.name(), limits);
        if (spec.name().equals(Principal.OPERATOR_NAME) || spec.name().equals(DeviceToken.SHARED.name())) {
            throw new PostriderException(ErrorCode.INVALID_ARGUMENT, "token name '" + spec.name() + "' is reserved");
        }
        if (spec.send().isEmpty() && spec.subscribe().isEmpty()) {
            throw new PostriderException(
                    ErrorCode.INVALID_ARGUMENT, "token '" + spec.name() + "' needs a pattern in send or subscribe");
        }
        spec.send().forEach(pattern -> Arguments.checkName("mailbox", pattern, limits));
        spec.subscribe().forEach(pattern -> Arguments.checkName("mailbox", pattern, limits));
        DeviceToken token = new DeviceToken(
                router.getLoop().getRandom().nextLong(1, Long.MAX_VALUE),
                spec.name(),
                List.copyOf(spec.send()),
                List.copyOf(spec.subscribe()),
                router.getLoop().getWallClockMs());
        String secret = signer.signToken(token);
        if (secret.length() > TokenSigner.MAX_TOKEN_LENGTH) {
            throw new PostriderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "token '" + spec.name() + "' has " + secret.length()
                            + " characters with its patterns; the limit is " + TokenSigner.MAX_TOKEN_LENGTH);
        }
        return new Issued(token, secret);
    }

    private void addTokens(Call<List<Issued>> call, List<Issued> issued, int fromIndex) {
        if (fromIndex == issued.size()) {
            call.complete(issued);
            return;
        }
        int toIndex = Math.min(issued.size(), fromIndex + BATCH_SIZE);
        List<DeviceToken> batch =
                issued.subList(fromIndex, toIndex).stream().map(Issued::token).toList();
        callCatalog(call, new ClusterRequest.AddTokens(batch), _ -> addTokens(call, issued, toIndex));
    }

    private void fetchTokens(Call<?> call, List<DeviceToken> tokens, Consumer<List<DeviceToken>> callback) {
        callCatalog(
                call,
                new ClusterRequest.ListTokens(
                        tokens.isEmpty() ? 0 : tokens.getLast().id() + 1),
                response -> {
                    if (tokens.addAll(((ClusterResponse.Tokens) response).tokens())) {
                        fetchTokens(call, tokens, callback);
                    } else {
                        callback.accept(tokens);
                    }
                });
    }

    private void callCatalog(Call<?> call, ClusterRequest request, Consumer<Response> onSuccess) {
        call.setStep(router.callUntilAvailable(ShardIds.CATALOG, request, response -> {
            if (response instanceof Failure failure) {
                call.finish(failure);
            } else {
                call.recordProgress();
                onSuccess.accept(response);
            }
        }));
    }
}
