package io.postrider.simulator.check;

import io.postrider.core.handler.Effect;
import io.postrider.core.mailbox.Group;
import io.postrider.core.shard.replay.state.Replay;
import io.postrider.core.shard.subscription.state.Subscription;
import io.postrider.core.state.Command;
import io.postrider.protocol.model.DeadLetter;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.rpc.Operation;
import io.postrider.simulator.engine.Invocation;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedNode;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.History;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The second half of P1: each group handles, or visibly skips, every event between its attach and its detach, in order.
 * A replacement must define the same handlers as the code that it replaces.
 */
final class HandlingChecker extends Checker {
    private static final int MAX_ATTEMPTS = 3;

    private final Map<GroupHistory, Integer> nextOffsets = new LinkedHashMap<>();
    private final Map<Attempt, Integer> failureCounts = new HashMap<>();

    /** For each mailbox without a group, the end of the messages that an earlier group was given or a reader has acknowledged. */
    private final Map<MailboxHistory, Long> retainedOffsets = new HashMap<>();

    /** For each mailbox without a group, the messages that no group was given. */
    private final Map<MailboxHistory, Long> ungroupedCounts = new HashMap<>();

    /** Those of them that an attach would report as missed, before the current command. */
    private final Map<MailboxHistory, Long> missedCounts = new HashMap<>();

    /** The mailboxes that had a group before the current operation. */
    private final Set<MailboxHistory> consumedMailboxes = new HashSet<>();

    /** The failed runs without a message that no dead letter has accounted for. */
    private final Map<EventAttempt, Integer> eventFailureCounts = new HashMap<>();

    /** The completed runs that set a timer, and that no refusal has accounted for. */
    private final Map<Attempt, Integer> timerRunCounts = new HashMap<>();

    /** The dead letters of messages that have not been replayed. */
    private final Map<Attempt, Integer> letterCounts = new HashMap<>();

    private record Attempt(int messageId, String group) {}

    private record EventAttempt(String mailbox, String group, Handler handler) {}

    HandlingChecker(SimulatedCluster cluster, History history) {
        super(Property.P1, cluster, history);
    }

    @Override
    void onRunExecuted(Run run) {
        ReceivedMessage message = run.getInvocation().message();
        if (message != null
                && (run.hasFailed() || run.getEffects().stream().anyMatch(Effect.SetTimer.class::isInstance))) {
            Attempt attempt = new Attempt(
                    history.identifyMessage(message.body()).id,
                    run.getInvocation().definition().name());
            (run.hasFailed() ? failureCounts : timerRunCounts).merge(attempt, 1, Integer::sum);
        } else if (run.hasFailed()) {
            Invocation invocation = run.getInvocation();
            eventFailureCounts.merge(
                    new EventAttempt(
                            invocation.mailbox(), invocation.definition().name(), invocation.handler()),
                    1,
                    Integer::sum);
        }
    }

    @Override
    public void onMessageAccepted(SentMessage message, SentMessage.Acceptance acceptance) {
        if (!hasActiveGroup(acceptance.mailbox())) {
            ungroupedCounts.merge(acceptance.mailbox(), 1L, Long::sum);
            retainedOffsets.putIfAbsent(
                    acceptance.mailbox(), acceptance.record().offset());
        }
    }

    private static boolean hasActiveGroup(MailboxHistory mailbox) {
        for (Group group : mailbox.state.groups) {
            if (!group.isDetaching() && !group.isShadow()) {
                return true;
            }
        }
        return false;
    }

    @Override
    public void onCommandCommitted(int shardId, long term, Command command) {
        retainedOffsets.keySet().removeIf(HandlingChecker::hasActiveGroup);
        ungroupedCounts.keySet().removeIf(HandlingChecker::hasActiveGroup);
        missedCounts.clear();
        ungroupedCounts.keySet().forEach(mailbox -> missedCounts.put(mailbox, mailbox.state.released.discardedCount()));
        retainedOffsets.replaceAll((mailbox, offset) -> mailbox.state.subscriptions.stream()
                .filter(subscription -> !subscription.temporary()
                        && subscription.cursor() > mailbox.subscriptionStarts.getOrDefault(subscription.name(), 0L))
                .mapToLong(Subscription::cursor)
                .reduce(offset, Math::max));
        consumedMailboxes.clear();
        if (command instanceof Command.ApplyOperation apply) {
            if (apply.group().operation() instanceof Operation.DeleteSubscription delete) {
                apply.group()
                        .items()
                        .forEach(item ->
                                releaseBacklog(history.mailboxes.get(item.mailboxId()), shardId, delete.name()));
            }
            history.mailboxes.values().stream()
                    .filter(HandlingChecker::hasActiveGroup)
                    .forEach(consumedMailboxes::add);
        } else if (command instanceof Command.FailRun failure
                && failure.message().startsWith("the group cannot have")
                && cluster.getCoverage().getCount(SimulatedNode.HEAP_USAGE_CHANGE) > 0) {
            countTimerRefusal(failure.run());
        }
    }

