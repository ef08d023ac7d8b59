package io.postrider.protocol.model;

/**
 * One {@code ctx.log} call. Ids increase within a mailbox.
 *
 * @param skippedIdCount the lower ids that restores and forced recoveries have left unused
 */
public record LogLine(long id, long timeMs, String group, String text, long skippedIdCount) {
    /** Returns the position among the lines of its mailbox, from 1. */
    public long getNumber() {
        return id - skippedIdCount;
    }
}
