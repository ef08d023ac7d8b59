package io.postrider.simulator.workload;

import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.history.HistoryQuery;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.simulator.check.CheckedCluster;
import io.postrider.simulator.check.RetentionChecker;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Sets retention and reads history, and has {@link RetentionChecker} compare each result with what was accepted. */
final class HistoryReader {
    private final CheckedCluster checked;
    private final Scheduler scheduler;
    private final CallTracker calls;
    private final double retentionChance;

    HistoryReader(CheckedCluster checked, CallTracker calls) {
        this.checked = checked;
        this.calls = calls;
        scheduler = checked.cluster().getScheduler();
        retentionChance = scheduler.drawElement(List.of(0.0, 0.0, 0.7, 1.0));
    }

    boolean isEnabled() {
        return retentionChance > 0;
    }

    @Nullable
    Retention drawRetention() {
        if (!scheduler.drawChance(retentionChance)) {
            return null;
        }
        return scheduler.drawChance(0.5)
                ? Retention.ofBytes(1L << 40)
                : new Retention(
                        scheduler.drawChance(0.5) ? 0 : scheduler.drawLogUniform(100, 100_000),
                        scheduler.drawLogUniform(100, 1 << 20));
    }

    void setRetention(ClusterClient client, String selector) {
        Retention retention = scheduler.drawChance(0.2) ? null : drawRetention();
        calls.trackCall(
                "setRetention",
                selector,
                client.setRetention(Selector.of(selector), retention),
                ErrorCode.INVALID_ARGUMENT);
    }

    void readRandomRange(ClusterClient client, String name) {
        MailboxHistory mailbox = checked.history().findConfirmedMailbox(name);
        if (mailbox == null || mailbox.events.isEmpty()) {
            return;
        }
        HistoryQuery query = HistoryQuery.ALL;
        long[] offsets = drawSortedPair(() -> mailbox.state.readerOffsets.toReaderOffset(drawEventIndex(mailbox)));
        long[] times = drawSortedPair(() -> drawTimeMs(mailbox));
        query = scheduler.drawChance(0.3) ? query.withFromOffset(offsets[0]) : query;
        query = scheduler.drawChance(0.3) ? query.withBeforeOffset(offsets[1]) : query;
        query = scheduler.drawChance(0.2) ? query.withFromMs(times[0]) : query;
        query = scheduler.drawChance(0.2) ? query.withToMs(times[1]) : query;
        readMessages(
                client,
                mailbox,
                scheduler.drawChance(0.5) ? query.withLimit((int) scheduler.drawLogUniform(1, 100)) : query,
                false);
    }

    /** The cluster must be free of faults. */
    void readAllMailboxes(ClusterClient client) {
        checked.history().mailboxes.values().stream()
                .filter(mailbox -> !mailbox.isDeletionStarted())
                .forEach(mailbox -> readMessages(client, mailbox, HistoryQuery.ALL, true));
    }

    private void readMessages(ClusterClient client, MailboxHistory mailbox, HistoryQuery query, boolean isFaultFree) {
        if (mailbox.state.history == null) {
            return;
        }
        List<SentMessage> saved = checked.history().messages.stream()
                .filter(message -> message.stagingMailbox == mailbox
                        || (message.acceptance != null && message.acceptance.mailbox() == mailbox))
                .toList();
        calls.trackCall(
                "readMessages",
                mailbox.name,
                client.readMessages(mailbox.name, query),
                result -> {
                    if (!mailbox.isDeletionStarted() && checked.properties().contains(Property.HISTORY)) {
                        RetentionChecker.checkRead(checked, mailbox, Set.copyOf(saved), query, result, isFaultFree);
                    }
                },
                ErrorCode.INVALID_ARGUMENT);
    }

    private int drawEventIndex(MailboxHistory mailbox) {
        return scheduler.getRandom().nextInt(mailbox.events.size());
    }

    private long drawTimeMs(MailboxHistory mailbox) {
        SentMessage message = mailbox.events.get(drawEventIndex(mailbox)).message();
        return message == null || message.acceptance == null
                ? mailbox.state.lastMessageAtMs
                : message.acceptance.record().acceptedAtMs();
    }

    private static long[] drawSortedPair(LongSupplier source) {
        return LongStream.generate(source).limit(2).sorted().toArray();
    }
}
