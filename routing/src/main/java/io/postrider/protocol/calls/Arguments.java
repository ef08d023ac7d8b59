package io.postrider.protocol.calls;

import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.Refusals;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks input before it joins a batch, where the cluster's refusal would also fail the other items. */
public final class Arguments {
    private Arguments() {}

    public static void checkMinimum(String parameter, long value, long minimum) {
        if (value < minimum) {
            throw new PostriderException(
                    ErrorCode.INVALID_ARGUMENT, parameter + " is " + value + "; the minimum is " + minimum);
        }
    }

    public static void checkName(String kind, String name, Limits limits) {
        throwIfFailed(Refusals.checkName(kind, name, limits));
    }

    public static void checkMailboxName(String name, Limits limits) {
        checkName("mailbox", name, limits);
        if (Selector.isGlob(name)) {
            throw new PostriderException(
                    ErrorCode.INVALID_ARGUMENT, "'" + name + "' is a glob, but one mailbox name is required");
        }
    }

    public static void checkMessageSize(String subject, long byteCount, Limits limits) {
        throwIfFailed(Refusals.checkMessageSize(subject, byteCount, limits));
    }

    static void checkOperation(Operation operation, Limits limits) {
        switch (operation) {
            case Operation.AttachGroups attach -> checkCode(attach.groups(), null, limits);
            case Operation.ReplaceGroup replace -> checkCode(List.of(replace.group()), null, limits);
            case Operation.SetController controller -> checkCode(List.of(), controller.source(), limits);
            case Operation.SetRetention set -> throwIfFailed(Refusals.checkRetention(set.retention()));
            case Operation.OpenSubscription open
            when open.webhook() != null -> {
                checkName("sink", open.name(), limits);
                throwIfFailed(Refusals.checkWebhook(open.webhook()));
            }
            case Operation.DetachGroup detach -> checkName("group", detach.group(), limits);
            case Operation.ResumeGroup resume -> checkName("group", resume.group(), limits);
            case Operation.GetBriefcase read -> checkName("group", read.group(), limits);
            default -> {}
        }
    }

    static void checkCode(List<GroupSpec> groups, @Nullable String controller, Limits limits) {
        checkMessageSize("controller source", controller == null ? 0 : controller.length(), limits);
        for (GroupSpec group : groups) {
            checkName("group", group.name(), limits);
            byte[] params = group.params();
            long byteCount = (long) group.code().content().length + (params == null ? 0 : params.length);
            checkMessageSize("code and params of group '" + group.name() + "'", byteCount, limits);
        }
    }

    public static void throwIfFailed(@Nullable Failure failure) {
        if (failure != null) {
            throw new PostriderException(failure, false);
        }
    }
}
