package io.postrider.protocol.rpc;

import io.postrider.protocol.codec.Field;
import io.postrider.protocol.model.Glob;
import io.postrider.protocol.model.GlobSubscriptionInfo;
import io.postrider.protocol.model.Webhook;
import io.postrider.protocol.runtime.DeviceToken;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A sink or an exclusive subscription that each new mailbox of {@code glob} has from its creation.
 *
 * @param opening has its owner resolved
 * @param token that of the device that has opened it, whose patterns limit it
 * @param firstMailboxId the shard's first mailbox that is created with it, or 0 if that is unknown
 */
public record GlobSubscription(
        String glob,
        Operation.OpenSubscription opening,
        @Nullable DeviceToken token,
        @Field(3) long firstMailboxId) {
    private static final int ENTRY_BYTES = 384;
    private static final int PATTERN_BYTES = 64;

    /** A subscription in one creation. A controller has refused it for {@code vetoedNames}. */
    public record Admitted(GlobSubscription subscription, List<String> vetoedNames) {
        public long getByteCount() {
            Webhook webhook = subscription.opening.webhook();
            return subscription.glob.length()
                    + subscription.opening.name().length()
                    + (webhook == null ? 0 : webhook.getByteCount())
                    + vetoedNames.stream().mapToLong(String::length).sum();
        }
    }

    public long measureBytes() {
        List<String> patterns = token == null
                ? List.of()
                : Stream.concat(token.send().stream(), token.subscribe().stream())
                        .toList();
        return ENTRY_BYTES
                + new Admitted(this, List.of()).getByteCount()
                + patterns.stream()
                        .mapToLong(pattern -> PATTERN_BYTES + pattern.length())
                        .sum();
    }

    /** Omits the webhook's secrets. */
    public GlobSubscriptionInfo toInfo() {
        Webhook webhook = opening.webhook();
        return new GlobSubscriptionInfo(
                glob, opening.name(), opening.owner(), webhook == null ? null : webhook.getOrigin());
    }

    /** Returns whether the token may read any match of the glob. */
    public boolean overlapsScope() {
        return token == null || token.subscribe().stream().map(Glob::new).anyMatch(new Glob(glob)::overlapsGlob);
    }

    /** Returns whether the token may read all matches of {@code pattern}. A glob that matches the text of another matches all its names. */
    public boolean hasInScope(String pattern) {
        return token == null || token.subscribe().stream().anyMatch(scope -> new Glob(scope).matchesName(pattern));
    }

    public Predicate<String> createNameFilter() {
        Predicate<String> matchesGlob = new Glob(glob)::matchesName;
        if (token == null) {
            return matchesGlob;
        }
        List<Glob> scope = token.subscribe().stream().map(Glob::new).toList();
        return matchesGlob.and(name -> scope.stream().anyMatch(pattern -> pattern.matchesName(name)));
    }
}
