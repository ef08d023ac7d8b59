package io.postrider.core.shard.apply;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.group.apply.CommitApplier;
import io.postrider.core.shard.inbox.apply.AppendApplier;
import io.postrider.core.shard.inbox.apply.ChannelApplier;
import io.postrider.core.shard.inbox.state.MessageStore;
import io.postrider.core.shard.lifecycle.apply.GroupLifecycle;
import io.postrider.core.shard.lifecycle.apply.Sweeper;
import io.postrider.core.shard.migration.Format1Migration;
import io.postrider.core.shard.migration.Format2Migration;
import io.postrider.core.shard.migration.Format4Migration;
import io.postrider.core.shard.move.apply.MoveApplier;
import io.postrider.core.shard.operation.apply.OperationApplier;
import io.postrider.core.shard.outbox.apply.OutboxApplier;
import io.postrider.core.shard.recovery.apply.CopyApplier;
import io.postrider.core.shard.recovery.apply.RecoveryApplier;
import io.postrider.core.shard.recovery.apply.RestartGuard;
import io.postrider.core.shard.subscription.apply.SubscriptionApplier;
import io.postrider.core.shard.timer.apply.ClockAligner;
import io.postrider.core.shard.timer.apply.StageApplier;
import io.postrider.core.shard.timer.apply.SuppliedBlocks;
import io.postrider.core.shard.timer.apply.TimerApplier;
import io.postrider.core.state.Command;
import io.postrider.core.state.LogEntry;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxParams;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Response;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Applies commands to a shard. No command fails: one whose precondition no longer holds changes nothing. */
public final class CommandApplier {
    private final ShardState state;
    private final AppendApplier appends;
    private final GroupLifecycle groups;
    private final CommitApplier commits;
    private final OutboxApplier outboxes;
    private final MoveApplier moves;
    private final CopyApplier copies;
    private final OperationApplier operations;
    private final ObjLongConsumer<Command.Sweep> sweepListener;

    public CommandApplier(ShardState state) {
        this(state, (_, _) -> {});
    }

    /** {@code sweepListener} receives each applied sweep with the hash of its bucket. */
    public CommandApplier(ShardState state, ObjLongConsumer<Command.Sweep> sweepListener) {
        this.sweepListener = sweepListener;
        this.state = state;
        groups = new GroupLifecycle(state);
        appends = new AppendApplier(state, groups);
        outboxes = new OutboxApplier(state);
        commits = new CommitApplier(state, groups, appends, outboxes);
        moves = new MoveApplier(state);
        copies = new CopyApplier(state);
        operations = new OperationApplier(state, groups, moves, outboxes);
    }

    public static ShardState createState(int shardId, MessageStore store) {
        return new ShardState(shardId, store, GroupLifecycle::new);
    }

    /**
     * Applies the commands of an entry that the log holds under {@code logTerm}.
     *
     * @param callbacks for each command, null or the receiver of its response; empty on a follower
     */
    public void applyEntry(LogEntry entry, long logTerm, List<@Nullable Consumer<Response>> callbacks) {
        state.timeMs = entry.timeMs();
        state.isFormat1Entry = entry.clockMs() == 0;
        state.clockMs = state.isFormat1Entry ? entry.timeMs() : entry.clockMs();
        int previousVersion = state.formatVersion;
        state.formatVersion = state.isFormat1Entry ? 1 : Math.max(2, entry.formatVersion());
        if (state.formatVersion > previousVersion) {
            new Format2Migration(state).migrateMailboxes();
            Format4Migration.migrateMailboxes(state);
        }

        int prefetchedIndex = 0;
        for (int index = 0; index < entry.commands().size(); index++) {
            Command command = entry.commands().get(index);
            if (index >= prefetchedIndex
                    && (command instanceof Command.Commit
                            || command instanceof Command.Tick
                            || command instanceof Command.OutboxCommand)) {
                prefetchedIndex = commits.prefetch(entry.commands(), index);
            }
            if (command instanceof Command.RunCommand run) {
                // Versions restart from the committed one in each term, so runs of two terms must not mix.
                if (entry.term() == logTerm) {
                    commits.apply(run);
                }
                continue;
            }
            Response response = applyCommand(command.mapCode(state.codes::createResolver));
            Consumer<Response> callback = callbacks.isEmpty() ? null : callbacks.get(index);
            if (callback != null) {
                callback.accept(response);
            }
        }
    }

