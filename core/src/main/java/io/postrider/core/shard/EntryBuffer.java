package io.postrider.core.shard;

import io.postrider.core.state.Command;
import io.postrider.core.state.LogEntry;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.StageLatency.Stage;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.runtime.Role;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects the commands of a {@link Leadership} into log entries. */
final class EntryBuffer {
    private static final int MAX_ENTRY_BYTES = 512 << 10;
    private static final int COMMAND_BYTES = 48;
    private static final Stage[] BATCHING_STAGES = {
        Stage.ENTRY_BATCHING, Stage.COMMIT_BATCHING, Stage.OUTPUT_ENTRY_BATCHING
    };

    private final Leadership leadership;
    private final EventLoop loop;
    private final List<Proposal> proposals = new ArrayList<>();
    private final IntArrayList proposalBytes = new IntArrayList();
    private final DeferredTask flush;
    private final EntryPacer pacer;
    private @Nullable Cancellable timer;
    private long bufferedBytes;
    private long messageBytes;
    private boolean isUrgent;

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
        pacer = new EntryPacer(loop.getNanoTime());
    }

    long getBufferedBytes() {
        return bufferedBytes;
    }

    void propose(Command command, long payloadBytes, @Nullable Consumer<Response> callback) {
        addCommand(command, payloadBytes, callback);
        requestEntry(true);
    }

    void proposeLazily(Command command, long payloadBytes) {
        addCommand(command, payloadBytes, null);
        requestEntry(false);
    }

    void proposeMessages(Slice runs, Principal principal, boolean isBatchUrgent, Consumer<Response> callback) {
        addCommand(
                new Command.AppendRuns(runs, principal.role() == Role.DEVICE ? principal.getName() : ""),
                runs.length(),
                callback);
        messageBytes += runs.length();
        requestEntry(isBatchUrgent || pacer.justifiesEntry(messageBytes));
    }

    void onEntryApplied(long elapsedNs) {
        pacer.onEntryApplied(elapsedNs);
        leadership.counters.stages.addSample(Stage.REPLICATION, elapsedNs);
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

    private void requestEntry(boolean isCommandUrgent) {
        if (bufferedBytes >= MAX_ENTRY_BYTES) {
            flush.request();
        }
        if (flush.isRequested() || isUrgent || (timer != null && !isCommandUrgent)) {
            return;
        }
        isUrgent = isCommandUrgent;
        cancelTimer();
        long nowNs = loop.getNanoTime();
        long delayNs = isUrgent ? pacer.getUrgentDelayNs(nowNs) : pacer.getStreamDelayNs(nowNs);
        if (delayNs == 0) {
            flush.request();
        } else {
            timer = loop.schedule(delayNs, TimeUnit.NANOSECONDS, flush::request);
        }
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }

    private void flushProposals() {
        if (proposals.isEmpty()) {
            return;
        }
        long nowNs = loop.getNanoTime();
        pacer.onEntryProposed(nowNs, messageBytes);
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
        messageBytes = 0;
        isUrgent = false;
        cancelTimer();
    }
}
