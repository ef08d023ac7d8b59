package io.postrider.core.shard.move;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.runtime.Cancellable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Times the steps of a busy mailbox's move by the batches of its senders. See journal/design/move-between-batches.md. */
final class StreamWait {
    /** Exceeds the longest interval between the batches of a stream. */
    private static final long BATCH_TIMEOUT_MS = 25;

    private static final long CONNECTION_TIMEOUT_MS = 1000;

    private final Leadership leadership;
    private Cancellable timer = Cancellable.NONE;
    private @Nullable Runnable step;
    private boolean awaitsAcceptance;
    private long connectionDeadlineMs = Long.MIN_VALUE;

    /** Until this time, a sender counts as connecting to the destination. */
    private long connectingUntilMs = Long.MIN_VALUE;

    StreamWait(Leadership leadership) {
        this.leadership = leadership;
    }

    /** Returns whether the mailbox's recent messages are enough for one in each timeout of a minute. */
    static boolean mayHaveStream(Mailbox mailbox) {
        return mailbox.countRecentMessages() >= TimeUnit.MINUTES.toMillis(1) / BATCH_TIMEOUT_MS;
    }

    boolean isWaiting() {
        return step != null;
    }

    /** Runs {@code nextStep} when the inbox holds the next batch. */
    void awaitAcceptance(Runnable nextStep) {
        awaitsAcceptance = true;
        startWait(nextStep);
    }

    /** Runs {@code nextStep} when the senders are connected and a batch was just proposed, so that the next one is farthest away. */
    void awaitGap(Runnable nextStep) {
        awaitsAcceptance = false;
        connectionDeadlineMs = leadership.getMonotonicMs() + CONNECTION_TIMEOUT_MS;
        startWait(nextStep);
    }

    void onBatchProposed(boolean isSenderConnecting) {
        if (isSenderConnecting) {
            connectingUntilMs = leadership.getMonotonicMs() + BATCH_TIMEOUT_MS;
        }
        if (!awaitsAcceptance && !awaitsConnection()) {
            runStep();
        }
    }

    void onBatchAccepted() {
        if (awaitsAcceptance) {
            runStep();
        }
    }

    void cancel() {
        timer.cancel();
        step = null;
    }

    private void startWait(Runnable nextStep) {
        step = nextStep;
        timer = leadership.schedule(BATCH_TIMEOUT_MS, () -> {
            if (awaitsConnection()) {
                startWait(nextStep);
            } else {
                runStep();
            }
        });
    }

    private boolean awaitsConnection() {
        return leadership.getMonotonicMs() < Math.min(connectingUntilMs, connectionDeadlineMs);
    }

    private void runStep() {
        Runnable dueStep = step;
        if (dueStep != null) {
            cancel();
            dueStep.run();
        }
    }
}
