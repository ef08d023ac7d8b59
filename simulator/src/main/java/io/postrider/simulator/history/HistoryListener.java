package io.postrider.simulator.history;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.state.Command;
import io.postrider.protocol.model.DeadLetter;
import io.postrider.protocol.model.LogLine;
import io.postrider.protocol.rpc.Failure;
import io.postrider.simulator.engine.Run;

/**
 * Receives each fact as it becomes true. A state change is true once any replica is about to apply its log entry. A
 * checker throws a {@code Violation} at the first fact that contradicts its property.
 */
public interface HistoryListener {
    /** Runs before the command changes the history. */
    default void onCommandCommitted(int shardId, long term, Command command) {}

    /** {@code mailbox} still describes the state before {@code arrived} began to serve on {@code shardId}. */
    default void onMailboxArrived(MailboxHistory mailbox, Mailbox arrived, int shardId) {}

    default void onMailboxCreated(MailboxHistory mailbox) {}

    default void onMailboxDeleted(MailboxHistory mailbox) {}

    /** {@code message} still describes the state before this acceptance. */
    default void onMessageAccepted(SentMessage message, SentMessage.Acceptance acceptance) {}

    /** {@code message} is saved, but gets its offset later. */
    default void onMessageStaged(SentMessage message) {}

    /** The client learned the outcome of {@code message}. */
    default void onSendAnswered(SentMessage message) {}

    default void onStreamFailed(SendStream stream, Failure failure) {}

    default void onGroupAttached(GroupHistory group) {}

    default void onGroupRemoved(GroupHistory group) {}

    /** The stored briefcase now descends from {@code run}, which is not yet among the runs of {@code group}. */
    default void onRunCommitted(GroupHistory group, Run run) {}

    default void onDeadLetter(MailboxHistory mailbox, DeadLetter letter) {}

    /** The dead letter of {@code message} has returned to the outbox of {@code source}. */
    default void onSendReplayed(MailboxHistory source, SentMessage message) {}

    default void onMessageReplayed(GroupHistory group, SentMessage message) {}

    default void onLogLine(MailboxHistory mailbox, LogLine line) {}
}
