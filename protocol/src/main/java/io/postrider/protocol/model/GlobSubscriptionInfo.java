package io.postrider.protocol.model;

import org.jspecify.annotations.Nullable;

/**
 * A sink or an exclusive subscription that each new mailbox of {@code glob} gets.
 *
 * @param sinkOrigin the scheme, host and port of a sink's webhook, or null for an exclusive subscription
 */
public record GlobSubscriptionInfo(
        String glob, String name, String owner, @Nullable String sinkOrigin) {}
