# A healthy backlog went to the replacement

| | |
|---|---|
| Found by | The manual listed it. A tester (a model) showed it on real processes. |
| Symptom | 60 mailboxes looped. 20 others with the same code handled all 400 earlier messages with the params of a later `setParams`. |
| Cause | `ReplacementMonitor` took a preemption, with a timeout of the same code in another mailbox, for a failure. |
| Fix | The monitor is removed. A group gives up its backlog only after a run of its own has timed out or cost its lane the worker, or after three failures. |
| Test | `FaultyGroupTest.slowHealthyGroupsOfLoopingCodeKeepTheirBacklog` |
| Cost | Without `immediate`, a repair takes one timeout per looping group of a shard: 10 minutes for 600 at the default, instead of 3 s. |

No cheaper evidence exists: a run that would end just before its timeout looks like a loop until then. Four tests required the fast
repair, and thus the guess. The three in `FaultyGroupTest` keep their bounds of 3 s and 5 s as expected failures. Further tests allow one timeout per group. `looping-groups.js` passes `immediate`.

The first attempt repaired only 12 of 90 groups in 95 s, because the fault lane paused for 8 s after each. It no longer pauses for a
group that has a replacement.

An attempt to meet the old bounds ran the timeouts in parallel, in several fault lanes. In the simulator, all three tests failed with 8 and
with 32 lanes, and two failed with 256. Each lane is a process that occupies a core, so the attempt was discarded.

## The old bounds cannot hold

Let group H need just under `timeoutMs` for a run, and let L loop. Both have the same code. Until a run has used that CPU time, a scheduler sees the same from both: no result.
H must keep its backlog, so L cannot lose its own earlier. Repairing N loops therefore costs about N times `timeoutMs` of CPU time, whatever the schedule. 599 loops in 5 s would take 120 cores that the shard's leader uses for nothing else.

Release 0.5.0 met the bounds only by taking H for L. `slowHealthyGroupsOfLoopingCodeKeepTheirBacklog` now has H with runs of 900 ms, and the four expected failures contradict it on any smaller machine. No document promises their bounds.
A caller who knows that the code is faulty says so with `immediate`, which meets them.
