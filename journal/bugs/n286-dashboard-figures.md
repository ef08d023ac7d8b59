# The dashboard showed unknown figures as numbers (N286, N325)

**Found by.** A tester (a model), in Chromium on three and nine machines.

| Symptom | Cause | Fix |
|---|---|---|
| A surviving site had "0" mailboxes, a lost one's problems were "None", and the lag fell to 0 | Only owners with a node that is down were marked, but a shard without a quorum can belong to any | While a shard has no leader, every count is a lower bound or unknown, empty tables say so, and the plots have a gap. |
| A hot mailbox left its table for one refresh at a kill and at the restart | A new leader counts from zero, and divides by at least 2 s | `HottestHistory` keeps a shard's last rates until the new leader has measured, for at most one window of 10 s. `postrider status` has no earlier sample, and is unchanged. |
| The first rate after an absence, or after an outage, was wrong | It averaged over the absence, and a shard's old rate was reused without a bound | A rate is reused for one recent interval. Otherwise the total is unknown. |
| A subscription that was never polled had the leader's uptime as its age | The leader does not know when it was created | The reason says "at least", and no more than the age of the unread message. |
| On a phone, text columns had a few characters | Six to ten columns in 390 px | Such a table shows one labelled cell per line. |

The small faults are fixed too: the note for the monitor token, "Loading…" for an unknown mailbox, a cut surrogate pair, omitted messages, collapsed spaces, and a tab that took another's token after a refusal. The last four have no test.

**Tests.** Four cases of `DashboardTest`, which failed without the fixes. `StatusHistoryTest` and `HottestHistoryTest` came with their code, on made-up reports; no test kills a real node under the dashboard.
