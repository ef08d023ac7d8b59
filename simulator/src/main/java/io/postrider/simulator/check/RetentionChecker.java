package io.postrider.simulator.check;

import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.MessageHistory;
import io.postrider.protocol.history.HistoryGap;
import io.postrider.protocol.history.HistoryQuery;
import io.postrider.server.history.HistoryReplica;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.environment.Violation;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedNode;
import io.postrider.simulator.history.History;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SentMessage;
import io.postrider.simulator.history.ShadowShard;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A read of history returns exactly what was accepted, or names a gap that has a cause. Discarded history leaves the disks. */
public final class RetentionChecker extends Checker {
    /** The faults by which a replica can lose history without a warning to its peers. */
    public static final String EVICTING_FAULT = "full disk";

    public static final String CORRUPTING_FAULT = "data loss by corrupt file";

    RetentionChecker(SimulatedCluster cluster, History history) {
        super(Property.HISTORY, cluster, history);
    }

    /** {@code saved} has the messages that the mailbox had accepted or staged when the read began. */
    public static void checkRead(
            CheckedCluster checked,
            MailboxHistory mailbox,
            Set<SentMessage> saved,
            HistoryQuery query,
            MessageHistory result,
            boolean isFaultFree) {
        Supplier<String> subject = () -> query + " of " + mailbox + " with the gaps " + result.gaps();
        Map<Long, Message> unmatched = new LinkedHashMap<>();
        long previousOffset = -1;
        for (Message message : result.messages()) {
            requireHistory(message.offset() > previousOffset, () -> subject.get() + " is out of order at " + message);
            previousOffset = message.offset();
            unmatched.put(message.offset(), message);
        }
        requireHistory(
                unmatched.size() <= query.limit() && (result.remainder() == null || unmatched.size() == query.limit()),
                () -> subject.get() + " has " + unmatched.size() + " messages and leaves " + result.remainder());
        List<SentMessage> messages = mailbox.events.stream()
                .map(MailboxHistory.AcceptedEvent::message)
                .filter(Objects::nonNull)
                .toList();
        long pendingOffset = result.gaps().stream()
                .filter(gap -> gap.reason() == HistoryGap.Reason.PENDING)
                .mapToLong(gap -> gap.offsets().fromOffset())
                .min()
                .orElse(Long.MAX_VALUE);
        requireHistory(
                pendingOffset < Long.MAX_VALUE
                        || query.offsets().beforeOffset() < Long.MAX_VALUE
                        || saved.stream().allMatch(sent -> sent.acceptance != null),
                () -> subject.get() + " silently omits staged messages");
        for (SentMessage sent : messages) {
            SentMessage.Acceptance acceptance = Objects.requireNonNull(sent.acceptance);
            long offset = acceptance.readerOffset();
            boolean isSelected = query.offsets().contains(offset)
                    && query.overlapsTimes(getTimeMs(sent), getTimeMs(sent))
                    && (result.remainder() == null
                            || !result.remainder().offsets().contains(offset));
            HistoryGap gap = result.gaps().stream()
                    .filter(candidate -> candidate.offsets().contains(offset))
                    .findFirst()
                    .orElse(null);
            Message read = unmatched.remove(offset);
            if (read != null) {
                requireHistory(
                        isSelected && gap == null && isRecordOf(read, sent),
                        () -> subject.get() + " returned " + read + " for " + sent);
                checked.cluster().getCoverage().count("message read from history");
            } else if (isSelected && gap != null) {
                requireHistory(
                        hasCause(checked.cluster(), checked.history(), mailbox, sent, gap.reason(), isFaultFree),
                        () -> subject.get() + " lacks " + sent + " without a cause");
                checked.cluster().getCoverage().count("message in a gap of history: " + gap.reason());
            } else {
                requireHistory(
                        !isSelected || !saved.contains(sent) || offset >= pendingOffset,
                        () -> subject.get() + " silently omits " + sent);
            }
        }
        requireHistory(
                unmatched.isEmpty(), () -> subject.get() + " returned " + unmatched + ", which were not accepted");
    }

    @Override
    @Nullable
    String findUnfinishedWork() {
        boolean hasHistory = history.mailboxes.values().stream()
                .anyMatch(mailbox -> mailbox.phase != MailboxHistory.Phase.DELETED && mailbox.state.history != null);
        if (hasHistory) {
            return null;
        }
        for (ShadowShard shadow : history.getShadows()) {
            if (shadow.getState().history.getEntryCount() > 0) {
                return "shard " + shadow.getState().shardId + " keeps "
                        + shadow.getState().history.listImages();
            }
        }
        for (SimulatedNode node : cluster.getNodes()) {
            for (HistoryReplica archive : node.listArchives()) {
                if (archive.getStoredBytes() > 0) {
                    return node + " stores " + archive.getStoredBytes() + " bytes of history that no mailbox retains";
                }
            }
        }
        return null;
    }

    static boolean hasCause(
            SimulatedCluster cluster,
            History history,
            MailboxHistory mailbox,
            SentMessage sent,
            HistoryGap.Reason reason,
            boolean isFaultFree) {
        return switch (reason) {
            case PENDING -> true;
            case UNREACHABLE -> !isFaultFree;
            case NOT_RETAINED -> mayHaveExpired(history, mailbox, sent);
            case LOST ->
                cluster.getCoverage().getCount(EVICTING_FAULT) > 0
                        || cluster.getCoverage().getCount(CORRUPTING_FAULT) > 1
                        || mayHaveExpired(history, mailbox, sent);
        };
    }

    private static boolean mayHaveExpired(History history, MailboxHistory mailbox, SentMessage sent) {
        SentMessage.Acceptance acceptance = Objects.requireNonNull(sent.acceptance);
        int index = (int) acceptance.record().offset();
        return mailbox.retention.mayHaveExpired(index, history.getNowMs() - history.getSendTimeMs(sent));
    }

    private static boolean isRecordOf(Message read, SentMessage sent) {
        ReceivedMessage record = Objects.requireNonNull(sent.acceptance).record();
        return read.sender().equals(record.sender())
                && read.sequence() == record.sequence()
                && read.acceptedAtMs() == record.acceptedAtMs()
                && Arrays.equals(read.body().bytes().copyBytes(), sent.body);
    }

    private static long getTimeMs(SentMessage sent) {
        return Objects.requireNonNull(sent.acceptance).record().acceptedAtMs();
    }

    private static void requireHistory(boolean condition, Supplier<String> detail) {
        if (!condition) {
            throw new Violation(Property.HISTORY, detail.get());
        }
    }
}
