package io.postrider.core.shard.inbox.state;

import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.SuppliedTimes;
import io.postrider.protocol.model.TimeFlags;

/** The times of an event that is being stored. One instance can serve all messages of a batch. */
public final class EventTimes {
    public long acceptedAtMs;

    /** On the mailbox's clock. */
    public long eventTimeMs = EventRecord.UNSTAMPED;

    /** The same time on the wall clock's scale. */
    public long nowMs;

    /** Its {@code TimeFlags}. */
    public int flags;

    /** The mailbox's {@link MailboxClock#lagMs}, if it has timers downstream or supplied times. */
    public int lagMs;

    /** The time that the sender has supplied, or 0. */
    public long sentAtMs;

    /** The mailbox's clock when the event gets its offset. Stored only with {@link TimeFlags#FROM_RUN}, for replays. */
    public long runnableAtMs;

    public static EventTimes createUnstamped(long acceptedAtMs) {
        EventTimes times = new EventTimes();
        times.setUnstamped(acceptedAtMs);
        return times;
    }

    public void setUnstamped(long newAcceptedAtMs) {
        acceptedAtMs = newAcceptedAtMs;
        eventTimeMs = EventRecord.UNSTAMPED;
        sentAtMs = SuppliedTimes.NONE;
    }

    public int getExtensionLength() {
        if (sentAtMs != SuppliedTimes.NONE) {
            return EventRecord.FULL_STAMP_BYTES;
        }
        if (eventTimeMs == EventRecord.UNSTAMPED) {
            return 0;
        }
        if ((flags | lagMs) == 0) {
            return EventRecord.STAMP_BYTES;
        }
        return countsFromRun() ? EventRecord.FULL_STAMP_BYTES : EventRecord.LONG_STAMP_BYTES;
    }

    boolean countsFromRun() {
        return (flags & TimeFlags.FROM_RUN) != 0;
    }

    int getNowOffsetMs() {
        return Math.clamp(nowMs - acceptedAtMs, Integer.MIN_VALUE, Integer.MAX_VALUE);
    }
}
