package io.postrider.core.shard.lifecycle.apply;

import io.postrider.core.collection.ImmutableLists;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.mailbox.EffectDetach;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.ReleasedMessages;
import io.postrider.core.shard.group.state.DetachFailure;
import io.postrider.core.shard.inbox.state.Event;
import io.postrider.core.shard.inbox.state.Inbox;
import io.postrider.core.shard.timer.apply.TimerApplier;
import io.postrider.core.state.LifecycleRules;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.history.ReplayOptions;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.HandlerError;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The transitions of a group other than handling an event: attach, replace, suspend, resume, skip and detach. */
public final class GroupLifecycle implements LifecycleRules {
    // Larger than any chain of unapplied commits, so that none of them matches the new version.
    private static final long RESET_VERSION_STEP = 1L << 24;

    public final ReplayApplier replays;
    private final ShardState state;

    public GroupLifecycle(ShardState state) {
        this.state = state;
        replays = new ReplayApplier(state, this);
    }

    @Override
    public boolean applyDueTransitions(Mailbox mailbox) {
        if (mailbox.history != null) {
            replays.advanceReplays(mailbox);
        }
        DeletionDrain.detachGroupsIfDrained(mailbox);
        return mailbox.deleting
                && mailbox.groups.length == 0
                && mailbox.getOutboxBytes() == 0
                && (!mailbox.hasCheckedDeletion || DeletionRules.findObstacle(mailbox) == null);
    }

    /** Returns the handler that the group must run next. The group must have work. */
    public static Handler getDueHandler(Group group) {
        if (group.detachFailure == DetachFailure.SUSPENDED) {
            return Handler.DETACH;
        }
        if (group.getStopOffset() <= group.cursor) {
            return group.getStopHandler();
        }
        byte[] record = group.readDueRecord();
        if (record == null) {
            return Handler.MESSAGE;
        }
        return TimerApplier.hasEarlierTimer(group, record)
                ? Handler.TIMER
                : Event.parse(record).kind();
    }

    public static boolean isAtDetach(Group group) {
        return group.getStopOffset() <= group.cursor && group.getStopHandler() == Handler.DETACH;
    }

    public OperationResult attach(Mailbox mailbox, List<GroupSpec> specs) {
        return attach(mailbox, new Operation.AttachGroups(specs));
    }

    public OperationResult attach(Mailbox mailbox, Operation.AttachGroups operation) {
        List<GroupSpec> specs = operation.groups();
        ReplayOptions replay = operation.replay();
        List<GroupDefinition> additions = new ArrayList<>();
        List<GroupDefinition> definitions = state.interner.defineAll(specs, state.limits);
        for (int index = 0; index < specs.size(); index++) {
            GroupDefinition definition = definitions.get(index);
            Group existing = mailbox.findGroup(definition.name());
            if (existing == null) {
                additions.add(definition);
            } else if (existing.hasPendingDetach()) {
                return Failures.describeSuspension(existing);
            } else if (!state.interner.areEquivalent(
                            Objects.requireNonNullElse(mailbox.findSuccessor(existing), existing)
                                    .getLatestDefinition(),
                            definition,
                            specs.get(index).hasOrderedParams())
                    || !ReplayApplier.satisfiesOptions(existing, replay)) {
                return new Failure(
                        ErrorCode.GROUP_CONFLICT,
                        "group '" + definition.name() + "' is attached to '" + mailbox.name
                                + (existing.isShadow()
                                        ? "' as a shadow with other code, params or options; detach it first"
                                        : "' with other code, params or options; use replaceGroup"));
            }
        }
        if (additions.isEmpty()) {
            return OperationResult.COMPLETED;
        }
        if (replay != null) {
            return replays.attachGroups(mailbox, additions, replay);
        }
        long startOffset = mailbox.getGroupStartOffset();
        long missedCount = mailbox.released.discardedCount();
        if (missedCount > 0 && !operation.force() && state.getFormatVersion() >= 3) {
            return new Failure(
                    ErrorCode.MISSED_MESSAGES,
                    "the first group of mailbox '" + mailbox.name + "' would miss " + missedCount
                            + " messages that subscribers have acknowledged; only force attaches it without them");
        }
        if (mailbox.isRetaining()) {
            mailbox.missedMessageCount = missedCount;
            mailbox.released = ReleasedMessages.NONE;
        }
        for (GroupDefinition definition : additions) {
            Group group = new Group(mailbox, ++mailbox.lastGroupId, definition, startOffset);
            mailbox.addGroup(group);
            state.listener.onGroupReset(group);
        }
        return missedCount == 0 ? OperationResult.COMPLETED : new OperationResult.Counted(missedCount);
    }

