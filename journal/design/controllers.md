# Current controllers without the catalog

## Problem

The black-box check found requests that a replaced cluster or site controller decided after `setController` had returned:
4 in one run with 16 faults. A node whose lease renewal got no answer used its old copy, because opening a channel and
moving must continue without the catalog.

A shard that is cut off cannot tell a dead catalog from a catalog that has just accepted a change. So either the shard
stops deciding, or `setController` does not return, or a stale controller decides. The shard must serve, so the call waits.
The remaining choice is how rarely it must wait.

## Options

| Option | Result |
|---|---|
| Wait 5 s for the catalog after it has announced a change | The earlier fix. It does nothing for a node that also missed the announcement. Removed. |
| Refuse requests without a lease | Stops new channels and moves during a catalog outage. Not built. |
| Wait for every node | One dead machine blocks `setController` until it is drained. Not built. |
| Write the version to every shard's log | Raft would cover membership changes and old disks. Nodes of release 0.2.0 cannot decode a new command, which ends rolling upgrades, and each veto would need a read barrier. Not built. |
| Write to at least half of each shard's voters, and read from a majority without a lease | Chosen. It needs no new record: a node confirms `Assign` only after it has saved the controllers, and `GetControllers` addressed to another shard returns the node's copy. |

An idle cluster sends nothing more. Without the catalog, each batch of checks costs one round trip to the followers.

That read first waited 250 ms for the catalog. Across regions a renewal takes up to two long round trips, so a move to an idle node often paid all of it, also within one region.
The read now starts after 20 ms, and the earlier answer decides. In `WanMoveTest`, such a move took 257 ms before, and takes under 60.

## What the quorums do not cover

They intersect for one membership. A node that missed a change can later replace a voter that had it, so a replica that is
added without the catalog reads from a majority at once. Promotion does not wait for that read: repair protects messages, and
must not depend on a cache. docs/guarantees.md states the remaining case, which needs two stale machines and no catalog.

## Tests

`ControllerChangeTest` covers a leader without the catalog, a leader that was down, a waiting call and a new replica.
`AdmissionTest.controllerAppliesOnEveryNodeOnceItIsSet` dropped every `Assign` to test the lease alone. The call must now wait
in that case, so the test drops them for each machine in turn.
