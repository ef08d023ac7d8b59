# Move protocol

## Problem

A mailbox must change shards while senders continue, with one owner at all times and a pause that does not grow with its
backlog, briefcases or channel count. Kafka Streams stalls a partition for 3.6-4.4 s to move it.

## Rules that a model check requires

An exhaustive check of a two-shard model, with every packet lost, repeated or reordered, passes with reserve, depart,
arrive and release. Each of these variants breaks it: aborting after departure, expiring a reservation by timeout,
matching an arrival by move id instead of reservation id, accepting after departure, and sending an image taken before
departure.

## Choices

| Question | Options | Choice and reason |
|---|---|---|
| Messages in flight at departure | Forward them; let senders send again | Send again. Forwarding creates a second path that can overtake the first. |
| Copy progress | Replicate it on the source; keep it on the leader | On the leader. A new leader starts a stream with its term as the id, and the destination drops the partial copy. Replicating it would add a source log entry per chunk to speed up a rare case. |
| Waiting for handlers | Stop new runs and drain; discard whatever is uncommitted | Wait, while still acknowledging, for the run that was in progress at the request, then discard later ones. Discarding alone would starve a slow handler under frequent moves, and draining would put handler time into the pause. |
| Concurrent moves | Refuse; queue at the source | Queue inside the mailbox, so that the queue travels and survives the requester. |
| Creation | A move from the directory shard; an install with a watermark | Install. Ids from one directory shard increase, so a data shard ignores any at or below the highest it has installed. This takes one round trip instead of three, and a late duplicate cannot revive a mailbox. |