    public OperationResult replace(Group group, GroupSpec spec, boolean immediate) {
        replays.cancelSuccessor(group);
        return replace(group, spec, immediate, false);
    }

    private OperationResult replace(Group group, GroupSpec spec, boolean immediate, boolean keepsBriefcase) {
        GroupDefinition latest = group.getLatestDefinition();
        GroupDefinition definition = state.interner.define(spec, latest, state.limits);
        // Replacing with the same definition must not migrate again, so that a script can be run twice.
        if (!state.interner.haveSameContent(latest, definition)) {
            long offset = Math.min(group.getDetachOffset(), group.mailbox.inbox.getNextOffset());
            if (state.getFormatVersion() >= 3 && isAtDetach(group)) {
                // The migration runs before onDetach, and must not inherit its failed attempts.
                group.failureCount = 0;
            }
            group.setReplacements(ImmutableLists.append(
                    group.getReplacements(), new Group.Replacement(offset, definition, keepsBriefcase)));
        }
        if (immediate && group.error == null) {
            makeReplacementsDue(group);
        } else if (group.error != null && isMigrationDue(group)) {
            repairMigration(group, keepsBriefcase);
        } else if (group.error != null && !advanceReplacements(group)) {
            restartGroup(group);
        }
        return OperationResult.COMPLETED;
    }

    /** It is false in entries of earlier formats, in which the next replacement drops a failed migration. */
    public boolean isMigrationDue(Group group) {
        return state.getFormatVersion() >= 3 && getDueHandler(group) == Handler.REPLACE;
    }

    /** New code supersedes all pending replacements, because they expect the result of the failed migration. New params retry it. */
    private void repairMigration(Group group, boolean changesOnlyParams) {
        List<Group.Replacement> pending = new ArrayList<>(group.getReplacements());
        String failedHash = pending.getFirst().definition().codeHash();
        while (pending.size() > 1
                && (!changesOnlyParams || pending.get(1).definition().codeHash().equals(failedHash))) {
            pending.removeFirst();
        }
        GroupDefinition next = pending.getFirst().definition();
        boolean isMigrated = next.codeHash().equals(group.definition.codeHash())
                && (group.getReplacements().getFirst().keepsBriefcase()
                        || !next.codeHash().equals(failedHash)
                        || next.hasSameContent(group.definition));
        pending.set(0, new Group.Replacement(group.cursor, next, isMigrated));
        moveReplacementsToCursor(group, pending);
        restartGroup(group);
    }

    public OperationResult setParams(Group group, Operation.SetParams operation) {
        if (group.mailbox.findSuccessor(group) != null) {
            return new Failure(
                    ErrorCode.GROUP_CONFLICT,
                    "group '" + group.getName() + "' of '" + group.mailbox.name
                            + "' has a replacement that is still replaying; wait for it, or pass the params to replaceGroup");
        }
        GroupSpec spec =
                new GroupSpec(group.getName(), group.getLatestDefinition().code(), operation.params(), null, 0);
        return replace(group, spec, operation.immediate(), true);
    }

    /** Makes the pending replacements due. Completed runs of the old code still commit, so the cursor may pass their offset. */
    public void makeReplacementsDue(Group group) {
        if (group.getReplacements().isEmpty()) {
            return;
        }
        if (group.briefcase == null) {
            advanceReplacements(group);
            return;
        }
        moveReplacementsToCursor(group, group.getReplacements());
        group.failureCount = 0;
        state.listener.onReplacementDue(group);
    }

    private static void moveReplacementsToCursor(Group group, List<Group.Replacement> pending) {
        group.setReplacements(pending.stream()
                .map(replacement ->
                        new Group.Replacement(group.cursor, replacement.definition(), replacement.keepsBriefcase()))
                .toList());
    }

