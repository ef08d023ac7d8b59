package io.postrider.protocol.topology;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cluster and site controllers and the revoked device tokens as of a catalog version. */
public record ControllerSet(long version, List<Controller> controllers, List<Long> revokedTokenIds) {
    public static final ControllerSet EMPTY = new ControllerSet(0, List.of(), List.of());

    /** The value of {@code site} for the cluster's controller. */
    public static final String CLUSTER_SCOPE = "";

    /** A controller that was set at {@code version}, or removed if {@code source} is null. */
    public record Controller(String site, @Nullable String source, long version) {}
}
