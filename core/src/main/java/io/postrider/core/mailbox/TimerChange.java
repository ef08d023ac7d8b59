package io.postrider.core.mailbox;

/** The state of a {@link Timer} after the runs of a commit. The times have no meaning unless {@code isSet}. */
public record TimerChange(String name, boolean isSet, long dueMs, long repeatMs, int senderMask) {}
