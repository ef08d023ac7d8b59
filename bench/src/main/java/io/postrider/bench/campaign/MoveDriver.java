package io.postrider.bench.campaign;

import io.postrider.bench.load.BackgroundTask;
import io.postrider.bench.load.Futures;
import io.postrider.bench.load.Latencies;
import io.postrider.bench.load.LoadObserver;
import io.postrider.bench.load.MoveSample;
import io.postrider.bench.load.MoveWindows;
import io.postrider.bench.load.Progress;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.load.RunningPhase;
import io.postrider.bench.mailbox.MailboxLoad;
import io.postrider.protocol.client.MailboxInfo;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.OperationResult;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Makes the moves of one process, and records their durations and refusals. */
final class MoveDriver {
    private static final int ORDINARY_SAMPLE_COUNT = 3;

    private final MailboxLoad<?> load;

    private final Map<Integer, CompletableFuture<?>> movesInProgress = new HashMap<>();
    private final Int2IntOpenHashMap hopCounts = new Int2IntOpenHashMap();
    private final long[] epochs;
    private final Histogram durations = Latencies.createHistogram();
    private final Map<Integer, Arrival> lastArrivals = new HashMap<>();
    /** A sample is complete only when the outputs of its move have arrived. */
    private final List<Supplier<MoveSample>> pendingSamples = new ArrayList<>();

    private long refusedCount;
    private long unreachableCount;

    private record Arrival(long epoch, String machine) {}

    MoveDriver(MailboxLoad<?> load) {
        this.load = load;

        epochs = new long[load.getLayout().mailboxCount()];
        String unmovedMailbox = load.getLayout().getMailbox(load.copyMailboxIndexes()[0]);
        MailboxInfo info = load.getContext()
                .client()
                .describeMailbox(unmovedMailbox)
                .join()
                .orElseThrow();
        Arrays.fill(epochs, info.description().location().epoch());
    }

    /** Starts each move at its offset, and skips it if the mailbox's previous move has not returned. */
    void startPlannedMoves(
            List<RelocationPlan.Move> moves, RunningPhase phase, LoadObserver observer, BackgroundTask task) {
        for (RelocationPlan.Move move : moves) {
            if (!task.sleepUntil(phase.getStartMicros() + move.offset())) {
                return;
            } else if (!isMoving(move.mailboxIndex())) {
                startMove(
                        move.mailboxIndex(),
                        load.getLayout().getLocation(move.siteIndex(), move.distance()),
                        phase,
                        observer);
            }
        }
    }

    boolean isMoving(int mailboxIndex) {
        movesInProgress.values().removeIf(CompletableFuture::isDone);
        return movesInProgress.containsKey(mailboxIndex);
    }

    void startMove(int mailboxIndex, Target target, RunningPhase phase, LoadObserver observer) {
        movesInProgress.put(mailboxIndex, moveMailbox(mailboxIndex, target, phase, observer));
    }

    void awaitMoves() {
        Futures.joinAll(movesInProgress.values().stream());
    }

    synchronized MoveResult takeResult() {
        MoveResult result = new MoveResult(
                Latencies.copyOf(durations),
                refusedCount,
                unreachableCount,
                hopCounts.values().intStream().max().orElse(0),
                takeSamples());
        durations.reset();
        refusedCount = 0;
        unreachableCount = 0;
        return result;
    }

    private List<MoveSample> takeSamples() {
        Map<Boolean, List<MoveSample>> samplesByHeat = pendingSamples.stream()
                .map(Supplier::get)
                .sorted(Comparator.comparingLong(sample -> -sample.maxLatencyMs()))
                .collect(Collectors.partitioningBy(MoveSample::isHot));
        pendingSamples.clear();
        return Stream.concat(
                        samplesByHeat.getOrDefault(true, List.of()).stream(),
                        samplesByHeat.getOrDefault(false, List.of()).stream().limit(ORDINARY_SAMPLE_COUNT))
                .toList();
    }

    private synchronized void recordArrival(
            int mailboxIndex, Arrival arrival, MoveWindows.Window window, long durationMicros, boolean measured) {
        Arrival previous = lastArrivals.put(mailboxIndex, arrival);
        String source = previous != null && previous.epoch() + 1 >= arrival.epoch() ? previous.machine() : "";
        long durationMs = durationMicros / RunClock.MILLISECOND;
        long startMs = System.currentTimeMillis() - durationMs;
        if (measured) {
            pendingSamples.add(() -> new MoveSample(
                    load.getLayout().getMailbox(mailboxIndex),
                    window.isHot(),
                    startMs,
                    durationMs,
                    window.getMaxLatencyMicros() / RunClock.MILLISECOND,
                    window.getSlowMessageCount(),
                    source,
                    arrival.machine()));
        }
    }

    private CompletableFuture<?> moveMailbox(
            int mailboxIndex, Target target, RunningPhase phase, LoadObserver observer) {
        String mailbox = load.getLayout().getMailbox(mailboxIndex);
        long startMicros = RunClock.getMicros();
        MoveWindows.Window window = load.getGenerator().openMoveWindow(mailboxIndex);
        return load.getContext()
                .client()
                .moveMailbox(Selector.of(mailbox), target)
                .handle((results, error) -> {
                    long nowMicros = RunClock.getMicros();
                    window.closeAt(nowMicros);
                    boolean measured =
                            nowMicros >= phase.getWindowStartMicros() && nowMicros < phase.getWindowEndMicros();
                    if (error == null) {
                        OperationResult.Located located = Objects.requireNonNull(results.get(mailbox));
                        long epoch = located.location().epoch();
                        recordArrival(
                                mailboxIndex,
                                new Arrival(epoch, located.node().machine()),
                                window,
                                nowMicros - startMicros,
                                measured);
                        recordMove(mailboxIndex, epoch, nowMicros - startMicros, measured);
                        observer.onMove(mailboxIndex, epoch);
                    } else {
                        recordFailure(mailbox, error, measured);
                    }
                    return mailbox;
                });
    }

    synchronized int getHopCount(int mailboxIndex) {
        return hopCounts.get(mailboxIndex);
    }

    private synchronized void recordMove(int mailboxIndex, long epoch, long durationMicros, boolean measured) {
        // After a failover, the mailbox may have been at the target already.
        if (measured && epoch > epochs[mailboxIndex]) {
            durations.recordValue(durationMicros);
        }
        if (epoch < epochs[mailboxIndex]) {
            load.getContext()
                    .gate()
                    .addViolation("epoch of %s fell from %d to %d"
                            .formatted(load.getLayout().getMailbox(mailboxIndex), epochs[mailboxIndex], epoch));
        }
        epochs[mailboxIndex] = epoch;
        hopCounts.addTo(mailboxIndex, 1);
    }

    private synchronized void recordFailure(String mailbox, Throwable error, boolean measured) {
        if (!(error instanceof PostriderException refusal && refusal.isRetryable())) {
            load.getContext().gate().addViolation("move of " + mailbox + " failed: " + error);
        } else if (measured) {
            unreachableCount += refusal.getCode() == ErrorCode.NO_LIVE_NODE ? 1 : 0;
            if (refusedCount++ == 0) {
                Progress.printLine("first refused move: %s", error);
            }
        }
    }
}
