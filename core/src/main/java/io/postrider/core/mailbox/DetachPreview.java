package io.postrider.core.mailbox;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.GroupDefinition;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The targets of a run of onDetach that was rolled back. A bulk delete orders its stages by them.
 *
 * @param offset the group's cursor at that run
 * @param destinations the mailboxes that must exist for its effects to succeed
 * @param discardedNames the mailboxes that it deletes with force
 */
public record DetachPreview(
        long offset, GroupDefinition definition, List<String> destinations, List<String> discardedNames) {
    public static DetachPreview of(Group group, List<Effect> effects) {
        Set<String> destinations = new LinkedHashSet<>();
        Set<String> discardedNames = new LinkedHashSet<>();
        for (Effect effect : effects) {
            switch (effect) {
                case Effect.Send send -> destinations.add(send.mailbox());
                case Effect.MoveMailbox move -> destinations.add(move.mailbox());
                case Effect.AttachGroups attach -> destinations.add(attach.mailbox());
                case Effect.DetachGroup detach -> destinations.add(detach.mailbox());
                case Effect.DeleteMailbox delete when delete.force() -> discardedNames.add(delete.mailbox());
                default -> {}
            }
        }
        return new DetachPreview(
                group.cursor, group.definition, List.copyOf(destinations), List.copyOf(discardedNames));
    }

    public boolean isCurrent(Group group, long minOffset) {
        return offset >= minOffset && definition.equals(group.definition);
    }
}
