package io.postrider.core.shard.group.apply;

import io.postrider.core.handler.Effect;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.Prefetcher;
import io.postrider.core.shard.group.state.DetachFailure;
import io.postrider.core.shard.inbox.apply.AppendApplier;
import io.postrider.core.shard.lifecycle.apply.Failures;
import io.postrider.core.shard.lifecycle.apply.GroupLifecycle;
import io.postrider.core.shard.outbox.apply.OutboxApplier;
import io.postrider.core.shard.outbox.state.RepeatCounts;
import io.postrider.core.shard.outbox.state.Route;
import io.postrider.core.shard.timer.apply.TimerApplier;
import io.postrider.core.state.Command;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.HandlerError;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies the outcomes of handler runs. The epoch and version checks keep promise P3. */
public final class CommitApplier {

    private static final long SHARD_LOG_BYTES = 32L << 20;

    private final ShardState state;
    private final GroupLifecycle groups;
    private final AppendApplier appends;
    private final OutboxApplier outboxes;
    private final Prefetcher prefetcher = new Prefetcher();
    private final LongArrayList commitIds = new LongArrayList();
    private final LongArrayList outboxIds = new LongArrayList();

    public CommitApplier(ShardState state, GroupLifecycle groups, AppendApplier appends, OutboxApplier outboxes) {
        this.outboxes = outboxes;
        this.appends = appends;
        this.state = state;
        this.groups = groups;
    }

    /** Prefetches for some of the commands from {@code fromIndex}, and returns the index after them. */
    public int prefetch(List<Command> commands, int fromIndex) {
        int count = Math.min(Prefetcher.BATCH_SIZE, commands.size() - fromIndex);
        @Nullable Mailbox[] mailboxes = new Mailbox[count];
        commitIds.clear();
        outboxIds.clear();
        for (int index = 0; index < count; index++) {
            Command command = commands.get(fromIndex + index);
            if (command instanceof Command.Commit commit) {
                addDistinct(commitIds, commit.run().mailboxId());
                if (!commit.effects().isEmpty()) {
                    outboxIds.add(commit.run().mailboxId());
                }
            } else if (command instanceof Command.Tick tick) {
                addDistinct(commitIds, tick.mailboxId());
            } else if (command instanceof Command.OutboxCommand outbox) {
                outboxIds.add(outbox.mailboxId());
            }
        }
        state.findAllForUpdate(commitIds.elements(), commitIds.size(), mailboxes);
        prefetcher.prefetchBriefcases(mailboxes, commitIds.size());

        state.findAllForUpdate(outboxIds.elements(), outboxIds.size(), mailboxes);
        prefetcher.prefetchGroups(mailboxes, 0, outboxIds.size());
        prefetcher.prefetchOutboxes(mailboxes, outboxIds.size());
        return fromIndex + count;
    }

    /** The groups of a mailbox usually commit in succession. */
    private static void addDistinct(LongArrayList mailboxIds, long mailboxId) {
        if (mailboxIds.isEmpty() || mailboxIds.topLong() != mailboxId) {
            mailboxIds.add(mailboxId);
        }
    }

    public void apply(Command.RunCommand command) {
        Command.RunId run = command.run();
        Mailbox mailbox = state.findForUpdate(run.mailboxId());
        Group group = mailbox == null || mailbox.epoch != run.epoch() ? null : mailbox.findGroup(run.groupId());
        if (group == null || group.version != run.version()) {
            return;
        }
        group.version++;
        switch (command) {
            case Command.Commit commit -> applyCommit(group, commit);
            case Command.RecordRunTimes _ -> {}
            case Command.AdvanceReplacements _ -> groups.makeReplacementsDue(group);
            case Command.SkipMessage skip ->
                groups.skipMessage(group, Failures.createError(group, skip.message(), skip.stack()));
            case Command.FailRun failure -> {
                if (failure.handler() == null || failure.handler() == GroupLifecycle.getDueHandler(group)) {
                    applyFailure(
                            group,
                            Failures.createError(group, failure.message(), failure.stack()),
                            failure.isCommitFailure());
                }
            }
        }
        state.finishUpdate(group.mailbox);
    }

