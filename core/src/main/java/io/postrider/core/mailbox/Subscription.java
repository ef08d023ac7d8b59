package io.postrider.core.mailbox;

/** The durable cursor of an outside reader. A temporary one expires when its cursor stays behind or unconfirmed. */
public record Subscription(String name, long cursor, boolean temporary, int idleMinutes) {}
