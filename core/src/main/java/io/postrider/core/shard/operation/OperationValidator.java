package io.postrider.core.shard.operation;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.policy.PolicyService;
import io.postrider.core.policy.RequestValidator;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.history.ReplayOptions;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.model.Webhook;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.Refusals;
import io.postrider.protocol.runtime.Role;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks the role and arguments of an operation, and builds the controller checks that it needs. */
final class OperationValidator {
    private OperationValidator() {}

    static @Nullable Failure validate(
            DataRequest.OperationGroup group, Role role, RequestValidator validator, int shardId) {
        Operation operation = group.operation();
        Failure failure = Refusals.checkRole(operation, role, getRequiredRole(operation));
        if (failure != null) {
            return failure;
        }
        if (operation instanceof Operation.Deduplicated
                && group.items().stream().anyMatch(item -> item.requestId().sessionId() == 0)) {
            return new Failure(
                    ErrorCode.INVALID_ARGUMENT, operation.getClass().getSimpleName() + " needs a request id");
        }
        return switch (operation) {
            case Operation.OpenChannel open -> validateSender(open.sender(), validator);
            case Operation.HandOver handOver -> validator.validateName("successor", handOver.successor());
            case Operation.AttachGroups attach -> validateGroups(attach.groups(), attach.replay(), false, validator);
            case Operation.ReplaceGroup replace ->
                validateGroups(List.of(replace.group()), replace.replay(), true, validator);
            case Operation.SetParams set -> validator.validateParams(set.params());
            case Operation.SetController controller -> validator.validateController(controller.source());
            case Operation.SetRetention set -> Refusals.checkRetention(set.retention());
            case Operation.ReadMessages read -> Refusals.checkQuery(read.query());
            case Operation.OpenSubscription open -> validateSubscription(open, validator);
            case Operation.Move move
            when !ShardIds.isDataShard(move.destinationShardId()) ->
                new Failure(ErrorCode.INVALID_ARGUMENT, "shard " + move.destinationShardId() + " is not a data shard");
            case Operation.Move move
            when ShardIds.isCrossSiteShard(move.destinationShardId()) != ShardIds.isCrossSiteShard(shardId) ->
                ShardIds.isCrossSiteShard(shardId)
                        ? Refusals.NEEDS_CROSS_SITE_SHARD
                        : new Failure(
                                ErrorCode.INVALID_ARGUMENT, "a move cannot change the failureDomain of a mailbox");
            default -> null;
        };
    }

    static List<GroupSpec> getGroups(Operation operation) {
        return switch (operation) {
            case Operation.AttachGroups attach -> attach.groups();
            case Operation.ReplaceGroup replace -> List.of(replace.group());
            default -> List.of();
        };
    }

    static List<PolicyService.Check> createChecks(Operation operation, Mailbox mailbox, NodeInfo node) {
        return switch (operation) {
            case Operation.OpenChannel open ->
                createCheck(
                        "allowSender",
                        mailbox,
                        node,
                        Map.of("sender", open.sender().name()));
            case Operation.OpenSubscription open ->
                createCheck("allowSubscribe", mailbox, node, Map.of("subscription", open.name()));
            case Operation.DetachGroup detach ->
                createCheck("allowDetach", mailbox, node, Map.of("group", detach.group(), "force", detach.force()));
            case Operation.Delete delete -> createCheck("allowDelete", mailbox, node, Map.of("force", delete.force()));
            case Operation.SetParams set ->
                List.of(PolicyService.Check.createForAttach(mailbox.name, mailbox.controller, node, set.group()));
            default ->
                getGroups(operation).stream()
                        .map(group -> PolicyService.Check.createForAttach(
                                mailbox.name, mailbox.controller, node, group.name()))
                        .toList();
        };
    }

    private static List<PolicyService.Check> createCheck(
            String hook, Mailbox mailbox, NodeInfo node, Map<String, Object> members) {
        return List.of(PolicyService.Check.createAtNode(hook, mailbox.name, mailbox.controller, node, members));
    }

    private static @Nullable Failure validateGroups(
            List<GroupSpec> groups, @Nullable ReplayOptions replay, boolean isReplacement, RequestValidator validator) {
        String error = replay == null ? null : replay.findError(isReplacement);
        return error == null ? validator.validateGroups(groups) : new Failure(ErrorCode.INVALID_ARGUMENT, error);
    }

    private static @Nullable Failure validateSubscription(Operation.OpenSubscription open, RequestValidator validator) {
        Webhook webhook = open.webhook();
        if (open.isExclusive() && (open.temporary() || webhook != null)) {
            return new Failure(ErrorCode.INVALID_ARGUMENT, "a tail or sink cannot be exclusive");
        }
        Failure failure = webhook == null ? null : Refusals.checkWebhook(webhook);
        return failure != null ? failure : validator.validateName("subscription", open.name());
    }

    private static @Nullable Failure validateSender(SenderIdentity sender, RequestValidator validator) {
        Failure failure = sender.site().isEmpty() ? null : validator.validateName("site", sender.site());
        return failure != null ? failure : validator.validateName("sender", sender.name());
    }

    private static Role getRequiredRole(Operation operation) {
        return switch (operation) {
            case Operation.OpenChannel open ->
                open.sender().kind() == SenderIdentity.Kind.OUTBOX ? Role.NODE : Role.DEVICE;
            case Operation.OpenSubscription open -> open.webhook() == null ? Role.DEVICE : Role.OPERATOR;
            case Operation.CloseChannel _,
                    Operation.GetChannel _,
                    Operation.Locate _,
                    Operation.AwaitOutputs _,
                    Operation.PromiseTime _,
                    Operation.HandOver _,
                    Operation.Acknowledge _,
                    Operation.DeleteSubscription _ -> Role.DEVICE;
            case Operation.Refuse _,
                    Operation.AnnounceTimeout _,
                    Operation.AwaitDetaches _,
                    Operation.GetPromise _,
                    Operation.CheckUnapplied _,
                    Operation.CountOtherSends _,
                    Operation.AnnounceRepeats _,
                    Operation.AnnounceRepeatedControl _,
                    Operation.ReleaseRoute _ -> Role.NODE;
            default -> Role.OPERATOR;
        };
    }
}
