package io.postrider.core.mailbox;

/** What a mailbox's message handlers have been seen to do with timers. It only advances to a later constant. */
public enum TimerUsage {
    UNKNOWN,
    /** Messages have set new timers more often than the mailbox has senders, and none has changed a timer. */
    INDEPENDENT,
    /** A message has cancelled a timer or set it again, as a watchdog does. */
    RESET
}
