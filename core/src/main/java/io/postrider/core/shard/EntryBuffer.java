package io.postrider.core.shard;

import io.postrider.core.state.Command;
import io.postrider.core.state.LogEntry;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.model.StageLatency.Stage;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects the commands of a {@link Leadership} into log entries, and paces those under load. */
final class EntryBuffer {
    private static final int MAX_ENTRY_BYTES = 512 << 10;
    private static final int COMMAND_BYTES = 48;
    private static final Stage[] BATCHING_STAGES = {
        Stage.ENTRY_BATCHING, Stage.COMMIT_BATCHING, Stage.OUTPUT_ENTRY_BATCHING
    };

    // From 8 MiB/s, an entry for every request would cost a tenth more CPU time. See journal/entry-pacing.md.
    private static final int BUSY_WINDOW_MS = 125;
    private static final int BUSY_WINDOW_BYTES = 1 << 20;
    private static final int BUSY_INTERVAL_MS = 3;

    // From 300,000 messages/s a shard is near the capacity of its loop, which larger entries raise.
    private static final int PEAK_WINDOW_MESSAGES = 300 * BUSY_WINDOW_MS;
    private static final int PEAK_INTERVAL_MS = 12;

    /** An entry of this size indicates a stream of messages, whose next entries the loop's batch interval paces. */
    private static final int MIN_STREAM_ENTRY_BYTES = 1 << 10;

    private final Leadership leadership;
    private final EventLoop loop;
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

    /** A log entry with the receivers of its commands' responses. */
    record Proposal(LogEntry entry, List<@Nullable Consumer<Response>> callbacks, long proposedAtNs) {
        Proposal withTime(long timeMs, long clockMs, long nowNs) {
            return new Proposal(
                    new LogEntry(entry.term(), timeMs, entry.commands(), entry.isCheckpoint(), clockMs),
                    callbacks,
                    nowNs);
        }
    }

    EntryBuffer(Leadership leadership) {
        this.leadership = leadership;
        loop = leadership.context.loop();
        flush = new DeferredTask(leadership, 0, this::flushProposals);
        pacedFlush = new DeferredTask(leadership, () -> loop.getBatchIntervalMs() * 3L / 4, this::flushProposals);
        busyFlush = new DeferredTask(
                leadership, () -> nearPeak ? PEAK_INTERVAL_MS : BUSY_INTERVAL_MS, this::flushProposals);
        lazyFlush = new DeferredTask(leadership, () -> 2L * loop.getBatchIntervalMs(), this::flushProposals);
    }

    long getBufferedBytes() {
        return bufferedBytes;
    }

    void propose(Command command, long payloadBytes, @Nullable Consumer<Response> callback) {
        boolean isCpuScarce = nearPeak || (pacedFlush.isRequested() && leadership.isCoreBusy());
        boolean isPaced = isCpuScarce
                ? !(command instanceof Command.MoveCommand)
                : command instanceof Command.AppendRuns
                        || command instanceof Command.RunCommand
                        || command instanceof Command.Tick;
        boolean isFlushPending = pacedFlush.isRequested() || busyFlush.isRequested();
        if (!isPaced
                || !isFlushPending
                || bufferedBytes + payloadBytes >= (isCpuScarce ? MAX_ENTRY_BYTES : MAX_ENTRY_BYTES / 4)) {
            flush.request();
        }
        addCommand(command, payloadBytes, callback);
    }

    void proposeLazily(Command command) {
        if (!busyFlush.isRequested()) {
            lazyFlush.request();
        }
        addCommand(command, 0, null);
    }

    void defer(Command command, int maxCount) {
        addCommand(command, 0, null);
        if (proposals.getLast().callbacks().size() >= maxCount) {
            flush.request();
        }
    }

    void proposeCheckpoint() {
        addProposal(true);
        flushProposals();
    }

    private void addProposal(boolean isCheckpoint) {
        proposals.add(new Proposal(
                new LogEntry(leadership.term, 0, new ArrayList<>(), isCheckpoint, 0), new ArrayList<>(), 0));
        proposalBytes.push(COMMAND_BYTES);
    }

    private void addCommand(Command command, long payloadBytes, @Nullable Consumer<Response> callback) {
        if (proposals.isEmpty() || proposalBytes.topInt() >= MAX_ENTRY_BYTES) {
            addProposal(false);
        }
        proposals.getLast().entry().commands().add(command);
        proposals.getLast().callbacks().add(callback);
        proposalBytes.push(proposalBytes.popInt() + COMMAND_BYTES + (int) payloadBytes);
        bufferedBytes += COMMAND_BYTES + payloadBytes;
    }

    /** Counts the buffered commands, and returns whether the last window had enough of them to pace entries. */
    private boolean measureLoad() {
        long nowMs = leadership.getMonotonicMs();
        if (nowMs >= windowEndMs) {
            busy = windowBytes >= BUSY_WINDOW_BYTES && nowMs < windowEndMs + BUSY_WINDOW_MS;
            nearPeak = busy && leadership.counters.acceptedMessages - windowStartMessageCount >= PEAK_WINDOW_MESSAGES;
            windowStartMessageCount = leadership.counters.acceptedMessages;
            windowEndMs = nowMs + BUSY_WINDOW_MS;
            windowBytes = 0;
        }
        // One large message is not a stream.
        windowBytes += Math.min(bufferedBytes, MAX_ENTRY_BYTES / 4);
        return busy;
    }

    private void flushProposals() {
        if (!proposals.isEmpty() && !busy && loop.getBatchIntervalMs() == 0) {
            leadership.beforeUnpacedEntry.run();
        }
        if (!proposals.isEmpty() && measureLoad()) {
            busyFlush.request();
        }
        if (bufferedBytes >= MIN_STREAM_ENTRY_BYTES) {
            streamEndMs = leadership.getMonotonicMs() + 2L * loop.getBatchIntervalMs();
        }
        if (!proposals.isEmpty() && leadership.getMonotonicMs() < streamEndMs) {
            pacedFlush.request();
        }
        long nowNs = loop.getNanoTime();
        for (Stage stage : BATCHING_STAGES) {
            leadership.counters.stages.finishWait(stage, nowNs);
        }
        for (int index = 0; index < proposals.size(); index++) {
            ByteWriter writer = new ByteWriter(proposalBytes.getInt(index));
            // The next leader continues from the entry's clock, which therefore must not precede any of its commands.
            proposals.set(
                    index, proposals.get(index).withTime(loop.getWallClockMs(), leadership.clock.getNowMs(), nowNs));
            LogEntry.CODEC.write(writer, proposals.get(index).entry());
            leadership.log.propose(writer.toSlice(), proposals.get(index));
        }
        proposals.clear();
        proposalBytes.clear();
        bufferedBytes = 0;
    }
}
