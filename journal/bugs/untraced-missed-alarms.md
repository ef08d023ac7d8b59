# Missed alarms of earlier load runs

Testers (models) had seen 44 missed alarms in load runs of 0.5.0, and 10 of 36 in one campaign. Those runs were not traced; their kinds were reproduced on 0.5.0.

| Runs | Kind | On 0.5.0 |
|---|---|---|
| The 44: clients were aborted every few seconds, with relays and faults | [A shared relay lost the end of a silence](k12-relay-loses-silence.md) while timers waited for a dead client. | Three nodes without a node fault, and a dead client every 12 s: 6 of 58 silences behind shared relays were missed, and none of the 36 at directly fed watchdogs. |
| | The same while timers wait after a fault | `RandomTopologyTest` missed alarms in 3 of 12 seeds of `KILL` and of `PAUSE`. |
| The 10: no fault, but shared cores | [A short stall hid a silence](n76-stall-hides-silence.md). | Its script has no alarm for a silence of 4.2 s. |

With the fixes, the run with dead clients missed none of 119 silences.
A [backlog](k11-backlog-hides-silence.md) can explain some of them too, and remains open.
