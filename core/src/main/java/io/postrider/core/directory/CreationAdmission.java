package io.postrider.core.directory;

import io.postrider.core.context.ShardContext;
import io.postrider.core.handler.CodePreparation;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.heap.HeapBudget;
import io.postrider.core.heap.HeapLevel;
import io.postrider.core.mailbox.Interner;
import io.postrider.core.policy.PolicyService;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxParams;
import io.postrider.protocol.rpc.DirectoryRequest.Create;
import io.postrider.protocol.rpc.DirectoryRequest.NewMailbox;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.GlobSubscription;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.Refusals;
import io.postrider.protocol.topology.Topology;
import io.postrider.protocol.topology.TopologySnapshot;
import io.postrider.protocol.topology.TopologySource;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks creations before they are logged, because a data shard cannot refuse an installation. */
final class CreationAdmission {
    private final ShardContext context;
    private final TopologySource topology;

    /** Receives, for each mailbox of the request, null or the reason for its refusal. */
    interface Callback {
        void onChecked(@Nullable Failure[] failures);
    }

    CreationAdmission(ShardContext context, TopologySource topology) {
        this.context = context;
        this.topology = topology;
    }

    void checkRequest(Create request, Callback callback) {
        checkCode(request.groups(), request.controller(), failure -> {
            if (failure != null) {
                refuseRequest(request, failure, callback);
            } else if (request.mailboxes().stream().allMatch(mailbox -> findOwner(mailbox.shardId()) != null)) {
                checkMailboxes(request, callback);
            } else {
                topology.refresh(() -> checkMailboxes(request, callback));
            }
        });
    }

    /** Reports null if the groups and the controller are valid. */
    void checkCode(List<GroupSpec> groups, @Nullable String controller, Consumer<@Nullable Failure> callback) {
        Failure failure = context.validator().validateGroups(groups);
        if (failure == null) {
            failure = context.validator().validateController(controller);
        }
        if (failure == null) {
            failure = context.pages().getHeapBudget().checkSpace();
        }
        if (failure != null) {
            callback.accept(failure);
            return;
        }
        Interner interner = new Interner();
        List<GroupDefinition> definitions = groups.stream()
                .map(group -> interner.define(group, null, context.getLimits()))
                .toList();
        CodePreparation.prepareGroups(context.engine(), definitions, callback);
    }

    private void checkMailboxes(Create request, Callback callback) {
        @Nullable Failure[] failures = new Failure[request.mailboxes().size()];
        List<PolicyService.Check> checks = new ArrayList<>();
        IntArrayList checkedIndexes = new IntArrayList();
        for (int index = 0; index < failures.length; index++) {
            NewMailbox mailbox = request.mailboxes().get(index);
            NodeInfo owner = findOwner(mailbox.shardId());
            failures[index] = owner == null
                    ? createUnknownShardFailure(mailbox.shardId())
                    : validateMailbox(mailbox, request.groups());
            if (owner != null && failures[index] == null) {
                checkedIndexes.add(index);
                addChecks(request, mailbox.name(), owner, checks);
            }
        }
        int checksPerMailbox = 1 + request.groups().size();
        context.policy().check(checks, reasons -> {
            for (int checkIndex = 0; checkIndex < reasons.size(); checkIndex++) {
                int index = checkedIndexes.getInt(checkIndex / checksPerMailbox);
                if (failures[index] == null) {
                    failures[index] = reasons.get(checkIndex);
                }
            }
            callback.onChecked(failures);
        });
    }

    /**
     * Reports those of {@code subscriptions} that match a mailbox without a failure. A veto leaves the mailbox without that
     * subscription, and a check that gives no answer adds to {@code failures}.
     */
    void admitSubscriptions(
            Create request,
            List<GlobSubscription> subscriptions,
            @Nullable Failure[] failures,
            Consumer<List<GlobSubscription.Admitted>> callback) {
        record Match(int mailboxIndex, GlobSubscription.Admitted admitted) {}
        List<GlobSubscription.Admitted> admittedItems = new ArrayList<>();
        List<Match> matches = new ArrayList<>();
        List<PolicyService.Check> checks = new ArrayList<>();
        for (GlobSubscription subscription : subscriptions) {
            Predicate<String> filter = subscription.createNameFilter();
            var admitted = new GlobSubscription.Admitted(subscription, new ArrayList<>());
            Map<String, Object> members =
                    Map.of("subscription", subscription.opening().name());
            int previousCount = matches.size();
            for (int index = 0; index < failures.length; index++) {
                NewMailbox mailbox = request.mailboxes().get(index);
                if (failures[index] != null || !filter.test(mailbox.name())) {
                    continue;
                }
                NodeInfo owner = findOwner(mailbox.shardId());
                if (owner == null) {
                    failures[index] = createUnknownShardFailure(mailbox.shardId());
                } else {
                    matches.add(new Match(index, admitted));
                    checks.add(PolicyService.Check.createAtNode(
                            "allowSubscribe", mailbox.name(), request.controller(), owner, members));
                }
            }
            if (matches.size() > previousCount) {
                admittedItems.add(admitted);
            }
        }
        if (checks.isEmpty()) {
            callback.accept(List.of());
            return;
        }
        context.policy().check(checks, reasons -> {
            for (int index = 0; index < reasons.size(); index++) {
                Failure reason = reasons.get(index);
                Match match = matches.get(index);
                if (reason != null && reason.code() == ErrorCode.VETOED) {
                    match.admitted()
                            .vetoedNames()
                            .add(request.mailboxes().get(match.mailboxIndex()).name());
                } else if (reason != null) {
                    failures[match.mailboxIndex()] = reason;
                }
            }
            callback.accept(admittedItems);
        });
    }

