package io.postrider.protocol.history;

import org.jspecify.annotations.Nullable;

/**
 * Where a group starts in its mailbox's history, and which of its effects are only recorded.
 *
 * @param position an offset, or a time of acceptance in milliseconds since the Unix epoch
 * @param deliversEffects whether the effects of replayed runs are delivered
 * @param isShadow whether the effects of all runs are recorded
 * @param force whether to skip the ranges that are not retained or are lost, which otherwise fail the call or suspend the group
 */
public record ReplayOptions(Start start, long position, boolean deliversEffects, boolean isShadow, boolean force) {
    /** Replays the mailbox's whole history. */
    public static final ReplayOptions FROM_START = fromOffset(0);

    /** Replays nothing, and records all effects. */
    public static final ReplayOptions SHADOW = new ReplayOptions(Start.LIVE, 0, false, true, false);

    /** The meaning of {@code position}. */
    public enum Start {
        LIVE,
        OFFSET,
        TIME
    }

    public static ReplayOptions fromOffset(long offset) {
        return new ReplayOptions(Start.OFFSET, offset, false, false, false);
    }

    public static ReplayOptions fromTimeMs(long timeMs) {
        return new ReplayOptions(Start.TIME, timeMs, false, false, false);
    }

    public ReplayOptions withDeliversEffects(boolean newDeliversEffects) {
        return new ReplayOptions(start, position, newDeliversEffects, isShadow, force);
    }

    public ReplayOptions withShadow(boolean newIsShadow) {
        return new ReplayOptions(start, position, deliversEffects, newIsShadow, force);
    }

    public ReplayOptions withForce(boolean newForce) {
        return new ReplayOptions(start, position, deliversEffects, isShadow, newForce);
    }

    /** Returns null if an attach, or with {@code isReplacement} a replacement, may have these options, and otherwise the reason. */
    public @Nullable String findError(boolean isReplacement) {
        if (position < 0) {
            return "the offset or timeMs of 'from' must not be negative, got " + position;
        }
        if (isReplacement && deliversEffects) {
            return "replaceGroup refuses replayEffects: 'deliver', because the old code has delivered those effects";
        }
        if (isReplacement && isShadow) {
            return "replaceGroup cannot make a group a shadow; attach one under another name";
        }
        if (deliversEffects && isShadow) {
            return "a shadow group delivers no effect, so it refuses replayEffects: 'deliver'";
        }
        return start == Start.LIVE && !isShadow ? "a replay needs the option 'from'" : null;
    }
}
