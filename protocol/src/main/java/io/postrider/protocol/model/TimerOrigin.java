package io.postrider.protocol.model;

/** The time from which the delay of a timer counts. An event without a stamp has the time of its run. */
public enum TimerOrigin {
    /** The time of the event: when its message was sent, or when its timer was due. */
    EVENT,
    /** The time at which the handler ran. */
    RUN,
    /** The default in a run that also sends: {@link #RUN} for the deadline of that request, and {@link #EVENT} if the timer is pending. */
    RUN_UNLESS_PENDING
}
