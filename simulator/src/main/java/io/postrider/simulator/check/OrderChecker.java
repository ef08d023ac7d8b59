package io.postrider.simulator.check;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.DeadLetter;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.History;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** P2: a mailbox accepts each sender's messages once, in order and without gaps, and committed runs saw what it accepted. */
final class OrderChecker extends Checker {
    private final Map<NamedChannel, SentMessage> lastNamedMessages = new HashMap<>();
    private final Map<OutboxRoute, ArrayDeque<SentMessage>> undeliveredSends = new HashMap<>();

    /** A provisional instance in between must not end the fencing of earlier allocated ones. */
    private final Map<NamedChannel, SenderHistory> lastAllocatedSenders = new HashMap<>();

    private final Set<Instance> replacedInstances = new HashSet<>();

    private record Instance(long mailboxId, SenderHistory sender) {}

    private record NamedChannel(long mailboxId, String senderName) {}

    private record OutboxRoute(long sourceMailboxId, String destination) {}

    OrderChecker(SimulatedCluster cluster, History history) {
        super(Property.P2, cluster, history);
    }

    @Override
    public void onMessageAccepted(SentMessage message, SentMessage.Acceptance acceptance) {
        require(
                message.acceptance == null,
                () -> message + " was accepted again at offset "
                        + acceptance.record().offset() + " of " + acceptance.mailbox());
        require(message.mailbox.equals(acceptance.mailbox().name), () -> message + " reached " + acceptance.mailbox());
        if (message.stream != null) {
            checkClientOrder(message, message.stream, acceptance);
        }
        GroupHistory source = message.origin == null ? null : history.findCommittingGroup(message.origin);
        if (source != null) {
            SentMessage expected = getQueue(source.mailbox, message.mailbox).poll();
            require(expected == message, () -> message + " was accepted, expected " + expected);
        }
    }

    private void checkClientOrder(SentMessage message, SendStream stream, SentMessage.Acceptance acceptance) {
        SentMessage expected = stream.messages.get(stream.acceptedCount);
        require(expected == message, () -> message + " was accepted before " + expected);
        SentMessage previous = stream.acceptedCount == 0 ? null : stream.messages.get(stream.acceptedCount - 1);
        String senderName = stream.sender.name;
        if (senderName != null) {
            require(
                    senderName.equals(acceptance.record().sender()),
                    () -> message + " has the sender " + acceptance.record().sender());
            NamedChannel channel = new NamedChannel(acceptance.mailbox().id, senderName);
            SentMessage lastOfName = lastNamedMessages.put(channel, message);
            SentMessage lastOfStream = previous;
            require(
                    previous == null || previous == lastOfName,
                    () -> message + " follows " + lastOfName + " and not " + lastOfStream);
            previous = lastOfName;
            SenderHistory holder = previous == null ? stream.sender : Objects.requireNonNull(previous.stream).sender;
            if (holder != stream.sender) {
                replacedInstances.add(new Instance(acceptance.mailbox().id, holder));
            }
            SenderHistory lastAllocated =
                    stream.sender.isProvisional() ? null : lastAllocatedSenders.put(channel, stream.sender);
            require(
                    (lastAllocated == null || !stream.sender.precedesSender(lastAllocated))
                            && !replacedInstances.contains(new Instance(acceptance.mailbox().id, stream.sender)),
                    () -> message + " was accepted after its sender was fenced by " + lastOfName);
        }
        long expectedSequence = previous == null
                ? 1
                : Objects.requireNonNull(previous.acceptance).record().sequence() + 1;
        require(
                acceptance.record().sequence() == expectedSequence,
                () -> message + " has the sequence " + acceptance.record().sequence() + ", expected "
                        + expectedSequence);
    }

    @Override
    void onRunExecuted(Run run) {
        ReceivedMessage seen = run.getInvocation().message();
        if (seen != null) {
            SentMessage message = history.identifyMessage(seen.body());
            require(message.mailbox.equals(run.getInvocation().mailbox()), () -> run + " saw " + message);
        }
    }

    /** A run on a predicted message precedes the acceptance, and must not commit unless that matches. */
    @Override
    public void onRunCommitted(GroupHistory group, Run run) {
        ReceivedMessage seen = run.getInvocation().message();
        if (seen != null) {
            SentMessage message = history.identifyMessage(seen.body());
            long offset = group.mailbox.toInboxOffset(seen.offset());
            boolean isReplay = offset < group.mailbox.events.size()
                    && group.mailbox.events.get((int) offset).replay() != null;
            require(
                    isReplay ? message.hasEnvelopeOf(seen) : message.isAcceptedAs(seen),
                    () -> run + " saw " + seen + ", which is not the record of " + message);
        }
        for (Effect effect : run.getEffects()) {
            if (effect instanceof Effect.Send send) {
                getQueue(group.mailbox, send.mailbox()).add(history.identifyMessage(send.body()));
            }
        }
    }

    @Override
    public void onDeadLetter(MailboxHistory mailbox, DeadLetter letter) {
        if (letter.subject().startsWith("send ")) {
            SentMessage message = history.identifyMessage(letter);
            getQueue(mailbox, message.mailbox).remove(message);
        }
    }

    @Override
    public void onSendReplayed(MailboxHistory source, SentMessage message) {
        getQueue(source, message.mailbox).add(message);
    }

    private ArrayDeque<SentMessage> getQueue(MailboxHistory source, String destination) {
        return undeliveredSends.computeIfAbsent(new OutboxRoute(source.id, destination), _ -> new ArrayDeque<>());
    }
}
