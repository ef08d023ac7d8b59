package io.postrider.protocol.model;

import io.postrider.protocol.codec.Field;
import io.postrider.protocol.history.Retention;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A mailbox to create.
 *
 * @param controller the source text of a JavaScript object expression
 * @param retention null for a mailbox without history
 */
public record MailboxSpec(
        String name,
        Target target,
        List<GroupSpec> groups,
        @Nullable String controller,
        @Field(10) @Nullable Retention retention) {
    public MailboxSpec(String name, Target target, List<GroupSpec> groups, @Nullable String controller) {
        this(name, target, groups, controller, null);
    }

    public MailboxSpec withRetention(@Nullable Retention newRetention) {
        return new MailboxSpec(name, target, groups, controller, newRetention);
    }
}
