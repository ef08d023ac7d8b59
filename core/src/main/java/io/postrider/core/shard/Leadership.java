package io.postrider.core.shard;

import io.postrider.core.handler.CodePreparation;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.log.ReplicatedLog;
import io.postrider.core.state.Command;
import io.postrider.core.state.LogEntry;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.routing.ClusterAccess;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One term as the leader of a data shard. Its proposals, tasks and calls all end with the term. */
final class Leadership {
    private static final int MAX_ENTRY_BYTES = 512 << 10;
    private static final int COMMAND_BYTES = 48;

    // From 8 MiB/s, an entry for every request would cost a tenth more CPU time. See journal/entry-pacing.md.
    private static final int BUSY_WINDOW_MS = 125;
    private static final int BUSY_WINDOW_BYTES = 1 << 20;
    private static final int BUSY_INTERVAL_MS = 3;

    // From 300,000 messages/s a shard is near the capacity of its loop, which larger entries raise.
    private static final int PEAK_WINDOW_MESSAGES = 300 * BUSY_WINDOW_MS;
    private static final int PEAK_INTERVAL_MS = 12;

    /** An entry of this size indicates a stream of messages, whose next entries the loop's batch interval paces. */
    private static final int MIN_STREAM_ENTRY_BYTES = 1 << 10;

    /** Twice the interval of a core that has idle time. */
    private static final int BUSY_CORE_BATCH_INTERVAL_MS = 40;

    final ShardContext context;
    final ShardState state;
    final ReplicatedLog log;
    final long term;
    final ShardCounters counters;

    /** Runs before an entry under light load, so that commands which would soon need their own entry can join it. */
    Runnable beforeUnpacedEntry = () -> {};

    final GrowthControl growth;

    private final Set<Call> calls = new LinkedHashSet<>();
    private final List<Proposal> proposals = new ArrayList<>();
    private final IntArrayList proposalBytes = new IntArrayList();
    private final DeferredTask flush;
    private final DeferredTask lazyFlush;
    private final DeferredTask pacedFlush;
    private final DeferredTask busyFlush;
    private long bufferedBytes;
    private long windowEndMs = Long.MIN_VALUE;
    private long windowBytes;
    private long windowStartMessageCount;
    private boolean busy;
    private boolean nearPeak;
    private long streamEndMs = Long.MIN_VALUE;
    private boolean ended;

    /** A log entry with the receivers of its commands' responses. */
    record Proposal(LogEntry entry, List<@Nullable Consumer<Response>> callbacks) {
        Proposal withTime(long timeMs) {
            return new Proposal(new LogEntry(entry.term(), timeMs, entry.commands()), callbacks);
        }
    }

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

    Leadership(ShardContext context, ShardState state, ReplicatedLog log, long term, ShardCounters counters) {
        this.context = context;
        this.state = state;
        this.log = log;
        this.term = term;
        this.counters = counters;
        growth = new GrowthControl(this);
        flush = new DeferredTask(this, 0, this::flushProposals);
        pacedFlush = new DeferredTask(this, () -> context.loop().getBatchIntervalMs() * 3L / 4, this::flushProposals);
        busyFlush = new DeferredTask(this, () -> nearPeak ? PEAK_INTERVAL_MS : BUSY_INTERVAL_MS, this::flushProposals);
        lazyFlush = new DeferredTask(this, () -> 2L * context.loop().getBatchIntervalMs(), this::flushProposals);
    }

    boolean hasEnded() {
        return ended;
    }

    long getMonotonicMs() {
        return Math.floorDiv(context.loop().getNanoTime(), 1_000_000);
    }

    /** Returns whether this node has one core, which is nearly saturated. */
    boolean isCoreBusy() {
        return context.loop().getBatchIntervalMs() >= BUSY_CORE_BATCH_INTERVAL_MS;
    }

    long getPendingBytes() {
        return bufferedBytes + log.getPendingBytes();
    }

    void propose(Command command) {
        propose(command, 0, null);
    }

