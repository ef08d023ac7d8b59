package io.postrider.simulator.check;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.DeadLetter;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.History;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** P5: every send gets an answer, the answer is true, and only a documented cause makes it a final refusal. */
final class SendOutcomeChecker extends Checker {
    /** For a handler's send, the mailbox that certainly had the destination's name when the send was committed. */
    private final Map<SentMessage, MailboxHistory> expectedDestinations = new HashMap<>();

    SendOutcomeChecker(SimulatedCluster cluster, History history) {
        super(Property.P5, cluster, history);
    }

    @Override
    public void onSendAnswered(SentMessage message) {
        require(
                message.outcome != SentMessage.Outcome.ACKNOWLEDGED || message.isSaved(),
                () -> message + " was acknowledged, but no mailbox accepted it");
        require(
                message.outcome != SentMessage.Outcome.REFUSED || !message.isSaved(),
                () -> message + " was accepted and reported as not applied");
    }

    @Override
    public void onMessageAccepted(SentMessage message, SentMessage.Acceptance acceptance) {
        require(
                message.outcome != SentMessage.Outcome.REFUSED,
                () -> message + " was accepted after it was reported as not applied");
    }

    @Override
    public void onStreamFailed(SendStream stream, Failure failure) {
        boolean mayBeDeleted = stream.expectedMailbox == null || stream.expectedMailbox.isDeletionStarted();
        boolean isJustified = switch (failure.code()) {
            case MAILBOX_NOT_FOUND -> mayBeDeleted;
            case SENDER_EXPIRED ->
                mayBeDeleted || cluster.getSpec().canExpireChannelWithin(history.getNowMs() - stream.openedAtMs);
            case SENDER_FENCED -> mayBeFenced(stream.sender);
            case VETOED -> cluster.getHandlers().hasVetoed();
            // TemplateActions checks the cause of a template's refusal.
            case INVALID_ARGUMENT, LIMIT_EXCEEDED -> mayBeDeleted && history.templateNames.contains(stream.mailbox);
            default -> false;
        };
        require(isJustified, () -> stream + " to " + stream.mailbox + " failed without a cause: " + failure);
        cluster.getCoverage().count("send failure " + failure.code());
    }

    private boolean mayBeFenced(SenderHistory sender) {
        return sender.name != null
                && history.senders.stream()
                        .anyMatch(other -> other != sender
                                && Objects.equals(sender.name, other.name)
                                && !other.precedesSender(sender));
    }

    @Override
    public void onRunCommitted(GroupHistory group, Run run) {
        for (Effect effect : run.getEffects()) {
            if (effect instanceof Effect.Send send) {
                MailboxHistory destination = history.findConfirmedMailbox(send.mailbox());
                if (destination != null) {
                    expectedDestinations.put(history.identifyMessage(send.body()), destination);
                }
            }
        }
    }

    @Override
    public void onDeadLetter(MailboxHistory mailbox, DeadLetter letter) {
        if (letter.subject().startsWith("send ") && !letter.error().message().startsWith(ErrorCode.VETOED.name())) {
            SentMessage message = history.identifyMessage(letter);
            MailboxHistory destination = expectedDestinations.get(message);
            // A route that is bound to an earlier mailbox of that name cannot know whether that one got the message.
            require(
                    destination == null
                            || history.mailboxes.values().stream()
                                    .anyMatch(other -> other.name.equals(message.mailbox) && other.isDeletionStarted()),
                    () -> message + " became a dead letter although " + destination + " exists: "
                            + letter.error().message());
        }
    }

    @Override
    @Nullable
    String findUnfinishedWork() {
        for (SenderHistory sender : history.senders) {
            for (SendStream stream : sender.streams) {
                if (stream.getUnansweredCount() > 0 && sender.client.process().isAlive()) {
                    return stream.messages.get(stream.messages.size() - stream.getUnansweredCount()) + " has no answer";
                }
            }
        }
        return null;
    }
}
