package io.postrider.core.shard.group.state;

/** What remains of a detach that was cancelled because {@code onDetach} failed. */
public enum DetachFailure {
    NONE,
    /** The group's error is that of {@code onDetach}, and not that of the event at its cursor. */
    SUSPENDED,
    /** The operator has skipped it, so the next detach does too if {@code onDetach} fails again. */
    SKIPPED
}
