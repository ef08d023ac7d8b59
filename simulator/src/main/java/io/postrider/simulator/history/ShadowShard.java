package io.postrider.simulator.history;

import io.postrider.core.handler.Effect;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.apply.CommandApplier;
import io.postrider.core.shard.inbox.state.Event;
import io.postrider.core.shard.inbox.state.MessageStore;
import io.postrider.core.shard.outbox.state.Route;
import io.postrider.core.shard.timer.state.StagedEvent;
import io.postrider.core.state.Command;
import io.postrider.core.state.LogEntry;
import io.postrider.core.state.ShardListener;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.DeadLetter;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.LogLine;
import io.postrider.protocol.rpc.Operation;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.SimulatedPages;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An additional replica of a data shard that never fails and never restores a snapshot. It applies each entry when the
 * first real replica does, and turns the changes of its state into the facts of the {@link History}.
 */
public final class ShadowShard implements ShardListener {
    private static final int PAGE_BYTES = 4096;

    private final History history;
    private final ShardState state;
    private final CommandApplier applier;
    private long appliedIndex;
    private long appliedTerm;
    private @Nullable Operation currentOperation;
    private Command.@Nullable Commit currentCommit;

    ShadowShard(History history, int shardId) {
        this.history = history;
        state = createEmptyState(shardId);
        state.listener = this;
        applier = new CommandApplier(state);
    }

    public static ShardState createEmptyState(int shardId) {
        return CommandApplier.createState(shardId, new MessageStore(new SimulatedPages(PAGE_BYTES)));
    }

    public ShardState getState() {
        return state;
    }

    public long getAppliedIndex() {
        return appliedIndex;
    }

    public long getAppliedTerm() {
        return appliedTerm;
    }

    void applyEntry(long index, long term, Slice bytes) {
        if (index <= appliedIndex) {
            return;
        }
        appliedIndex = index;
        appliedTerm = term;
        LogEntry entry = LogEntry.CODEC.decode(Slice.of(bytes.copyBytes()));
        // An entry without commands advances the clock too.
        state.clockMs = entry.clockMs();
        for (Command command : entry.commands()) {
            history.scheduler.trace(
                    () -> "shard " + state.shardId + " commits " + index + " in term " + term + ": " + command);
            history.publish(listener -> listener.onCommandCommitted(state.shardId, term, command));
            currentOperation = command instanceof Command.ApplyOperation apply
                    ? apply.group().operation()
                    : null;
            currentCommit = command instanceof Command.Commit commit ? commit : null;
            if (command instanceof Command.RunCommand run
                    && state.findMailbox(run.run().mailboxId()) != null) {
                Objects.requireNonNull(history.mailboxes.get(run.run().mailboxId())).currentGroupId =
                        run.run().groupId();
            }
            applier.applyEntry(
                    new LogEntry(
                            entry.term(),
                            entry.timeMs(),
                            List.of(command),
                            false,
                            entry.clockMs(),
                            entry.formatVersion()),
                    term,
                    List.of());
        }
    }

    @Override
    public void onMailboxAdded(Mailbox added) {
        MailboxHistory known = history.mailboxes.get(added.id);
        if (known == null) {
            MailboxHistory created = new MailboxHistory(added, state.shardId);
            history.publish(listener -> listener.onMailboxCreated(created));
            history.mailboxes.put(added.id, created);
        } else {
            history.publish(listener -> listener.onMailboxArrived(known, added, state.shardId));
            known.state = added;
            known.shardId = state.shardId;
            known.phase = MailboxHistory.Phase.SERVED;
        }
        getHistory(added).locations.add(state.getLocation(added));
        onMailboxChanged(added);
    }

    @Override
    public void onMessagesAccepted(Mailbox mailbox, int messageCount) {
        recordEvents(mailbox);
    }

    @Override
    public void onMessageStaged(Mailbox mailbox, StagedEvent staged) {
        SentMessage message = history.identifyMessage(staged.body());
        message.stagingMailbox = getHistory(mailbox);
        history.publish(listener -> listener.onMessageStaged(message));
        history.scheduler.trace(() -> "staged " + message);
    }

    @Override
    public void onSendDelivered(Mailbox source, Route route, Mailbox destination, int byteCount) {
        for (Group group : source.groups) {
            recordRuns(group);
        }
    }

    @Override
    public void onSendQueued(Mailbox source, Route route) {
        if (currentOperation instanceof Operation.ReplayDeadLetters) {
            SentMessage message = history.identifyMessage(
                    ((Effect.Send) route.entries.getLast().effect()).body());
            history.publish(listener -> listener.onSendReplayed(getHistory(source), message));
        }
    }

    @Override
    public void onMailboxChanged(Mailbox mailbox) {
        recordEvents(mailbox);
        for (Group group : mailbox.groups) {
            recordRuns(group);
        }
        recordDiagnostics(mailbox);
        getHistory(mailbox).retention.observeMailbox(mailbox);
        mailbox.subscriptions.forEach(subscription ->
                getHistory(mailbox).subscriptionStarts.putIfAbsent(subscription.name(), subscription.cursor()));
    }

    /** One call can make a group and its successor each skip an event. */
    @Override
    public void onGroupReset(Group group) {
        if (currentOperation instanceof Operation.ResumeGroup) {
            getHistory(group.mailbox).currentGroupId = group.id;
            recordDiagnostics(group.mailbox);
        }
    }

