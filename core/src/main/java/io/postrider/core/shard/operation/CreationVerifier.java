package io.postrider.core.shard.operation;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.SpecHash;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.rpc.Refusals;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides whether an existing mailbox is the one that a repeated creation asks for. */
final class CreationVerifier {
    private final Leadership leadership;
    private Operation.@Nullable VerifyCreation hashedCreation;
    private long specHash;
    /** A creation of an earlier release, or with a Java {@code Set.of}, has recorded no order. */
    private long unorderedSpecHash;

    CreationVerifier(Leadership leadership) {
        this.leadership = leadership;
    }

    /** Accepts the spec with which the mailbox was created, its current one, and one without groups or a controller. */
    OperationResult verifyMailbox(Mailbox mailbox, Operation.VerifyCreation creation) {
        if (mailbox.deleting) {
            return Refusals.describeDeletion(mailbox.name);
        }
        if (!creation.equals(hashedCreation)) {
            hashedCreation = creation;
            specHash = SpecHash.computeHash(creation.groups(), creation.controller(), leadership.context.getLimits());
            unorderedSpecHash = SpecHash.computeUnorderedHash(
                    creation.groups(), creation.controller(), leadership.context.getLimits());
        }
        boolean isEmpty = creation.groups().isEmpty() && creation.controller() == null;
        String difference = isEmpty
                        || specHash == mailbox.specHash
                        || unorderedSpecHash == mailbox.specHash
                        || mailbox.possibleSpecHashes.contains(unorderedSpecHash)
                ? null
                : findDifference(mailbox, creation);
        Retention retention = creation.retention();
        if (difference == null
                && retention != null
                && (mailbox.history == null || !mailbox.history.hasRetention(retention))) {
            difference = "its retention differs; use setRetention";
        }
        if (difference == null) {
            return OperationResult.COMPLETED;
        }
        String advice = mailbox.possibleSpecHashes.isEmpty()
                ? ""
                : ". Releases before 0.5.0 did not record a creation; to repeat this one, pass the current groups or none";
        return new Failure(
                ErrorCode.GROUP_CONFLICT, "mailbox '" + mailbox.name + "' exists, but " + difference + advice);
    }

    private @Nullable String findDifference(Mailbox mailbox, Operation.VerifyCreation creation) {
        List<GroupDefinition> definitions = leadership.defineGroups(creation.groups());
        for (int index = 0; index < definitions.size(); index++) {
            GroupDefinition definition = definitions.get(index);
            Group group = mailbox.findGroup(definition.name());
            if (group == null || group.hasPendingDetach()) {
                return "has no group '" + definition.name() + "'; use attachGroup";
            }
            if (!leadership.state.interner.areEquivalent(
                    group.getLatestDefinition(),
                    definition,
                    creation.groups().get(index).hasOrderedParams())) {
                return "its group '" + definition.name() + "' has other code, params or options; use replaceGroup";
            }
        }
        for (Group group : mailbox.groups) {
            if (!group.hasPendingDetach()
                    && creation.groups().stream().noneMatch(spec -> spec.name().equals(group.getName()))) {
                return "also has the group '" + group.getName() + "'; use detachGroup";
            }
        }
        return Objects.equals(mailbox.controller, leadership.state.interner.internController(creation.controller()))
                ? null
                : "its controller differs; use setController";
    }
}
