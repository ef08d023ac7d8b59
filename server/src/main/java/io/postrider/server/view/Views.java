package io.postrider.server.view;

import static io.postrider.server.view.Trees.createObject;

import io.postrider.protocol.client.EncodedValue;
import io.postrider.protocol.client.FailedEvent;
import io.postrider.protocol.client.MailboxDeadLetter;
import io.postrider.protocol.client.MailboxInfo;
import io.postrider.protocol.client.MailboxMove;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.SuspendedGroup;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.NodeStatus;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.GlobSubscriptionInfo;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.HandlerError;
import io.postrider.protocol.model.MailboxDescription;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.MailboxTemplate;
import io.postrider.protocol.model.RebalancingPolicy;
import io.postrider.protocol.model.SiteTraffic;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.OperationResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The client's results in the shapes that {@code postrider.d.ts} declares. */
public final class Views {
    /** The site of a template that stands for that of the sender. */
    public static final String SENDER_SITE = "sender";

    private Views() {}

    public static Map<String, @Nullable Object> describeNode(NodeStatus node) {
        NodeInfo info = node.info();
        return createObject(
                "id",
                info.getName(),
                "machine",
                info.machine(),
                "site",
                info.site(),
                "region",
                info.region(),
                "state",
                node.state());
    }

    public static Map<String, @Nullable Object> describeMessage(Message message) {
        return createObject(
                "body", message.body(),
                "sender", message.sender(),
                "sequence", message.sequence(),
                "offset", message.offset(),
                "acceptedAtMs", message.acceptedAtMs());
    }

    public static Object describeMailbox(MailboxInfo info) {
        MailboxDescription mailbox = info.description();
        Map<String, @Nullable Object> view = describeLocation(mailbox.name(), mailbox.node(), mailbox.location());
        view.put("backlog", mailbox.backlog());
        view.put("backlogBytes", mailbox.backlogBytes());
        view.put("missedMessageCount", mailbox.missedMessageCount());
        view.put("oldestUnhandledAgeMs", mailbox.oldestUnhandledAgeMs());
        view.put("lastMessageAtMs", mailbox.lastMessageAtMs() == 0 ? null : mailbox.lastMessageAtMs());
        List<Map<String, @Nullable Object>> groups =
                mailbox.groups().stream().map(Views::describeGroup).toList();
        view.put("groups", groups);
        MailboxDescription.Details details = mailbox.details();
        if (details != null) {
            view.put(
                    "senders",
                    details.senders().stream().map(Views::describeSender).toList());
            for (int index = 0; index < groups.size(); index++) {
                addGroupDetails(groups.get(index), details.groups().get(index));
            }
        }
        view.put(
                "subscriptions",
                mailbox.subscriptions().stream()
                        .map(Views::describeSubscription)
                        .toList());
        view.put("outbox", mailbox.outboxCount());
        view.put("deadLetterCount", mailbox.deadLetterCount());
        view.put("channelCount", mailbox.channelCount());
        view.put("movePhase", mailbox.movePhase());
        view.put("deleting", mailbox.deleting());
        view.put("failureDomain", ShardIds.isCrossSiteShard(mailbox.location().shardId()) ? "site" : null);
        HistoryViews.addRetention(view, mailbox.history());
        view.put(
                "replicas", info.replicas().stream().map(Views::describeReplica).toList());
        view.put(
                "traffic",
                mailbox.traffic().stream().map(Views::describeTraffic).toList());
        return view;
    }

    public static List<Object> describeLocations(Map<String, OperationResult.Located> locations) {
        List<Object> views = new ArrayList<>();
        locations.forEach((name, located) -> views.add(describeLocation(name, located.node(), located.location())));
        return views;
    }

    public static Object describeMove(MailboxMove move) {
        return createObject("name", move.name(), "site", move.target().site());
    }

    public static Map<String, @Nullable Object> describeGlobSubscription(GlobSubscriptionInfo info) {
        return createObject(
                "glob", info.glob(), "name", info.name(), "owner", info.owner(), "sinkOrigin", info.sinkOrigin());
    }

    public static Map<String, @Nullable Object> describeTemplate(MailboxTemplate template) {
        return createObject(
                "glob",
                template.getGlob(),
                "site",
                template.isAtSenderSite()
                        ? SENDER_SITE
                        : template.spec().target().site(),
                "groups",
                template.spec().groups().stream().map(GroupSpec::name).toList());
    }

