package io.postrider.protocol.history;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How much history a mailbox keeps. A message is discarded once it is beyond either limit. A limit of 0 is absent.
 *
 * @param maxBytes counts the records of messages before compression, with their headers and the senders' names
 */
public record Retention(long maxAgeMs, long maxBytes) {
    public static Retention ofAge(long maxAgeMs) {
        return new Retention(maxAgeMs, 0);
    }

    public static Retention ofBytes(long maxBytes) {
        return new Retention(0, maxBytes);
    }

    /** For interfaces in which an absent limit is null. A limit of 0 is refused, because it could be meant to keep nothing. */
    public static Retention ofLimits(@Nullable Long maxAgeMs, @Nullable Long maxBytes) {
        if ((maxAgeMs == null && maxBytes == null)
                || (maxAgeMs != null && maxAgeMs <= 0)
                || (maxBytes != null && maxBytes <= 0)) {
            throw new IllegalArgumentException("retention has maxAgeMs " + maxAgeMs + " and maxBytes " + maxBytes
                    + "; expected one or both, and only positive values");
        }
        return new Retention(Objects.requireNonNullElse(maxAgeMs, 0L), Objects.requireNonNullElse(maxBytes, 0L));
    }
}