    /** Lets pending replacements take over at the cursor, where the group fails. Returns false if there is none. */
    public boolean advanceReplacements(Group group) {
        List<Group.Replacement> pending = group.getReplacements();
        Handler failedHandler = getDueHandler(group);
        if (failedHandler == Handler.REPLACE) {
            pending = new ArrayList<>(pending.subList(1, pending.size()));
            if (!pending.isEmpty()) {
                // New params for code whose migration failed must not bypass that migration.
                pending.set(
                        0,
                        new Group.Replacement(group.cursor, pending.getFirst().definition(), false));
            }
        }
        if (pending.isEmpty()) {
            return false;
        }
        if (failedHandler == Handler.ATTACH) {
            group.definition = pending.getLast().definition();
            pending = List.of();
        }
        moveReplacementsToCursor(group, pending);
        restartGroup(group);
        return true;
    }

    public OperationResult resume(Group group, boolean skip) {
        Group successor = group.mailbox.findSuccessor(group);
        if (successor != null) {
            resume(successor, skip);
        }
        HandlerError error = group.error;
        if (error != null && skip && ReplayApplier.trySkipBlockingGap(group)) {
            restartGroup(group);
        } else if (skip && group.detachFailure == DetachFailure.SUSPENDED) {
            group.detachFailure = DetachFailure.SKIPPED;
            restartGroup(group);
        } else if (error != null && skip && getDueHandler(group) != Handler.ATTACH) {
            skipStep(group, error);
        } else if (error != null) {
            restartGroup(group);
        }
        return OperationResult.COMPLETED;
    }

    /** Returns null if the result follows when the group has handled its backlog. */
    public @Nullable OperationResult detach(Group group, Operation.DetachGroup operation, RequestId requestId) {
        if (group.error != null && !operation.force()) {
            return Failures.describeSuspension(group);
        }
        // Earlier formats did not record the effect, but only it leaves a detach without a request.
        group.hasDetachEffect |= state.getFormatVersion() >= 3
                && (!operation.awaitResult() || (group.isDetaching() && group.detachRequests.isEmpty()));
        if (operation.force() || !operation.awaitResult() || !replays.defersDetach(group)) {
            beginDetach(group);
        }
        if (operation.force()) {
            group.mailbox.removeEffectDetaches(detach -> detach.groupId() == group.id);
            OperationResult result = removeGroup(group);
            // The result of an effect is kept for days, and nothing reads its briefcase.
            return operation.awaitResult() || state.getFormatVersion() < 3
                    ? result
                    : new OperationResult.Detached(null, 0);
        }
        if (!operation.awaitResult()) {
            if (state.getFormatVersion() >= 3) {
                recordEffectDetach(group, requestId.sessionId());
            }
            return OperationResult.COMPLETED;
        }
        group.detachRequests = ImmutableLists.append(group.detachRequests, requestId);
        return null;
    }

    private static void recordEffectDetach(Group group, long sessionId) {
        Mailbox mailbox = group.mailbox;
        EffectDetach detach = new EffectDetach(sessionId, group.id, group.getName(), group.getDetachOffset());
        mailbox.removeEffectDetaches(other -> other.equals(detach) || other.isFinished(mailbox));
        mailbox.effectDetaches = ImmutableLists.append(mailbox.effectDetaches, detach);
    }

    public static void beginDetach(Group group) {
        if (!group.isDetaching()) {
            group.setDetachOffset(group.mailbox.inbox.getNextOffset());
            if (!group.isShadow()) {
                group.mailbox.retainedOffset = group.getDetachOffset();
            }
        }
    }

    public void suspend(Group group, HandlerError error) {
        restartGroup(group);
        group.error = error;
        if (group.detachRequests.isEmpty()) {
            return;
        }
        Failure failure = Failures.describeSuspension(group);
        if (state.getFormatVersion() < 3) {
            if (!group.mailbox.deleting && getDueHandler(group) != Handler.DETACH) {
                group.setDetachOffset(Group.NEVER);
            }
        } else if (group.mailbox.deleting || group.hasDetachEffect) {
            failure = new Failure(
                    failure.code(),
                    failure.message() + "; a deletion or an effect detaches the group when that is resolved",
                    true);
        } else {
            cancelDetach(group);
        }
        completeDetachRequests(group, failure);
    }

