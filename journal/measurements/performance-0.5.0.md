# Performance of releases 0.5.0 and 0.6.0

The manual's page before release 0.7.0. Pairs are p50 / p99 in milliseconds. Unless stated otherwise, three nodes and the devices shared a virtual machine with 32 AMD EPYC
cores and one disk, whose host had other tenants. Settings were the defaults, compared commits ran in turn, and all runs were exact.

| Target | Result |
|---|---|
| The campaign sustains 2,000,000 messages/s | Met |
| Its p99 is 20 ms, and 30 ms while moving | **Missed** |
| Set-up and the last verdict take 10 s each | Met: at most 4.2 and 2.1 s |
| `peer` is as fast as release 0.4.0 | **Missed**: 11% slower |
| `peer` has twice the rate of Kafka Streams | **Missed**: 1.2 to 1.9 times |
| The worst of 20 fresh shapes has a p99 of 150 ms | **Missed** by 17 |
| A hop between handlers takes 15 ms; a hopping hot mailbox stays within 100 ms | [Met on one host](workload-shapes.md#a-hop-and-a-hot-mailbox), and not measured between machines |
| Memory and disk are flat over an hour of churn | Met for disk, **missed** for memory |
| A cold one-core node delays new code by under 100 ms | Met |
| p99 stays under 250 ms beside a burst, and 500 ms beside a mass expiration | [Met and **missed**](../design/fair-queue.md#measurements) |
| Beside faulty handlers, p99 stays under 100 ms | **Missed** with 3,000 faulty mailboxes |
| Watchdogs add at most 5% of CPU time | **Missed**: [20%](../design/message-cost.md) |
| An idle node takes 2% of a core, and 2 KiB per mailbox replica | Met |

## Cost of the fixes in 0.6.0

All other figures on this page, and the results above except that of watchdogs, were measured on 0.5.0 or earlier. These are three alternating runs of the
[campaign](#campaign), all exact and sustained. The host delayed the first run of each, and the second of 0.5.0.

| Figure | 0.5.0 | `39a80b41` |
|---|---|---|
| Latency | 32 / 87, 16 / 43, 18 / 44 | 38 / 142, 25 / 64, 23 / 61 |
| While moving | 40 / 154, 20 / 65, 21 / 68 | 58 / 236, 29 / 83, 29 / 78 |
| Messages per CPU second | 161,000, 158,000, 164,000 | 135,000, 140,000, 140,000 |

A bulk delete of 30,000 mailboxes takes 2.8 to 3.7 s, against 1.5 to 2.2 s, in three runs on four shared cores. 300 single forced deletes took 8.6 s against 6.0 s, in one run.

## Campaign

200,000 mailboxes with timers, and 5,000 moves a minute.

```sh
bin/postrider bench campaign --warm-up-seconds 25 --duration-seconds 30 --json
```

| Figure | `837f5539` | Reference `6c70584` |
|---|---|---|
| Latency | 21 / 107, 23 / 61, 25 / 66 | 207 / 1,768, 197 / 571, 154 / 476 |
| While moving | 27 / 311, 27 / 72, 30 / 85 | 412 / 2,247, 264 / 635, 198 / 478 |
| p99 in the first 25 s | 111, 74, 85 | 4,411, 2,031, 2,359 |
| The same while moving | 140, 90, 106 | 5,362, 2,935, 2,765 |
| Messages per CPU second | 153,000 to 154,000 | 105,000 to 107,000 |
| Peak resident memory, GiB | 13 | 24 to 27 |

The same load without timers and with random moves:

```sh
bin/postrider bench campaign --baseline --warm-up-seconds 20 --duration-seconds 20 --json
```

| Figure | `837f5539` | Reference `c6cc75f` |
|---|---|---|
| Latency | 14 / 33, 17 / 39, 16 / 35 | 16 / 237, 33 / 153, 15 / 102 |
| While moving | 15 / 37, 19 / 42, 17 / 34 | 30 / 465, 47 / 218, 30 / 140 |
| Messages per CPU second | 186,000 to 193,000 | 147,000 to 168,000 |

The host was busy during the reference's second run. A busy mailbox's move call waits for a gap between batches, so "while moving" includes more
undisturbed messages than in the references.

## Peak throughput

The nodes have 12 cores and JavaScript handlers, and are offered more than they can handle.

```sh
bin/postrider bench peer --server-cpus 0-11 --generator-cpus 12-23 --rate 7000000 --duration-seconds 12 --json
```

| Figure | `28747ff5` | Release 0.4.0 |
|---|---|---|
| Million messages handled per second | 4.98, 4.84, 5.03, 4.51 | 5.03, 5.48, 6.06, 5.53 |

The worker process explains four points of the gap. Commit `1388aa2` sustained 4.09, 3.68 and 3.98 million messages/s. Kafka Streams, without fsync and with a commit
interval of 500 ms, sustained 2.14, 2.99 and 3.08 million. [The journal](peer-throughput.md) has the commands.

## Workload shapes

Commit `013bce0c` ran `bin/postrider bench shapes` on 20 fresh seeds, each once on an eight-core machine, which larger shapes had to share.

| p99, ms | Shapes |
|---|---|
| 60 to 150 | 3 |
| 168 to 452 | 15 |
| 1,853 | Seed 1098756846 |
| 32,014, not sustained | Seed 880680389: 15 nodes, and a timer and an effect for each message |

Ten shapes had a p99 above 2 s in their first minute.

## Handlers

Commit `3e93f424`, on six cores of a busy host. The scripts are in `benchmarks/`.

| Figure | Script | Three runs |
|---|---|---|
| Longest wait for the handler on a cold one-core node at 50,000 messages/s, ms | `handler-delay.js` | 8, 6, 7 |
| The same after new code | The same | 12, 12, 9 |
| Messages/s of one mailbox with 1% dead letters | `dead-letters.js` | 56,243, 56,306, 51,177 |
| Until 3,000 looping groups are reported, s | `faulty-groups.js same looping 3000` | 3.2, 3.2, 3.2 |

The p99 of healthy mailboxes in `bin/postrider bench isolation --rate 30000 --duration-seconds 10 --faulty-mailboxes 3000`:

| Faulty handler | Three runs, ms |
|---|---|
| Slow | 121, 104, 108 |
| Looping | 160, 90, 117 |
| Allocating | 63, 66, 111 |
| Decoding huge bodies | 85, 82, 127 |
| In an uninterruptible built-in | 658, 667, 1,137 |
| Aborting V8 | 1,644, 1,739, 1,516 |

At `2cb6d5c0`, the timers of `bench campaign --rate 40000 --mailboxes 500 --hot-mailboxes 0` added 2, 4 and 5% of CPU time, and -1, 8 and 16% to the p99.

## Memory

| Scenario | Result |
|---|---|
| `bench idle` with 200,000 mailboxes, three runs of `837f5539` | 1,433 to 1,435 bytes of heap per mailbox replica. The busiest node took 1.95, 1.65 and 1.8% of a core. |
| An hour of `bench campaign --churn --mailboxes 20000 --rate 40000 --moves-per-minute 1000` at `c12d8526` | From the second minute, resident memory grew from 3.2 to 4.5 GiB, and the disks held 0.6 to 1.1 GiB. Its six cores also ran builds, and it was not sustained. |

Bulk calls and size limits were last measured on [earlier releases](performance-0.4.0.md).
