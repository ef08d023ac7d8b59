package io.postrider.core.mailbox;

import io.postrider.protocol.model.Uncertainty;

/**
 * A time without messages on a channel. The message {@code sequence} ended it, not before {@code endMs} on the shard's clock.
 *
 * @param uncertainty why a relay may send older messages after it
 */
public record Silence(long sequence, int durationMs, long endMs, Uncertainty uncertainty) {
    public Silence withPosition(long newSequence, long newEndMs) {
        return new Silence(newSequence, durationMs, newEndMs, uncertainty);
    }

    public Silence withUncertainty(Uncertainty newUncertainty) {
        return new Silence(sequence, durationMs, endMs, newUncertainty);
    }
}
