# On a saturated core, a faulty group was suspended only after a minute

| | |
|---|---|
| Found by | An earlier check by a model |
| Symptom | `waitUntilHandled` timed out on a group that calls `Array.from({length: 2e9})`. |
| Cause | Three attempts need 3 s of CPU time, and their worker ran with the nice value 5, which gave it a third of the share of any other thread. |
| Fix | Dedicated workers run at the priority of their node. |
| Test | `ProcessPoolTest.dedicatedWorkerHasThePriorityOfItsNode` |
| Cost | On a saturated core, a faulty group takes more time from healthy ones. That was not measured; the [gain of the nice value](../design/v8-engine.md) had been within the noise. |

With three nodes and three busy loops on one core, the suspension took 55.8, 55.4 and 55.0 s with the nice value, and 22.6, 22.8 and 23.4 s without it.
A first attempt took only 15 s: its loops were in another session, and with Linux's autogroups a nice value counts only within a session.

**Failed attempt.** The time still grows with the load, so the timeout was counted in wall time instead. Beside seven busy loops on its core, a correct run that needs about 0.35 s then suspended its group after 189 ms of CPU time.
With the timeout in CPU time, the same run completed after 2.7 s. One run each, in a test mailbox.

**No fixed bound exists.** Until a run has used `timeoutMs` of CPU time, it cannot be told from a correct one. With the share `s` of a core that takes `timeoutMs / s`, and the load decides `s`.
A single attempt would divide the time by three, but the manual promises three, and a first run can be slow while its code is compiled.

The expected failure is `FaultyGroupTest.loopOnASaturatedCoreIsSuspendedWithinFiveSeconds`. It stands for a quarter of a core by a longer timeout. Its bound of 5 s was a goal of the design; the manual promises none.
