package io.postrider.protocol.model;

/** One {@code ctx.log} call. Ids are consecutive within a mailbox. */
public record LogLine(long id, long timeMs, String group, String text) {}
