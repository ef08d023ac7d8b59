package io.postrider.core.state;

import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.protocol.runtime.Principal;
import org.jspecify.annotations.Nullable;

/** Decides who may use a channel or subscription. An empty owner or caller comes from format 1, which recorded none. */
public final class Ownership {
    private Ownership() {}

    /** Refuses to share one generation between two owners, because each would suppress the other's messages. */
    public static @Nullable Failure checkInstance(SenderIdentity current, SenderIdentity requested) {
        return current.generation() != requested.generation()
                        || current.owner().isEmpty()
                        || current.owner().equals(requested.owner())
                ? null
                : createRefusal("sender", current.name(), current.owner(), requested.owner());
    }

    /** What the shared token owns is open to all, so that a device can change to a token of its own. */
    static @Nullable Failure checkAccess(String kind, String name, String owner, String caller) {
        return isOperator(caller) || owner.isEmpty() || owner.equals(caller) || owner.equals(DeviceToken.SHARED.name())
                ? null
                : createRefusal(kind, name, owner, caller);
    }

    static boolean isOperator(String caller) {
        return caller.isEmpty() || caller.equals(Principal.OPERATOR_NAME);
    }

    static Failure createRefusal(String kind, String name, String owner, String caller) {
        return new Failure(
                ErrorCode.UNAUTHORIZED, kind + " '" + name + "' belongs to '" + owner + "', not to '" + caller + "'");
    }
}
