package io.postrider.protocol.model;

import io.postrider.protocol.codec.Field;
import org.jspecify.annotations.Nullable;

/**
 * A handler group with its attach options.
 *
 * @param params an encoded value; null means an empty object on attach and the current params on replace
 * @param timeoutMs the limit of one handler run; 0 selects the cluster's limit on attach and the current one on replace
 * @param onError null selects {@code SUSPEND} on attach and the current policy on replace
 * @param hasOrderedParams whether a repeated attach or creation must also have the same order in each {@code Set} and {@code Map} of
 *     {@code params}. The order of a Java {@code Set.of} differs from one JVM to the next.
 * @param maxLagMs how long the mailbox waits for an input that does not deliver; 0 selects the default on attach and the current value on replace
 */
public record GroupSpec(
        String name,
        GroupCode code,
        byte @Nullable [] params,
        @Nullable ErrorPolicy onError,
        int timeoutMs,
        boolean hasOrderedParams,
        @Field(6) int maxLagMs) {
    public GroupSpec(
            String name,
            GroupCode code,
            byte @Nullable [] params,
            @Nullable ErrorPolicy onError,
            int timeoutMs,
            boolean hasOrderedParams) {
        this(name, code, params, onError, timeoutMs, hasOrderedParams, 0);
    }

    public GroupSpec(
            String name, GroupCode code, byte @Nullable [] params, @Nullable ErrorPolicy onError, int timeoutMs) {
        this(name, code, params, onError, timeoutMs, false);
    }

    /** What happens to an event after three failed attempts. */
    public enum ErrorPolicy {
        SUSPEND,
        DEAD_LETTER
    }

    public GroupSpec withCode(GroupCode newCode) {
        return new GroupSpec(name, newCode, params, onError, timeoutMs, hasOrderedParams, maxLagMs);
    }

    public GroupSpec withParams(byte @Nullable [] newParams, boolean areOrdered) {
        return new GroupSpec(name, code, newParams, onError, timeoutMs, areOrdered, maxLagMs);
    }

    public GroupSpec withMaxLagMs(int newMaxLagMs) {
        return new GroupSpec(name, code, params, onError, timeoutMs, hasOrderedParams, newMaxLagMs);
    }

    /** Returns the size of the code and the params. */
    public long getByteCount() {
        return code.getByteCount() + (params == null ? 0 : params.length);
    }
}
