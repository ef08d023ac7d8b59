package io.postrider.server.http;

import io.postrider.protocol.calls.Arguments;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.runtime.Role;
import io.postrider.transport.ClusterFile;
import io.postrider.transport.TokenSigner;
import org.jspecify.annotations.Nullable;

/** Checks bearer tokens. */
final class Authenticator {
    private static final String SCHEME = "Bearer ";

    private final String operatorToken;
    private final String monitorToken;
    private final TokenSigner signer;
    private final NodeMonitor node;

    /** Whose token an endpoint needs. The operator's token is valid everywhere. */
    enum Access {
        PUBLIC,
        DEVICE,
        MONITOR,
        OPERATOR
    }

    Authenticator(ClusterFile cluster, NodeMonitor node) {
        this.node = node;
        operatorToken = cluster.deriveToken(Role.OPERATOR);
        monitorToken = cluster.deriveMonitorToken();
        signer = new TokenSigner(cluster);
    }

    /** Returns the principal for which the endpoint calls the cluster. Only a device's differs from the gateway's own. */
    Principal requireAccess(Access required, @Nullable String authorization) {
        boolean isBearer = authorization != null && authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length());
        String token = authorization != null && isBearer
                ? authorization.substring(SCHEME.length()).strip()
                : "";
        if (required == Access.PUBLIC || TokenSigner.areEqual(operatorToken, token)) {
            return Principal.OPERATOR;
        }
        if (TokenSigner.areEqual(monitorToken, token)) {
            checkRole(required, Access.MONITOR);
            return Principal.OPERATOR;
        }
        Principal device = signer.identifyDevice(token);
        if (device == null) {
            throw new HttpError(
                    401,
                    ErrorCode.UNAUTHORIZED.name(),
                    "the Authorization header must be 'Bearer' and a token of this cluster");
        }
        checkRole(required, Access.DEVICE);
        Failure refusal = node.checkRevocation(device);
        if (refusal != null && refusal.code() == ErrorCode.UNAUTHORIZED) {
            throw new HttpError(401, refusal.code().name(), refusal.message());
        }
        Arguments.throwIfFailed(refusal);
        return device;
    }

    private static void checkRole(Access required, Access granted) {
        if (granted != required) {
            throw new HttpError(
                    403,
                    ErrorCode.UNAUTHORIZED.name(),
                    "the token has role " + granted + "; " + required + " is required");
        }
    }
}
