# N326: every group of the Java client made its mailbox sort

**Found by** a tester (a model), whose loads without any timer had median latencies of seconds, against 8 to 27 ms on 0.6.0.

**Cause.** The Java client cannot evaluate JavaScript or Java, so it declares every handler, and the mailbox believed that it had `onTimer`.

**Fix.** Code that declares every handler counts as having timers only if it contains `onTimer` or `setTimer`, in any file of a jar but the API's (`TimerScan`), or once its mailbox has set a timer.
The mask and the code's hash stay. The first entry of format 5 applies the rule to attached groups, and clears what such mailboxes had announced upstream.

| Option | Why not |
|---|---|
| The client computes the mask | It changes the hash, so a repeated `createMailbox` would conflict, and attached groups stay slow. |
| The worker reports the handlers after a load, and the leader logs them | It is exact, but costs an entry per mailbox and changes both worker protocols. A mailbox whose first message is staged would not load its group. |

**Test.** `TimerScanTest`.

**Cost.** One scan per code and process. Code that only mentions one of the two words, for example in a comment or a bundled library, still sorts.
