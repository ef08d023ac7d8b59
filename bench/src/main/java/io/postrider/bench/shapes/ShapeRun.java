package io.postrider.bench.shapes;

import io.postrider.bench.campaign.LiveAttacher;
import io.postrider.bench.cluster.CpuMeter;
import io.postrider.bench.device.SiteRange;
import io.postrider.bench.load.BackgroundTask;
import io.postrider.bench.load.LoadObserver;
import io.postrider.bench.load.LoadPhase;
import io.postrider.bench.load.LoadResult;
import io.postrider.bench.load.Progress;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.load.RunningPhase;
import io.postrider.bench.mailbox.BriefcaseReader;
import io.postrider.bench.mailbox.Layout;
import io.postrider.bench.mailbox.LoadContext;
import io.postrider.bench.mailbox.MailboxLoad;
import io.postrider.protocol.model.Target;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** One shape on one cluster. A run measures either the capacity or the latency, and then checks every briefcase. */
public final class ShapeRun implements AutoCloseable {
    private static final int PROBE_SECONDS = 2;
    private static final int MAX_INITIAL_RATE = 4000;
    private static final int MAX_INITIAL_BYTES_PER_SECOND = 4_000_000;
    /** How long after the load a pending timer counts as lost. */
    private static final long EXPIRATION_TIMEOUT_MICROS = 60 * RunClock.SECOND;

    private final Shape shape;
    private final LoadContext context;
    private final ShapeMailboxes mailboxes;
    private final ExpectedState expectedState;
    private final ShapeWorkload workload;
    private final MailboxLoad<ShapeChannel> load;

    /** {@code runSeconds} is the length of the phase of {@link #measureLatency}, or 0 for {@link #measureCapacity}. */
    public ShapeRun(Shape shape, LoadContext context, String prefix, List<Target> locations, int runSeconds) {
        this.shape = shape;
        this.context = context;
        Layout layout = Layout.of(prefix, shape.mailboxes(), locations.size(), shape.sendersPerMailbox(), locations);
        mailboxes = new ShapeMailboxes(shape, layout);
        mailboxes.createMailboxes(context.client());
        expectedState = new ExpectedState(shape);
        workload = new ShapeWorkload(shape, expectedState, runSeconds);
        load = new MailboxLoad<>(context, layout, SiteRange.ofCount(layout.siteCount()), workload);
    }

    /** Returns the messages per second that the cluster handles without bursts, moves, new channels and attachments. */
    public int measureCapacity() {
        int initialRate = Math.min(MAX_INITIAL_RATE, MAX_INITIAL_BYTES_PER_SECOND / shape.bodyBytes() / shape.groups());
        int capacity = CapacitySearch.findCapacity(initialRate, rate -> {
            LoadResult result = load.getGenerator()
                    .startPhase(new LoadPhase(rate, 0, 1, PROBE_SECONDS, shape.effectInterval()), LoadObserver.NONE)
                    .awaitResult();
            // The outputs show only the first group, so the time that the others still need counts against the
            // throughput.
            long startMicros = RunClock.getMicros();
            load.waitUntilHandled();
            double lagSeconds = (RunClock.getMicros() - startMicros) / 1e6;
            long handledPerSecond = Math.min(
                    result.getHandledPerSecond(), Math.round(result.sentCount() / (1 + PROBE_SECONDS + lagSeconds)));
            Progress.printLine("probe at %d messages/s handled %d", rate, handledPerSecond);
            return new CapacitySearch.Probe(result.isSustained(), handledPerSecond);
        });
        checkBriefcases();
        return capacity;
    }

    public LoadResult measureLatency(LoadPhase phase, CpuMeter cpuMeter, Report report) {
        BulkMover mover = new BulkMover(mailboxes, load);
        LiveAttacher attacher = new LiveAttacher(load, shape.attachment(), new SplittableRandom(shape.seed()));
        RunningPhase running = load.getGenerator().startPhase(phase, LoadObserver.NONE);
        try (BackgroundTask moves = BackgroundTask.start(
                        "moves",
                        context.gate(),
                        task -> mover.runMoves(running, workload.listEventOffsets(0.3), task));
                BackgroundTask _ = BackgroundTask.start(
                        "attachments", context.gate(), task -> attacher.runAttachments(running, task))) {
            cpuMeter.measureWindow(running);
            moves.requestStop();
        }
        LoadResult result = running.awaitResult();
        result.addFigures(report);
        result.addMovingAndWarmUpFigures(report);
        cpuMeter.addFigures(result, report);
        mover.addFigures(report);
        report.addFigure("liveAttachCount", attacher.takeAttachCount());
        checkBriefcases();
        return result;
    }

    @Override
    public void close() {
        load.close();
    }

    private void checkBriefcases() {
        load.waitUntilHandled();
        long deadlineMicros = RunClock.getMicros() + EXPIRATION_TIMEOUT_MICROS;
        IntStream.rangeClosed(0, shape.chainLength()).forEach(stage -> checkStage(stage, deadlineMicros));
    }

    private void checkStage(int stage, long deadlineMicros) {
        BriefcaseReader reader =
                new BriefcaseReader(context.client(), index -> mailboxes.getPrefix(stage) + index, context.gate());
        for (int groupIndex = 0; groupIndex < mailboxes.countGroups(stage); groupIndex++) {
            int[] indexes = IntStream.range(0, shape.countMailboxes(stage)).toArray();
            while (indexes.length > 0) {
                IntArrayList indexesWithTimers = new IntArrayList();
                reader.checkBriefcases(indexes, ShapeMailboxes.getGroupName(groupIndex), (index, briefcase) -> {
                    if (!Objects.equals(briefcase.get("pendingExpirationCount"), 0)
                            && RunClock.getMicros() < deadlineMicros) {
                        indexesWithTimers.add(index);
                        return Optional.empty();
                    }
                    List<Integer> digests = stage == 0 ? ShapeChannel.listDigests(load.listChannels(index)) : List.of();
                    return BriefcaseReader.compareBriefcase(
                            briefcase, expectedState.computeBriefcase(stage, index, digests));
                });
                indexes = indexesWithTimers.toIntArray();
                RunClock.sleepFor(indexes.length == 0 ? 0 : shape.timerMs() * RunClock.MILLISECOND);
            }
        }
    }
}
