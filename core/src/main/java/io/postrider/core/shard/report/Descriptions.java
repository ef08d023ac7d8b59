package io.postrider.core.shard.report;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.move.OutgoingMove;
import io.postrider.core.shard.replay.state.Replay;
import io.postrider.core.shard.subscription.apply.SubscriptionApplier;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.history.ReplayOptions;
import io.postrider.protocol.model.DeadLetter;
import io.postrider.protocol.model.MailboxDescription;
import io.postrider.protocol.model.ReplayDescription;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.model.SiteTraffic;
import io.postrider.protocol.rpc.OperationResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts mailboxes and groups to what clients see of them. */
public final class Descriptions {
    private static final int MAX_LISTED = 100;

    private Descriptions() {}

    public static MailboxDescription describeMailbox(
            Leadership leadership, Mailbox mailbox, @Nullable OutgoingMove move, boolean isDetailed) {
        long nowMs = leadership.context.loop().getWallClockMs();
        long nextOffset = mailbox.inbox.getNextOffset();
        List<MailboxDescription.Group> groups =
                streamGroups(mailbox).map(group -> describeGroup(group, nowMs)).toList();
        List<MailboxDescription.Subscription> subscriptions = mailbox.subscriptions.stream()
                .filter(subscription ->
                        !subscription.temporary() || SubscriptionApplier.isLaggingTail(mailbox, subscription, nowMs))
                .map(subscription -> new MailboxDescription.Subscription(
                        subscription.name(),
                        mailbox.readerOffsets.toReaderOffset(subscription.cursor()),
                        nextOffset - findBacklogStart(mailbox, subscription.cursor()),
                        subscription.webhook() == null
                                ? null
                                : subscription.webhook().getOrigin()))
                .toList();
        long backlog = nextOffset - findBacklogStart(mailbox, mailbox.getStartOffset());
        for (MailboxDescription.Group group : groups) {
            backlog = Math.max(backlog, group.backlog());
        }
        for (MailboxDescription.Subscription subscription : subscriptions) {
            backlog = Math.max(backlog, subscription.backlog());
        }
        return new MailboxDescription(
                mailbox.name,
                leadership.state.getLocation(mailbox),
                leadership.context.node(),
                backlog + mailbox.getStagedCount(),
                mailbox.inbox.getByteCount() - mailbox.released.keptByteCount() + mailbox.getStagedBytes(),
                groups,
                subscriptions,
                mailbox.outbox == null ? 0 : mailbox.outbox.getEntryCount(),
                mailbox.getDeadLetters().size(),
                (int) mailbox.channels.asList().stream()
                        .filter(channel -> !channel.closed)
                        .count(),
                move == null ? null : move.getPhaseName(),
                mailbox.deleting,
                sumTraffic(mailbox, true),
                measureAgeMs(mailbox, findOldestOffset(mailbox), nowMs),
                mailbox.lastMessageAtMs,
                mailbox.missedMessageCount,
                isDetailed ? describeDetails(mailbox, leadership.clock.getNowMs() + mailbox.clockOffsetMs) : null,
                mailbox.history == null ? null : mailbox.history.describeHistory(mailbox, leadership.clock.getNowMs()));
    }

    /** Returns the age of the oldest event that {@code group} has yet to run, or 0. */
    static long measureLagMs(Group group, long nowMs) {
        return countBacklog(group) == 0 ? 0 : measureAgeMs(group.mailbox, group.executedOffset, nowMs);
    }

    /** Excludes events that have run and only await their deferred commit. */
    static long countBacklog(Group group) {
        long endOffset = Math.min(group.getDetachOffset(), group.mailbox.inbox.getNextOffset());
        return Math.max(0, endOffset - group.executedOffset);
    }

    /** Skips the events before the first message from {@code offset}, such as arrivals, because no reader can acknowledge them. */
    private static long findBacklogStart(Mailbox mailbox, long offset) {
        return offset < mailbox.inbox.getFirstOffset() ? offset : mailbox.inbox.findMessage(offset);
    }

    private static long findOldestOffset(Mailbox mailbox) {
        long offset = findBacklogStart(mailbox, mailbox.getStartOffset());
        for (Group group : mailbox.groups) {
            offset = countBacklog(group) == 0 || group.isAtReleasedEvent()
                    ? offset
                    : Math.min(offset, group.executedOffset);
        }
        return mailbox.subscriptions.stream()
                .filter(subscription -> !subscription.temporary())
                .mapToLong(subscription -> mailbox.inbox.findMessage(subscription.cursor()))
                .reduce(offset, Math::min);
    }

    static long measureAgeMs(Mailbox mailbox, long offset, long nowMs) {
        return offset < mailbox.inbox.getFirstOffset() || offset >= mailbox.inbox.getNextOffset()
                ? 0
                : Math.max(0, nowMs - mailbox.inbox.readEvent(offset).acceptedAtMs());
    }

