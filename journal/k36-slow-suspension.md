# On a saturated core, a faulty group was suspended only after a minute

| | |
|---|---|
| Found by | An earlier check by a model |
| Symptom | `waitUntilHandled` timed out on a group that calls `Array.from({length: 2e9})`. |
| Cause | Three attempts need 3 s of CPU time, and their worker ran with the nice value 5, which gave it a third of the share of any other thread. |
| Fix | Dedicated workers run at the priority of their node. |
| Test | `ProcessPoolTest.dedicatedWorkerHasThePriorityOfItsNode` |
| Cost | On a saturated core, a faulty group takes more time from healthy ones. That was not measured; the [gain of the nice value](v8-engine.md) had been within the noise. |

With three nodes and three busy loops on one core, the suspension took 55.8, 55.4 and 55.0 s with the nice value, and 22.6, 22.8 and 23.4 s without it.
A first attempt took only 15 s: its loops were in another session, and with Linux's autogroups a nice value counts only within a session.

The time still grows with the load. A timeout in wall time would bound it, but would suspend correct handlers on a busy machine.
