package io.postrider.server.http;

import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.runtime.Role;
import io.postrider.transport.ClusterFile;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks bearer tokens. */
final class Authenticator {
    private static final String SCHEME = "Bearer ";

    private final Map<Access, String> tokens;

    /** Whose token an endpoint needs. The operator's token is valid everywhere. */
    enum Access {
        PUBLIC,
        DEVICE,
        MONITOR,
        OPERATOR
    }

    Authenticator(ClusterFile cluster) {
        tokens = Map.of(
                Access.DEVICE,
                cluster.deriveToken(Role.DEVICE),
                Access.MONITOR,
                cluster.deriveMonitorToken(),
                Access.OPERATOR,
                cluster.deriveToken(Role.OPERATOR));
    }

    void requireAccess(Access required, @Nullable String authorization) {
        if (required == Access.PUBLIC) {
            return;
        }
        Access granted = identifyToken(authorization);
        if (granted == Access.PUBLIC) {
            throw new HttpError(
                    401,
                    ErrorCode.UNAUTHORIZED.name(),
                    "the Authorization header must be 'Bearer' and a token of this cluster");
        }
        if (granted != required && granted != Access.OPERATOR) {
            throw new HttpError(
                    403,
                    ErrorCode.UNAUTHORIZED.name(),
                    "the token has role " + granted + "; " + required + " is required");
        }
    }

    private Access identifyToken(@Nullable String authorization) {
        if (authorization != null && authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            byte[] presented = authorization.substring(SCHEME.length()).strip().getBytes(StandardCharsets.UTF_8);
            for (Map.Entry<Access, String> entry : tokens.entrySet()) {
                if (MessageDigest.isEqual(entry.getValue().getBytes(StandardCharsets.UTF_8), presented)) {
                    return entry.getKey();
                }
            }
        }
        return Access.PUBLIC;
    }
}