    private Response applyCommand(Command command) {
        switch (command) {
            case Command.AppendRuns append -> {
                return appends.apply(append);
            }
            case Command.ApplyOperation operation -> {
                return operations.apply(operation.group());
            }
            case Command.MoveCommand move -> {
                return moves.apply(move);
            }
            case Command.OutboxCommand outbox -> outboxes.apply(outbox);
            case Command.ReplayCommand replay -> groups.replays.apply(replay);
            case Command.ExpireTimer timer -> TimerApplier.expireFormat1Timer(state, timer);
            case Command.Tick tick -> TimerApplier.applyTick(state, tick);
            case Command.AdvanceClock _ -> {}
            case Command.RaiseLimit raise -> StageApplier.raiseLimit(state, raise);
            case Command.AlignClock align -> ClockAligner.applyReading(state, align);
            case Command.ConfirmClock confirm -> ClockAligner.confirmClock(state, confirm);
            case Command.EndHandOver end -> ChannelApplier.endHandOver(state, end);
            case Command.ExtendSuspension extend -> SuppliedBlocks.extendSuspension(state, extend);
            case Command.ReleaseStage release -> StageApplier.releaseStage(state, release);
            case Command.RecordClientClose close -> ChannelApplier.recordClientClose(state, close);
            case Command.DiscardKeptMessages discard ->
                SubscriptionApplier.discardKeptMessages(state, discard.mailboxId());
            case Command.RegisterClient register -> ChannelApplier.registerClient(state, register);
            case Command.RecordDownstreamTimeout timeout -> TimerApplier.recordDownstreamTimeout(state, timeout);
            case Command.RecordTimeout timeout -> TimerApplier.recordTimeout(state, timeout);
            case Command.InstallMailboxes install -> installMailboxes(install.request());
            case Command.SetLimits change -> state.adoptLimits(change.revision());
            case Command.ChangeCodes codes -> state.codes.applyChange(codes.change());
            case Command.TakeOwnership ownership -> takeOwnership(ownership);
            case Command.Sweep sweep -> sweepListener.accept(sweep, Sweeper.sweep(state, sweep));
            case Command.RecordRecovery recovery -> RecoveryApplier.recordRecovery(state, recovery);
            case Command.RecordRestore restore -> RecoveryApplier.recordRestore(state, restore);
            case Command.VerifyReader verify -> RestartGuard.verifyReader(state, verify);
            case Command.GrantLease grant -> SubscriptionApplier.grantLease(state, grant);
            case Command.FinishRecovery _ -> state.recovery.isSuspended = false;
            case Command.RecordUnnamed unnamed -> state.setUnnamedMailboxes(unnamed.mailboxIds());
            case Command.ForgetDeletion forget -> {
                state.deletions.remove(forget.mailboxId());
                state.deletionNotices.remove(forget.mailboxId());
            }
            case Command.TrimHistory trim -> trim.trims().forEach(state.history::applyTrim);
            case Command.ForgetTrims forget -> state.history.forgetTrims(forget.batch());
            case Command.ForgetClosure forget -> state.closures.remove(forget.closure());
            case Command.DiscardCopy discard -> copies.discardCopy(discard);
            case Command.RaiseEpoch raise -> copies.raiseEpoch(raise);
            case Command.SuspendCopy suspend -> copies.suspendCopy(suspend.mailboxId(), suspend.epoch());
            case Command.ResumeCopy resume -> copies.resumeCopy(resume);
            case Command.RunCommand _ -> throw new IllegalArgumentException("run commands need the term check");
        }
        return Response.DONE;
    }

    private void takeOwnership(Command.TakeOwnership command) {
        boolean isFailover = state.owner != null
                && (command.isRestarted() || state.owner.id() != command.node().id());
        if (state.owner != null && !state.owner.equals(command.node())) {
            state.history.onOwnerReplaced(state.owner, state.timeMs);
        }
        state.owner = command.node();
        if (state.limitsVersion == 0) {
            state.limits = command.limits();
        }
        if (command.mayFollowRestore()) {
            RestartGuard.recordRestart(state);
        }
        Format1Migration migration = new Format1Migration(state);
        for (Mailbox mailbox : state.getMailboxes()) {
            if (state.formatVersion >= 3) {
                RestartGuard.wrapChannelIds(state, mailbox);
            }
            if (migration.migrateMailbox(mailbox) || (command.mayFollowRestore() && RestartGuard.hasReaders(mailbox))) {
                // The leader may have started runs with the earlier definitions or offsets.
                Arrays.stream(mailbox.groups).forEach(groups::invalidateRuns);
            }
            if (isFailover && mailbox.needsEvent(Handler.FAILOVER)) {
                Objects.requireNonNull(state.findForUpdate(mailbox.id)).addOwnerEvent(Handler.FAILOVER, state.timeMs);
                state.listener.onMailboxChanged(mailbox);
            }
        }
    }

    private void installMailboxes(DataRequest.Install request) {
        long previousId = state.lastInstalledIds[request.directoryShardId()];
        long highestId = previousId;
        Format1Migration migration = new Format1Migration(state);
        for (DataRequest.Installation installation : request.installations()) {
            Consumer<Mailbox> subscriber = SubscriptionApplier.createSubscriber(installation.subscriptions());
            for (DataRequest.NamedId item : installation.mailboxes()) {
                if (item.mailboxId() > previousId) {
                    highestId = Math.max(highestId, item.mailboxId());
                    Mailbox mailbox = new Mailbox(item.mailboxId(), item.name(), state.store);
                    mailbox.controller = state.interner.internController(installation.controller());
                    MailboxParams params = item.params();
                    mailbox.specHash = params == null ? installation.specHash() : params.specHash();
                    mailbox.isRelocatable = item.isRelocatable();
                    mailbox.formatVersion = state.formatVersion >= 3 ? state.formatVersion : 0;
                    if (item.doubtMs() != 0) {
                        RecoveryApplier.recordRepeatedCreation(mailbox, item.doubtMs());
                    }
                    state.history.setRetention(mailbox, item.retention(), true, 0);
                    subscriber.accept(mailbox);
                    state.addMailbox(mailbox);
                    groups.attach(
                            mailbox,
                            params == null ? installation.groups() : params.completeGroups(installation.groups()));
                    migration.migrateMailbox(mailbox);
                    state.finishUpdate(mailbox);
                }
            }
        }
        state.lastInstalledIds[request.directoryShardId()] = highestId;
    }
}
