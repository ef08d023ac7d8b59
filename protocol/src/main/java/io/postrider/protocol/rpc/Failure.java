package io.postrider.protocol.rpc;

import io.postrider.protocol.model.ErrorCode;

/** A refusal of a request or of one of its items. */
public record Failure(ErrorCode code, String message) implements Response, OperationResult {}
