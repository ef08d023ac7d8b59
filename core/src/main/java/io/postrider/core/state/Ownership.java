package io.postrider.core.state;

import io.postrider.core.mailbox.Channel;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.protocol.runtime.Principal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides who may use a channel or subscription. An empty owner or caller comes from format 1, which recorded none. */
public final class Ownership {
    private Ownership() {}

    /**
     * Refuses a sender whose name another owner holds. A device can claim any generation, so a higher one counts only if its owner
     * is the same or may displace the other.
     */
    public static @Nullable Failure checkInstance(SenderIdentity current, SenderIdentity requested) {
        return current.owner().isEmpty()
                        || current.owner().equals(requested.owner())
                        || (mayDisplace(current, requested) && current.fencesInstance(requested))
                ? null
                : createRefusal("sender", current.name(), current.owner(), requested.owner());
    }

    /** Returns whether {@code requested} may take the name from {@code current} only if the generation of that is forged. */
    public static boolean isContested(SenderIdentity current, SenderIdentity requested) {
        return hasHigherRank(requested, current) && current.fencesInstance(requested);
    }

    /** Returns whether {@code requested} may take the name of {@code channel} only if its operator has abandoned it. */
    public static boolean needsAbandonment(Channel channel, SenderIdentity requested) {
        SenderIdentity current = channel.sender.identity();
        return current.kind() == SenderIdentity.Kind.NAMED
                && !channel.closed
                && current.precedesInstance(requested)
                && !hasHigherRank(requested, current)
                && mayDisplace(requested, current);
    }

    /** Returns whether the sender name of {@code channel} passes to the owner of {@code requested}. */
    public static boolean mayTakeName(
            Channel channel, SenderIdentity requested, @Nullable List<Long> forgedGenerations) {
        SenderIdentity current = channel.sender.identity();
        if (forgedGenerations != null && isContested(current, requested)) {
            return forgedGenerations.contains(current.getOrderedGeneration());
        }
        boolean isAbandoned = forgedGenerations == null || forgedGenerations.contains(current.generation());
        boolean isReleased = (channel.closed || (isAbandoned && mayDisplace(requested, current)))
                && current.owner().equals(Principal.OPERATOR_NAME)
                && current.precedesInstance(requested);
        return current.kind() == SenderIdentity.Kind.NAMED && (isReleased || hasHigherRank(requested, current));
    }

    /** An operator's test under the name of a device must not lock that device out, even if it is killed. */
    private static boolean mayDisplace(SenderIdentity newer, SenderIdentity older) {
        return hasHigherRank(newer, older)
                || (newer.owner().equals(DeviceToken.SHARED.name())
                        && older.owner().equals(Principal.OPERATOR_NAME));
    }

    public static boolean hasHigherRank(SenderIdentity first, SenderIdentity second) {
        return getRank(first.owner()) > getRank(second.owner());
    }

    /** An issued token outranks the shared one, so that a device can change to a token of its own. */
    private static int getRank(String owner) {
        return isOperator(owner) ? 2 : owner.equals(DeviceToken.SHARED.name()) ? 0 : 1;
    }

    public static @Nullable Failure checkAccess(String kind, String name, String owner, String caller) {
        return mayAccess(owner, caller) ? null : createRefusal(kind, name, owner, caller);
    }

    /** What the shared token owns is open to all, so that a device can change to a token of its own. */
    public static boolean mayAccess(String owner, String caller) {
        return isOperator(caller) || owner.isEmpty() || owner.equals(caller) || owner.equals(DeviceToken.SHARED.name());
    }

    public static boolean isOperator(String caller) {
        return caller.isEmpty() || caller.equals(Principal.OPERATOR_NAME);
    }

    public static Failure createRefusal(String kind, String name, String owner, String caller) {
        return new Failure(
                ErrorCode.UNAUTHORIZED, kind + " '" + name + "' belongs to '" + owner + "', not to '" + caller + "'");
    }
}
