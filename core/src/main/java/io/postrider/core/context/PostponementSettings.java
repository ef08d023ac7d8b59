package io.postrider.core.context;

/**
 * Tuning values for the work that a busy leader postpones. See journal/design/message-cost.md.
 *
 * @param maxTimerWaitMs the gap between entries below which timers wait for the next one's batch; they wait at most twice as long
 */
public record PostponementSettings(int maxTimerWaitMs) {
    public static final PostponementSettings DEFAULT = new PostponementSettings(8);
}