    private static MailboxDescription.Details describeDetails(Mailbox mailbox, long clockMs) {
        TopList<Channel> channels = new TopList<>(
                MAX_LISTED,
                Comparator.comparingLong(Channel::getRecentMessageCount)
                        .thenComparingInt(channel -> -channel.getIdleMinutes()));
        mailbox.channels.asList().forEach(channels::addItem);
        return new MailboxDescription.Details(
                channels.listItems().stream()
                        .map(channel -> new MailboxDescription.Sender(
                                channel.sender.identity().name(),
                                channel.sender.identity().site(),
                                channel.getLastSequence(),
                                channel.getRecentMessageCount(),
                                channel.getIdleMinutes()))
                        .toList(),
                streamGroups(mailbox)
                        .map(group -> new MailboxDescription.GroupDetails(
                                group.definition.params(),
                                group.getLiveTimerCount(),
                                listTimers(group, clockMs),
                                group.uncertainExpirations))
                        .toList());
    }

    private static List<MailboxDescription.PendingTimer> listTimers(Group group, long clockMs) {
        return !group.hasLiveTimers()
                ? List.of()
                : group.getLiveTimers().listNextTimers(MAX_LISTED).stream()
                        .map(timer -> new MailboxDescription.PendingTimer(
                                timer.name(), timer.dueMs() - clockMs, timer.repeatMs()))
                        .toList();
    }

    public static MailboxDescription.Group describeGroup(Group group, long nowMs) {
        String state = group.error != null
                ? "suspended"
                : group.hasPendingDetach() ? "detaching" : group.isReplaying() ? "replaying" : "active";
        Group latest = Objects.requireNonNullElse(group.mailbox.findSuccessor(group), group);
        byte[] params = group.definition.params();
        return new MailboxDescription.Group(
                group.getName(),
                state,
                countBacklog(group),
                group.definition.codeHash(),
                group.briefcase == null ? 0 : group.briefcase.getByteCount(),
                group.error,
                latest == group && group.getReplacements().isEmpty()
                        ? null
                        : latest.getLatestDefinition().codeHash(),
                measureLagMs(group, nowMs),
                group.completedRunCount,
                group.handlerTimeMs,
                params == null ? 0 : params.length,
                group.isShadow(),
                describeReplay(latest));
    }

    /** A replacement that is being built shows as a part of its predecessor. */
    private static Stream<Group> streamGroups(Mailbox mailbox) {
        return Arrays.stream(mailbox.groups).filter(group -> !group.isSuccessor());
    }

    private static @Nullable ReplayDescription describeReplay(Group group) {
        Replay replay = group.replay;
        if (replay == null || replay.options.start() == ReplayOptions.Start.LIVE) {
            return null;
        }
        Mailbox mailbox = group.mailbox;
        return new ReplayDescription(
                mailbox.toReaderOffset(replay.firstOffset),
                mailbox.toReaderOffset(Math.min(group.cursor, replay.liveOffset)),
                mailbox.toReaderOffset(replay.liveOffset),
                !group.isReplaying(),
                Stream.of(
                                replay.skippedGaps.stream(),
                                Stream.ofNullable(replay.blockingGap),
                                Stream.ofNullable(replay.unreachableGap))
                        .flatMap(Function.identity())
                        .toList(),
                group.isReplaying() ? group.error : null);
    }

    public static List<OperationResult.DeadLetterSummary> summarizeDeadLetters(Mailbox mailbox, long nowMs) {
        List<OperationResult.DeadLetterSummary> summaries = new ArrayList<>();
        mailbox.getDeadLetters().stream()
                .collect(Collectors.groupingBy(DeadLetter::group, TreeMap::new, Collectors.toList()))
                .forEach((name, letters) -> {
                    Group group = mailbox.findGroup(name);
                    DeadLetter example = letters.stream()
                            .filter(DeadLetter::isEffect)
                            .findFirst()
                            .orElse(letters.getFirst());
                    summaries.add(new OperationResult.DeadLetterSummary(
                            group == null
                                    ? new MailboxDescription.Group(
                                            name, "detached", 0, "", 0, null, null, 0, 0, 0, 0, false, null)
                                    : describeGroup(group, nowMs),
                            letters.size(),
                            example.isEffect(),
                            example.subject(),
                            example.error()));
                });
        return summaries;
    }

    static List<SiteTraffic> sumTraffic(Mailbox mailbox, boolean includesHandlers) {
        Map<String, Long> countsBySite = new TreeMap<>();
        for (Channel channel : mailbox.channels.asList()) {
            if (channel.getRecentMessageCount() > 0
                    && (includesHandlers || channel.sender.identity().kind() != SenderIdentity.Kind.OUTBOX)) {
                countsBySite.merge(channel.sender.identity().site(), channel.getRecentMessageCount(), Long::sum);
            }
        }
        return countsBySite.entrySet().stream()
                .map(entry -> new SiteTraffic(entry.getKey(), entry.getValue()))
                .toList();
    }
}
