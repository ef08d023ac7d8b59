package io.postrider.core.mailbox;

/**
 * The messages from {@code firstOffset} up to {@code endOffset} first ran at {@code timeMs} on the mailbox's clock.
 *
 * @param isAcceptance whether that time stands for a run that had yet to happen
 */
public record RunTime(long firstOffset, long endOffset, long timeMs, boolean isAcceptance) {
    public RunTime(long firstOffset, long endOffset, long timeMs) {
        this(firstOffset, endOffset, timeMs, false);
    }
}
