package io.postrider.core.handler;

import io.postrider.protocol.codec.Field;
import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.RecordedEffect;
import io.postrider.protocol.model.RecordedEffects;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.model.TimerOrigin;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An action that a handler run requested. It is released when the run's commit record applies. */
public sealed interface Effect {
    /** {@code laterRunCount} is as in {@link SetTimer}. The leader replaces it with {@code stamp} if timers lie downstream. */
    @Tag(1)
    record Send(
            String mailbox,
            byte[] body,
            @Field(2) int laterRunCount,
            @Field(3) @Nullable SendStamp stamp) implements Effect {
        public Send(String mailbox, byte[] body) {
            this(mailbox, body, 0, null);
        }
    }

    /** {@code laterRunCount} identifies the run: that many runs follow it in its task, whether or not they have started. */
    @Tag(2)
    record SetTimer(
            String name,
            long delayMs,
            boolean repeat,
            @Field(3) TimerOrigin origin,
            @Field(4) int laterRunCount) implements Effect {
        public SetTimer(String name, long delayMs, boolean repeat) {
            this(name, delayMs, repeat, TimerOrigin.EVENT, 0);
        }

        /** Each reset of a watchdog calls this, and C1 compiles the generated method to a chain of method handles. */
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof SetTimer timer
                    && delayMs == timer.delayMs
                    && repeat == timer.repeat
                    && origin == timer.origin
                    && laterRunCount == timer.laterRunCount
                    && name.equals(timer.name);
        }

        @Override
        public int hashCode() {
            return Objects.hash(name, delayMs, repeat, origin, laterRunCount);
        }

        public SetTimer withOrigin(TimerOrigin newOrigin, int newLaterRunCount) {
            return new SetTimer(name, delayMs, repeat, newOrigin, newLaterRunCount);
        }
    }

    @Tag(3)
    record CancelTimer(String name) implements Effect {}

    @Tag(4)
    record Log(String text) implements Effect {}

    @Tag(5)
    record MoveMailbox(String mailbox, Target target) implements Effect {}

    @Tag(6)
    record CreateMailbox(MailboxSpec spec) implements Effect {}

    @Tag(7)
    record DeleteMailbox(String mailbox, boolean force) implements Effect {}

    @Tag(8)
    record AttachGroups(String mailbox, List<GroupSpec> groups) implements Effect {}

    @Tag(9)
    record DetachGroup(String mailbox, String group, boolean force) implements Effect {}

    /** The leader replaces the effects of a replayed task or of a shadow group with this one. The group then keeps {@code maxBytes} of effects. */
    @Tag(220)
    record Recorded(RecordedEffects effects, long maxBytes) implements Effect {}

    /** Returns the form in which clients see {@code effect}, which must not concern a timer. */
    static RecordedEffect describeEffect(Effect effect, long offset, long nowMs) {
        return switch (effect) {
            case Send send ->
                new RecordedEffect(
                        RecordedEffect.Type.SEND, send.mailbox, send.body, "", List.of(), null, offset, nowMs);
            case Log log -> new RecordedEffect(RecordedEffect.Type.LOG, "", null, log.text, List.of(), null, 0, 0);
            case MoveMailbox move ->
                new RecordedEffect(
                        RecordedEffect.Type.MOVE_MAILBOX, move.mailbox, null, "", List.of(), move.target, 0, 0);
            case CreateMailbox(MailboxSpec spec) ->
                describeControl(RecordedEffect.Type.CREATE_MAILBOX, spec.name(), listNames(spec.groups()));
            case DeleteMailbox delete -> describeControl(RecordedEffect.Type.DELETE_MAILBOX, delete.mailbox, List.of());
            case AttachGroups attach ->
                describeControl(RecordedEffect.Type.ATTACH_GROUP, attach.mailbox, listNames(attach.groups));
            case DetachGroup detach ->
                describeControl(RecordedEffect.Type.DETACH_GROUP, detach.mailbox, List.of(detach.group));
            case SetTimer _, CancelTimer _, Recorded _ ->
                throw new IllegalArgumentException(effect + " is never recorded");
        };
    }

    private static RecordedEffect describeControl(RecordedEffect.Type type, String mailbox, List<String> groups) {
        return new RecordedEffect(type, mailbox, null, "", groups, null, 0, 0);
    }

    private static List<String> listNames(List<GroupSpec> groups) {
        return groups.stream().map(GroupSpec::name).toList();
    }
}
