package io.postrider.script.worker;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.TaskTimers;
import io.postrider.core.policy.RequestValidator;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Refusals;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Checks and collects the effects of one task. */
public final class EffectBuffer {
    /** The estimated size of an effect without its names and values. */
    private static final int EFFECT_OVERHEAD_BYTES = 64;

    private static final long MAX_TIMER_DELAY_MS = TimeUnit.DAYS.toMillis(36_500);

    final TaskTimers timers = new TaskTimers();

    private final Limits limits;
    private final RequestValidator validator;
    private List<Effect> effects = new ArrayList<>();
    private long byteCount;
    private long runStartByteCount;
    private boolean needsCommit;

    public EffectBuffer(Limits limits) {
        this.limits = limits;
        // Whether the cluster allows Java handlers is checked where the effect is delivered.
        validator = new RequestValidator(limits, true);
    }

    /** Throws {@link IllegalArgumentException} if a part of {@code effect} is invalid or exceeds a limit. */
    public void addEffect(Effect effect) {
        addEffect(effect, false);
    }

    /** {@code hasDefaultOrigin} marks a timer that counts from its event unless its run sends. */
    public void addEffect(Effect effect, boolean hasDefaultOrigin) {
        if (effect instanceof Effect.CancelTimer cancel) {
            timers.recordChange(cancel.name());
            if (!effects.isEmpty() && effect.equals(effects.getLast())) {
                return;
            }
        }
        long newByteCount = byteCount + EFFECT_OVERHEAD_BYTES + checkEffect(effect);
        if (newByteCount - runStartByteCount > limits.maxOutboxBytes()) {
            throw new LimitExceededException("the effects of this run have " + (newByteCount - runStartByteCount)
                    + " bytes; maxOutboxBytes is " + limits.maxOutboxBytes());
        }
        needsCommit |= TaskTimers.needsCommit(effect);
        if (effect instanceof Effect.SetTimer timer) {
            byteCount = timers.addTimer(effects, timer, hasDefaultOrigin) ? newByteCount : byteCount;
            return;
        }
        byteCount = newByteCount;
        if (effect instanceof Effect.Send send) {
            timers.addSend(effects, send);
        } else {
            effects.add(effect);
        }
    }

    boolean needsCommit() {
        return needsCommit;
    }

    boolean isEmpty() {
        return byteCount == 0;
    }

    /** Returns false if the task must end, and otherwise starts the accounting for its next run. */
    boolean tryBeginRun(int maxTaskBytes) {
        runStartByteCount = byteCount;
        return byteCount < maxTaskBytes;
    }

    List<Effect> takeEffects() {
        if (isEmpty()) {
            return List.of();
        }
        List<Effect> taken = effects;
        effects = new ArrayList<>();
        byteCount = 0;
        runStartByteCount = 0;
        needsCommit = false;
        return Collections.unmodifiableList(taken);
    }

    /** Returns the size of the names and values of {@code effect}. */
    private long checkEffect(Effect effect) {
        return switch (effect) {
            case Effect.Send send -> {
                requireValid(validator.validateMessageSize("body", send.body().length));
                yield checkMailboxName(send.mailbox()) + send.body().length;
            }
            case Effect.SetTimer timer -> {
                long minDelayMs = timer.repeat() ? 1 : 0;
                if (timer.delayMs() < minDelayMs || timer.delayMs() > MAX_TIMER_DELAY_MS) {
                    throw new IllegalArgumentException(
                            "delayMs is " + timer.delayMs() + "; expected " + minDelayMs + " to " + MAX_TIMER_DELAY_MS);
                }
                yield checkName("timer", timer.name());
            }
            case Effect.CancelTimer timer -> checkName("timer", timer.name());
            case Effect.Log log -> {
                requireValid(
                        validator.validateMessageSize("log text", log.text().length()));
                yield log.text().length();
            }
            case Effect.MoveMailbox move -> {
                if (!move.target().hasLabels()) {
                    throw new IllegalArgumentException("target must have a site, a machine or a node");
                }
                yield checkMailboxName(move.mailbox()) + checkTarget(move.target());
            }
            case Effect.CreateMailbox(MailboxSpec spec) -> {
                requireValid(validator.validateController(spec.controller()));
                requireValid(Refusals.checkRetention(spec.retention()));
                yield checkMailboxName(spec.name())
                        + checkTarget(spec.target())
                        + checkGroups(spec.groups())
                        + Objects.requireNonNullElse(spec.controller(), "").length();
            }
            case Effect.DeleteMailbox delete -> checkMailboxName(delete.mailbox());
            case Effect.AttachGroups attach -> checkMailboxName(attach.mailbox()) + checkGroups(attach.groups());
            case Effect.Recorded _ -> throw new IllegalArgumentException("only a leader creates " + effect);
            case Effect.DetachGroup detach -> checkMailboxName(detach.mailbox()) + checkName("group", detach.group());
        };
    }

    private long checkGroups(List<GroupSpec> groups) {
        requireValid(validator.validateGroups(groups));
        long groupBytes = 0;
        for (GroupSpec group : groups) {
            byte[] params = group.params();
            groupBytes += group.code().content().length
                    + group.code().origin().length()
                    + (params == null ? 0L : params.length);
        }
        return groupBytes;
    }

    private long checkTarget(Target target) {
        long labelBytes = 0;
        for (String label : Arrays.asList(target.site(), target.machine(), target.node())) {
            labelBytes += label == null ? 0 : checkName("target", label);
        }
        return labelBytes;
    }

    private long checkMailboxName(String name) {
        requireValid(validator.validateMailboxName(name));
        return name.length();
    }

    private long checkName(String kind, String name) {
        requireValid(validator.validateName(kind, name));
        return name.length();
    }

    private static void requireValid(@Nullable Failure failure) {
        if (failure != null) {
            throw failure.code() == ErrorCode.LIMIT_EXCEEDED
                    ? new LimitExceededException(failure.message())
                    : new IllegalArgumentException(failure.message());
        }
    }
}
