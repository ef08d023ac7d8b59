# Abandoning a site

Problem: a shard with all replicas at a lost site kept its mailboxes' names and the cluster's status unhealthy, and no command ended that. Model testers found this on 0.6.0.

| Option | Verdict |
|---|---|
| Remove the shard | Cached routes, reservations, departures, installations and history spans name it. Each would need a new failure path. |
| **Continue it from an empty replica, in a new epoch** | That is a forced recovery which has lost everything. Its reconciliation already restores departed mailboxes, cancels reservations, finds lost names and marks sends as in doubt. |

The catalog chooses the epoch and records the replica's node, so a repeated command cannot start a second history. The shard remains as an orphan until a new node of that site adopts it.

Epochs alone do not fence the site: its three replicas would elect a leader among themselves, and one that met the new epoch would delete its data. Every assignment therefore lists the abandoned nodes.
The others discard their frames and answer with `FenceNode`, on which the process exits. Clients are not fenced, so the operator must still know that the site is off.

Only shards with half of their voters at the site are forced. With hundreds of sites some other one is usually down, and `--accept-data-loss` alone would roll its shards back.

Limits: a mailbox whose move from the site to a shard that is down during the command had not reached the directory loses its name, but not its data. A directory shard with no replica elsewhere, which only a
cluster of format 3 can have, is not replaced. N152 remains, because this command needs a catalog and plain recovery does not.

The random test of node requests found that an abandoned node with the id 0 would have fenced all clients.
