# Bottlenecks of a mass start

`ScaleRun` starts all nodes at once in the simulator: two nodes per machine, five machines per site, three seeds, the
pipelined Raft core, one run per row. Times are simulated. Only the last section has real machines.

## Free processors

Measured before the pacing described below. The heap includes the simulated disk, and no node has a mailbox.

| Nodes | All serve | Peers while joining, mean | Idle peers | Idle frames/s, both directions | Heap per node | Frames at the busiest node |
|---|---|---|---|---|---|---|
| 100 | 1.0 s | 10.7 | 4 | 27 | 291 KiB | 10,822 |
| 400 | 1.7 s | 10.9 | 4 | 26 | 126 KiB | 13,913 |
| 1,000 | 2.6 s | 10.7 | 4 | 26 | 193 KiB | 24,848 |
| 4,000 | 2.8 s | 9.7 | 4 | 27 | 140 KiB | 55,607 |

An ordinary node's work does not grow. This table suggested that joining was solved, which was wrong.

## One-core machines

`-DslowMachines=true` charges both ends 0.6 ms per frame, 40 ns per byte and 10 ms per new connection, in one queue per node.
That is pessimistic: a real event loop serves connections in turn, so heartbeats do not wait behind all joins.

| Nodes | First version | With pacing |
|---|---|---|
| 100 | 5.8 s | 7.6 s |
| 400 | 26 s | 30 s |
| 2,000 | No cluster after 300 s | 151 s |

Every node asked three seeds every 0.7 s and retransmitted each second: about 6,000 frames/s to the three seeds, each of which can answer
830 requests/s. The Paxos messages timed out in the same queues. These changes were made together, so their separate gains are unknown:

- A node waits for its first seed before it asks the others.
- A seed tells each caller when to come back, at 25 callers a second.
- Timeouts toward seeds and the catalog double with the observed latency, up to 24 s, with one retransmission per call.
- Joins and address lookups back off further.

The next bottleneck is the busiest node, with 75 frames per joining node. The founders are usually the seeds, so they
carry discovery, the catalog and the first directory replicas at once. Founding on other machines has not been tried.

## The founding timeout

On real machines, 2,100 nodes took 217 s to become healthy, and over 140 s of that passed before the founding. We blamed the fixed 2 s
timeout of the Paxos calls, which now doubles up to 16 s after a ballot that timed out. One run each:

| | Before | After |
|---|---|---|
| 600 simulated nodes | 46 s | 44 s |
| 2,000 simulated nodes | Not finished within our limit on real time | 85 s |
| 600 real nodes | 90-100 s | 80-85 s |
| 2,100 real nodes, seven per core | 217 s | 200 s, with the founding after 130 s |

The guess was mostly wrong, and the real runs also include other changes to start-up. Seven JVMs need over a minute of their core to
start, and the seed among them also makes up to 2,100 TLS handshakes. The change stays, because seeds with a round trip
above 2 s could not found a cluster at all.
