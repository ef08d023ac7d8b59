package io.postrider.core.mailbox;

/**
 * A committed timer of a group.
 *
 * @param dueMs a time on the mailbox's clock
 * @param repeatMs the period, or 0 for a single expiration
 * @param generation only in entries of format 1: identifies the expiration
 * @param queued only in entries of format 1: whether the expiration is in the inbox
 * @param senderMask the {@link SenderMask} of the messages whose runs last set it
 */
public record Timer(String name, long dueMs, long repeatMs, long generation, boolean queued, int senderMask) {}
