# Performance up to release 0.4.0

[benchmarks.md](../../docs/benchmarks.md) defines the scenarios and their figures. [scaling.md](../../docs/scaling.md) has the runs on many machines.

## Campaign

Three nodes and the generator share a virtual machine with 32 AMD EPYC cores, 125 GiB and one disk.
Nothing else ran on it, but its host has other tenants. Settings are the defaults, on JDK 25. Commit `b5791cd` and
tag `baseline` ran in turn for 60 s each, and all runs were exact.

```sh
bin/postrider bench campaign --baseline --json
```

| Figure | Target | Three runs | Result | Tag `baseline` |
|---|---|---|---|---|
| 2,000,000 messages/s | Sustained | Sustained | Met | Sustained |
| Latency p99 while moving, ms | 100 | 348, 60, 128 | **Missed** in runs 1 and 3 | 1,680, 300, 229 |
| Latency p99, ms | 50 | 52, 37, 56 | **Missed** in runs 1 and 3 | 903, 135, 169 |
| Set-up, s | 10 | 4.6, 4.5, 4.9 | Met | 6.4, 4.6, 4.7 |
| Last verdict, s | 10 | 1.2, 1.1, 1.0 | Met | 1.0, 0.9, 1.0 |
| Latency p50, ms | | 12, 12, 12 | | 17, 13, 15 |
| Acknowledgement p99, ms | | 16, 15, 22 | | 448, 43, 53 |
| Messages per CPU second | | 191,000, 188,000, 193,000 | | 150,000, 149,000, 147,000 |
| Peak resident memory, GiB | | 12.1, 12.0, 12.2 | | 20.8, 11.9, 13.5 |

- Runs 1 and 3 had no steal time. Each had one second with a p99 of 250 to 390 ms, whose cause is not established.
- On another machine, three runs at `dc9556b` also met both targets only once: p99 was 55, 64 and 48 ms, and 78, 134 and 78 ms while moving.
- The latency targets need a quiet host. With 90 to 160 s of steal time per run, p99 was 316, 40 and 83 ms. With 640 to 780 s, commit
  `f5bc72c` still sustained the rate, at a p99 of 504 to 975 ms; the baseline did not.
- Release 0.2.0 ran for 600 s with a p99 of 48 ms, and 78 ms while moving. Each node's heap grew from 3.0 to at most 3.7 GiB.

## Comparison with Kafka Streams

The same kind of machine, with 12 cores for the servers and 8 for the generator. Postrider syncs every write of its three
replicas to the one disk; Kafka does not.

With a commit interval of 500 ms, Kafka Streams sustained 2.56, 2.27 and 3.00 million messages/s, and release 0.4.0 in alternate
searches 4.58, 4.54 and 4.55. That is **1.5 to 2.0 times**, so the target of twice in every round is **missed**.

The rest of this section has Kafka at 100 ms, where it has a lower rate.
The systems ran in turn for three rounds at commit `dc9556b`, and all runs were exact.
The host was busy in round 1, most of all during Kafka's search, so that round favours Postrider.

```sh
benchmarks/kafka-streams/run --initial-rate 1700000 --json
bin/postrider bench peer --initial-rate 4000000 --overload --json
bin/postrider bench peer --handlers java --initial-rate 4000000 --json
```

| System | Result of each search, million messages/s | Per CPU second, median of each search's final windows | p99, ms, the same |
|---|---|---|---|
| Kafka Streams | 0.91, 2.65, 2.15 | 124,000, 256,000, 196,000 | 761, 777, 370 |
| JavaScript handlers | 3.60, 5.60, 5.04 | 386,000, 511,000, 471,000 | 449, 321, 409 |
| Java handlers | 5.60, 5.04, 5.04 | 524,000, 489,000, 458,000 | 569, 321, 390 |

| Against Kafka at 100 ms, by round | Rate | Per CPU second | p99 at each system's peak | Target |
|---|---|---|---|---|
| JavaScript handlers | 4.0x, 2.1x, 2.3x | 3.1x, 2.0x, 2.4x: no margin in round 2 | Lower, except in round 3 | 2x, at a lower p99 |
| Java handlers | 6.2x, 1.9x, 2.3x: **missed** | 4.2x, 1.9x, 2.3x: **missed** | The same | 4x |

