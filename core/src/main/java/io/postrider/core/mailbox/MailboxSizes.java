package io.postrider.core.mailbox;

import io.postrider.core.heap.ProcessHeap;
import io.postrider.core.shard.group.state.Briefcase;
import io.postrider.core.shard.subscription.state.Subscription;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Webhook;
import io.postrider.protocol.rpc.DataRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the heap of mailboxes, without their backlogs and definitions. Any replica may lead, so the figures include what only a
 * leader holds. {@code HeapAccountTest} compares them with the real heap.
 */
public final class MailboxSizes {
    public static final int GROUP_BYTES = 320 + Briefcase.PREPAID_HEAP_BYTES;
    public static final int CHANNEL_BYTES = 288;
    private static final int SUBSCRIPTION_BYTES = 256;
    private static final int SINK_BYTES = 512;
    public static final int TIMER_BYTES = 256;

    private static final int MAILBOX_BYTES = 720;
    public static final int OUTBOX_BYTES = 256;
    public static final int ROUTE_BYTES = 768;
    public static final int DIAGNOSTICS_BYTES = 256;
    public static final int HAND_OVER_BYTES = 128;
    private static final int PENDING_MOVE_BYTES = 192;

    private MailboxSizes() {}

    public static int measureSubscription(@Nullable Webhook webhook) {
        return SUBSCRIPTION_BYTES + (webhook == null ? 0 : SINK_BYTES + (int) webhook.getByteCount());
    }

    /** Takes constant time for each group and subscription. */
    public static long measureMailbox(Mailbox mailbox) {
        long byteCount = measureNewMailbox(mailbox.name, 0)
                + mailbox.channels.getHeapBytes()
                + mailbox.requests.getHeapBytes()
                + (mailbox.stage == null ? 0 : mailbox.stage.getHeapBytes())
                + (long) HAND_OVER_BYTES * mailbox.getHandOvers().size()
                + (long) PENDING_MOVE_BYTES * mailbox.moves.size()
                + (mailbox.history == null ? 0 : mailbox.history.getHeapBytes());
        for (Subscription subscription : mailbox.subscriptions) {
            byteCount += measureSubscription(subscription.webhook());
        }
        for (Group group : mailbox.groups) {
            byteCount += GROUP_BYTES
                    + (group.briefcase == null ? 0 : group.briefcase.getHeapBytes())
                    + group.measureTimers()
                    + (group.replay == null ? 0 : group.replay.getHeapBytes())
                    + (group.error == null
                            ? 0
                            : ProcessHeap.measureText(group.error.message())
                                    + ProcessHeap.measureText(group.error.stack()));
        }
        if (mailbox.outbox != null) {
            byteCount += OUTBOX_BYTES
                    + (long) ROUTE_BYTES * mailbox.getRoutes().size()
                    + mailbox.getOutboxBytes()
                    + mailbox.outbox.getPaddingBytes();
        }
        if (mailbox.diagnostics != null) {
            byteCount += DIAGNOSTICS_BYTES + mailbox.diagnostics.getHeapBytes();
        }
        return byteCount;
    }

    public static long measureNewMailbox(String name, int groupCount) {
        return MAILBOX_BYTES + ProcessHeap.measureText(name) + (long) GROUP_BYTES * groupCount;
    }

    /** Returns the size of the code and params that the mailboxes of one creation share. */
    public static long measureSpecs(List<GroupSpec> specs) {
        return specs.stream().mapToLong(GroupSpec::getByteCount).sum();
    }

    public static long measureInstallations(List<DataRequest.Installation> installations) {
        long byteCount = 0;
        for (DataRequest.Installation installation : installations) {
            byteCount += measureSpecs(installation.groups());
            long subscriptionBytes = installation.subscriptions().stream()
                    .mapToLong(item ->
                            measureSubscription(item.subscription().opening().webhook()))
                    .sum();
            for (DataRequest.NamedId item : installation.mailboxes()) {
                byteCount +=
                        measureNewMailbox(item.name(), installation.groups().size()) + subscriptionBytes;
            }
        }
        return byteCount;
    }

    /** Returns by how much {@code change} would enlarge the applied briefcase of {@code group}. */
    public static long measureGrowth(Group group, BriefcaseChange change) {
        return (group.briefcase == null ? new Briefcase() : group.briefcase).measureGrowth(change);
    }
}
