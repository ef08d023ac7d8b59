package io.postrider.core.shard.timer.state;

import io.postrider.protocol.codec.Field;

/**
 * The state of a {@link Timer} after the runs of a commit. The times have no meaning unless {@code isSet}.
 *
 * @param dueMs unless {@code isEventBased}, it excludes {@link Mailbox#clockJumpMs}, which can grow before the commit applies
 */
public record TimerChange(
        String name,
        boolean isSet,
        long dueMs,
        long repeatMs,
        int senderMask,
        @Field(5) boolean isEventBased,
        @Field(6) long delayMs) {}
