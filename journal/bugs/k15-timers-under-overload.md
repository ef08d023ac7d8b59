# A device that changed sites under overload got a false alarm

- **Found by:** the benchmark's gate, in [three runs on 100 machines](../design/cpu-pressure.md). They had two untraced false alarms, of devices that had changed sites, and timers that were over 60 s late.
- **How it showed again:** In the simulator, two sites send 130% of what their uplinks carry, and their queues grow to 9 s. A device with a watchdog of 1 s continues at the second site, and gets an alarm 0.9 s later.
- **Cause:** The request that opens its new channel waits in that queue, so the mailbox asks only the first site. With a channel that is already open, the same overload raises no false alarm.
  The alarm at the device's end then comes 19 s after its last send, because the timers wait for the queue.
- **Test:** `OverloadedWatchdogTest`. The case with a new channel is expected to fail. The runs on 100 machines were not repeated.

## Why no fix exists

In one history, the device stops. In another, it continues through a client whose frames are all delayed. Until those arrive, every node receives the same in both.
The first must raise its alarm in finite time, and the delay can be longer. Asking every known client would not help, because the client can be new.
Nor can the expiration be marked, unless every expiration is.

A device avoids it by sending and flushing one message at its new site before it stops at the old one.
