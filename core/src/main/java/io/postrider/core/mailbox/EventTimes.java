package io.postrider.core.mailbox;

import io.postrider.protocol.model.EventRecord;

/** The times of an event that is being stored. One instance can serve all messages of a batch. */
public final class EventTimes {
    long acceptedAtMs;
    long eventTimeMs = EventRecord.UNSTAMPED;
    private long nowMs;

    public static EventTimes createUnstamped(long acceptedAtMs) {
        EventTimes times = new EventTimes();
        times.setUnstamped(acceptedAtMs);
        return times;
    }

    public void setUnstamped(long newAcceptedAtMs) {
        acceptedAtMs = newAcceptedAtMs;
        eventTimeMs = EventRecord.UNSTAMPED;
    }

    /** {@code newEventTimeMs} is on the mailbox's clock, and {@code newNowMs} is the same time on the wall clock's scale. */
    public void setStamp(long newEventTimeMs, long newNowMs) {
        eventTimeMs = newEventTimeMs;
        nowMs = newNowMs;
    }

    int getExtensionLength() {
        return eventTimeMs == EventRecord.UNSTAMPED ? 0 : EventRecord.STAMP_BYTES;
    }

    int getNowOffsetMs() {
        return Math.clamp(nowMs - acceptedAtMs, Integer.MIN_VALUE, Integer.MAX_VALUE);
    }
}
