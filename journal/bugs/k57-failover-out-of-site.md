# A move to a site failed if its destination failed over

| | |
|---|---|
| Found by | The manual listed it. |
| Symptom | The call threw `MOVE_ABORTED` with the outcome `unknown`, although the site's other machine was alive. |
| Cause | A site with two machines has its third voter elsewhere. If that won the election, it led until the preferred node returned. |
| Fix | Once the preferred node has been silent for 5 s, such a leader hands the shard to the voter at the preferred site. The call polls 12 times instead of 3. |
| Test | `MoveFailoverTest.callSucceedsIfAnotherMachineOfTheSiteIsAlive`. It also passed for 12 seeds each with and without 3,300 messages/s on the shard. |
| Cost | Such a failover causes a second change of leader, with another `onFailover`, and the repair may start some seconds later. A call that cannot succeed fails about 9 s later. |

A second move was rejected, because one call must cause at most one arrival. The call therefore still fails if the site has no other voter of that shard, as with
`--failure-domain site`. It also fails if the repair removes the preferred node first, or the same replica has made such a handover within 10 minutes. That interval bounds the pauses from a substitute that keeps resigning.

`callFailsInsteadOfMovingToAnotherMachineOfTheSite` had the same set-up and required the failure. It now also drops the offers of leadership.

A move effect to a full disk still becomes a dead letter. `MoveEffectTest.moveToAFullDiskWaitsForFreeSpace` requires it to wait, and is expected to fail.
It requires more than `docs/guarantees.md`, which documents that dead letter.
