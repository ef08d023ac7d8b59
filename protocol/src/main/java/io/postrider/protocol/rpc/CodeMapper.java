package io.postrider.protocol.rpc;

import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Replaces each handler code of a request, in a fixed order. See journal/design/code-references.md. */
@FunctionalInterface
public interface CodeMapper {
    GroupCode mapCode(GroupCode code);

    /** Returns a mapper for one message. It references large code that {@code isStored} by key, or that it has seen. */
    static CodeMapper createReferencer(Predicate<String> isStored) {
        Set<String> seenKeys = new HashSet<>();
        return code -> code.isLarge() && (isStored.test(code.computeKey()) || !seenKeys.add(code.computeKey()))
                ? code.toReference()
                : code;
    }

    static boolean mayHaveCode(Request request) {
        return request instanceof DirectoryRequest.Create
                || request instanceof DataRequest.Install
                || request instanceof DataRequest.Reserve
                || (request instanceof DataRequest.CopyChunk chunk
                        && !chunk.codes().isEmpty())
                || (request instanceof DataRequest.Execute execute
                        && execute.groups().stream().anyMatch(CodeMapper::mayHaveCode));
    }

    static boolean mayHaveCode(DataRequest.OperationGroup group) {
        return group.operation() instanceof Operation.AttachGroups
                || group.operation() instanceof Operation.ReplaceGroup
                || group.operation() instanceof Operation.VerifyCreation;
    }

    default Request mapRequest(Request request) {
        return switch (request) {
            case DirectoryRequest.Create create ->
                new DirectoryRequest.Create(
                        create.token(),
                        create.mailboxes(),
                        mapGroups(create.groups()),
                        create.controller(),
                        create.ticket(),
                        create.leaseMs());
            case DataRequest.Install install -> mapInstall(install);
            case DataRequest.Reserve reserve -> reserve.withGroups(mapGroups(reserve.groups()));
            case DataRequest.CopyChunk chunk -> mapChunk(chunk);
            case DataRequest.Execute execute ->
                new DataRequest.Execute(
                        execute.groups().stream().map(this::mapOperation).toList());
            default -> request;
        };
    }

    default DataRequest.Install mapInstall(DataRequest.Install install) {
        return new DataRequest.Install(
                install.directoryShardId(),
                install.installations().stream().map(this::mapInstallation).toList());
    }

    default DataRequest.Installation mapInstallation(DataRequest.Installation item) {
        return new DataRequest.Installation(
                item.mailboxes(), mapGroups(item.groups()), item.controller(), item.specHash(), item.subscriptions());
    }

    default DataRequest.CopyChunk mapChunk(DataRequest.CopyChunk chunk) {
        return chunk.withCodes(chunk.codes().stream().map(this::mapCode).toList());
    }

    default DataRequest.OperationGroup mapOperation(DataRequest.OperationGroup group) {
        Operation operation = switch (group.operation()) {
            case Operation.AttachGroups attach ->
                new Operation.AttachGroups(mapGroups(attach.groups()), attach.force(), attach.replay());
            case Operation.ReplaceGroup replace ->
                new Operation.ReplaceGroup(mapGroup(replace.group()), replace.immediate(), replace.replay());
            case Operation.VerifyCreation verify ->
                new Operation.VerifyCreation(mapGroups(verify.groups()), verify.controller(), verify.retention());
            default -> group.operation();
        };
        return new DataRequest.OperationGroup(operation, group.items());
    }

    default List<GroupSpec> mapGroups(List<GroupSpec> groups) {
        return groups.stream().map(this::mapGroup).toList();
    }

    private GroupSpec mapGroup(GroupSpec group) {
        return group.withCode(mapCode(group.code()));
    }
}
