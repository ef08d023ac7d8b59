package io.postrider.core.shard.term;

import io.postrider.core.code.CodeServer;
import io.postrider.core.context.ShardContext;
import io.postrider.core.handler.CodePreparation;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.state.Command;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.log.ReplicatedLog;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.routing.ClusterAccess;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One term as the leader of a data shard. Its proposals, tasks and calls all end with the term. */
public final class Leadership {

    public final ShardContext context;
    public final ShardState state;
    public final ReplicatedLog log;
    public final long term;
    public final ShardCounters counters;

    /** When the last planned transfer of the leadership was announced. */
    public @Nullable Long handoverStartMs;

    public final GrowthControl growth;
    public final RateTracker rates;
    public final HeapAdmission heap;
    public final HeapPauses heapPauses;
    public final MessageAdmission messages;
    public final ShardClock clock;

    public final EntryBuffer entries;
    public final PendingCommits pendingCommits;
    public final CodeServer codes;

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

    public Leadership(
            ShardContext context, ShardState state, ReplicatedLog log, long term, ShardCounters counters, long idleMs) {
        this.context = context;
        this.state = state;
        this.log = log;
        this.term = term;
        this.counters = counters;
        rates = new RateTracker(this);
        clock = new ShardClock(this, idleMs);

        growth = new GrowthControl(this);
        heap = new HeapAdmission(this);
        heapPauses = new HeapPauses(this);
        messages = new MessageAdmission(this);
        entries = new EntryBuffer(this);
        pendingCommits = new PendingCommits(entries, growth.budget);
        codes = new CodeServer(context, log, state.codes, change -> propose(new Command.ChangeCodes(change)));
    }

    public boolean hasEnded() {
        return ended;
    }

    public long getMonotonicMs() {
        return context.loop().getMonotonicMs();
    }

    public long getPendingBytes() {
        return entries.getBufferedBytes() + log.getPendingBytes();
    }

    public void propose(Command command) {
        propose(command, 0, null);
    }

    /** Adds a command to the next log entry. Commands apply in the order of these calls. */
    public void propose(Command command, long payloadBytes, @Nullable Consumer<Response> callback) {
        entries.propose(command.mapCode(codes::createReferencer), payloadBytes, callback);
    }

    /** Adds a command that is not worth an entry of its own while messages keep causing entries. */
    public void proposeLazily(Command command) {
        entries.proposeLazily(command, 0);
    }

    /** Adds a command that waits for the next entry, until {@code maxCount} commands are waiting. */
    public void defer(Command command, int maxCount) {
        entries.defer(command, maxCount);
    }

    /** Tells the replicas that a snapshot after the commands proposed so far would be small. */
    public void proposeCheckpoint() {
        entries.proposeCheckpoint();
    }

    public void execute(Runnable task) {
        context.loop().execute(() -> {
            if (!ended) {
                task.run();
            }
        });
    }

    public Cancellable schedule(long delayMs, Runnable task) {
        return track(complete -> context.loop().schedule(delayMs, TimeUnit.MILLISECONDS, () -> complete.accept(task)));
    }

    public Cancellable callShard(int shardId, Request request, Consumer<Response> callback) {
        return track(complete -> context.cluster()
                .callShard(shardId, request, response -> complete.accept(() -> callback.accept(response))));
    }

    public Cancellable callMailbox(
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

    /** Returns an id above those of all copies that earlier leaders have sent. Its low bits count the restarts of a copy. */
    public long getFirstStreamId() {
        // A forced recovery can repeat a term.
        return ((long) state.recoveryCount << Integer.SIZE) + (term << Byte.SIZE);
    }

    public List<GroupDefinition> defineGroups(List<GroupSpec> groups) {
        return groups.stream()
                .map(group -> state.interner.define(group, null, context.getLimits()))
                .toList();
    }

    public void prepareGroups(List<GroupSpec> groups, Consumer<@Nullable Failure> callback) {
        CodePreparation.prepareGroups(context.engine(), defineGroups(groups), failure -> {
            if (!ended) {
                callback.accept(failure);
            }
        });
    }

    /** Starts asynchronous work, which passes its continuation to the given consumer when it completes. */
    public Cancellable track(Function<Consumer<Runnable>, Cancellable> starter) {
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

    public void endTerm() {
        ended = true;
        codes.stop();
        pendingCommits.removeAll();
        List.copyOf(calls).forEach(Call::cancel);
    }
}