![Output p99 against offered load](latency-by-load.svg)

Each dot is a sustained 5 s probe or 12 s window of those searches. The lines join the medians of steps of 500,000 messages/s.

- The servers' cores set the rate. The handler takes an eighth of their time, so Java is no faster than JavaScript.
- These messages hardly compress, so three replicas write about 390 bytes for each. A disk below 2 GB/s sets the rate instead.
- Machines differ. On another, three searches at `b5791cd` ended at 5.60 to 6.22 million with JavaScript, and 5.60 to 6.04 with Java.

[The journal](../design/checkpoints.md) has the other designs that were measured.

### Overload

Offered twice the result of each JavaScript search, the cluster handled 4,750,000 to 5,950,000 messages/s. That is 105 to 132% of
that result, so the target of 90% is met. Senders were slowed, and no node exited.

### Roofline

CPU time per message over all three replicas, from one profile of `peer` with JavaScript at commit `e41d2f6`. The cluster
sustained 7,000,000 messages/s, on a faster machine than that of the comparison.

| Stage | Measured, us | Estimate from microbenchmarks, us |
|---|---|---|
| Applying the log | 0.47 | 0.3 |
| Scheduling handlers and collecting their commits | 0.19 | 0.2 |
| Sockets | 0.19 | 0.2 |
| Decoding and running the handler | 0.17 | 1.4 |
| Snapshots | 0.19 | |
| Collector, compiler and other threads | 0.06 | |
| Writing the log | 0.09 | 0.3 |
| Raft, outboxes and the rest | 0.09 | |
| Total | 1.46 | 2.4 |

Applying and scheduling are bound by cache misses, because a batch has messages for many mailboxes.

## Side cases

Each row is one run of `bin/postrider bench campaign --baseline --duration-seconds 12` with the given flags, at commit `e149ac4` on an otherwise idle
32-core machine. All were exact and sustained. The rows with chains, 5,000 senders and ten groups had steal time.

| Case | Flags | p50, ms | p99, ms | Server cores |
|---|---|---|---|---|
| Every message causes three sends | `--mailboxes 20000 --chain-length 3 --rate 150000` | 34 | 54 | 9.3 |
| 1 MiB messages | `--mailboxes 2000 --message-bytes 1048576 --rate 100 --output-interval 1 --moves-per-minute 5000` | 6.4 | 15 | 2.1 |
| 5,000 senders into one mailbox | `--mailboxes 1 --senders-per-mailbox 5000 --rate 200000 --moves-per-minute 30` | 12 | 32 | 2.3 |
| Ten groups per mailbox | `--mailboxes 50000 --groups 10 --rate 500000 --moves-per-minute 5000` | 16 | 39 | 8.4 |
| One core per node | `--server-cpus 0-2 --generator-cpus 12-19 --mailboxes 10000 --rate 50000 --moves-per-minute 250` | 33 | 61 | 1.3 |

At 1,000 messages/s (`--rate 1000 --output-interval 1`, 60 s, commit `f5bc72c`), p99 was 9.7, 79 and 9.2 ms. The target of 10 ms is
met narrowly, and **missed** in the run with heavy steal time. Windows of 24 s have 11 to 13 ms, because the compilers are still
busy and each node has a young collection of about 26 ms. An output waits for three log entries in series.

## Moves

Three nodes and the generator share one virtual machine with 32 AMD EPYC cores. Settings are the defaults, at commit
`f5bc72c`. Each figure is
the worst of three exact runs with fresh seeds, and each run has 30 moves per variant at 50,000 messages/s.

```sh
bin/postrider bench hot-move --warm-up-seconds 10 --json
```

| Variant | Median pause | Longest pause | Median duration | Target | Result |
|---|---|---|---|---|---|
| Plain | 15 ms | 34 ms | 27 ms | Median 20 ms, longest 50 ms | Met |
| Backlog of 500,000 messages | 22 ms | 48 ms | 368 ms | 250 ms | Met |
| 64 MiB briefcase | 17 ms | 45 ms | 227 ms | 250 ms | Met |
| 5,000 moves at once, under 200,000 messages/s | | | 304 ms for all | 5 s | Met |

