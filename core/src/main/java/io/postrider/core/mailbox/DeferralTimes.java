package io.postrider.core.mailbox;

/**
 * Since when a mailbox had deferred messages at its last move, on its clock. A start of 0 means that none waited.
 *
 * @param timerStartMs the start of the wait for the timers that were due then
 * @param orderingStartMs the start of the wait for the earlier messages of other senders
 * @param orderingEndMs the last time at which a message was in that wait
 */
public record DeferralTimes(long timerStartMs, long orderingStartMs, long orderingEndMs) {
    public static final DeferralTimes NONE = new DeferralTimes(0, 0, 0);

    public static DeferralTimes of(Mailbox mailbox) {
        DeferralTimes times = mailbox.moveHold == null ? null : mailbox.moveHold.deferralTimes();
        return times == null ? NONE : times;
    }
}
