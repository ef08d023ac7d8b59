package io.postrider.core.handler;

import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.value.Values;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Code and options that many attached groups share. A shard interns these, so workers can cache by identity. */
public record GroupDefinition(
        String name,
        String codeHash,
        GroupCode code,
        byte @Nullable [] params,
        GroupSpec.ErrorPolicy onError,
        int timeoutMs) {
    public boolean hasSameContent(GroupDefinition other) {
        return Arrays.equals(params, other.params) && isEquivalentTo(other);
    }

    /** Unlike {@link #hasSameContent}, ignores the order of keys in the params. */
    public boolean isEquivalentTo(GroupDefinition other) {
        return codeHash.equals(other.codeHash)
                && Values.areEquivalent(params, other.params)
                && onError == other.onError
                && timeoutMs == other.timeoutMs;
    }

    /** Keeps {@link #codeHash}. */
    public GroupDefinition withCode(GroupCode newCode) {
        return new GroupDefinition(name, codeHash, newCode, params, onError, timeoutMs);
    }

    public GroupSpec toSpec() {
        return new GroupSpec(name, code, params, onError, timeoutMs);
    }
}