- The first move of a handler to a node takes about 260 ms, because the destination warms the code while the source serves.
- The burst delays other traffic: p99 over the window that contains it was 120 to 135 ms.

## Failover

The same machine and method, with 200,000 mailboxes at 1,000,000 messages/s and 5,000 moves a minute. These figures are of
release 0.4.0, whose followers did not [probe a silent leader](../design/failover-time.md).

```sh
bin/postrider bench failover --json
```

| Fault | Acknowledgements resume | Target | Latency is normal | Target | Result |
|---|---|---|---|---|---|
| Machine killed | 269 ms | 1 s | 0.3 s | 5 s | Met |
| Machine frozen | 1,573 ms | 2 s | 2.0 s | 5 s | Met |
| Killed, with `--rate 2000000`, one run of release 0.2.0 | 427 ms | | 0.6 s | | |
| Frozen, with `--rate 2000000`, one run of release 0.2.0 | 1,622 ms | | 1.8 s | | |

Normal is 50 ms or twice the p99 before the fault. A frozen machine closes no connection, so its
followers first waited for 1.2 to 1.5 s of silence. Ten minutes of `campaign` at 2,000,000 messages/s had no election and no
suspicion of a leader.

A quorum that needs a node which is still starting misses these targets. That node must first read its log and receive the
entries that it lacks. These ranges are from three runs of commit `32b6c1f`, with each restarted node on one shared core and
0.5 to 1 GB of data; [the journal](../design/restart-time.md) has the load.

| Case | Wait |
|---|---|
| Acknowledgements, when a node freezes 5 s after another was started | 3.7-4.8 s |
| Acknowledgements after all nodes were killed, from their start | 5.0-7.9 s |
| A move to a restarted node, from its start | 15.0-16.7 s |

A restarted node also interprets its handlers at first. If other programs take most of its cores, output can lag by over 10 s
until they are compiled.

## Many machines

On 999 one-core machines with two nodes each, the main job with a crash is exact and sustained. Its latency has a p50 of 23 ms and a p99 of 91 ms, and
a p99 of 403 ms while moving, in one run. [scaling.md](../../docs/scaling.md) has the method, smaller clusters and faults.

## Bulk calls

`postrider run benchmarks/control-script.js 200000 20000`, three times, each on a new three-node cluster on an otherwise idle
32-core machine. The target of 5 s for each call on 200,000 mailboxes is met.

| Create | Attach | Replace | Read | Detach |
|---|---|---|---|---|
| 2.2-2.3 s | 1.0-1.1 s | 0.6-0.7 s | 1.1-1.3 s | 1.2-1.3 s |

## Faulty handlers

The latency of 20,000 healthy mailboxes at 200,000 messages/s while other mailboxes run a faulty handler. These figures
are from one exact run on the same machine. Without a faulty handler, p50 was 6.3 ms and p99 was 95 ms in the run's first
window; another run had a p99 of 19 ms there.

```sh
bin/postrider bench isolation --duration-seconds 4 --warm-up-seconds 12 --json
```

| Handler | On 1 mailbox: p50, p99 | On 3,000 mailboxes: p50, p99 |
|---|---|---|
| Takes 1 ms per run | 6.0 ms, 16 ms | 6.5 ms, 29 ms |
| Loops for ever | 5.7 ms, 12 ms | 13 ms, 76 ms |
| Allocates without bound | 6.2 ms, 29 ms | 45 ms, 779 ms |

Other mailboxes keep their latency in four of the six cases. Loops on thousands of mailboxes occupy one core per shard
until every group is suspended. Allocation on thousands causes long collections, because handlers share the node's heap.
Detach such a group with `force`.

## Unattended operation

The runs in this section used three nodes and their client on four to twelve cores of the same virtual machine, unless they say
otherwise. Other jobs kept its load average between 10 and 125, so times are upper bounds. Each figure is from one run unless it is a range, and all runs were exact.

