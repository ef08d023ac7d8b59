package io.postrider.core.handler;

import io.postrider.protocol.codec.Field;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.value.Values;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Code and options that many attached groups share. A shard interns these, so workers can cache by identity.
 *
 * @param constantsTimeMs the time that the constants of JavaScript code read, or 0 if they must not read the clock
 * @param maxLagMs 0 unless the group has that option
 */
public record GroupDefinition(
        String name,
        String codeHash,
        GroupCode code,
        byte @Nullable [] params,
        GroupSpec.ErrorPolicy onError,
        int timeoutMs,
        long constantsTimeMs,
        @Field(7) int maxLagMs) {
    public GroupDefinition(
            String name,
            String codeHash,
            GroupCode code,
            byte @Nullable [] params,
            GroupSpec.ErrorPolicy onError,
            int timeoutMs) {
        this(name, codeHash, code, params, onError, timeoutMs, 0, 0);
    }

    public boolean hasSameContent(GroupDefinition other) {
        return Arrays.equals(params, other.params) && isEquivalentTo(other, false);
    }

    /** Unlike {@link #hasSameContent}, ignores the order of an object's keys, and unless {@code comparesOrder} that of a Set or Map. */
    public boolean isEquivalentTo(GroupDefinition other, boolean comparesOrder) {
        return codeHash.equals(other.codeHash)
                && Values.areEquivalent(params, other.params, comparesOrder)
                && onError == other.onError
                && timeoutMs == other.timeoutMs
                && maxLagMs == other.maxLagMs;
    }

    /** Keeps {@link #codeHash}. */
    public GroupDefinition withCode(GroupCode newCode) {
        return new GroupDefinition(name, codeHash, newCode, params, onError, timeoutMs, constantsTimeMs, maxLagMs);
    }

    public GroupDefinition withParams(byte @Nullable [] newParams) {
        return new GroupDefinition(name, codeHash, code, newParams, onError, timeoutMs, constantsTimeMs, maxLagMs);
    }

    public GroupDefinition withConstantsTime(long timeMs) {
        return new GroupDefinition(name, codeHash, code, params, onError, timeoutMs, timeMs, maxLagMs);
    }

    public GroupSpec toSpec() {
        return new GroupSpec(name, code, params, onError, timeoutMs, false, maxLagMs);
    }
}
