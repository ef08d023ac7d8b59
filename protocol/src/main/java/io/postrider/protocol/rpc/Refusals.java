package io.postrider.protocol.rpc;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.history.HistoryQuery;
import io.postrider.protocol.history.OffsetRange;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.Webhook;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.protocol.topology.Membership;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Refusals that do not depend on the state of a shard. */
public final class Refusals {
    /** A caller that is still waiting repeats the creation. */
    public static final Failure PRECEDES_DELETION =
            new Failure(ErrorCode.UNAVAILABLE, "the name was deleted while this creation request was in progress");

    /** The caller repeats the move with a destination that keeps the mailbox's failure domain. */
    public static final Failure NEEDS_CROSS_SITE_SHARD = new Failure(
            ErrorCode.INVALID_ARGUMENT, "the mailbox has the failureDomain 'site', and the destination shard does not");

    private Refusals() {}

    /** Refuses to abandon the site of {@code node}, which responds. */
    public static Failure describeLiveSite(NodeInfo node) {
        return new Failure(
                ErrorCode.INVALID_ARGUMENT,
                "site '" + node.site() + "' is not lost: " + node.getName() + " on " + node.machine()
                        + " responds; drain the site, or recover its shards from the machines that remain");
    }

    /** Returns null if the {@code remaining} nodes can hold all replicas of a shard. */
    public static @Nullable Failure checkRemoval(List<NodeInfo> remaining, FailureDomain failureDomain) {
        int domainCount = failureDomain.selectIndependent(remaining).size();
        String unit = failureDomain.name().toLowerCase(Locale.ROOT);
        return domainCount == Membership.REPLICA_COUNT
                ? null
                : new Failure(
                        ErrorCode.INVALID_ARGUMENT,
                        "removing these nodes would leave " + domainCount + " of the " + Membership.REPLICA_COUNT + " "
                                + unit + "s that a shard needs; add a " + unit + " first");
    }

    /** Returns null if {@code role} includes the rights of {@code requiredRole}. */
    public static @Nullable Failure checkRole(Object request, Role role, Role requiredRole) {
        if (role.compareTo(requiredRole) >= 0) {
            return null;
        }
        return new Failure(
                ErrorCode.UNAUTHORIZED,
                request.getClass().getSimpleName() + " requires the "
                        + requiredRole.name().toLowerCase(Locale.ROOT) + " role, but the connection has the "
                        + role.name().toLowerCase(Locale.ROOT) + " role"
                        + (requiredRole == Role.OPERATOR ? "; connect with operator.json" : ""));
    }

    /** Returns null for a valid name of a mailbox, group, sender or other {@code kind}. */
    public static @Nullable Failure checkName(String kind, String name, Limits limits) {
        if (name.isEmpty()) {
            return new Failure(ErrorCode.INVALID_ARGUMENT, kind + " name is empty");
        }
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        Failure failure = checkSize(kind + " name", bytes.length, "maxNameBytes", limits.maxNameBytes());
        // UTF-8 encodes an unpaired surrogate as '?', which would make this the name of something else.
        if (failure == null && !new String(bytes, StandardCharsets.UTF_8).equals(name)) {
            return new Failure(
                    ErrorCode.INVALID_ARGUMENT, kind + " name '" + name + "' contains an unpaired surrogate");
        }
        return failure;
    }

    /** Returns null if {@code byteCount} is within {@code maxMessageBytes}. */
    public static @Nullable Failure checkMessageSize(String subject, long byteCount, Limits limits) {
        return checkSize(subject, byteCount, "maxMessageBytes", limits.maxMessageBytes());
    }

    /** Returns null if {@code minGain} is a fraction. */
    public static @Nullable Failure checkMinGain(double minGain) {
        return minGain >= 0 && minGain <= 1
                ? null
                : new Failure(ErrorCode.INVALID_ARGUMENT, "minGain is " + minGain + "; expected a number from 0 to 1");
    }

    /** Returns null if {@code webhook} is valid. */
    public static @Nullable Failure checkWebhook(Webhook webhook) {
        String problem = webhook.findProblem();
        return problem == null ? null : new Failure(ErrorCode.INVALID_ARGUMENT, problem);
    }

    /** Returns null if {@code retention} is null or valid. */
    public static @Nullable Failure checkRetention(@Nullable Retention retention) {
        return retention == null
                        || (Math.min(retention.maxAgeMs(), retention.maxBytes()) >= 0
                                && Math.max(retention.maxAgeMs(), retention.maxBytes()) > 0)
                ? null
                : new Failure(
                        ErrorCode.INVALID_ARGUMENT,
                        "retention has maxAgeMs " + retention.maxAgeMs() + " and maxBytes " + retention.maxBytes()
                                + "; expected at least one positive limit and no negative one");
    }

    /** Returns null if {@code query} is valid. */
    public static @Nullable Failure checkQuery(HistoryQuery query) {
        OffsetRange offsets = query.offsets();
        String problem = null;
        if (query.limit() < 1) {
            problem = "limit is " + query.limit() + "; expected at least 1";
        } else if (offsets.fromOffset() < 0 || offsets.beforeOffset() < offsets.fromOffset()) {
            problem = "fromOffset is " + offsets.fromOffset() + " and beforeOffset is " + offsets.beforeOffset()
                    + "; expected 0 <= fromOffset <= beforeOffset";
        } else if (query.fromMs() < 0 || query.toMs() < query.fromMs()) {
            problem = "fromMs is " + query.fromMs() + " and toMs is " + query.toMs() + "; expected 0 <= fromMs <= toMs";
        }
        return problem == null ? null : new Failure(ErrorCode.INVALID_ARGUMENT, problem);
    }

    private static @Nullable Failure checkSize(String subject, long byteCount, String limitName, long limit) {
        return byteCount <= limit
                ? null
                : new Failure(
                        ErrorCode.LIMIT_EXCEEDED,
                        subject + " has " + byteCount + " bytes; " + limitName + " is " + limit);
    }

    /** Returns the refusal to create the mailbox {@code name} while its predecessor is being deleted. */
    public static Failure describeDeletion(String name) {
        return new Failure(
                ErrorCode.MAILBOX_DELETING,
                "mailbox '" + name + "' is being deleted; create it after deleteMailbox has returned");
    }

    public static Failure createWrongShardFailure(Request request, int shardId) {
        return new Failure(
                ErrorCode.INVALID_ARGUMENT,
                "shard " + shardId + " does not serve " + request.getClass().getSimpleName());
    }
}
