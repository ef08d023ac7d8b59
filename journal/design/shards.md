# Shards, the catalog and the directory

## Why shards

The average mailbox gets 10 messages/s, and a log entry costs about 0.7 ms of CPU over three replicas however small it is
(0.70 ms with MicroRaft at 500 entries/s). A Raft group per mailbox would need 1,400 cores for 2,000,000 messages/s.
Batches form only across mailboxes, so a node leads one shard per event loop.

## How nodes learn what to do

These options were compared by estimate; only the last was built.

| Option | At 2,000 nodes |
|---|---|
| Every node caches the topology and computes placement itself | Least code, but about 600 KB to each node, 1.2 GB from the catalog, at each mass start |
| Nodes poll for their part | Either constant load on the catalog or slow drains |
| The catalog pushes each node its `Assignment` when that changes | No idle traffic, and a size that is independent of the cluster |

Moves must continue without the catalog, so the whole topology is still cached by mirrors (all nodes up to 64, then the replicas
of the catalog and the directory) and by any node from its first data request on. Those nodes fetch from a mirror first.

## Shards are never deleted

Deleting the shards of a drained node would require proof that no stale route, reservation or unconfirmed creation names
them. Instead the shard moves whole to the neighbours, and the next node that joins the site adopts it. Drain needs no mailbox
listing, works on a dead machine, and a replaced disk gets its mailboxes back. The price is that a site that shrinks for
good keeps its shards.

The exception is a shard that never had a leader. The catalog knows nothing about liveness and may give a new shard a dead
follower, and a new shard needs all three members once. After 5 s the owner pings candidates and asks for a new shard id.
Starting with one voter was rejected: a disk rolled back to that moment has nobody to ask, and would fork the shard.

## Late duplicates

| Request | Guard |
|---|---|
| `Join` with an old address | Compare-and-set on the entry's version |
| `PutController` | Ignored if the scope changed after the version that the caller read |
| `Create` after a delete | The last 16,384 tokens. A random token per request missed an outbox that repeats the effect after a failover, so its request id counts too. |

## Directory

Names are in a `TreeMap`, for glob listing by prefix range. A snapshot walks the map and keeps the old values of the
entries that change ahead of it, so it copies nothing up front.

A lookup returns a reserved name before its data shard has confirmed it. Hiding it would turn a send from a sibling's
`onAttach` into a dead letter, and waiting would hold the other names of the batch behind one unavailable shard.

## Controllers

A lease of 1 s renewed on use would be at least 2,000 requests/s at 2,000 busy nodes, more than a one-core catalog can
answer. The lease is therefore 5 ms per node and at least 1 s, and `setController` waits that long. Assignments also carry the
controller version, so that an idle node has the controllers on disk before the catalog fails. [controllers.md](controllers.md) covers
the time without a lease.