    /** Deleting the only subscription releases the retained messages if none is older than it. */
    private void releaseBacklog(@Nullable MailboxHistory mailbox, int shardId, String name) {
        Long offset = retainedOffsets.get(mailbox);
        if (mailbox == null
                || offset == null
                || mailbox.shardId != shardId
                || mailbox.phase != MailboxHistory.Phase.SERVED) {
            return;
        }
        List<Subscription> durable = mailbox.state.subscriptions.stream()
                .filter(subscription -> !subscription.temporary())
                .toList();
        if (durable.size() == 1
                && durable.getFirst().name().equals(name)
                && LongStream.range(offset, durable.getFirst().openedAtOffset())
                        .allMatch(older -> mailbox.events.get((int) older).message() == null)) {
            retainedOffsets.remove(mailbox);
        }
    }

    /** The leader fails such a run after the engine has completed it. That may suspend a group, but never skips a message by itself. */
    private void countTimerRefusal(Command.RunId run) {
        MailboxHistory mailbox = Objects.requireNonNull(history.mailboxes.get(run.mailboxId()));
        Group group = mailbox.state.findGroup(run.groupId());
        if (group != null
                && mailbox.state.epoch == run.epoch()
                && group.version == run.version()
                && group.definition.onError() == GroupSpec.ErrorPolicy.SUSPEND
                && group.cursor < Math.min(group.getStopOffset(), mailbox.events.size())) {
            SentMessage message = getHandledMessage(mailbox.events.get((int) group.cursor));
            if (message == null) {
                return;
            }
            Attempt attempt = new Attempt(message.id, group.getName());
            if (timerRunCounts.getOrDefault(attempt, 0) > 0) {
                timerRunCounts.merge(attempt, -1, Integer::sum);
                failureCounts.merge(attempt, 1, Integer::sum);
            }
        }
    }

    @Override
    public void onGroupAttached(GroupHistory group) {
        MailboxHistory mailbox = group.mailbox;
        if (group.state.replay != null) {
            // ReplayChecker judges its start.
            nextOffsets.put(group, (int) group.startOffset);
            return;
        }
        long expectedOffset = retainedOffsets.getOrDefault(mailbox, (long) mailbox.events.size());
        require(
                consumedMailboxes.contains(mailbox)
                        ? group.startOffset == expectedOffset
                        : group.startOffset <= expectedOffset,
                () -> group + " starts at offset " + group.startOffset + ", expected " + expectedOffset);
        long expectedCount = ungroupedCounts.getOrDefault(mailbox, 0L) - missedCounts.getOrDefault(mailbox, 0L);
        long retainedCount = mailbox.events.stream()
                .skip(group.startOffset)
                .filter(event -> event.message() != null)
                .count();
        require(
                retainedCount == expectedCount,
                () -> group + " gets " + retainedCount + " retained messages, expected " + expectedCount);
        nextOffsets.put(group, (int) group.startOffset);
    }

    @Override
    public void onRunCommitted(GroupHistory group, Run run) {
        Invocation invocation = run.getInvocation();
        switch (invocation.handler()) {
            case MESSAGE -> {
                ReceivedMessage message = Objects.requireNonNull(invocation.message());
                require(
                        group.isCurrentAt(group.mailbox.toInboxOffset(message.offset()), invocation.definition()),
                        () -> run + " used code or params that were replaced before its message");
                consumeEvent(group, Handler.MESSAGE, history.identifyMessage(message.body()));
            }
            case ARRIVAL, FAILOVER -> consumeEvent(group, invocation.handler(), null);
            default -> {}
        }
    }

    @Override
    public void onDeadLetter(MailboxHistory mailbox, DeadLetter letter) {
        switch (letter.subject()) {
            case "onMessage" -> {
                SentMessage message = history.identifyMessage(letter);
                int failureCount = failureCounts.getOrDefault(new Attempt(message.id, letter.group()), 0);
                require(
                        failureCount >= MAX_ATTEMPTS,
                        () -> "group " + letter.group() + " skipped " + message + " after " + failureCount
                                + " failures");
                letterCounts.merge(new Attempt(message.id, letter.group()), 1, Integer::sum);
                consumeEvent(mailbox.getGroup(letter.group()), Handler.MESSAGE, message);
            }
            case "onArrival", "onFailover" -> {
                Handler handler = letter.subject().equals("onArrival") ? Handler.ARRIVAL : Handler.FAILOVER;
                requireFailedRuns(mailbox, letter, handler);
                consumeEvent(mailbox.getGroup(letter.group()), handler, null);
            }
            case "migrateBriefcase" -> requireFailedRuns(mailbox, letter, Handler.REPLACE);
            default -> {}
        }
    }

