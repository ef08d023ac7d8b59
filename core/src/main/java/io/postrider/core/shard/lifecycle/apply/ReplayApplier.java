package io.postrider.core.shard.lifecycle.apply;

import io.postrider.core.collection.ImmutableLists;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.ReleasedMessages;
import io.postrider.core.shard.inbox.state.Inbox;
import io.postrider.core.shard.replay.state.Replay;
import io.postrider.core.shard.timer.state.Timer;
import io.postrider.core.state.Command;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.history.HistoryGap;
import io.postrider.protocol.history.ReplayOptions;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.OperationResult;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The replicated steps of a {@link Replay}: its start, its gaps, the takeover of a replacement, and its end. */
public final class ReplayApplier {
    private final ShardState state;
    private final GroupLifecycle groups;

    ReplayApplier(ShardState state, GroupLifecycle groups) {
        this.state = state;
        this.groups = groups;
    }

    /** Returns whether an attach with {@code options} may report success for the existing {@code group}. */
    static boolean satisfiesOptions(Group group, @Nullable ReplayOptions options) {
        if (options == null || options.start() == ReplayOptions.Start.LIVE) {
            return group.isShadow() == (options != null);
        }
        Replay replay = Objects.requireNonNullElse(group.mailbox.findSuccessor(group), group).replay;
        // A replay with gaps is not what an attach without force promises.
        return replay != null
                && replay.options.withForce(options.force()).equals(options)
                && (options.force() || replay.skippedGaps.isEmpty());
    }

    OperationResult attachGroups(Mailbox mailbox, List<GroupDefinition> definitions, ReplayOptions options) {
        Failure failure = ReplayStart.checkOptions(state, mailbox, options);
        if (failure != null) {
            return failure;
        }
        ReplayStart start = ReplayStart.findStart(state, mailbox, options);
        if (mailbox.isRetaining() && !options.isShadow()) {
            mailbox.released = ReleasedMessages.NONE;
        }
        for (GroupDefinition definition : definitions) {
            Replay replay = createReplay(options, start, mailbox.inbox.getNextOffset());
            replay.liveTimeMs = getPresentMs(mailbox);
            addGroup(mailbox, definition, replay);
        }
        return countSkippedEvents(mailbox, start);
    }

    /** Starts to build the replacement of {@code group}, unless the same one is being built. */
    public OperationResult addSuccessor(Group group, GroupSpec spec, ReplayOptions requested) {
        Mailbox mailbox = group.mailbox;
        if (group.hasPendingDetach() || mailbox.deleting) {
            return new Failure(
                    ErrorCode.GROUP_NOT_FOUND,
                    "group '" + group.getName() + "' of '" + mailbox.name + "' is being detached");
        }
        ReplayOptions options = requested.withShadow(group.isShadow());
        GroupDefinition definition = state.interner.define(spec, group.getLatestDefinition(), state.limits);
        if (state.getFormatVersion() >= 5
                && group.isReplaying()
                && Objects.requireNonNull(group.replay).options.deliversEffects()) {
            return new Failure(
                    ErrorCode.GROUP_CONFLICT,
                    "group '" + group.getName() + "' of '" + mailbox.name
                            + "' has yet to deliver the effects of its replay; wait for it, or continue that replay with replaceGroup without 'from'");
        }
        Group earlier = mailbox.findSuccessor(group);
        Failure failure = ReplayStart.checkOptions(state, mailbox, options);
        if (failure != null) {
            return failure;
        }
        ReplayStart start = ReplayStart.findStart(state, mailbox, options);
        if (earlier == null
                || earlier.error != null
                || !satisfiesOptions(group, options)
                || !state.interner.haveSameContent(earlier.definition, definition)) {
            cancelSuccessor(group);
            Replay replay = createReplay(options, start, Math.max(start.offset(), getDeliveryOffset(group)));
            replay.predecessorId = group.id;
            addGroup(mailbox, definition, replay);
        }
        return countSkippedEvents(mailbox, start);
    }

    /** Precedes a departure. Without a running group, a replay stands for one that would have handled all events here. */
    public static void recordLocation(ShardState state, Mailbox mailbox) {
        if (mailbox.history != null && state.getFormatVersion() >= 5) {
            long handledOffset = Arrays.stream(mailbox.groups)
                    .filter(group -> group.error == null && !group.isReplaying())
                    .mapToLong(group -> group.cursor)
                    .max()
                    .orElse(mailbox.inbox.getNextOffset());
            mailbox.history.recordCarriedEvents(mailbox, handledOffset, Objects.requireNonNull(state.owner));
        }
    }

    void cancelSuccessor(Group group) {
        Group successor = group.mailbox.findSuccessor(group);
        if (successor != null) {
            removeGroup(successor);
        }
    }

    /** Returns false unless {@code group} is suspended at a gap. */
    static boolean trySkipBlockingGap(Group group) {
        HistoryGap gap = group.replay == null ? null : group.replay.blockingGap;
        if (gap != null) {
            skipGap(group, gap);
        }
        return gap != null;
    }