    /** Adds a command to the next log entry. Commands apply in the order of these calls. */
    void propose(Command command, long payloadBytes, @Nullable Consumer<Response> callback) {
        boolean isCpuScarce = nearPeak || (pacedFlush.isRequested() && isCoreBusy());
        boolean isPaced = isCpuScarce
                ? !(command instanceof Command.MoveCommand)
                : command instanceof Command.AppendRuns || command instanceof Command.Commit;
        boolean isFlushPending = pacedFlush.isRequested() || busyFlush.isRequested();
        if (!isPaced
                || !isFlushPending
                || bufferedBytes + payloadBytes >= (isCpuScarce ? MAX_ENTRY_BYTES : MAX_ENTRY_BYTES / 4)) {
            flush.request();
        }
        addCommand(command, payloadBytes, callback);
    }

    /** Adds a command that is not worth an entry of its own unless no other follows within two batch intervals. */
    void proposeLazily(Command command) {
        if (!busyFlush.isRequested()) {
            lazyFlush.request();
        }
        addCommand(command, 0, null);
    }

    /** Adds a command that waits for the next entry, until {@code maxCount} commands are waiting. */
    void defer(Command command, int maxCount) {
        addCommand(command, 0, null);
        if (proposals.getLast().callbacks().size() >= maxCount) {
            flush.request();
        }
    }

    private void addCommand(Command command, long payloadBytes, @Nullable Consumer<Response> callback) {
        if (proposals.isEmpty() || proposalBytes.topInt() >= MAX_ENTRY_BYTES) {
            proposals.add(new Proposal(new LogEntry(term, 0, new ArrayList<>()), new ArrayList<>()));
            proposalBytes.push(COMMAND_BYTES);
        }
        proposals.getLast().entry().commands().add(command);
        proposals.getLast().callbacks().add(callback);
        proposalBytes.push(proposalBytes.popInt() + COMMAND_BYTES + (int) payloadBytes);
        bufferedBytes += COMMAND_BYTES + payloadBytes;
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
        List.copyOf(calls).forEach(Call::cancel);
    }

    /** Counts the buffered commands, and returns whether the last window had enough of them to pace entries. */
    private boolean measureLoad() {
        long nowMs = getMonotonicMs();
        if (nowMs >= windowEndMs) {
            busy = windowBytes >= BUSY_WINDOW_BYTES && nowMs < windowEndMs + BUSY_WINDOW_MS;
            nearPeak = busy && counters.acceptedMessages - windowStartMessageCount >= PEAK_WINDOW_MESSAGES;
            windowStartMessageCount = counters.acceptedMessages;
            windowEndMs = nowMs + BUSY_WINDOW_MS;
            windowBytes = 0;
        }
        // One large message is not a stream.
        windowBytes += Math.min(bufferedBytes, MAX_ENTRY_BYTES / 4);
        return busy;
    }

    private void flushProposals() {
        if (!proposals.isEmpty() && !busy && context.loop().getBatchIntervalMs() == 0) {
            beforeUnpacedEntry.run();
        }
        if (!proposals.isEmpty() && measureLoad()) {
            busyFlush.request();
        }
        if (bufferedBytes >= MIN_STREAM_ENTRY_BYTES) {
            streamEndMs = getMonotonicMs() + 2L * context.loop().getBatchIntervalMs();
        }
        if (!proposals.isEmpty() && getMonotonicMs() < streamEndMs) {
            pacedFlush.request();
        }
        for (int index = 0; index < proposals.size(); index++) {
            ByteWriter writer = new ByteWriter(proposalBytes.getInt(index));
            // Timers count from the entry's time, which therefore must not precede any of its commands.
            proposals.set(index, proposals.get(index).withTime(context.loop().getWallClockMs()));
            LogEntry.CODEC.write(writer, proposals.get(index).entry());
            log.propose(writer.toSlice(), proposals.get(index));
        }
        proposals.clear();
        proposalBytes.clear();
        bufferedBytes = 0;
    }
}
