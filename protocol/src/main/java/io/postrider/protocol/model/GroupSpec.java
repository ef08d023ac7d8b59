package io.postrider.protocol.model;

import org.jspecify.annotations.Nullable;

/**
 * A handler group with its attach options.
 *
 * @param params an encoded value; null means an empty object on attach and the current params on replace
 * @param timeoutMs the limit of one handler run; 0 selects the cluster's limit on attach and the current one on replace
 * @param onError null selects {@code SUSPEND} on attach and the current policy on replace
 */
public record GroupSpec(
        String name,
        GroupCode code,
        byte @Nullable [] params,
        @Nullable ErrorPolicy onError,
        int timeoutMs) {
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
