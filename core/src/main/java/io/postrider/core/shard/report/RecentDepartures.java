package io.postrider.core.shard.report;

import io.postrider.core.shard.term.DeferredTask;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.state.Departure;
import io.postrider.protocol.cluster.ShardReport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Remembers departed mailboxes until no report that precedes their arrival can be merged with one of this shard. */
final class RecentDepartures {
    /** Exceeds the time in which a caller collects the nodes' reports. */
    private static final long RETENTION_MS = 8000;

    private final Leadership leadership;
    private final DeferredTask expiry;
    private final Map<Departure.Key, ShardReport.DepartedMailbox> mailboxes = new LinkedHashMap<>();
    private List<Departure.Key> releasedKeys = List.of();

    RecentDepartures(Leadership leadership) {
        this.leadership = leadership;
        expiry = new DeferredTask(leadership, RETENTION_MS, this::removeExpired);
    }

    void addDeparture(Departure departure, List<ShardReport.Problem> problems) {
        mailboxes.put(
                departure.getKey(),
                new ShardReport.DepartedMailbox(
                        departure.getDestination().shardId(),
                        departure.reservationId(),
                        departure.mailbox().getDeadLetters().size(),
                        List.copyOf(problems)));
        expiry.request();
    }

    ShardReport.Transfers describeTransfers() {
        return new ShardReport.Transfers(
                List.copyOf(mailboxes.values()),
                leadership.state.getLastReservationId(),
                leadership.state.reservations.values().stream()
                        .map(reservation -> reservation.header().id())
                        .toList());
    }

    private void removeExpired() {
        releasedKeys.forEach(mailboxes::remove);
        releasedKeys = mailboxes.keySet().stream()
                .filter(key -> !leadership.state.departures.containsKey(key))
                .toList();
        if (!mailboxes.isEmpty()) {
            expiry.request();
        }
    }
}
