package io.postrider.protocol.calls;

import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.CancellableSlot;
import io.postrider.routing.access.Router;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Tracks the mailboxes whose inputs a bulk delete has paused. It renews each pause, and ends it if the call fails. */
final class InputPauser {
    static final Operation PAUSE = new Operation.PauseInputs(true);
    private static final long RENEWAL_INTERVAL_MS = Operation.PauseInputs.DURATION_MS / 9;
    private static final long MAX_AGE_NS =
            TimeUnit.MILLISECONDS.toNanos(Operation.PauseInputs.DURATION_MS - RENEWAL_INTERVAL_MS);
    private static final long RELEASE_TIMEOUT_MS = 2000;

    private final Router router;
    private final Call<?> call;
    private final Map<String, Pause> pauses = new LinkedHashMap<>();
    private boolean isStarted;
    private boolean isReleased;

    private static final class Pause {
        final MailboxLocation location;
        /** When the first request, or the last answered renewal, was sent. */
        long renewedAtNs;

        Cancellable request = Cancellable.NONE;

        Pause(MailboxLocation location, long renewedAtNs) {
            this.location = location;
            this.renewedAtNs = renewedAtNs;
        }
    }

    InputPauser(Router router, Call<?> call) {
        this.router = router;
        this.call = call;
    }

    /** Returns whether the caller must send {@link #PAUSE}, because {@code mailbox} has no pause or may have lost it. */
    boolean tryAddMailbox(SelectedMailbox mailbox) {
        Pause previous = pauses.get(mailbox.name());
        if (mailbox.location() == null || (previous != null && !mayHaveExpired(previous))) {
            return false;
        }
        removeMailbox(mailbox.name());
        pauses.put(mailbox.name(), new Pause(mailbox.location(), call.getLoop().getNanoTime()));
        if (!isStarted) {
            isStarted = true;
            call.setFailureCleanup(this::releasePauses);
            scheduleRenewal();
        }
        return true;
    }

    void removeMailbox(String name) {
        Pause pause = pauses.remove(name);
        if (pause != null) {
            pause.request.cancel();
        }
    }

    private boolean mayHaveExpired(Pause pause) {
        return call.getLoop().getNanoTime() - pause.renewedAtNs > MAX_AGE_NS;
    }

    private void scheduleRenewal() {
        call.getLoop().schedule(RENEWAL_INTERVAL_MS, TimeUnit.MILLISECONDS, () -> {
            if (!isReleased && !call.future.isDone()) {
                pauses.forEach(this::renewPause);
                scheduleRenewal();
            }
        });
    }

    private void renewPause(String name, Pause pause) {
        if (pause.request == Cancellable.NONE) {
            long sentAtNs = call.getLoop().getNanoTime();
            sendRequest(name, pause, PAUSE, () -> {
                pause.request = Cancellable.NONE;
                if (!mayHaveExpired(pause)) {
                    pause.renewedAtNs = sentAtNs;
                }
            });
        }
    }

    /** An unreachable mailbox delays {@code onReleased} only briefly, because its pause expires by itself. */
    private void releasePauses(Runnable onReleased) {
        isReleased = true;
        CancellableSlot timer = new CancellableSlot();
        Runnable finish = () -> {
            timer.cancel();
            List.copyOf(pauses.keySet()).forEach(this::removeMailbox);
            onReleased.run();
        };
        Operation release = new Operation.PauseInputs(false);
        timer.setStep(
                call.getLoop().schedule(pauses.isEmpty() ? 0 : RELEASE_TIMEOUT_MS, TimeUnit.MILLISECONDS, finish));
        pauses.forEach((name, pause) -> sendRequest(name, pause, release, () -> {
            pauses.remove(name);
            if (pauses.isEmpty()) {
                finish.run();
            }
        }));
    }

    private void sendRequest(String name, Pause pause, Operation operation, Runnable onAnswered) {
        pause.request.cancel();
        pause.request = router.getOperations()
                .executeAt(name, pause.location, RequestId.NONE, operation, (_, _) -> onAnswered.run());
    }
}
