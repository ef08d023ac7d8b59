# The agent adds under 5 ms at 5,000 messages/s, and saturates its core at 50,000

Targets, on one core with 500 connections and a spool: 50,000 messages/s at QoS 1, and at most 10 ms more than the Java client's p99 at 5,000/s.
All runs are `postrider bench mqtt` with a window of 10 s, and all were exact.

## At first, on a quiet 32-core machine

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

## With those changes

At `4d2ce2bb`, on a quiet 32-core machine, alternately, after a warm-up of 15 s:

| Run | p50 in ms | p99 in ms | Cores |
|---|---|---|---|
| 5,000/s, Java client | 5.7, 5.3, 4.8 | 18.2, 20.3, 22.1 | |
| 5,000/s, spool | 9.3, 7.8, 9.1 | 22.8, 23.2, 23.6 | 0.60 to 0.65 |
| 50,000/s, spool | 60, 52, 45 | 249, 184, 110 | 1 |
| 5,000/s, promises after 500 ms of silence instead of 200 | 8.0, 8.7, 7.7 | 25.2, 23.6, 24.7 | 0.60 to 0.62 |
| 50,000/s, the same | 80, 65, 56 | 356, 305, 179 | 1 |

Both targets hold. The guess that about 500 promises a second lengthen the tail was wrong, so that change was dropped. The receipts alone take 2.5 to 2.8 ms at the median and 5.6 to 7 at the p99.
At 50,000/s on a busy machine, the agent's loop had 67% of the core in user code and 21% in the kernel, and the client 8%. No method had over 4% of the samples.

That machine lacked Mosquitto, so the comparison ran on three cores of one with a load of about 20, after a warm-up of 8 s. Builds shared those cores during the later runs.
Unlike in the first table, Mosquitto sustained 50,000/s.

| Run | p50 in ms | p99 in ms | Cores |
|---|---|---|---|
| 50,000/s, spool | 66, 35, 88 | 189, 82, 294 | 0.93 to 1 |
| 50,000/s, Mosquitto | 0.2, 63, 1.2 | 40, 798, 203 | 0.73 to 0.93 |
| 5,000/s, Mosquitto | 0.2, 0.2, 0.6 | 5.6, 6.7, 6.6 | 0.22 to 0.25 |

## Outage

50 devices at QoS 2 with watchdogs of 5 s, all nodes frozen for ten minutes, and the agent killed for 30 s in the middle: 102,935 messages arrived once and in order, with exactly the 1,014 expected alarms and no mark.
A repeat at `6767f4f6` was exact too, with 102,558 messages and 1,009 alarms.
