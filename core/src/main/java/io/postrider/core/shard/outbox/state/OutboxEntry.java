package io.postrider.core.shard.outbox.state;

import io.postrider.core.handler.CommitSizes;
import io.postrider.core.handler.Effect;

/**
 * A committed effect that awaits delivery.
 *
 * @param sendIndex the number of sends that the outbox received before this effect
 * @param causeOffset a lower bound for the offset of the event that caused it
 * @param repeatSource for an effect that a lost history may have had, its source in {@link RepeatCounts}
 */
public record OutboxEntry(long sendIndex, long causeOffset, String group, Effect effect, String repeatSource) {
    private static final int OVERHEAD_BYTES = 128;

    public record EffectTarget(String functionName, String mailbox) {}

    public OutboxEntry(long sendIndex, long causeOffset, String group, Effect effect) {
        this(sendIndex, causeOffset, group, effect, RepeatCounts.SURVIVOR);
    }

    public EffectTarget getTarget() {
        return getTarget(effect);
    }

    public static EffectTarget getTarget(Effect effect) {
        return switch (effect) {
            case Effect.Send send -> new EffectTarget("send", send.mailbox());
            case Effect.MoveMailbox move -> new EffectTarget("moveMailbox", move.mailbox());
            case Effect.CreateMailbox create ->
                new EffectTarget("createMailbox", create.spec().name());
            case Effect.DeleteMailbox delete -> new EffectTarget("deleteMailbox", delete.mailbox());
            case Effect.AttachGroups attach -> new EffectTarget("attachGroup", attach.mailbox());
            case Effect.DetachGroup detach -> new EffectTarget("detachGroup", detach.mailbox());
            default -> throw new IllegalArgumentException("effect does not use the outbox: " + effect);
        };
    }

    public boolean isDeletionOf(String mailbox) {
        return effect instanceof Effect.DeleteMailbox delete && delete.mailbox().equals(mailbox);
    }

    boolean isSend() {
        return effect instanceof Effect.Send;
    }

    /** Returns the approximate memory use. */
    public long getByteCount() {
        return measureEffect(effect);
    }

    public static long measureEffect(Effect effect) {
        return OVERHEAD_BYTES
                + (effect instanceof Effect.Send send ? send.body().length : CommitSizes.measureContent(effect));
    }
}