    public void apply(Command.ReplayCommand command) {
        Command.ReplayPosition position = command.position();
        Mailbox mailbox = state.findForUpdate(position.mailboxId());
        Group group = mailbox == null ? null : mailbox.findGroup(position.groupId());
        Replay replay = group == null ? null : group.replay;
        if (group == null
                || replay == null
                || group.cursor != position.cursor()
                || group.error != null
                || !group.isAtReleasedEvent()) {
            return;
        }
        switch (command) {
            case Command.HoldInbox hold -> replay.holdsInbox = hold.holdsInbox();
            case Command.SeekReplay seek -> {
                if (replay.isSeeking) {
                    group.cursor = seek.nextOffset();
                    replay.firstOffset = seek.nextOffset();
                    replay.isSeeking = !seek.isFound();
                    groups.invalidateRuns(group);
                }
            }
            case Command.RecordGap(var _, HistoryGap gap)
            when replay.options.force() -> {
                skipGap(group, gap);
                groups.restartGroup(group);
            }
            case Command.RecordGap(var _, HistoryGap gap) -> {
                groups.suspend(
                        group,
                        Failures.createError(
                                group,
                                ReplayStart.describeGap(group.mailbox, gap)
                                        + "; resumeGroup with skip replays the rest",
                                ""));
                replay.blockingGap = gap;
            }
            case Command.RecordDueEvent due -> {
                replay.dueRecord = due.record();
                replay.dueOffset = group.cursor;
            }
        }
        group.markResized();
        state.finishUpdate(group.mailbox);
    }

    /** Follows every change of a mailbox with retention, and precedes the release of its events. */
    void advanceReplays(Mailbox mailbox) {
        for (Group group : mailbox.groups) {
            if (group.replay != null) {
                advanceReplay(group, group.replay);
            }
        }
    }

    private void advanceReplay(Group group, Replay replay) {
        Mailbox mailbox = group.mailbox;
        if (group.error == null) {
            replay.blockingGap = null;
        }
        if (replay.dueRecord != null && replay.dueOffset != group.cursor) {
            replay.dueRecord = null;
            group.markResized();
        }
        if (!group.isAtReleasedEvent()) {
            replay.holdsInbox = false;
            replay.isSeeking = false;
            if (group.error != null && replay.isTrial() && group.cursor < mailbox.inbox.getNextOffset()) {
                // The inbox does not wait for this group.
                byte[] record = Objects.requireNonNull(group.readDueRecord());
                replay.dueRecord = state.getFormatVersion() >= 5
                        ? Replay.limitDueRecord(record, state.getMailboxes().size())
                        : record;
                replay.dueOffset = group.cursor;
                group.markResized();
            }
        }
        if (replay.predecessorId != 0) {
            advanceSuccessor(group, replay);
        }
        if (state.getFormatVersion() >= 5
                && !replay.hasCaughtUp
                && replay.predecessorId == 0
                && mailbox.messageEndOffset > replay.liveOffset) {
            // The inbox may release that message before the group reaches it.
            replay.liveMessageEndOffset = replay.findLiveMessage(mailbox.inbox) + 1;
        }
        replay.hasCaughtUp = replay.hasCaughtUp || hasCaughtUp(group, replay);
        if (!group.detachRequests.isEmpty() && !group.isDetaching() && !defersDetach(group)) {
            GroupLifecycle.beginDetach(group);
            // The leader may have run predicted messages beyond that position.
            groups.invalidateRuns(group);
        }
    }

    /** Each run is delivered by one of the two groups, because the successor never passes the committed cursor of its predecessor. */
    private void advanceSuccessor(Group group, Replay replay) {
        Group predecessor = group.mailbox.findGroup(replay.predecessorId);
        if (predecessor == null || predecessor.hasPendingDetach() || group.mailbox.deleting) {
            removeGroup(group);
            return;
        }
        long deliveryOffset = getDeliveryOffset(predecessor);
        boolean isAtLimit = group.briefcase != null && group.error == null && group.cursor >= replay.liveOffset;
        boolean isLevel = isAtLimit && group.cursor <= deliveryOffset;
        // A suspended predecessor never leaves the history, and so never reaches a successor with a later start.
        boolean takesOver = predecessor.isAtReleasedEvent()
                ? isLevel || (isAtLimit && predecessor.error != null) || state.getFormatVersion() < 5
                : isLevel && !group.isAtReleasedEvent();
        if (takesOver || group.isAtReleasedEvent()) {
            replay.liveOffset = Math.max(Math.max(replay.liveOffset, group.cursor), deliveryOffset);
        }
        if (takesOver) {
            replay.predecessorId = 0;
            replay.liveTimeMs = findDeliveryTimeMs(predecessor);
            if (state.getFormatVersion() >= 5) {
                replay.hasTakenOver = true;
                if (predecessor.isAtReleasedEvent() && group.mailbox.messageEndOffset > replay.liveOffset) {
                    // Only the history has that message. Too early an offset delivers an old alarm, but loses none.
                    replay.liveMessageEndOffset = Math.max(
                            replay.liveOffset + 1, Objects.requireNonNull(predecessor.replay).liveMessageEndOffset);
                }
                replay.inheritedGroupIds = listInheritedIds(predecessor);
            }
            removeGroup(predecessor);
        }
    }

