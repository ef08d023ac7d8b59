package io.postrider.core.mailbox;

/**
 * A durable timer of a group.
 *
 * @param repeatMs the period, or 0 for a single expiration
 * @param generation unique within the mailbox; an expiration with another generation has been superseded
 * @param queued whether the expiration is already in the inbox
 */
public record Timer(String name, long dueMs, long repeatMs, long generation, boolean queued) {}
