# The agent misses its latency target, and has no reserve at 50,000 messages/s

Targets, on one core with 500 connections and a spool: 50,000 messages/s at QoS 1, and at most 10 ms more than the Java client's p99 at 5,000/s.
All runs are `postrider bench mqtt` with a window of 10 s, and all were exact.

## On a quiet 32-core machine

| Run | p50 in ms | p99 in ms | Cores |
|---|---|---|---|
| 5,000/s, Java client | 6.9, 5.8, 5.8 | 20, 19, 21 | |
| 5,000/s, spool, a sync whenever the last has ended (`28259162`) | 24, 19, 19 | 77, 71, 48 | 0.72 to 0.76 |
| 5,000/s, spool, 2 ms between syncs (`8bc351c7`) | 16, 11, 14 | 50, 29, 43 | 0.63 to 0.69 |
| 5,000/s, no spool | 13, 9, 9 | 60, 48, 33 | 0.60 to 0.66 |
| 5,000/s, Mosquitto 2.0.11 | 0.2 | 1.4, 1.7, 1.9 | 0.37 to 0.40 |
| 50,000/s, spool | 4,309, 56, 2,671 | 8,921, 117, 6,259 | 1 |
| 50,000/s, Mosquitto | 6,898, 6,722, 6,480 | About 11,000 | 1 |

So the agent added 10 to 30 ms. At 50,000/s its receipts kept up (p99 55 to 140 ms), but forwarding got only 3 ms after each round of packets and fell behind.
Mosquitto also writes each message to its subscriber, where the agent sends batches.

## Later changes

These were measured only on three cores of a machine with a load of 30 to 60, one run each. The Java client's p99 varied from 20 to 186 ms there, so they prove no gain in latency.

| Change, cumulative | 5,000/s: p99, cores | 50,000/s: p50, p99 |
|---|---|---|
| Before | 30 ms, 0.52 | 52, 144 ms |
| Forwarding gets as much time as the other work; 1 ms between polls | 33 and 38 ms, 0.60 and 0.55 | 77, 254 ms |
| C1 only on one core, since C2 took 36% of the time after 20 s; a larger young generation; six frames cached | 42 ms, 0.60 | 79, 220 ms |
| The client ignores CPU pressure, which lengthens its batches up to 67 ms below 0.35 idle cores | 29 ms, 0.49 | 63, 207 ms |

The next step is to repeat the first table. What remains at 5,000/s: up to 2 ms until a sync, the sync, and one more commit because runs with supplied times are never predicted.

## Outage

50 devices at QoS 2 with watchdogs of 5 s, all nodes frozen for ten minutes, and the agent killed for 30 s in the middle: 102,935 messages arrived once and in order, with exactly the 1,014 expected alarms and no mark.