    /** Returns the ids to which the pending replayed dead letters of {@code group} are addressed. The history may have such letters too. */
    private static List<Integer> listInheritedIds(Group group) {
        Inbox inbox = group.mailbox.inbox;
        boolean mayHaveLetters = group.isAtReleasedEvent()
                || LongStream.range(group.cursor, inbox.getNextOffset())
                        .anyMatch(offset -> !group.mailbox.store.isMessage(inbox.getReference(offset))
                                && inbox.readEvent(offset).kind() == Handler.MESSAGE);
        return mayHaveLetters
                ? ImmutableLists.append(group.replay == null ? List.of() : group.replay.inheritedGroupIds, group.id)
                : List.of();
    }

    /** Returns the first event for which {@code group} has yet to deliver effects. */
    public static long getDeliveryOffset(Group group) {
        return group.replay == null ? group.cursor : Math.max(group.cursor, group.replay.liveOffset);
    }

    /** Returns a time from which {@code group} has run no timer before that event. */
    private long findDeliveryTimeMs(Group group) {
        long timeMs = group.getTimers().stream().mapToLong(Timer::dueMs).reduce(getPresentMs(group.mailbox), Math::min);
        if (group.replay == null) {
            return timeMs;
        }
        return group.cursor < group.replay.liveOffset
                ? group.replay.liveTimeMs
                : Math.max(timeMs, findReplayEndMs(group, group.replay));
    }

    private long findReplayEndMs(Group group, Replay replay) {
        return state.getFormatVersion() < 5 && group.cursor > replay.liveOffset
                ? Long.MIN_VALUE
                : replay.findReplayEndMs(group.mailbox.inbox, group.cursor);
    }

    private boolean hasCaughtUp(Group group, Replay replay) {
        if (replay.predecessorId != 0
                || group.briefcase == null
                || group.isAtReleasedEvent()
                || group.cursor < replay.liveOffset) {
            return false;
        }
        long endMs = findReplayEndMs(group, replay);
        return group.getTimers().stream().allMatch(timer -> timer.dueMs() >= endMs);
    }

    /** Returns whether a detach must begin only after the replay. An expiration after the last event needs a tick before that position. */
    boolean defersDetach(Group group) {
        return state.getFormatVersion() >= 5
                && group.isReplaying()
                && group.getLatestDefinition().code().hasHandler(Handler.TIMER);
    }

    /** The time of a buffered device advances only with its messages, also behind a relay, whose progress is not replicated. */
    private long getPresentMs(Mailbox mailbox) {
        boolean followsSuppliedTimes = mailbox.findSuppliedChannel() != null
                || (mailbox.hasHadSuppliedTimes
                        && mailbox.channels.asList().stream().anyMatch(channel -> channel.isLink() && !channel.closed));
        return followsSuppliedTimes ? mailbox.lastEventTimeMs : state.clockMs + mailbox.clockOffsetMs;
    }

    private static Replay createReplay(ReplayOptions options, ReplayStart start, long liveOffset) {
        Replay replay = new Replay(options);
        replay.firstOffset = start.offset();
        replay.isSeeking = start.isSeeking();
        replay.liveOffset = liveOffset;
        replay.hasCaughtUp = options.start() == ReplayOptions.Start.LIVE;
        if (start.gap() != null) {
            replay.addSkippedGap(start.gap());
        }
        return replay;
    }

    private static OperationResult countSkippedEvents(Mailbox mailbox, ReplayStart start) {
        HistoryGap gap = start.gap();
        return gap == null
                ? OperationResult.COMPLETED
                : new OperationResult.Counted(mailbox.readerOffsets.toInboxOffset(
                                gap.offsets().beforeOffset() - 1)
                        + 1
                        - mailbox.readerOffsets.toInboxOffset(gap.offsets().fromOffset()));
    }

    private static void skipGap(Group group, HistoryGap gap) {
        Objects.requireNonNull(group.replay).addSkippedGap(gap);
        group.cursor = group.mailbox.readerOffsets.toInboxOffset(gap.offsets().beforeOffset() - 1) + 1;
        group.markResized();
    }

    private void addGroup(Mailbox mailbox, GroupDefinition definition, Replay replay) {
        Group group = new Group(mailbox, ++mailbox.lastGroupId, definition, replay.firstOffset);
        group.replay = replay;
        mailbox.addGroup(group);
        state.listener.onGroupReset(group);
    }

    private void removeGroup(Group group) {
        group.mailbox.removeGroup(group);
        state.listener.onGroupRemoved(group);
        state.discardContent(group);
    }
}
