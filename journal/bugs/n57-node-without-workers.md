# A node that could not start workers kept its shards

| | |
|---|---|
| Found by | A tester (a model) |
| Symptom | After a JDK update or with a full `/tmp`, the node was healthy, acknowledged messages and handled none. |
| Cause | Failed starts were only logged and repeated. |
| Fix | After three consecutive failures the node is ineligible: `status` names it, it resigns in favor of an eligible voter, and it declines offers. `ProcessPool` probes every 2 s until a start succeeds. |
| Test | `IneligibleNodeTest.leaderWithoutWorkersResignsUntilTheyStart`, `ProcessPoolTest` |
| Cost | Handlers wait over 10 s for the handover. |

Exiting would have been simpler, but the node is still a good replica, and an update on all machines would stop them all. An idle node starts no worker, so it notices nothing until it needs one.
