package io.postrider.server.http;

import io.postrider.protocol.client.MailboxInfo;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.MailboxDescription;
import io.postrider.protocol.model.SiteTraffic;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The JSON form of a mailbox. */
record MailboxView(
        String name,
        String node,
        String machine,
        String site,
        long epoch,
        List<String> replicaMachines,
        long backlog,
        long backlogBytes,
        List<MailboxDescription.Group> groups,
        List<MailboxDescription.Subscription> subscriptions,
        int outboxCount,
        int deadLetterCount,
        int channelCount,
        @Nullable String movePhase,
        List<SiteTraffic> traffic) {
    static MailboxView of(MailboxInfo info) {
        MailboxDescription mailbox = info.description();
        return new MailboxView(
                mailbox.name(),
                mailbox.node().getName(),
                mailbox.node().machine(),
                mailbox.node().site(),
                mailbox.location().epoch(),
                info.replicas().stream().map(NodeInfo::machine).toList(),
                mailbox.backlog(),
                mailbox.backlogBytes(),
                mailbox.groups(),
                mailbox.subscriptions(),
                mailbox.outboxCount(),
                mailbox.deadLetterCount(),
                mailbox.channelCount(),
                mailbox.movePhase(),
                mailbox.traffic());
    }
}
