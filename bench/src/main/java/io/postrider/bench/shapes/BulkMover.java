package io.postrider.bench.shapes;

import io.postrider.bench.load.BackgroundTask;
import io.postrider.bench.load.Latencies;
import io.postrider.bench.load.MoveWindows;
import io.postrider.bench.load.Progress;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.load.RunningPhase;
import io.postrider.bench.mailbox.MailboxLoad;
import io.postrider.protocol.client.MailboxMove;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.HdrHistogram.Histogram;

/** Periodically moves a shape's hottest mailbox and a share of the others, of all stages, in one call. */
final class BulkMover {
    private final ShapeMailboxes mailboxes;
    private final MailboxLoad<?> load;
    private final SplittableRandom random;
    private final Map<String, Integer> hopCounts = new HashMap<>();
    private final Histogram durations = Latencies.createHistogram();

    BulkMover(ShapeMailboxes mailboxes, MailboxLoad<?> load) {
        this.mailboxes = mailboxes;
        this.load = load;
        random = new SplittableRandom(~mailboxes.shape().seed());
    }

    void runMoves(RunningPhase phase, long[] offsets, BackgroundTask task) {
        for (long offset : offsets) {
            if (mailboxes.shape().movedPercent() > 0 && task.sleepUntil(phase.getStartMicros() + offset)) {
                moveMailboxes();
            }
        }
    }

    void addFigures(Report report) {
        report.addFigure(
                        "moveCount",
                        hopCounts.values().stream()
                                .mapToLong(Integer::longValue)
                                .sum())
                .addFigure("bulkMoveMaxMs", Latencies.copyOf(durations).getPercentileMs(100));
    }

    private void moveMailboxes() {
        Shape shape = mailboxes.shape();
        List<MailboxMove> moves = new ArrayList<>();
        List<MoveWindows.Window> windows = new ArrayList<>();
        for (int stage = 0; stage <= shape.chainLength(); stage++) {
            for (int index = 0; index < shape.countMailboxes(stage); index++) {
                if (index == 0 || random.nextInt(100) < shape.movedPercent()) {
                    String name = mailboxes.getPrefix(stage) + index;
                    moves.add(new MailboxMove(
                            name, load.getLayout().getLocation(index, stage + hopCounts.merge(name, 1, Integer::sum))));
                    if (stage == 0) {
                        windows.add(load.getGenerator().openMoveWindow(index));
                    }
                }
            }
        }
        long startMicros = RunClock.getMicros();
        load.getContext().client().moveMailboxes(moves).join();
        long endMicros = RunClock.getMicros();
        windows.forEach(window -> window.closeAt(endMicros));
        durations.recordValue(endMicros - startMicros);
        Progress.printLine("moved %d mailboxes in %.0f ms", moves.size(), RunClock.toMillis(endMicros - startMicros));
    }
}