    /** Returns null if the heap has space for {@code byteCount} more in a table. One node may hold the copies of all directory shards. */
    static @Nullable Failure checkTableGrowth(HeapBudget budget, long byteCount) {
        long totalBytes = ShardIds.DIRECTORY_COUNT * byteCount;
        return byteCount <= 0 || totalBytes <= budget.getFreeBytes(HeapLevel.CREATION)
                ? null
                : new Failure(
                        ErrorCode.LIMIT_EXCEEDED,
                        "the directory needs " + totalBytes + " more bytes, and the node's heap "
                                + HeapBudget.describeUsage(budget.getUsage(), HeapLevel.CREATION));
    }

    /** Returns null if {@code subscription} is one that a mailbox would accept. */
    @Nullable
    Failure checkSubscription(GlobSubscription subscription) {
        Operation.OpenSubscription opening = subscription.opening();
        if (opening.isExclusive() == (opening.webhook() != null) || opening.temporary()) {
            return new Failure(ErrorCode.INVALID_ARGUMENT, "only a sink or an exclusive subscription can have a glob");
        }
        if (!opening.reader().isEmpty() && subscription.token() != null) {
            return new Failure(
                    ErrorCode.UNAUTHORIZED,
                    "only an operator may set the reader of subscription '" + opening.name() + "'");
        }
        Failure failure = opening.webhook() == null ? null : Refusals.checkWebhook(opening.webhook());
        failure = failure != null ? failure : context.validator().validateName("subscription", opening.name());
        return failure != null ? failure : context.validator().validateName("mailbox", subscription.glob());
    }

    private @Nullable Failure validateMailbox(NewMailbox mailbox, List<GroupSpec> groups) {
        Failure failure = context.validator().validateMailboxName(mailbox.name());
        MailboxParams own = mailbox.params();
        if (failure != null || own == null) {
            return failure;
        }
        if (own.groups().size() != groups.size()) {
            return new Failure(
                    ErrorCode.INVALID_ARGUMENT,
                    "the mailbox has params for " + own.groups().size() + " groups; expected " + groups.size());
        }
        failure = context.validator().validateGroups(own.completeGroups(groups));
        for (MailboxParams.GroupParams group : own.groups()) {
            if (failure == null && group.params() != null) {
                failure = context.validator().validateParams(group.params());
            }
        }
        return failure;
    }

    private static void addChecks(Create request, String name, NodeInfo owner, List<PolicyService.Check> checks) {
        checks.add(new PolicyService.Check(
                "allowCreate",
                owner.site(),
                request.controller(),
                () -> Map.of("mailbox", name, "location", PolicyService.describeLocation(owner))));
        for (GroupSpec group : request.groups()) {
            checks.add(PolicyService.Check.createForAttach(name, request.controller(), owner, group.name()));
        }
    }

    private @Nullable NodeInfo findOwner(int shardId) {
        TopologySnapshot snapshot = topology.getSnapshot();
        Topology.ShardEntry shard = ShardIds.isDataShard(shardId) ? snapshot.getShard(shardId) : null;
        Topology.NodeEntry owner = shard == null ? null : snapshot.getNode(shard.preferredLeaderId());
        return owner == null ? null : owner.info();
    }

    private static Failure createUnknownShardFailure(int shardId) {
        // The cached topology may be behind the client's.
        ErrorCode code = ShardIds.isDataShard(shardId) ? ErrorCode.UNAVAILABLE : ErrorCode.INVALID_ARGUMENT;
        return new Failure(code, "shard " + shardId + " is not a known data shard");
    }

    private static void refuseRequest(Create request, Failure failure, Callback callback) {
        @Nullable Failure[] failures = new Failure[request.mailboxes().size()];
        Arrays.fill(failures, failure);
        callback.onChecked(failures);
    }
}
