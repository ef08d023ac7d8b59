package io.postrider.protocol.rpc;

import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.model.ErrorCode;

/**
 * A refusal of a request or of one of its items.
 *
 * @param pending whether the request has begun and can still complete
 */
@Tag(0)
public record Failure(ErrorCode code, String message, boolean pending) implements Response, OperationResult {
    public Failure(ErrorCode code, String message) {
        this(code, message, false);
    }
}
