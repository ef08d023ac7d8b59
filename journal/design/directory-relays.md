# Fan-in at the directory and the seeds

## Problem

On a one-core machine a new TLS connection costs several milliseconds, so a node that all others contact at once is busy
for longer than every timeout in the system. Three such bursts were seen:

| Burst | Effect |
|---|---|
| 2,000 leaders report the deletion of 200,000 mailboxes to eight directory shards. | After 0.5 s of silence each caller also dialled the followers. One machine had 5,141 TCP connections and 11% of its core left for the node. Most shards had no leader when we stopped after three minutes. |
| 400 clients fetch the topology from three seeds. | Each client asked all three, and discarded answers after 5 s. One of two set-ups failed. |
| 2,100 nodes start before their seeds. | Each called all three every 0.7 s. The cluster formed after three minutes. |

The directory caused the reverse burst itself. To install new mailboxes, each leader dialled all 2,100 nodes at once, and
lost its leadership several times.

## Options for the directory

Only the last was built.

| Option | Objection |
|---|---|
| More backoff | The first attempts alone are 16,000 connections. |
| The client deletes a few shards' mailboxes at a time | Handlers, many clients, moves and lookups cause the same burst. |
| Nodes delay updates in proportion to the cluster's size | One deletion would take up to 20 s at 2,000 nodes. |
| Relays | One more hop, and one more node that can fail. |

Above 64 nodes, the leader of every 32nd data shard is a relay. A node sends its lookups and updates to one relay, in its
own region if there is one. The relay merges them, keeps two requests per kind and directory shard in flight, and caches
nothing, so lookups stay linearizable. A node calls the directory itself for a minute once its relay has had no leader for
3 s, or has not answered for 10 to 30 s.

The requests are the existing ones, addressed to a data shard, so the wire format is unchanged. A node of release 0.1.0
refuses them, and the caller then goes to the directory.

## Other bounds

- A node sends whole topologies for at most 20,000 node entries a second. It redirects further clients to the directory's
  replicas, which keep current copies. A node's first copy comes from one of those alone, without a call to the catalog.
- After a burst of 32, a node starts 125 TLS handshakes a second and loop. The first version closed connections that would
  wait more than 10 s, which let their peers dial again within 0.1 s. They are now left to the handshake timeout.
- A node whose seeds have all been silent for 2 s calls one at a time, at intervals of half the silence, up to 10 s.
- A directory leader has 32 installs in flight; one that takes over 300 ms stops counting. With more than 16 targets the client
  orders creations by target, so that each shard is called about once instead of once per 4,000 names.
- A dialling node uses TCP keepalive until the handshake ends. Otherwise it would wait 20 s on a half-open connection.

## Results

2,100 nodes on 300 one-core machines, one run per column. Release 0.1.0 had 2,000 nodes on 1,000 machines.

| | Release 0.1.0 | Relays, topology limit, handshake pacing | Also bounded installs and seed calls |
|---|---|---|---|
| Deleting 200,000 mailboxes | collapse | 8.6 s | 7.2 s |
| Creating them | 22-34 s | 38 s, with dozens of directory elections | 22 s, with none |
| 400 clients connect | one of two set-ups failed | 12 s, with the start of their JVMs | not run |
| Until the cluster forms | | 196 s | 155 s |
| Until it is healthy | 131 s | 259 s | 217 s |

Formation is not solved. A seed's own calls, Paxos included, wait in the same handshake queue as all other nodes, and a seed
loads its TLS library only for its first connection. We did not measure seven nodes per core without the pacing, so it may
contribute.

## Remaining fan-in

Clients send other requests than [lookups](set-up-time.md) to the directory directly. Each destination of a move renews its controller lease at the catalog's leader, which
therefore has a connection to most nodes. The move waits at most 250 ms for that.