    @Override
    public void onMessageReplayed(GroupHistory group, SentMessage message) {
        require(
                letterCounts.merge(new Attempt(message.id, group.name), -1, Integer::sum) >= 0,
                () -> message + " was replayed for " + group + " without a dead letter");
    }

    private void requireFailedRuns(MailboxHistory mailbox, DeadLetter letter, Handler handler) {
        int remainingCount = eventFailureCounts.merge(
                new EventAttempt(mailbox.name, letter.group(), handler), -MAX_ATTEMPTS, Integer::sum);
        require(
                remainingCount >= 0,
                () -> "group " + letter.group() + " of " + mailbox + " skipped " + letter.subject() + " after "
                        + (remainingCount + MAX_ATTEMPTS) + " failures");
    }

    private void consumeEvent(GroupHistory group, Handler kind, @Nullable SentMessage message) {

        int offset = findDueOffset(group);
        require(
                offset >= 0
                        && group.mailbox.events.get(offset).kind() == kind
                        && getHandledMessage(group.mailbox.events.get(offset)) == message,
                () -> group + " consumed " + (message == null ? kind : message) + ", expected "
                        + (offset < 0 ? "nothing" : describeEvent(group, offset)));
        nextOffsets.put(group, offset + 1);
    }

    private static @Nullable SentMessage getHandledMessage(MailboxHistory.AcceptedEvent event) {
        return event.replay() == null ? event.message() : event.replay().message();
    }

    /** Returns the offset of the next event that the group must consume, or -1. Expirations have their own checker. */
    private int findDueOffset(GroupHistory group) {
        List<MailboxHistory.AcceptedEvent> events = group.mailbox.events;
        long endOffset = Math.min(events.size(), group.state.getDetachOffset());
        for (int offset = Objects.requireNonNull(nextOffsets.get(group)); offset < endOffset; offset++) {
            Handler kind = events.get(offset).kind();

            if (kind != Handler.TIMER
                    && isInScope(group, kind, offset)
                    && isRecipient(group, offset)
                    && group.state.definition.code().hasHandler(kind)) {
                return offset;
            }
        }
        return -1;
    }

    private static boolean isInScope(GroupHistory group, Handler kind, long offset) {
        Replay replay = group.state.replay;
        if (replay == null) {
            return kind == Handler.MESSAGE || offset >= group.attachOffset;
        }
        long readerOffset = group.mailbox.state.toReaderOffset(offset);
        return offset >= replay.firstOffset
                && replay.skippedGaps.stream().noneMatch(gap -> gap.offsets().contains(readerOffset));
    }

    private static String describeEvent(GroupHistory group, int offset) {
        return group.mailbox.events.get(offset) + " at offset " + offset;
    }

    @Override
    public void onMailboxDeleted(MailboxHistory mailbox) {
        long unreadOffset = mailbox.state.subscriptions.stream()
                .filter(subscription -> !subscription.temporary())
                .mapToLong(subscription -> subscription.cursor())
                .min()
                .orElse(retainedOffsets.getOrDefault(mailbox, Long.MAX_VALUE));
        require(
                mailbox.deletedByForce
                        || mailbox.events.stream().skip(unreadOffset).allMatch(event -> event.message() == null),
                () -> "a delete without force discarded the messages of " + mailbox + " from offset " + unreadOffset);
    }

    @Override
    public void onGroupRemoved(GroupHistory group) {
        int offset = findDueOffset(group);
        require(
                group.removedByForce || group.isSuperseded || offset < 0,
                () -> group + " was detached before " + describeEvent(group, offset));
        if (group.isSuperseded && !group.state.isSuccessor()) {
            transferLetters(group);
        }
        nextOffsets.remove(group);
    }

    private void transferLetters(GroupHistory predecessor) {
        MailboxHistory mailbox = predecessor.mailbox;
        int successorId = Objects.requireNonNull(mailbox.state.findGroup(predecessor.name)).id;
        for (int offset = Objects.requireNonNull(nextOffsets.get(predecessor));
                offset < mailbox.events.size();
                offset++) {
            if (mailbox.events.get(offset).replay() != null && isRecipient(predecessor, offset)) {
                Objects.requireNonNull(mailbox.groups.get(successorId))
                        .inheritedLetterOffsets
                        .add(offset);
            }
        }
    }

    private static boolean isRecipient(GroupHistory group, int offset) {
        MailboxHistory.Replay replay = group.mailbox.events.get(offset).replay();
        return replay == null || replay.groupId() == group.state.id || group.inheritedLetterOffsets.contains(offset);
    }

    @Override
    @Nullable
    String findUnfinishedWork() {
        for (GroupHistory group : nextOffsets.keySet()) {
            int offset = findDueOffset(group);
            if (offset >= 0 && !group.mailbox.deletedByForce) {
                return group + " has not handled " + describeEvent(group, offset);
            }
        }
        return null;
    }
}
