package io.postrider.simulator.check;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.DeadLetter;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.LogLine;
import io.postrider.simulator.engine.Invocation;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.History;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * P3: the committed runs of a group form one chain that consumes no message twice, and exactly their effects happen,
 * each once.
 */
final class AtomicCommitChecker extends Checker {
    private final Map<GroupHistory, Long> lastMessageOffsets = new HashMap<>();
    private final Map<MailboxHistory, PendingEffects> pendingEffects = new LinkedHashMap<>();

    private final Set<GroupHistory> skippedMigrations = new HashSet<>();

    /** The committed effects of one mailbox that have not happened yet. */
    private record PendingEffects(Set<SentMessage> sends, ArrayDeque<String> logTexts) {}

    AtomicCommitChecker(SimulatedCluster cluster, History history) {
        super(Property.P3, cluster, history);
    }

    @Override
    public void onRunCommitted(GroupHistory group, Run run) {
        Run previous = group.getLastRun();
        require(
                run.getParent() == previous,
                () -> "the briefcase of " + group + " no longer descends from " + previous);
        require(!run.hasFailed(), () -> "the failed " + run + " was committed");
        Invocation invocation = run.getInvocation();
        require(
                invocation.mailbox().equals(group.mailbox.name)
                        && invocation.definition().name().equals(group.name),
                () -> run + " was committed for " + group);
        boolean isMigrationSkipped = skippedMigrations.remove(group);
        if (previous != null
                && !isMigrationSkipped
                && invocation.definition().code().hasHandler(Handler.REPLACE)
                && invocation.handler() != Handler.REPLACE) {
            require(
                    previous.getInvocation()
                            .definition()
                            .codeHash()
                            .equals(invocation.definition().codeHash()),
                    () -> run + " has new code that did not migrate the briefcase");
        }
        ReceivedMessage message = invocation.message();
        if (message != null) {
            Long lastOffset = lastMessageOffsets.put(group, message.offset());
            require(
                    lastOffset == null || lastOffset < message.offset(),
                    () -> run + " was committed after offset " + lastOffset);
        }
        for (Effect effect : run.getEffects()) {
            switch (effect) {
                case Effect.Send send -> getPending(group.mailbox).sends().add(history.identifyMessage(send.body()));
                case Effect.Log log -> getPending(group.mailbox).logTexts().add(log.text());
                default -> {}
            }
        }
    }

    @Override
    public void onMessageAccepted(SentMessage message, SentMessage.Acceptance acceptance) {
        if (message.origin != null) {
            require(
                    getPending(findSource(message)).sends().remove(message),
                    () -> message + " was already delivered or a dead letter");
        }
    }

    @Override
    public void onDeadLetter(MailboxHistory mailbox, DeadLetter letter) {
        if (letter.subject().equals("migrateBriefcase")) {
            skippedMigrations.add(mailbox.getGroup(letter.group()));
        } else if (letter.subject().startsWith("send ")) {
            SentMessage message = history.identifyMessage(letter);
            require(
                    getPending(findSource(message)).sends().remove(message),
                    () -> message + " became a dead letter after it was delivered or became one");
        }
    }

    @Override
    public void onSendReplayed(MailboxHistory source, SentMessage message) {
        require(
                message.isDeadLetter
                        && !message.isSaved()
                        && getPending(source).sends().add(message),
                () -> message + " was replayed although it is delivered or in the outbox");
    }

    @Override
    public void onMailboxDeleted(MailboxHistory mailbox) {
        require(
                mailbox.deletedByForce || mailbox.state.getDeadLetters().isEmpty(),
                () -> "a delete without force discarded dead letters of " + mailbox);
    }

    private MailboxHistory findSource(SentMessage message) {
        GroupHistory group = history.findCommittingGroup(Objects.requireNonNull(message.origin));
        require(group != null, () -> message + " comes from a run that is not committed");
        return Objects.requireNonNull(group).mailbox;
    }

    @Override
    public void onLogLine(MailboxHistory mailbox, LogLine line) {
        String expected = getPending(mailbox).logTexts().poll();
        String prefix = line.text().replaceFirst(" \\[truncated for lack of heap]$", "");
        boolean isTruncated = cluster.getSpec().hasSmallHeap() && prefix.length() >= 199 && !prefix.equals(line.text());
        require(
                isTruncated
                        ? expected != null && expected.startsWith(prefix)
                        : line.text().equals(expected),
                () -> mailbox + " logged '" + line.text() + "', expected " + expected);
    }

    private PendingEffects getPending(MailboxHistory mailbox) {
        return pendingEffects.computeIfAbsent(
                mailbox, _ -> new PendingEffects(new LinkedHashSet<>(), new ArrayDeque<>()));
    }

    @Override
    @Nullable
    String findUnfinishedWork() {
        for (MailboxHistory mailbox : history.mailboxes.values()) {
            PendingEffects pending = getPending(mailbox);
            if (!pending.logTexts().isEmpty()) {
                return mailbox + " has not logged " + pending.logTexts();
            }
            if (!mailbox.deletedByForce && !pending.sends().isEmpty()) {
                return pending.sends().iterator().next() + " is not delivered";
            }
            if (!mailbox.deletedByForce && mailbox.state.getOutboxBytes() > 0) {
                return "the outbox of " + mailbox + " is not empty";
            }
        }
        return null;
    }
}
