package io.postrider.core.shard;

import io.postrider.core.code.CodeServer;
import io.postrider.core.handler.CodePreparation;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.log.ReplicatedLog;
import io.postrider.core.state.Command;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.routing.ClusterAccess;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One term as the leader of a data shard. Its proposals, tasks and calls all end with the term. */
final class Leadership {

    final ShardContext context;
    final ShardState state;
    final ReplicatedLog log;
    final long term;
    final ShardCounters counters;

    /** When the last planned transfer of the leadership was announced. */
    @Nullable
    Long handoverStartMs;

    final GrowthControl growth;
    final ShardClock clock;
    final EntryBuffer entries;
    final PendingCommits pendingCommits;
    final CodeServer codes;

    private final Set<Call> calls = new LinkedHashSet<>();

    private boolean ended;

    /** A task or call that is cancelled when the term ends. */
    private final class Call implements Cancellable {
        Cancellable pending = Cancellable.NONE;

        @Override
        public void cancel() {
            if (calls.remove(this)) {
                pending.cancel();
            }
        }
    }

    Leadership(
            ShardContext context, ShardState state, ReplicatedLog log, long term, ShardCounters counters, long idleMs) {
        this.context = context;
        this.state = state;
        this.log = log;
        this.term = term;
        this.counters = counters;
        clock = new ShardClock(this, idleMs);
        growth = new GrowthControl(this);
        entries = new EntryBuffer(this);
        pendingCommits = new PendingCommits(entries, growth.budget);
        codes = new CodeServer(context, log, state.codes, change -> propose(new Command.ChangeCodes(change)));
    }

    boolean hasEnded() {
        return ended;
    }

    long getMonotonicMs() {
        return Math.floorDiv(context.loop().getNanoTime(), 1_000_000);
    }

    long getPendingBytes() {
        return entries.getBufferedBytes() + log.getPendingBytes();
    }

    void propose(Command command) {
        propose(command, 0, null);
    }

    /** Adds a command to the next log entry. Commands apply in the order of these calls. */
    void propose(Command command, long payloadBytes, @Nullable Consumer<Response> callback) {
        entries.propose(command.mapCode(codes::createReferencer), payloadBytes, callback);
    }

    /** Adds a command that is not worth an entry of its own while messages keep causing entries. */
    void proposeLazily(Command command) {
        entries.proposeLazily(command, 0);
    }

    /** Adds a command that waits for the next entry, until {@code maxCount} commands are waiting. */
    void defer(Command command, int maxCount) {
        entries.defer(command, maxCount);
    }

    /** Tells the replicas that a snapshot after the commands proposed so far would be small. */
    void proposeCheckpoint() {
        entries.proposeCheckpoint();
    }

    void execute(Runnable task) {
        context.loop().execute(() -> {
            if (!ended) {
                task.run();
            }
        });
    }

    Cancellable schedule(long delayMs, Runnable task) {
        return track(complete -> context.loop().schedule(delayMs, TimeUnit.MILLISECONDS, () -> complete.accept(task)));
    }

    Cancellable callShard(int shardId, Request request, Consumer<Response> callback) {
        return track(complete -> context.cluster()
                .callShard(shardId, request, response -> complete.accept(() -> callback.accept(response))));
    }

    Cancellable callMailbox(
            String mailbox,
            long mailboxId,
            RequestId requestId,
            Operation operation,
            ClusterAccess.OperationCallback callback) {
        return track(complete -> context.cluster()
                .execute(
                        mailbox,
                        mailboxId,
                        requestId,
                        operation,
                        (answeringId, result) -> complete.accept(() -> callback.onResult(answeringId, result))));
    }

    List<GroupDefinition> defineGroups(List<GroupSpec> groups) {
        return groups.stream()
                .map(group -> state.interner.define(group, null, context.getLimits()))
                .toList();
    }

    void prepareGroups(List<GroupSpec> groups, Slice sampleRecords, Consumer<@Nullable Failure> callback) {
        CodePreparation.prepareGroups(context.engine(), defineGroups(groups), sampleRecords, failure -> {
            if (!ended) {
                callback.accept(failure);
            }
        });
    }

    /** Starts asynchronous work, which passes its continuation to the given consumer when it completes. */
    Cancellable track(Function<Consumer<Runnable>, Cancellable> starter) {
        Call call = new Call();
        if (!ended) {
            calls.add(call);
            call.pending = starter.apply(continuation -> {
                if (calls.remove(call)) {
                    continuation.run();
                }
            });
        }
        return call;
    }

    void endTerm() {
        ended = true;
        codes.stop();
        pendingCommits.removeAll();
        List.copyOf(calls).forEach(Call::cancel);
    }
}
