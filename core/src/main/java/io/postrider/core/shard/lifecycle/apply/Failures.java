package io.postrider.core.shard.lifecycle.apply;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.protocol.model.DeadLetter;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.HandlerError;
import io.postrider.protocol.rpc.Failure;
import java.util.Objects;

/** The failures that both applied operations and reads report. */
public final class Failures {
    private Failures() {}

    public static Failure describeRepeat(String target) {
        return new Failure(
                ErrorCode.CANCELLED,
                "the handler ran again after a forced recovery; '" + target + "' may have applied this effect before",
                true);
    }

    /** Returns the error of the run at the cursor of {@code group}. */
    public static HandlerError createError(Group group, String message, String stack) {
        return new HandlerError(group.mailbox.readerOffsets.toReaderOffset(group.cursor), message, stack);
    }

    public static Failure describeSuspension(Group group) {
        HandlerError error = Objects.requireNonNull(group.error);
        return new Failure(
                ErrorCode.GROUP_SUSPENDED,
                "group '" + group.getName() + "' of '" + group.mailbox.name + "' is suspended at offset "
                        + error.offset() + ": " + error.message());
    }

    /** {@code mailbox} must have a dead letter. {@code detail} says why that fails the call. */
    public static Failure describeDeadLetters(Mailbox mailbox, String detail) {
        DeadLetter first = mailbox.getDeadLetters().getFirst();
        return new Failure(
                ErrorCode.DEAD_LETTERS,
                "mailbox '" + mailbox.name + "' has dead letters " + detail + "; the first of "
                        + mailbox.getDeadLetters().size() + " is '" + first.subject() + "' of group '" + first.group()
                        + "': " + first.error().message());
    }

    /** Returns the event at which {@code group} is suspended, in the form of a dead letter with the group's id. */
    public static DeadLetter describeFailedEvent(Group group) {
        Handler handler = GroupLifecycle.getDueHandler(group);
        return new DeadLetter(
                group.id,
                group.getName(),
                handler.getFunctionName(),
                handler == Handler.MESSAGE ? GroupLifecycle.readDueMessage(group) : null,
                Objects.requireNonNull(group.error),
                false);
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
