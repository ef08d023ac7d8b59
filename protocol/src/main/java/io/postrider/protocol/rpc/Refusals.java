package io.postrider.protocol.rpc;

import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.runtime.Role;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Refusals that do not depend on the state of a shard. */
public final class Refusals {
    private Refusals() {}

    /** Returns null if {@code role} includes the rights of {@code requiredRole}. */
    public static @Nullable Failure checkRole(Object request, Role role, Role requiredRole) {
        if (role.compareTo(requiredRole) >= 0) {
            return null;
        }
        return new Failure(
                ErrorCode.UNAUTHORIZED,
                request.getClass().getSimpleName() + " requires the "
                        + requiredRole.name().toLowerCase(Locale.ROOT) + " role, but the connection has the "
                        + role.name().toLowerCase(Locale.ROOT) + " role");
    }

    public static Failure createWrongShardFailure(Request request, int shardId) {
        return new Failure(
                ErrorCode.INVALID_ARGUMENT,
                "shard " + shardId + " does not serve " + request.getClass().getSimpleName());
    }
}
