package io.postrider.protocol.model;

/** The failure of a handler run at {@code offset}, or of one of its effects. */
public record HandlerError(long offset, String message, String stack) {}
