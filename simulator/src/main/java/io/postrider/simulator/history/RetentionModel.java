package io.postrider.simulator.history;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.protocol.history.Retention;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Which events of a mailbox any of its retentions has permitted it to discard. */
public final class RetentionModel {
    /** The shards' clocks may run faster than the simulation's. */
    private static final double MAX_CLOCK_RATE = 1.2;

    private final Set<Retention> retentions = new HashSet<>();

    /** For each event, the size of all messages up to and including it. */
    private final List<Long> endPositions = new ArrayList<>();

    private long unretainedCount;

    public boolean mayHaveExpired(int eventIndex, long ageMs) {
        long laterBytes = endPositions.getLast() - endPositions.get(eventIndex);
        return eventIndex < unretainedCount
                || retentions.stream()
                        .anyMatch(retention -> (retention.maxBytes() > 0 && laterBytes >= retention.maxBytes())
                                || (retention.maxAgeMs() > 0 && MAX_CLOCK_RATE * ageMs > retention.maxAgeMs()));
    }

    void recordEvent(int byteCount) {
        endPositions.add(byteCount + (endPositions.isEmpty() ? 0 : endPositions.getLast()));
    }

    /** Must follow each change of the mailbox. */
    void observeMailbox(Mailbox mailbox) {
        if (mailbox.history == null) {
            unretainedCount = mailbox.inbox.getFirstOffset();
        } else {
            retentions.add(mailbox.history.toImage().retention());
        }
    }
}
