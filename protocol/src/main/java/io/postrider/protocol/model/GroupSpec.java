package io.postrider.protocol.model;

import org.jspecify.annotations.Nullable;

/**
 * A handler group with its attach options.
 *
 * @param params an encoded value; null means an empty object on attach and the current params on replace
 * @param timeoutMs the limit of one handler run; 0 selects the cluster's limit on attach and the current one on replace
 * @param onError null selects {@code SUSPEND} on attach and the current policy on replace
 * @param hasOrderedParams whether a repeated attach or creation must also have the same order in each {@code Set} and {@code Map} of
 *     {@code params}. The order of a Java {@code Set.of} differs from one JVM to the next.
 */
public record GroupSpec(
        String name,
        GroupCode code,
        byte @Nullable [] params,
        @Nullable ErrorPolicy onError,
        int timeoutMs,
        boolean hasOrderedParams) {
    public GroupSpec(
            String name, GroupCode code, byte @Nullable [] params, @Nullable ErrorPolicy onError, int timeoutMs) {
        this(name, code, params, onError, timeoutMs, false);
    }

    /** What happens to an event after three failed attempts. */
    public enum ErrorPolicy {
        SUSPEND,
        DEAD_LETTER
    }

    /** Returns the size of the code and the params. */
    public long getByteCount() {
        return code.getByteCount() + (params == null ? 0 : params.length);
    }
}