    public static @Nullable Object describeRebalancing(ClusterResponse.Rebalancing status) {
        RebalancingPolicy policy = status.policy();
        return policy == null
                ? null
                : createObject(
                        "selector",
                        policy.patterns(),
                        "maxMovesPerMinute",
                        policy.maxMovesPerMinute(),
                        "minGain",
                        policy.minGain(),
                        "moveCount",
                        status.moveCount(),
                        "failureCount",
                        status.failureCount(),
                        "lastFailure",
                        status.lastFailure());
    }

    public static Object describeSuspendedGroup(SuspendedGroup suspended) {
        return createObject(
                "mailbox",
                suspended.mailbox(),
                "group",
                suspended.group().name(),
                "backlog",
                suspended.group().backlog(),
                "suspended",
                suspended.group().error() != null,
                "deadLetterCount",
                suspended.deadLetterCount(),
                "error",
                describeError(suspended.error()));
    }

    public static Object describeFailedEvent(FailedEvent event) {
        Message message = event.message();
        return createObject(
                "mailbox",
                event.mailbox(),
                "group",
                event.group(),
                "subject",
                event.subject(),
                "message",
                message == null ? null : describeMessage(message),
                "error",
                describeError(event.error()));
    }

    public static Object describeDeadLetter(MailboxDeadLetter deadLetter) {
        Message message = deadLetter.message();
        return createObject(
                "mailbox",
                deadLetter.mailbox(),
                "group",
                deadLetter.group(),
                "subject",
                deadLetter.subject(),
                "message",
                message == null ? null : describeMessage(message),
                "error",
                describeError(deadLetter.error()),
                "inDoubt",
                deadLetter.inDoubt(),
                "id",
                deadLetter.mailboxId() + "-" + deadLetter.id());
    }

    private static Map<String, @Nullable Object> describeLocation(
            String name, NodeInfo node, MailboxLocation location) {
        return createObject(
                "name", name,
                "node", node.getName(),
                "machine", node.machine(),
                "site", node.site(),
                "epoch", location.epoch());
    }

    private static Object describeReplica(NodeInfo node) {
        return createObject("node", node.getName(), "machine", node.machine(), "site", node.site());
    }

    private static Object describeSender(MailboxDescription.Sender sender) {
        return createObject(
                "name",
                sender.name(),
                "site",
                sender.site(),
                "lastSequence",
                sender.lastSequence(),
                "recentMessageCount",
                sender.recentMessageCount(),
                "idleMinutes",
                sender.idleMinutes());
    }

    private static void addGroupDetails(Map<String, @Nullable Object> view, MailboxDescription.GroupDetails details) {
        byte[] params = details.params();
        view.put("params", params == null ? null : new EncodedValue(Slice.of(params)));
        view.put("timerCount", details.timerCount());
        view.put(
                "timers",
                details.timers().stream()
                        .map(timer -> createObject(
                                "name", timer.name(), "dueInMs", timer.dueInMs(), "repeatMs", timer.repeatMs()))
                        .toList());
        view.put(
                "uncertainExpirations",
                details.uncertainExpirations().stream()
                        .map(expiration -> createObject(
                                "name",
                                expiration.name(),
                                "nowMs",
                                expiration.nowMs(),
                                "uncertainty",
                                expiration.uncertainty().getScriptName()))
                        .toList());
    }

    private static Map<String, @Nullable Object> describeGroup(MailboxDescription.Group group) {
        return createObject(
                "name",
                group.name(),
                "state",
                group.state(),
                "backlog",
                group.backlog(),
                "oldestUnhandledAgeMs",
                group.oldestUnhandledAgeMs(),
                "runCount",
                group.runCount(),
                "handlerTimeMs",
                group.handlerTimeMs(),
                "codeHash",
                group.codeHash(),
                "pendingCodeHash",
                group.pendingCodeHash(),
                "briefcaseBytes",
                group.briefcaseBytes(),
                "error",
                describeError(group.error()),
                "shadow",
                group.isShadow(),
                "replay",
                ReplayViews.describeReplay(group.replay()));
    }

    private static Object describeSubscription(MailboxDescription.Subscription subscription) {
        Map<String, @Nullable Object> view = createObject(
                "name",
                subscription.name(),
                "nextOffset",
                subscription.nextOffset(),
                "backlog",
                subscription.backlog());
        if (subscription.sinkOrigin() != null) {
            view.put("sinkOrigin", subscription.sinkOrigin());
        }
        return view;
    }

    private static Object describeTraffic(SiteTraffic traffic) {
        return createObject("site", traffic.site(), "messageCount", traffic.messageCount());
    }

    static @Nullable Object describeError(@Nullable HandlerError error) {
        return error == null
                ? null
                : createObject("offset", error.offset(), "message", error.message(), "stack", error.stack());
    }
}
