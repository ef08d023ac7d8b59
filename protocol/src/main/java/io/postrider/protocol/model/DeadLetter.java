package io.postrider.protocol.model;

import org.jspecify.annotations.Nullable;

/**
 * An event that a group skipped, or an effect that could not be delivered.
 *
 * @param id increases within a mailbox
 * @param subject what failed, such as {@code onMessage}, {@code onTimer heartbeat} or {@code send alerts}
 * @param record the message in the {@link EventRecord} layout, or null if the subject has no message
 */
public record DeadLetter(long id, String group, String subject, byte @Nullable [] record, HandlerError error) {}
