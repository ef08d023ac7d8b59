package io.postrider.core.shard.timer.state;

/** What release 0.5.0 saw a mailbox's message handlers do with timers. It only advances to a later constant. */
public enum TimerUsage {
    UNKNOWN,
    /** Messages have set new timers more often than the mailbox has senders, and none has changed a timer. */
    INDEPENDENT,
    /** A message has cancelled a timer or set it again, as a watchdog does. */
    RESET
}