    @Override
    public void onGroupRemoved(Group removed) {
        GroupHistory group = recordRuns(removed);
        recordDiagnostics(removed.mailbox);
        group.removed = true;
        Group namesake = removed.mailbox.findGroup(removed.getName());
        group.isSuperseded = removed.isSuccessor() || (namesake != null && !namesake.isSuccessor());
        group.removedByForce = currentOperation instanceof Operation.DetachGroup detach && detach.force();
        history.publish(listener -> listener.onGroupRemoved(group));
    }

    @Override
    public void onMailboxRemoved(Mailbox removed) {
        recordDiagnostics(removed);
        MailboxHistory mailbox = getHistory(removed);
        if (state.deletions.containsKey(removed.id)) {
            mailbox.phase = MailboxHistory.Phase.DELETED;
            mailbox.deletedByForce = currentOperation instanceof Operation.Delete delete && delete.force();
            history.publish(listener -> listener.onMailboxDeleted(mailbox));
        } else {
            mailbox.phase = MailboxHistory.Phase.DEPARTED;
        }
    }

    private MailboxHistory getHistory(Mailbox mailbox) {
        return Objects.requireNonNull(history.mailboxes.get(mailbox.id));
    }

    private void recordEvents(Mailbox changed) {
        MailboxHistory mailbox = getHistory(changed);
        mailbox.maxToleranceMs = Math.max(mailbox.maxToleranceMs, changed.isTimed() ? changed.getToleranceMs() : 0);
        for (long offset = mailbox.events.size(); offset < changed.inbox.getNextOffset(); offset++) {
            byte[] bytes = changed.inbox.readRecord(offset);
            mailbox.retention.recordEvent(bytes[EventRecord.KIND] == Handler.MESSAGE.ordinal() ? bytes.length : 0);
            ReceivedMessage record = ReceivedMessage.readEvent(new ByteReader(bytes), offset);
            if (record == null) {
                Event event = changed.inbox.readEvent(offset);

                mailbox.lastTickMs = Math.max(mailbox.lastTickMs, changed.inbox.readEventTimeMs(offset));
                mailbox.lastPostponementOffset = event.isPostponement() ? offset : mailbox.lastPostponementOffset;
                mailbox.events.add(new MailboxHistory.AcceptedEvent(
                        event.kind(),
                        null,
                        event.kind() == Handler.MESSAGE
                                ? recordReplay(changed, (int) event.sequence(), offset)
                                : null));
                continue;
            }
            SentMessage message = history.identifyMessage(record.body());
            SentMessage.Acceptance acceptance =
                    new SentMessage.Acceptance(mailbox, record, changed.readerOffsets.toReaderOffset(offset));
            history.publish(listener -> listener.onMessageAccepted(message, acceptance));
            if (message.stream != null) {
                message.stream.acceptedCount++;
            }
            message.acceptance = acceptance;
            message.stagingMailbox = null;
            mailbox.confirmed = true;
            mailbox.events.add(new MailboxHistory.AcceptedEvent(Handler.MESSAGE, message, null));
            history.scheduler.trace(() -> "accepted " + message);
        }
    }

    private MailboxHistory.Replay recordReplay(Mailbox changed, int groupId, long offset) {
        SentMessage message = history.identifyMessage(
                ReceivedMessage.readMessage(new ByteReader(changed.inbox.readMessage(offset)), offset)
                        .body());
        GroupHistory group = Objects.requireNonNull(getHistory(changed).groups.get(groupId));
        history.publish(listener -> listener.onMessageReplayed(group, message));
        return new MailboxHistory.Replay(groupId, message);
    }

    private GroupHistory recordRuns(Group changed) {
        MailboxHistory mailbox = getHistory(changed.mailbox);
        GroupHistory group = mailbox.groups.get(changed.id);
        if (group == null) {
            GroupHistory attached = new GroupHistory(mailbox, changed);
            history.publish(listener -> listener.onGroupAttached(attached));
            mailbox.groups.put(changed.id, attached);
            group = attached;
        }
        group.recordDefinition(changed.getLatestDefinition());
        boolean isUnchanged = group.state == changed && group.version == changed.version;
        group.state = changed;
        group.version = changed.version;
        if (!isUnchanged && changed.briefcase != null) {
            ArrayDeque<Run> newRuns = new ArrayDeque<>();
            for (Run run = history.handlers.findProducer(changed.briefcase.read());
                    run != null && run != group.getLastRun();
                    run = run.getParent()) {
                newRuns.addFirst(run);
            }
            for (Run run : newRuns) {
                if (currentCommit != null
                        && currentCommit.effects().stream().anyMatch(Effect.Recorded.class::isInstance)) {
                    run.recordEffects();
                }
                history.recordCommit(group, run);
            }
        }
        return group;
    }

    private void recordDiagnostics(Mailbox changed) {
        if (changed.diagnostics == null) {
            return;
        }
        MailboxHistory mailbox = getHistory(changed);
        for (DeadLetter letter : changed.diagnostics.getDeadLetters()) {
            if (letter.id() > mailbox.lastDeadLetterId) {
                mailbox.lastDeadLetterId = letter.id();
                if (letter.subject().startsWith("send ")) {
                    history.identifyMessage(letter).isDeadLetter = true;
                }
                history.publish(listener -> listener.onDeadLetter(mailbox, letter));
            }
        }
        for (LogLine line : changed.diagnostics.getLogLines()) {
            if (line.id() > mailbox.lastLogId) {
                mailbox.lastLogId = line.id();
                history.publish(listener -> listener.onLogLine(mailbox, line));
            }
        }
    }
}
