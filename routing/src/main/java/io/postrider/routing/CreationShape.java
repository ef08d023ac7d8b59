package io.postrider.routing;

import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the creations in one request have in common: the controller, and the groups apart from their params. */
public record CreationShape(
        List<GroupShape> groups, @Nullable String controller) {
    /** Unlike a {@code GroupCode}, it compares the code by its content. */
    public record GroupShape(
            String name,
            String codeHash,
            String origin,
            GroupSpec.@Nullable ErrorPolicy onError,
            int timeoutMs,
            int maxLagMs) {}

    public static CreationShape of(MailboxSpec spec) {
        return new CreationShape(
                spec.groups().stream()
                        .map(group -> new GroupShape(
                                group.name(),
                                group.code().computeHash(),
                                group.code().origin(),
                                group.onError(),
                                group.timeoutMs(),
                                group.maxLagMs()))
                        .toList(),
                spec.controller());
    }
}
