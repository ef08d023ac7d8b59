package io.postrider.core.policy;

import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Refusals;
import io.postrider.protocol.value.Values;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks names and handler groups before they reach a log. Each method returns null for valid input. */
public record RequestValidator(NodeLimits nodeLimits, boolean allowJavaHandlers) {
    public RequestValidator(Limits limits, boolean allowJavaHandlers) {
        this(new NodeLimits(limits), allowJavaHandlers);
    }

    public Limits getLimits() {
        return nodeLimits.getLimits();
    }

    public @Nullable Failure validateName(String kind, String name) {
        return Refusals.checkName(kind, name, getLimits());
    }

    public @Nullable Failure validateMailboxName(String name) {
        Failure failure = validateName("mailbox", name);
        if (failure == null && name.contains("*")) {
            return new Failure(
                    ErrorCode.INVALID_ARGUMENT, "mailbox name '" + name + "' contains the glob character '*'");
        }
        return failure;
    }

    public @Nullable Failure validateController(@Nullable String source) {
        return source == null ? null : validateMessageSize("controller source", source.length());
    }

    public @Nullable Failure validateGroups(List<GroupSpec> groups) {
        Set<String> names = new HashSet<>();
        for (GroupSpec group : groups) {
            Failure failure = names.add(group.name())
                    ? validateGroup(group)
                    : new Failure(ErrorCode.INVALID_ARGUMENT, "group '" + group.name() + "' is listed twice");
            if (failure != null) {
                return failure;
            }
        }
        return null;
    }

    public @Nullable Failure validateParams(byte[] params) {
        try {
            Values.validate(Slice.of(params), getLimits().maxNestingDepth());
        } catch (MalformedDataException exception) {
            return new Failure(ErrorCode.INVALID_ARGUMENT, "params are invalid: " + exception.getMessage());
        }
        return validateMessageSize("params", params.length);
    }

    public @Nullable Failure validateMessageSize(String subject, long byteCount) {
        return Refusals.checkMessageSize(subject, byteCount, getLimits());
    }

    private @Nullable Failure validateGroup(GroupSpec group) {
        if (group.code().language() != GroupCode.Language.JAVASCRIPT && !allowJavaHandlers) {
            return new Failure(
                    ErrorCode.UNAUTHORIZED,
                    "group '" + group.name()
                            + "' is Java code, and the cluster was created without --allow-java-handlers");
        }
        if (group.maxLagMs() < 0) {
            return new Failure(ErrorCode.INVALID_ARGUMENT, "maxLagMs " + group.maxLagMs() + " is negative");
        }
        if (group.timeoutMs() < 0) {
            return new Failure(ErrorCode.INVALID_ARGUMENT, "timeoutMs " + group.timeoutMs() + " is negative");
        }
        byte[] params = group.params();
        Failure failure = validateName("group", group.name());
        return failure != null
                ? failure
                : validateMessageSize(
                        "code and params of group '" + group.name() + "'",
                        (long) group.code().content().length + (params == null ? 0 : params.length));
    }
}
