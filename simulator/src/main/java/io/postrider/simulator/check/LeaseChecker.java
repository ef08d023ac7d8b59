package io.postrider.simulator.check;

import io.postrider.core.shard.subscription.state.Subscription;
import io.postrider.protocol.client.LeasedMessage;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Checks what the readers of exclusive subscriptions receive and acknowledge. A lease has one reader, skips nothing and is fenced. */
public final class LeaseChecker {
    private final CheckedCluster checked;
    private final Map<Long, Object> readersByLeaseId = new HashMap<>();
    private final Map<Long, Long> nextOffsetsByLeaseId = new HashMap<>();
    private final Map<Cursor, Long> possibleCursors = new HashMap<>();

    private record Cursor(MailboxHistory mailbox, String name) {}

    public LeaseChecker(CheckedCluster checked) {
        this.checked = checked;
    }

    public void checkDelivery(Object reader, String name, LeasedMessage leased) {
        SentMessage.Acceptance acceptance = findAcceptance(leased);
        MailboxHistory mailbox = acceptance.mailbox();
        long offset = acceptance.record().offset();
        checked.cluster().getCoverage().count("leased message");
        checked.require(
                Property.P2,
                mailbox.name.equals(leased.mailbox())
                        && acceptance.readerOffset() == leased.message().offset(),
                () -> leased + " is not the record at offset " + offset + " of " + mailbox);
        checked.require(
                Property.P2,
                readersByLeaseId.computeIfAbsent(leased.leaseId(), _ -> reader).equals(reader),
                () -> "two readers of " + name + " have the lease of " + leased);
        long requiredOffset = Math.max(
                nextOffsetsByLeaseId.getOrDefault(leased.leaseId(), 0L),
                possibleCursors.getOrDefault(
                        new Cursor(mailbox, name), Objects.requireNonNull(mailbox.subscriptionStarts.get(name))));
        for (long earlier = requiredOffset; earlier < offset; earlier++) {
            SentMessage skipped = mailbox.events.get((int) earlier).message();
            checked.require(Property.P1, skipped == null, () -> name + " received " + leased + " and not " + skipped);
        }
        nextOffsetsByLeaseId.merge(leased.leaseId(), offset + 1, Math::max);
    }

    /** Call it before the acknowledgement of {@code messages}, and run the result if that succeeds. */
    public Runnable startAcknowledgement(String name, List<LeasedMessage> messages) {
        Map<String, LeasedMessage> lastByMailbox = new HashMap<>();
        for (LeasedMessage leased : messages) {
            SentMessage.Acceptance acceptance = findAcceptance(leased);
            possibleCursors.merge(
                    new Cursor(acceptance.mailbox(), name), acceptance.record().offset() + 1, Math::max);
            lastByMailbox.merge(
                    leased.mailbox(),
                    leased,
                    (earlier, later) ->
                            later.message().offset() >= earlier.message().offset() ? later : earlier);
        }
        List<LeasedMessage> fenced = lastByMailbox.values().stream()
                .filter(leased -> isFenced(name, leased))
                .toList();
        return () -> checked.require(
                Property.P2, fenced.isEmpty(), () -> "a former holder of " + name + " has acknowledged " + fenced);
    }

    private boolean isFenced(String name, LeasedMessage leased) {
        SentMessage.Acceptance acceptance = findAcceptance(leased);
        Subscription subscription = acceptance.mailbox().state.findSubscription(name);
        return subscription != null
                && Objects.requireNonNull(subscription.lease()).id() != leased.leaseId()
                && acceptance.record().offset() >= subscription.cursor();
    }

    private SentMessage.Acceptance findAcceptance(LeasedMessage leased) {
        return Objects.requireNonNull(checked.history()
                .identifyMessage(leased.message().body().bytes().copyBytes())
                .acceptance);
    }
}
