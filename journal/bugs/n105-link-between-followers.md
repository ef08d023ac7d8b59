# `status` was healthy although two followers could not reach each other

| | |
|---|---|
| Found by | A tester (a model) |
| Symptom | After the loss of their leader, the shard had none until the link returned. |
| Cause | Health used only the leader's links. |
| Fix | `FollowerLinkCheck` probes the link, and `status` reports the shard as degraded. |
| Test | `HiddenProblemTest.lostLinkBetweenFollowersIsReported` |
| Cost | One request per shard every 9 s, and an open connection between followers |

The report takes up to 13 s. Repair does not replace either follower. A probe within `status` was rejected: its timeout would have to be shorter than a handshake on a slow link.
