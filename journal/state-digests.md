# Comparing the replicas' states

## Problem

Log digests cannot show a replica that applied an entry differently, or whose memory changed. It would serve that state after a failover.

## Decision

The sweep already visits each mailbox once a minute on every replica, at the same log index. It now hashes the mailbox, and the
bucket's next sweep carries the leader's hash. A difference stops all replicas. The cost of the hash was not measured.

| Not built | Reason |
|---|---|
| Comparing snapshots | Replicas take them at different indexes, and their bytes depend on the order of capture. |
| Hashing whole briefcases | A sweep would stall its event loop in proportion to the state. |
| Discarding the follower that differs | The leader may be the wrong one. |

## Open

`recover --accept-data-loss` keeps the longest log, and not the state on which two replicas agree.
