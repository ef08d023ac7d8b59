package io.postrider.protocol.calls;

import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.ErrorCode;
import org.jspecify.annotations.Nullable;

/** Where a controller applies: to one site, to one mailbox, or with neither to the whole cluster. */
public record ControllerScope(
        @Nullable String site, @Nullable String mailbox) {
    public static final ControllerScope CLUSTER = new ControllerScope(null, null);

    public ControllerScope {
        if (site != null && mailbox != null) {
            throw new PostriderException(
                    ErrorCode.INVALID_ARGUMENT, "scope has both site '" + site + "' and mailbox '" + mailbox + "'");
        }
    }

    public static ControllerScope ofSite(String site) {
        return new ControllerScope(site, null);
    }

    public static ControllerScope ofMailbox(String mailbox) {
        return new ControllerScope(null, mailbox);
    }
}
