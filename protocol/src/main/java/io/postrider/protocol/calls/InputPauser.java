package io.postrider.protocol.calls;

import io.postrider.protocol.access.Router;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.runtime.Cancellable;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Tracks the mailboxes whose inputs a bulk delete has paused, and renews each pause until its stage or the end of the call. */
final class InputPauser {
    static final Operation PAUSE = new Operation.PauseInputs(true);

    private static final long RENEWAL_INTERVAL_MS = Operation.PauseInputs.DURATION_MS / 4;

    private final Router router;
    private final Call<?> call;
    private final Map<String, SelectedMailbox> remaining;
    private final Set<String> pausedNames = new LinkedHashSet<>();
    private final Map<String, Cancellable> renewals = new LinkedHashMap<>();
    private boolean isStarted;

    /** {@code remaining} is the caller's live map of the mailboxes whose stage has not begun. */
    InputPauser(Router router, Call<?> call, Map<String, SelectedMailbox> remaining) {
        this.router = router;
        this.call = call;
        this.remaining = remaining;
    }

    /** Returns the new ones of {@code names}, to which the caller must send the first {@link #PAUSE}. */
    List<String> addNames(Collection<String> names) {
        List<String> newNames = names.stream()
                .filter(name -> remaining.containsKey(name) && !pausedNames.contains(name))
                .toList();
        if (pausedNames.addAll(newNames) && !isStarted) {
            isStarted = true;
            scheduleRenewal();
        }
        return newNames;
    }

    private void scheduleRenewal() {
        call.getLoop().schedule(RENEWAL_INTERVAL_MS, TimeUnit.MILLISECONDS, () -> {
            if (call.future.isDone()) {
                renewals.values().forEach(Cancellable::cancel);
            } else {
                pausedNames.retainAll(remaining.keySet());
                pausedNames.forEach(name -> renewPause(Objects.requireNonNull(remaining.get(name))));
                scheduleRenewal();
            }
        });
    }

    private void renewPause(SelectedMailbox mailbox) {
        String name = mailbox.name();
        if (mailbox.location() != null && !renewals.containsKey(name)) {
            renewals.put(
                    name,
                    router.getOperations()
                            .executeAt(
                                    name, mailbox.location(), RequestId.NONE, PAUSE, (_, _) -> renewals.remove(name)));
        }
    }
}