    public static void cancelDetach(Group group) {
        if (getDueHandler(group) == Handler.DETACH) {
            group.detachFailure = DetachFailure.SUSPENDED;
        }
        group.setDetachOffset(Group.NEVER);
        if (!group.isShadow()) {
            // This group gets the messages that were kept for its successor.
            group.mailbox.released = ReleasedMessages.NONE;
        }
    }

    /** Returns null if only the history has the whole message. */
    static byte @Nullable [] readDueMessage(Group group) {
        byte[] record = group.readDueRecord();
        return record == null || record.length < LittleEndian.getInt(record, EventRecord.LENGTH)
                ? null
                : Inbox.unwrapMessage(record);
    }

    /** Keeps the message at the cursor as a dead letter. It is in doubt if its replay would repeat the effects of another version. */
    public void skipMessage(Group group, HandlerError error) {
        boolean isInDoubt =
                state.getFormatVersion() >= 5 && group.replay != null && group.replay.isRunByPredecessor(group.cursor);
        group.mailbox
                .getOrCreateDiagnostics()
                .addDeadLetter(
                        group.getName(), Handler.MESSAGE.getFunctionName(), readDueMessage(group), error, isInDoubt);
        group.cursor++;
        group.failureCount = 0;
    }

    /** Keeps the failing step as a dead letter and continues after it. */
    public void skipStep(Group group, HandlerError error) {
        Handler handler = getDueHandler(group);
        if (handler == Handler.MESSAGE) {
            skipMessage(group, error);
        } else {
            String subject = handler.getFunctionName()
                    + (handler == Handler.TIMER ? " " + TimerApplier.skipExpiration(state, group) : "");
            group.mailbox.getOrCreateDiagnostics().addDeadLetter(group.getName(), subject, null, error);
            group.cursor += handler != Handler.TIMER && handler.consumesEvent() ? 1 : 0;
        }
        if (handler == Handler.REPLACE
                && isMigrationDue(group)
                && !group.getReplacements().getFirst().keepsBriefcase()) {
            // A worker must still convert the stored classes and constants to those of the new code.
            List<Group.Replacement> pending = new ArrayList<>(group.getReplacements());
            pending.set(
                    0, new Group.Replacement(group.cursor, pending.getFirst().definition(), true));
            group.setReplacements(pending);
            restartGroup(group);
            return;
        }
        restartGroup(group);
        completeStep(group, handler);
    }

    /** Finishes a step that was committed or skipped. The cursor is already past its event, if it has one. */
    public void completeStep(Group group, Handler handler) {
        switch (handler) {
            case REPLACE -> {
                List<Group.Replacement> replacements = group.getReplacements();
                group.definition = replacements.getFirst().definition();
                group.detachFailure = DetachFailure.NONE;
                group.setReplacements(replacements.subList(1, replacements.size()));
            }
            case DETACH -> removeGroup(group);
            default -> {}
        }
    }

    /** Counts every event that a replay has left in the history, whose kinds are not in the replicated state. */
    private static long countUnhandledMessages(Group group) {
        Inbox inbox = group.mailbox.inbox;
        long releasedCount =
                group.replay == null ? 0 : Math.min(inbox.getFirstOffset(), group.getDetachOffset()) - group.cursor;
        return Math.max(0, releasedCount) + inbox.countMessages(group.cursor, group.getDetachOffset(), group.id);
    }

    private OperationResult removeGroup(Group group) {
        OperationResult result = new OperationResult.Detached(
                group.briefcase == null ? null : group.briefcase.read(), countUnhandledMessages(group));
        completeDetachRequests(group, result);
        group.mailbox.removeGroup(group);
        state.listener.onGroupRemoved(group);
        state.discardContent(group);
        return result;
    }

    private static void completeDetachRequests(Group group, OperationResult result) {
        group.detachRequests.forEach(requestId -> group.mailbox.requests.put(requestId, result));
        group.detachRequests = List.of();
    }

    public void restartGroup(Group group) {
        if (group.detachFailure == DetachFailure.SUSPENDED) {
            group.detachFailure = DetachFailure.NONE;
        }
        group.error = null;
        group.failureCount = 0;
        invalidateRuns(group);
    }

    /** Keeps all uncommitted runs of the group from committing. */
    public void invalidateRuns(Group group) {
        group.version += RESET_VERSION_STEP;
        state.listener.onGroupReset(group);
    }
}
