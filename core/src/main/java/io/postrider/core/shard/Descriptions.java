package io.postrider.core.shard;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.protocol.model.DeadLetter;
import io.postrider.protocol.model.MailboxDescription;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.model.SiteTraffic;
import io.postrider.protocol.rpc.OperationResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Converts mailboxes and groups to what clients see of them. */
final class Descriptions {
    private Descriptions() {}

    static MailboxDescription describeMailbox(Leadership leadership, Mailbox mailbox, @Nullable OutgoingMove move) {
        long nextOffset = mailbox.inbox.getNextOffset();
        List<MailboxDescription.Group> groups =
                Arrays.stream(mailbox.groups).map(Descriptions::describeGroup).toList();
        List<MailboxDescription.Subscription> subscriptions = mailbox.subscriptions.stream()
                .filter(subscription -> !subscription.temporary())
                .map(subscription -> new MailboxDescription.Subscription(
                        subscription.name(),
                        mailbox.readerOffsets.toReaderOffset(subscription.cursor()),
                        nextOffset - subscription.cursor()))
                .toList();
        long backlog = nextOffset - mailbox.getStartOffset();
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
                backlog,
                mailbox.inbox.getByteCount(),
                groups,
                subscriptions,
                mailbox.outbox == null ? 0 : mailbox.outbox.getEntryCount(),
                mailbox.getDeadLetters().size(),
                (int) mailbox.channels.asList().stream()
                        .filter(channel -> !channel.closed)
                        .count(),
                move == null ? null : move.getPhaseName(),
                mailbox.deleting,
                sumTraffic(mailbox, true));
    }

    /** The backlog excludes events that have run and only await their deferred commit. */
    static MailboxDescription.Group describeGroup(Group group) {
        String state = group.error != null ? "suspended" : group.isDetaching() ? "detaching" : "active";
        long endOffset = Math.min(group.getDetachOffset(), group.mailbox.inbox.getNextOffset());
        long backlog = Math.max(0, endOffset - group.executedOffset);
        return new MailboxDescription.Group(
                group.getName(),
                state,
                backlog,
                group.definition.codeHash(),
                group.briefcase == null ? 0 : group.briefcase.getByteCount(),
                group.error,
                group.getReplacements().isEmpty()
                        ? null
                        : group.getLatestDefinition().codeHash());
    }

    static List<OperationResult.DeadLetterSummary> summarizeDeadLetters(Mailbox mailbox) {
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
                                    ? new MailboxDescription.Group(name, "detached", 0, "", 0, null, null)
                                    : describeGroup(group),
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