    private void applyCommit(Group group, Command.Commit commit) {
        // A lifecycle handler runs before the event at the cursor.
        long causeOffset = Math.min(group.cursor, commit.nextOffset() - 1);
        CommitDoubt doubt = CommitDoubt.findDoubt(group, commit, causeOffset);
        String repeatSource = doubt == null ? RepeatCounts.SURVIVOR : doubt.source();
        if (doubt != null) {
            // The routes then treat these sends like those of a message that runs again.
            causeOffset =
                    Math.min(causeOffset, group.mailbox.getOrCreateOutbox().getRecoveryEndOffset() - 1);
        }

        long firstOffset = group.cursor;
        group.cursor = commit.nextOffset();

        group.failureCount = 0;
        BriefcaseChange briefcase = commit.briefcase();
        if (briefcase != null) {
            state.changeBriefcase(group, briefcase);
        }
        for (int index = 0; index < commit.timers().size(); index++) {
            TimerApplier.commitChange(state, group, commit.timers().get(index), firstOffset);
        }
        if (doubt != null) {
            TimerApplier.propagateDoubt(state, group, commit.timers(), doubt.durationMs());
        }
        if (commit.handler() == Handler.TIMER) {
            TimerApplier.completeFormat1Expiration(state, group);
        } else if (commit.handler() != Handler.DETACH) {
            groups.completeStep(group, commit.handler());
        }
        for (int index = 0; index < commit.effects().size(); index++) {
            Effect effect = commit.effects().get(index);
            if (!(effect instanceof Effect.Send send
                    && outboxes.tryMatchLostSend(group, causeOffset, send, repeatSource))) {
                applyEffect(group, causeOffset, repeatSource, effect, commit.deliversLocally());
            }
        }
        if (commit.handler() == Handler.DETACH) {
            groups.completeStep(group, Handler.DETACH);
        }
    }

    private void applyEffect(
            Group group, long causeOffset, String repeatSource, Effect effect, boolean deliversLocally) {
        Mailbox mailbox = group.mailbox;
        switch (effect) {
            case Effect.SetTimer timer ->
                TimerApplier.setFormat1Timer(
                        group, timer.name(), state.timeMs + timer.delayMs(), timer.repeat() ? timer.delayMs() : 0);
            case Effect.CancelTimer timer -> group.removeTimer(timer.name());
            case Effect.Recorded recorded -> {
                Objects.requireNonNull(group.replay).recordEffects(recorded.effects(), recorded.maxBytes());
                group.markResized();
            }
            case Effect.Log log ->
                mailbox.getOrCreateDiagnostics()
                        .addLogLine(
                                state.timeMs,
                                group.getName(),
                                log.text(),
                                SHARD_LOG_BYTES / state.getMailboxes().size());
            default -> {
                Route route = mailbox.getOrCreateOutbox()
                        .add(causeOffset, group.getName(), state.interner.internEffect(effect), repeatSource);
                if (route != null && !(deliversLocally && appends.tryDeliverLastSend(mailbox, route))) {
                    state.listener.onSendQueued(mailbox, route);
                }
            }
        }
    }

    private void applyFailure(Group group, HandlerError error, boolean isCommitFailure) {
        if (++group.failureCount < Group.MAX_ATTEMPTS) {
            return;
        }
        group.markResized();
        Handler handler = GroupLifecycle.getDueHandler(group);
        boolean isSkippable = !isCommitFailure && handler != Handler.ATTACH && handler != Handler.REPLACE;
        boolean skipsEvents = state.getFormatVersion() >= 5
                ? group.skipsFailingEvents()
                : group.definition.onError() == GroupSpec.ErrorPolicy.DEAD_LETTER;
        if ((isSkippable && skipsEvents)
                || (handler == Handler.DETACH && group.detachFailure == DetachFailure.SKIPPED)) {
            groups.skipStep(group, error);
        } else if (groups.isMigrationDue(group) || !groups.advanceReplacements(group)) {
            groups.suspend(group, error);
        }
    }
}
