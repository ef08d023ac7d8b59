package io.postrider.core.shard;

import io.postrider.core.context.ShardContext;
import io.postrider.core.handler.CodePreparation;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.StandbyEngine;
import io.postrider.core.handler.WorkBatch;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.runtime.Cancellable;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Does on a follower what would otherwise delay its first outputs as the leader: connects to the mailboxes to which the groups
 * send, and warms its worker with runs that it would have to repeat. See journal/design/leadership-return.md.
 */
final class LeaderWarmUp {
    private static final int MAX_DESTINATIONS = 256;
    private static final int CONNECTION_TIMEOUT_MS = 1500;
    private static final int MAX_SAMPLE_TASKS = 128;
    private static final int MAX_RUNS_PER_TASK = 32;
    private static final int MAX_SAMPLE_BYTES = 256 << 10;

    private LeaderWarmUp() {}

    static void start(ShardContext context, StandbyEngine engine, ShardState state, Runnable onReady) {
        Mailbox busiest = state.getMailboxes().stream()
                .filter(Mailbox::hasGroups)
                .max(Comparator.comparingLong(mailbox -> mailbox.inbox.getByteCount()))
                .orElse(null);
        if (busiest == null) {
            onReady.run();
            return;
        }
        CompletableFuture<Boolean> connections = connectToDestinations(context, state);
        List<GroupDefinition> definitions =
                Arrays.stream(busiest.groups).map(Group::getLatestDefinition).toList();
        Slice records = busiest.copyWarmUpSample(context.settings().busyMessageCount());
        // The leader's handover commits most runs while the worker starts.
        WorkBatch sample = copyUncommittedRuns(state);
        CodePreparation.prepareAcceptedGroups(
                engine,
                definitions,
                records,
                _ -> engine.startStandby(definitions, sample, () -> {
                    var _ = connections.thenRun(() -> context.loop().execute(onReady));
                }));
    }

    private static CompletableFuture<Boolean> connectToDestinations(ShardContext context, ShardState state) {
        Set<String> names = state.getMailboxes().stream()
                .flatMap(mailbox -> mailbox.getRoutes().stream())
                .map(route -> route.destination)
                .distinct()
                .limit(MAX_DESTINATIONS)
                .filter(name -> !context.cluster().isConnectedTo(name))
                .collect(Collectors.toCollection(LinkedHashSet::new));
        if (names.isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        CompletableFuture<Boolean> connections = new CompletableFuture<>();
        List<Cancellable> calls = names.stream()
                .map(name -> context.cluster().execute(name, 0, RequestId.NONE, new Operation.Locate(), (_, _) -> {
                    if (names.remove(name) && names.isEmpty()) {
                        connections.complete(true);
                    }
                }))
                .toList();
        context.loop().schedule(CONNECTION_TIMEOUT_MS, TimeUnit.MILLISECONDS, () -> {
            calls.forEach(Cancellable::cancel);
            connections.complete(false);
        });
        return connections;
    }

    private static WorkBatch copyUncommittedRuns(ShardState state) {
        WorkBatch batch = new WorkBatch();
        long briefcaseBytes = 0;
        for (Mailbox mailbox : state.getMailboxes()) {
            for (Group group : mailbox.groups) {
                if (group.briefcase != null
                        && briefcaseBytes + group.briefcase.getByteCount() <= MAX_SAMPLE_BYTES
                        && isRunnable(state, group, group.cursor)) {
                    briefcaseBytes += group.briefcase.getByteCount();
                    int slot = batch.getTaskCount();
                    batch.loads.add(new WorkBatch.Load(slot, mailbox.name, group.definition, group.briefcase.read()));
                    addTask(batch, state, group, slot);
                }
                if (batch.getTaskCount() == MAX_SAMPLE_TASKS || batch.records.getSize() >= MAX_SAMPLE_BYTES) {
                    return batch;
                }
            }
        }
        return batch;
    }

    private static void addTask(WorkBatch batch, ShardState state, Group group, int slot) {
        WorkBatch.Task task = batch.addTask();
        task.slot = slot;
        task.recordPosition = batch.records.getSize();
        task.firstOffset = group.mailbox.readerOffsets.toReaderOffset(group.cursor);
        task.mustCommit = true;
        long endOffset =
                Math.min(group.cursor + MAX_RUNS_PER_TASK, group.mailbox.readerOffsets.findNextJump(group.cursor));
        for (long offset = group.cursor;
                offset < endOffset && batch.records.getSize() < MAX_SAMPLE_BYTES && isRunnable(state, group, offset);
                offset++) {
            state.store.copyRecord(group.mailbox.inbox.getReference(offset), batch.records);
            task.runCount++;
        }
    }

    private static boolean isRunnable(ShardState state, Group group, long offset) {
        return group.error == null
                && group.failureCount == 0
                && !group.isAtReleasedEvent()
                && offset < Math.min(group.getStopOffset(), group.mailbox.inbox.getNextOffset())
                && state.store.isMessage(group.mailbox.inbox.getReference(offset));
    }
}
