package io.postrider.bench.campaign;

import io.postrider.bench.load.BackgroundTask;
import io.postrider.bench.load.LoadObserver;
import io.postrider.bench.load.RunningPhase;
import io.postrider.bench.mailbox.Layout;
import io.postrider.bench.mailbox.MailboxLoad;
import java.util.SplittableRandom;

/**
 * The moves of the baseline load. Mailboxes are picked alternately by traffic and uniformly. One at its home location
 * goes to a random other one, and any other returns home.
 */
record RandomMoves(MailboxLoad<?> load, int movesPerMinute, SplittableRandom random) {
    private static final int MAX_PICK_ATTEMPTS = 16;

    /** Starts moves at a fixed rate until the window of {@code phase} ends. */
    void startMoves(MoveDriver driver, RunningPhase phase, LoadObserver observer, BackgroundTask task) {
        if (movesPerMinute == 0) {
            return;
        }
        Layout layout = load.getLayout();
        MailboxPicker picker = new MailboxPicker(load, phase, random);
        double intervalMicros = 60e6 / movesPerMinute * layout.mailboxCount() / picker.getMailboxCount();
        // The random offsets keep many device processes from all starting the same kind of move at once.
        double dueMicros = phase.getStartMicros() + random.nextDouble(intervalMicros);
        boolean byTraffic = random.nextBoolean();
        while (dueMicros < phase.getWindowEndMicros() && task.sleepUntil((long) dueMicros)) {
            for (int attempt = 0; attempt < MAX_PICK_ATTEMPTS; attempt++) {
                int mailboxIndex = byTraffic ? picker.pickByTraffic() : picker.pickUniformly();
                if (!driver.isMoving(mailboxIndex)) {
                    int distance = driver.getHopCount(mailboxIndex) % 2 == 1
                            ? 0
                            : random.nextInt(1, layout.locations().size());
                    driver.startMove(
                            mailboxIndex,
                            layout.getLocation(layout.getSiteIndex(mailboxIndex), distance),
                            phase,
                            observer);
                    break;
                }
            }
            dueMicros += intervalMicros;
            byTraffic = !byTraffic;
        }
    }
}
