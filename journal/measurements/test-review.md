# Review of changed checks

## Problem

A check that its author changes after a failure may hide the bug that it found. A model that had written neither the
checks nor the changes compared each with its first version in the history, and with the documented promise.

## Four weakened checks and their replacements

| Check | Replacement | Verdict |
|---|---|---|
| `StorageFaultTest` | `1bd4edd`: 256 KiB again, at 30 points that include the original one | Stricter than the original |
| `SendOutcomeChecker` | `8ce051b`: no exemption for copied frames | Equal to the original apart from formatting |
| `DiskFaultsTest` | `8ce051b`: no free byte must refuse sends, every disk must refuse a write, and the move starts without the extra 5 s | As strict, with two more assertions |
| `CrashMatrixTest` | `9540246`: each move has exactly one permitted result | The original was wrong: it accepted success for a mailbox that never served on the target. The replacement also checks the machine and the epoch. It runs on four machines instead of five, so the stopped one holds more replicas. |

## Eight corrections of false alarms in the simulator

[The simulator's entry](../design/simulator.md) lists them in this order.

| # | Correction | Verdict |
|---|---|---|
| 1 | Bodies carry their id twice (`b425e62`) | As strict. Finding the id was always a necessary condition for durability, not a sufficient one. |
| 2 | Writes that survived a power loss count as synced (`b425e62`) | As strict as P1 requires. The id in a torn record counts too, but a replica that applied one would fail the agreement check. |
| 3 | A skipped migration may change the code (`b425e62`) | Too loose: any such dead letter was believed, without a failed run. |
| 4 | A forced detach also answers a waiting detach (`b425e62`) | Too loose: it skipped results without a briefcase, and took `force` from the log instead of from the caller. |
| 5 | A create may return before the mailbox is installed (`9056fb5`) | Too loose: every create was checked only at the end, when any later create satisfied it. |
| 6 | A group may start before retained events (`b425e62`) | Too loose: it applied to every group, not only the first. |
| 7 | A loss is unrepaired while a dead learner is a member (`a5762ef`) | It narrowed the faults and hid a defect: `status` called such a shard healthy. `74cc456` reports it. |
| 8 | The final comparison waits for deletions (`a65749c`) | Stricter: a deletion that never ends now fails. |

`7bbfc6d` tightens 3 to 6. A skip needs three failed runs, a forced detach must have been requested, a create is checked when
it returns, and only a mailbox's first consumer may start early.

## Later changes

| Check | Change | Verdict |
|---|---|---|
| `LeadershipTest` (`88839e1`) | 64 frames in 9.6 s instead of 40 in 6 s | As strict: the same rate, still exact |
| `PlantedBugTest` (`ea2c52b`) | Follows a renamed accessor | As strict |
| `OutboxLimitsTest` (`1be59cc`) | Waits 8 s instead of 5 s for the report of a cycle | Follows a deliberate delay of 4 s, which prevents a false report |
| `check_effects` (`2a11b00`) | Two groups may reach their detach in either order | The original demanded an order that is not promised. |
| The controller probe (`14f6788`) | A move also counts as applied if it returns another site with the same epoch | As strict for a veto, and each move's destination is now checked |
| `RandomFaults` (`7bbfc6d`) | The operator drained any destroyed machine that was not serving | Too loose: it could hide a failure of automatic repair. `aca76a3` limits it to a shard that never started. |
| `RandomFaults` (`cf2fb3c`) | The operator trusts the disks after 90 s if a machine is lost and a voter is still in term 0 | Exempts only a double fault that the earlier seeds could not reach. The limitation was not documented before. |
| `check_availability` (`fd451a4`) | Gaps between acknowledgements instead of the duration of each flush | Too loose alone: other senders hid a stalled one. `d5cefa5` checks both. |

## Changes from `6270324b` to `52eb266`

| Check | Change | Verdict |
|---|---|---|
| `SmallBatchLimiterTest` | Lost its assertions on the end of pressure and on a repeated request; allows 770 ms instead of 270 | Both assertions were restored. The bound is weaker, like the product. |
| `WatchdogPathTest`, the synchronous device | A pause of 900 ms instead of 3 s | It omitted the original fault. `2549ea8` runs both. |
| `WatchdogPathTest`, gateways and relays | Also stops the process that plays the gateway; waits for a started task before the silence | As strict on false alarms. The bound on the true alarm starts later. |
| `TimerChecker` | After a failover, a timer may count from its message's send | Weaker, following the new rule for repeated runs |
| `BriefcaseTest` | No longer expects a stored `ctx` to fail; a refusal ends the run itself | As strict. According to its author, `JavaScriptReloadTest` covers `ctx`. |
| `SentMessage` | Compares offsets modulo the gap of a recovery | `OrderChecker` cannot see a wrong multiple of that gap; `ReconciliationTest` checks it. |
| `DeletionTest`, `HeapLimitsTest` | The fault starts with the request, after the name is resolved; the successor is not asked | As strict: the outcome must still be `unknown`. |
| `SendChannelTest`, `PlantedBugTest`, `OrderChecker` | Follow the polling client, moved classes and replays | As strict |
| `WatchdogTest`, `WorkerCrashTest`, `RunLimitTest`, `HandlerTest`, `SandboxTest`, `JavaScriptReloadTest`, `HandlingChecker` | More faults, cases or exact lines | Stricter |

## Changes in `144e13c5` and `84b8265f`

| Check | Change | Verdict |
|---|---|---|
| `SerialEntriesTest` | Counts from the leader's last index instead of the applied one | The original was wrong: it counted the isolation probe that the previous message had caused. The change excused any number of uncommitted entries; it now excuses one. |
| `ChannelApplierTest` | The shared token may take an operator's sender name again | It follows the documented rule, but had also lost the cases of lower and equal generations, which are restored. It did not ask what the displaced sender learns: `SENDER_EXPIRED` instead of `SENDER_FENCED`. |
| `TestGroup`, `WorkerIsolationTest`, `StaleCatalogTest`, `IdleSubscriptionTest` | Bounds on repeats and waits | Stricter |

## Changes from `658faf0f` to `837f5539`

No test of `658faf0f` lost an assertion, seed or bound. `PeakDetectorTest` and two cases of `MovePacingTest` were added and then removed with their mechanism.
Two new tests of shared memory are skipped where `/dev/shm` is missing or small.
