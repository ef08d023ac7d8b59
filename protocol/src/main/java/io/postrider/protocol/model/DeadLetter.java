package io.postrider.protocol.model;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An event that a group skipped, or an effect that could not be delivered.
 *
 * @param id increases within a mailbox
 * @param subject what failed, such as {@code onMessage}, {@code onTimer heartbeat} or {@code send alerts}
 * @param record the message in the {@link EventRecord} layout, or null if the subject has no message
 * @param inDoubt whether the effect may have applied, or may still
 */
public record DeadLetter(
        long id, String group, String subject, byte @Nullable [] record, HandlerError error, boolean inDoubt) {
    /** Returns whether this is an effect that could not be delivered, and not a skipped event. */
    public boolean isEffect() {
        return Arrays.stream(Handler.values()).noneMatch(handler -> subject.startsWith(handler.getFunctionName()));
    }
}
