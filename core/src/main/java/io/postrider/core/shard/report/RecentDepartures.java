package io.postrider.core.shard.report;

import io.postrider.core.shard.move.state.Departure;
import io.postrider.core.shard.term.DeferredTask;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.cluster.ShardReport;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Remembers each departure and arrival until no report from before the move can be merged with one of this shard. */
final class RecentDepartures {
    /** Exceeds the time in which a caller collects the nodes' reports. */
    private static final long RETENTION_MS = 8000;

    /** A source must still list the departure of each arrival that its destination lists. */
    private static final long ARRIVAL_RETENTION_MS = RETENTION_MS / 2;

    private final Leadership leadership;
    private final DeferredTask expiry;
    private final long termStartMs;
    private final Map<Departure.Key, ShardReport.MovedMailbox> mailboxes = new LinkedHashMap<>();
    private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();
    private List<Departure.Key> releasedKeys = List.of();

    private record Arrival(long timeMs, ShardReport.MovedMailbox mailbox) {}

    RecentDepartures(Leadership leadership) {
        this.leadership = leadership;
        termStartMs = leadership.getMonotonicMs();
        expiry = new DeferredTask(leadership, RETENTION_MS, this::removeExpired);
    }

    void addDeparture(Departure.Key key, ShardReport.MovedMailbox mailbox) {
        mailboxes.put(key, mailbox);
        expiry.request();
    }

    void addArrival(ShardReport.MovedMailbox mailbox) {
        arrivals.add(new Arrival(leadership.getMonotonicMs(), mailbox));
        expiry.request();
    }

    ShardReport.Transfers describeTransfers() {
        removeExpiredArrivals();
        return new ShardReport.Transfers(
                List.copyOf(mailboxes.values()),
                arrivals.stream().map(Arrival::mailbox).toList(),
                leadership.getMonotonicMs() - termStartMs > RETENTION_MS,
                leadership.getFirstStreamId(),
                leadership.state.getLastReservationId(),
                leadership.state.reservations.values().stream()
                        .map(reservation -> reservation.header().id())
                        .toList());
    }

    private void removeExpiredArrivals() {
        while (!arrivals.isEmpty()
                && leadership.getMonotonicMs() - arrivals.getFirst().timeMs() > ARRIVAL_RETENTION_MS) {
            arrivals.removeFirst();
        }
    }

    private void removeExpired() {
        removeExpiredArrivals();
        releasedKeys.forEach(mailboxes::remove);
        releasedKeys = mailboxes.keySet().stream()
                .filter(key -> !leadership.state.departures.containsKey(key))
                .toList();
        if (!mailboxes.isEmpty() || !arrivals.isEmpty()) {
            expiry.request();
        }
    }
}
