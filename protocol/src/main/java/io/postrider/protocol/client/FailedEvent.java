package io.postrider.protocol.client;

import io.postrider.protocol.model.HandlerError;
import org.jspecify.annotations.Nullable;

/** The event at which a group is suspended. {@code message} is null unless {@code subject} is {@code onMessage}. */
public record FailedEvent(
        String mailbox,
        String group,
        String subject,
        @Nullable Message message,
        HandlerError error) {}
