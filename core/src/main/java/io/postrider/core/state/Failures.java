package io.postrider.core.state;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.HandlerError;
import io.postrider.protocol.rpc.Failure;
import java.util.Objects;

/** The failures that both applied operations and reads report. */
public final class Failures {
    private Failures() {}

    public static Failure describeSuspension(Group group) {
        HandlerError error = Objects.requireNonNull(group.error);
        return new Failure(
                ErrorCode.GROUP_SUSPENDED,
                "group '" + group.getName() + "' of '" + group.mailbox.name + "' is suspended at offset "
                        + error.offset() + ": " + error.message());
    }

    /** A deletion cannot be cancelled once it has begun, because other groups may have run {@code onDetach}. */
    public static Failure describeBlockedDeletion(Group group) {
        return new Failure(
                ErrorCode.GROUP_SUSPENDED,
                describeSuspension(group).message()
                        + "; the deletion has begun, and completes when the group continues",
                true);
    }

    public static Failure describeMissingGroup(Mailbox mailbox, String group) {
        return new Failure(
                ErrorCode.GROUP_NOT_FOUND, "group '" + group + "' is not attached to '" + mailbox.name + "'");
    }

    public static Failure describeMissingSubscription(Mailbox mailbox, String subscription) {
        return new Failure(
                ErrorCode.SUBSCRIPTION_NOT_FOUND,
                "mailbox '" + mailbox.name + "' has no subscription '" + subscription + "'");
    }
}
