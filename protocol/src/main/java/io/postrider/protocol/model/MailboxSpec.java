package io.postrider.protocol.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A mailbox to create.
 *
 * @param controller the source text of a JavaScript object expression
 */
public record MailboxSpec(
        String name,
        Target target,
        List<GroupSpec> groups,
        @Nullable String controller) {}
