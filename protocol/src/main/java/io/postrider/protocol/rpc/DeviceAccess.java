package io.postrider.protocol.rpc;

import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Glob;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.runtime.Role;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Applies the name and the mailbox patterns of a device's token to its operations. */
public final class DeviceAccess {
    private DeviceAccess() {}

    /** Returns the name for which {@code principal} acts. Only an operator or a node may act for another {@code owner}. */
    public static String resolveOwner(String owner, Principal principal) {
        return owner.isEmpty() || principal.role() == Role.DEVICE ? principal.getName() : owner;
    }

    /** Returns {@code operation} with its owner resolved. */
    public static Operation bindOwner(Operation operation, Principal principal) {
        UnaryOperator<String> resolve = owner -> resolveOwner(owner, principal);
        return switch (operation) {
            case Operation.OpenChannel open ->
                new Operation.OpenChannel(
                        open.sender().withOwner(resolve.apply(open.sender().owner())),
                        open.client(),
                        open.replaced(),
                        open.forgedGenerations());
            case Operation.GetChannel(SenderIdentity sender, boolean returnsDigest) ->
                new Operation.GetChannel(sender.withOwner(resolve.apply(sender.owner())), returnsDigest);
            case Operation.CloseChannel close ->
                new Operation.CloseChannel(
                        close.channelId(), resolve.apply(close.owner()), close.block(), close.stampMs());
            case Operation.PromiseTime(int channelId, String owner, long untilMs, Operation.PromiseTime.Kind kind) ->
                new Operation.PromiseTime(channelId, resolve.apply(owner), untilMs, kind);
            case Operation.HandOver handOver ->
                new Operation.HandOver(
                        handOver.channelId(),
                        resolve.apply(handOver.owner()),
                        handOver.successor(),
                        handOver.stampMs(),
                        handOver.block());
            case Operation.OpenSubscription open ->
                new Operation.OpenSubscription(
                        open.name(),
                        open.temporary(),
                        resolve.apply(open.owner()),
                        open.reader(),
                        open.startsAtOldest(),
                        open.webhook(),
                        open.isExclusive(),
                        open.holderId());
            case Operation.Acknowledge(String name, long offset, String owner, long leaseId) ->
                new Operation.Acknowledge(name, offset, resolve.apply(owner), leaseId);
            case Operation.DeleteSubscription(
                    String name,
                    String owner,
                    boolean requiresSink,
                    boolean isExclusive,
                    long holderId) ->
                new Operation.DeleteSubscription(name, resolve.apply(owner), requiresSink, isExclusive, holderId);
            default -> operation;
        };
    }

    /** Returns null if the patterns of {@code principal} permit {@code operation} on {@code mailbox}. */
    public static @Nullable Failure checkOperation(Principal principal, Operation operation, String mailbox) {
        return switch (operation) {
            case Operation.Locate _ -> null;
            case Operation.OpenChannel _,
                    Operation.GetChannel _,
                    Operation.CloseChannel _,
                    Operation.PromiseTime _,
                    Operation.HandOver _,
                    Operation.AwaitOutputs _ -> checkSend(principal, mailbox);
            default -> checkSubscribe(principal, mailbox);
        };
    }

    /** Returns null if the patterns of {@code principal} permit sending to {@code mailbox}. */
    public static @Nullable Failure checkSend(Principal principal, String mailbox) {
        return checkPatterns(principal.token(), DeviceToken::send, "send", mailbox);
    }

    /** Returns null if the patterns of {@code principal} permit reading {@code mailbox}. */
    public static @Nullable Failure checkSubscribe(Principal principal, String mailbox) {
        return checkPatterns(principal.token(), DeviceToken::subscribe, "subscribe", mailbox);
    }

    private static @Nullable Failure checkPatterns(
            @Nullable DeviceToken token, Function<DeviceToken, List<String>> patterns, String action, String mailbox) {
        if (token == null
                || patterns.apply(token).stream().anyMatch(pattern -> new Glob(pattern).matchesName(mailbox))) {
            return null;
        }
        return new Failure(
                ErrorCode.UNAUTHORIZED,
                "token '" + token.name() + "' may not " + action + " to '" + mailbox + "'; its patterns are "
                        + patterns.apply(token));
    }
}
