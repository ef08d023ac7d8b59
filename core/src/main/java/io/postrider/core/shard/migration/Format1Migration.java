package io.postrider.core.shard.migration;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.SpecHash;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.model.GroupSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Supplies what format 1 did not record of a mailbox: the spec of its creation, and the time that its groups' constants read.
 * Only entries of format 2 do this, because a replica may have a snapshot instead of the earlier entries.
 */
public final class Format1Migration {
    private final ShardState state;
    private final Map<Spec, List<Long>> hashesBySpec = new HashMap<>();

    private record Spec(
            List<GroupDefinition> groups, @Nullable String controller) {}

    public Format1Migration(ShardState state) {
        this.state = state;
    }

    /** Returns whether {@code mailbox} needed the migration. */
    public boolean migrateMailbox(Mailbox mailbox) {
        if (mailbox.specHash != 0 || state.isFormat1Entry) {
            return false;
        }
        state.prepareUpdate(mailbox);
        for (Group group : mailbox.groups) {
            group.definition = fixConstantsTime(group.definition);
            group.setReplacements(group.getReplacements().stream()
                    .map(replacement -> new Group.Replacement(
                            replacement.offset(),
                            fixConstantsTime(replacement.definition()),
                            replacement.keepsBriefcase()))
                    .toList());
        }
        Spec spec = new Spec(
                Arrays.stream(mailbox.groups).map(Group::getLatestDefinition).toList(), mailbox.controller);
        mailbox.possibleSpecHashes = hashesBySpec.computeIfAbsent(spec, this::hashPossibleCreations);
        mailbox.specHash = mailbox.possibleSpecHashes.getLast();
        return true;
    }

    /** The release that wrote format 1 read the clock at each load, so it would have read the time of this restart too. */
    private GroupDefinition fixConstantsTime(GroupDefinition definition) {
        return state.interner.internDefinition(definition.withConstantsTime(state.timeMs));
    }

    /** Groups are in the order of their attachment. The later ones, and the controller, may have followed the creation. */
    private List<Long> hashPossibleCreations(Spec spec) {
        List<GroupSpec> groups =
                spec.groups().stream().map(GroupDefinition::toSpec).toList();
        List<Long> hashes = new ArrayList<>();
        for (int groupCount = 0; groupCount <= groups.size(); groupCount++) {
            hashes.add(SpecHash.computeHash(groups.subList(0, groupCount), null, state.limits));
            if (spec.controller() != null) {
                hashes.add(SpecHash.computeHash(groups.subList(0, groupCount), spec.controller(), state.limits));
            }
        }
        return List.copyOf(hashes);
    }
}
