package io.postrider.core.handler;

import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import org.jspecify.annotations.Nullable;

/** Code and options that many attached groups share. A shard interns these, so workers can cache by identity. */
public record GroupDefinition(
        String name,
        String codeHash,
        GroupCode code,
        byte @Nullable [] params,
        GroupSpec.ErrorPolicy onError,
        int timeoutMs) {}
