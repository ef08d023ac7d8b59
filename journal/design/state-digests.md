# Comparing the replicas' states

## Problem

Log digests cannot show a replica that applied an entry differently, or whose memory changed. It would serve that state after a failover.

## Decision

The sweep already visits each mailbox once a minute on every replica, at the same log index. It hashes the mailbox's positions and sizes,
and the bucket's next sweep carries the leader's hash. A difference stops all replicas.

That first version missed message bodies, timers and most of a briefcase. Each sweep now also hashes a sample of the content, which the entry's
time selects. Nothing is added per message. A sample takes 0.24 ms with 2,000 mailboxes on the shard, and 0.5 to 0.6 ms with 20,000 and 200,000
(median CPU time of 400; p99 0.5 to 0.9 ms), once in 3.75 s. The directory and the catalog log one entry a minute for the same purpose.

| Not built | Reason |
|---|---|
| Comparing snapshots | Replicas take them at different indexes, and their bytes depend on the order of capture. |
| Hashing all content in a sweep | It would stall the event loop in proportion to the state. |
| Updating a hash with each change | It costs time per message and commit, and misses later changes of memory. |
| Hashing a mailbox's stored form | After an upgrade, a field that format 1 lacked can differ between a replica that replayed an entry and one that had it in a snapshot. |
| Discarding the follower that differs | The leader may be the wrong one. |

## Recovery

`recover --accept-data-loss` kept the longest log, which could be the wrong replica's. Each replica now saves its last 64 digests when it stops,
because a restart from a later snapshot could not compute them again. `recover` keeps the longest log among the replicas that a majority of the
reachable ones confirms, and leaves the shard stopped if there is none. Two of three voters hold every committed entry.

The history first kept every digest. After a step of the wall clock, an idle shard can sweep a bucket twice in one entry. If the second sweep
removed a channel, the two digests contradicted each other and all replicas stopped. The history now keeps one per entry and bucket.

## Limits

- A shard samples about 4 MiB a minute, and each item counts as at least 256 bytes. One changed byte in 1 GiB is found after four hours on average.
- What a wrong leader answered or committed before the stop remains.
- Request results, log lines, code, the copies of moving mailboxes and the control effects of an outbox are not hashed.