### An hour with churn and crashes

```sh
bin/postrider bench campaign --baseline --churn --crashes 4 --mailboxes 50000 --rate 200000 \
    --moves-per-minute 2000 --duration-seconds 3600 --seed 3 --json
```

The run, on commit `86da6c4` and 12 cores, handled 722 million messages with a p99 of 14 ms and a maximum of 657 ms. It created
and deleted 343,200 mailboxes, 34,320 senders and 3,432 versions of handler code. With this seed one node is never killed, and
the table follows that node.

| Minute | Resident memory | Threads | Open files | Disk, all nodes |
|---|---|---|---|---|
| 6 | 3,562 MiB | 43 | 208 | 2,832 MiB |
| 15 | 3,574 MiB | 43 | 196 | 2,873 MiB |
| 30 | 3,564 MiB | 43 | 197 | 3,023 MiB |
| 45 | 3,587 MiB | 43 | 197 | 3,024 MiB |
| 60 | 3,585 MiB | 43 | 197 | 3,061 MiB |

The target of flat memory and disk is met. Memory rose by 0.6% from minute 6. Disk usage rose by about 6% until minute 30, and then
varied between 2,885 and 3,100 MiB. No run has lasted twelve hours.

### Idle mailboxes

`bin/postrider bench idle --json` creates 200,000 mailboxes. The figures are from three runs of commit `f5bc72c` on an otherwise idle
32-core machine, in turn with release 0.2.0, which used 2.2, 1.65 and 1.75%.

| Figure | Measured | Target | Result |
|---|---|---|---|
| Heap per mailbox replica | 1,141-1,162 bytes | 2 KiB | Met |
| CPU of the busiest node, 10 to 30 s after the set-up | 1.7, 1.7 and 1.4% | 2% | Met |

### Growth with the number of mailboxes

`postrider run benchmarks/control-script.js COUNT 20000` ran in turn on one warm cluster. Ten times the mailboxes cost at most ten times
the CPU.

| Mailboxes | Create | Attach | Replace | Read | List | Detach | Delete | Server CPU | Console CPU |
|---|---|---|---|---|---|---|---|---|---|
| 20,000 | 2.3 s | 0.9 s | 0.5 s | 0.9 s | 1.7 s | 1.1 s | 0.7 s | 11 s | 13 s |
| 200,000 | 7.0 s | 3.6 s | 1.8 s | 5.4 s | 9.0 s | 3.8 s | 3.4 s | 29 s | 33 s |
| 2,000,000 | 44 s | 29 s | 27 s | 18 s | 34 s | 34 s | 16 s | 280 s | 240 s |

At these three sizes, `bench idle --mailboxes COUNT` measured 1,141, 1,149 and 1,122 bytes of heap per mailbox replica.

### Limits, backlog and overload

| Run | Result |
|---|---|
| `postrider run benchmarks/limits.js fill`, a restart of the cluster, and then `check`; release 0.3.0 on tmpfs with a 2 GiB heap | A 4 MiB message, a 256 MiB briefcase and a 1 GiB backlog are accepted, moved and restored. One more byte, entry or message is refused. The briefcase moved in 1.2 s and the backlog in 6.1 s. |
| `postrider bench backlog` | Met: 2,084 MiB behind a suspended group, with a 512 MiB heap, moved in 35 s, failed over in 2.2 s and was handled in order in 5.3 s. The other groups kept up, with a p50 of 22 ms. The three nodes used 5.6 GiB of named files. |
| `postrider run benchmarks/heap-growth.js CASE`, for each of its 12 cases; heap 256 MiB | No node exited, and an unrelated mailbox kept working. Refusals came after 1,140,000 channels, 10,000 subscriptions, 214,800 timers and 2,600,000 retained messages. One sender and one outbox visited 2,805,000 short-lived mailboxes without a refusal. |
| Release 0.1.0: each node on a 900 MiB tmpfs with a 256 MiB heap. A backlog fills it, then another program takes every byte, then the cluster restarts with 20 MB free. | Met: sends got `DISK_FULL`, no node exited, and the backlog was handled in order once space returned. |
