package io.postrider.protocol.calls;

import io.postrider.protocol.client.EncodedValue;
import io.postrider.protocol.client.MailboxInfo;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.MailboxDescription;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.topology.Topology;
import io.postrider.routing.access.Router;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** The calls that run operations on the mailboxes of a selector. */
final class SelectionCalls {
    private final Router router;
    private final SessionPool sessions;
    private final NameLister names;

    SelectionCalls(Router router, SessionPool sessions, NameLister names) {
        this.router = router;
        this.sessions = sessions;
        this.names = names;
    }

    <R> void executeOperation(
            Call<?> call,
            Selector selector,
            Operation operation,
            Function<OperationResult, R> converter,
            Consumer<Map<String, R>> onSucceeded) {
        Arguments.checkOperation(operation, router.getTopology().getSnapshot().getLimits());
        runOnSelection(
                call,
                selector,
                item -> item.executeOperation(operation, result -> item.succeed(converter.apply(result))),
                onSucceeded);
    }

    <R> void runOnSelection(
            Call<?> call, Selector selector, Consumer<BulkRun<R>.Item> action, Consumer<Map<String, R>> onSucceeded) {
        names.expandSelector(
                call,
                selector,
                mailboxes -> new BulkRun<>(router, sessions, call, mailboxes, onSucceeded).startItems(action));
    }

    void describeSelection(Call<?> call, Selector selector, boolean isDetailed, Consumer<List<MailboxInfo>> callback) {
        Function<OperationResult, MailboxDescription> converter =
                result -> ((OperationResult.Described) result).description();
        executeOperation(
                call,
                selector,
                new Operation.Describe(isDetailed),
                converter,
                descriptions -> router.getTargets()
                        .runWithRecentTopology(() -> callback.accept(descriptions.values().stream()
                                .map(this::addReplicas)
                                .toList())));
    }

    private MailboxInfo addReplicas(MailboxDescription description) {
        Topology.ShardEntry shard = router.getTopology()
                .getSnapshot()
                .getShard(description.location().shardId());
        return new MailboxInfo(
                description,
                shard == null ? List.of(description.node()) : shard.membership().voters());
    }

    void setParams(
            Call<Void> call,
            Selector selector,
            String group,
            Function<String, byte[]> paramsByMailbox,
            boolean immediate) {
        Limits limits = router.getTopology().getSnapshot().getLimits();
        Arguments.checkName("group", group, limits);
        // Mailboxes with the same params share an operation, which a request then encodes once.
        IdentityHashMap<byte[], Operation> operations = new IdentityHashMap<>();
        this.<OperationResult>runOnSelection(
                call,
                selector,
                item -> {
                    byte[] params = paramsByMailbox.apply(item.getName());
                    if (params == null) {
                        throw new PostriderException(
                                ErrorCode.INVALID_ARGUMENT, "params are missing for mailbox '" + item.getName() + "'");
                    }
                    Arguments.checkMessageSize("params", params.length, limits);
                    item.executeOperation(
                            operations.computeIfAbsent(params, _ -> new Operation.SetParams(group, params, immediate)),
                            item::succeed);
                },
                _ -> call.complete(null));
    }

    void readBriefcases(
            Call<?> call, Selector selector, String group, Consumer<Map<String, EncodedValue>> onSucceeded) {
        Function<OperationResult, EncodedValue> converter =
                result -> EncodedValue.ofBriefcase(((OperationResult.BriefcaseValue) result).briefcase());
        executeOperation(call, selector, new Operation.GetBriefcase(group), converter, onSucceeded);
    }
}
