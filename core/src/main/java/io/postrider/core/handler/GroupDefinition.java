package io.postrider.core.handler;

import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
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
        return codeHash.equals(other.codeHash)
                && Arrays.equals(params, other.params)
                && onError == other.onError
                && timeoutMs == other.timeoutMs;
    }

    public GroupSpec toSpec() {
        return new GroupSpec(name, code, params, onError, timeoutMs);
    }
}
