package io.postrider.bench.campaign;

import io.postrider.bench.load.BackgroundTask;
import io.postrider.bench.load.Futures;
import io.postrider.bench.load.Latencies;
import io.postrider.bench.load.LoadObserver;
import io.postrider.bench.load.MoveWindows;
import io.postrider.bench.load.Progress;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.load.RunningPhase;
import io.postrider.bench.mailbox.Layout;
import io.postrider.bench.mailbox.MailboxLoad;
import io.postrider.protocol.client.MailboxInfo;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;

/**
 * Starts moves at a fixed rate, picking mailboxes alternately by traffic and uniformly. A mailbox at its home location
 * goes to a random other one, and any other mailbox returns home.
 */
final class MoveDriver {
    private static final int MAX_PICK_ATTEMPTS = 16;

    private final MailboxLoad<?> load;
    private final int movesPerMinute;
    private final SplittableRandom random;
    private final Map<Integer, CompletableFuture<?>> movesInProgress = new HashMap<>();
    private final BitSet awayFromHome = new BitSet();
    private final long[] epochs;
    private final Histogram durations = Latencies.createHistogram();
    private long refusedCount;

    MoveDriver(MailboxLoad<?> load, int movesPerMinute, SplittableRandom random) {
        this.load = load;
        this.movesPerMinute = movesPerMinute;
        this.random = random;
        epochs = new long[load.getLayout().mailboxCount()];
        String unmovedMailbox = load.getLayout().getMailbox(load.copyMailboxIndexes()[0]);
        MailboxInfo info = load.getContext()
                .client()
                .describeMailbox(unmovedMailbox)
                .join()
                .orElseThrow();
        Arrays.fill(epochs, info.description().location().epoch());
    }

    /** Runs until the window of {@code phase} has ended and every move has returned. */
    void runMoves(RunningPhase phase, LoadObserver observer, BackgroundTask task) {
        if (movesPerMinute == 0) {
            return;
        }
        MailboxPicker picker = new MailboxPicker(load, phase, random);
        double intervalMicros = 60e6 / movesPerMinute * epochs.length / picker.getMailboxCount();
        // The random offsets keep many device processes from all starting the same kind of move at once.
        double dueMicros = phase.getStartMicros() + random.nextDouble(intervalMicros);
        boolean byTraffic = random.nextBoolean();
        while (dueMicros < phase.getWindowEndMicros() && task.sleepUntil((long) dueMicros)) {
            movesInProgress.values().removeIf(CompletableFuture::isDone);
            for (int attempt = 0; attempt < MAX_PICK_ATTEMPTS; attempt++) {
                int mailboxIndex = byTraffic ? picker.pickByTraffic() : picker.pickUniformly();
                if (!movesInProgress.containsKey(mailboxIndex)) {
                    movesInProgress.put(mailboxIndex, startMove(mailboxIndex, phase, observer));
                    break;
                }
            }
            dueMicros += intervalMicros;
            byTraffic = !byTraffic;
        }
        Futures.joinAll(movesInProgress.values().stream());
    }

    synchronized MoveResult takeResult() {
        MoveResult result = new MoveResult(Latencies.copyOf(durations), refusedCount);
        durations.reset();
        refusedCount = 0;
        return result;
    }

    private CompletableFuture<?> startMove(int mailboxIndex, RunningPhase phase, LoadObserver observer) {
        Layout layout = load.getLayout();
        String mailbox = layout.getMailbox(mailboxIndex);
        int distance = isAwayFromHome(mailboxIndex)
                ? 0
                : random.nextInt(1, layout.locations().size());
        long startMicros = RunClock.getMicros();
        MoveWindows.Window window = load.getGenerator().getMoveWindows().openWindow(mailboxIndex, startMicros);
        return load.getContext()
                .client()
                .moveMailbox(Selector.of(mailbox), layout.getLocation(layout.getSiteIndex(mailboxIndex), distance))
                .handle((results, error) -> {
                    long nowMicros = RunClock.getMicros();
                    window.closeAt(nowMicros);
                    boolean measured =
                            nowMicros >= phase.getWindowStartMicros() && nowMicros < phase.getWindowEndMicros();
                    if (error == null) {
                        long epoch = Objects.requireNonNull(results.get(mailbox))
                                .location()
                                .epoch();
                        recordMove(mailboxIndex, epoch, nowMicros - startMicros, measured);
                        observer.onMove(mailboxIndex, epoch);
                    } else {
                        recordFailure(mailbox, error, measured);
                    }
                    return mailbox;
                });
    }

    private synchronized boolean isAwayFromHome(int mailboxIndex) {
        return awayFromHome.get(mailboxIndex);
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
        awayFromHome.flip(mailboxIndex);
    }

    private synchronized void recordFailure(String mailbox, Throwable error, boolean measured) {
        if (!(error instanceof PostriderException refusal && refusal.isRetryable())) {
            load.getContext().gate().addViolation("move of " + mailbox + " failed: " + error);
        } else if (measured && refusedCount++ == 0) {
            Progress.printLine("first refused move: %s", error);
        }
    }
}
