# A postponed timer never expired

- **Found by:** 20 fresh seeds of `bench shapes`, before logical time was released. A tester (a model) traced it. Seeds 89997717, 89997722, 89997731 and 89997734 ended their capacity probes with timers that were over 60 s late.
- **Cause:** The leader stops checking a timer once a proposed tick covers it. One late answer of a client can both permit that tick and report blocked time, whose postponement precedes the tick in the log.
  The timer was then due after the tick, and nothing scheduled it until the mailbox's next message. Its due time also bounded the mailbox's promise, so the messages of every mailbox downstream waited.
- **Why it needed overload:** A later check usually found the timer. That check had to precede the group's turn on a busy worker.
- **Fix:** A group schedules its timers after each postponement (`BlockedSenderTest`).
- **Evidence:** `bench shapes --seed 89997733 --set coresPerMachine=1,sources=1,mailboxes=6000,bodyBytes=1000` on three cores stalled in 3 of 3 probes before the fix, and in 0 of 7 after it.
- **Wrong guesses:** The violations are printed after the second cluster's run, and seemed to precede the gate's timeout. A leaked wait in the client would have affected every mailbox.
- **Why the simulator missed it:** Its random workload rarely has a blocked sender, a slow commit and a busy worker at once.
