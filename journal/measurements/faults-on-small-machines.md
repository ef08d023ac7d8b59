# Faults on one-core machines

Three groups of 30 machines ran the load of [batch-once.md](../design/batch-once.md) for 180 s, on a build shortly before e29bc23 that logged slow responses. Six faults hit
machines without devices, 15 to 30 s apart. All runs were exact and sustained, with no refused move and no false alarm. Without a fault, a second's
highest latency was mostly under 250 ms, but reached 800 ms.

Times are milliseconds, with one value per group.

| Fault | Longest wait for an acknowledgement | Highest latency |
|---|---|---|
| Kill | 968, 795, 566 | 1,239, 1,191, 1,149 |
| Freeze for 4 s | 447, not separable, 571 | 598, 651, 1,259 |
| Isolation for 6 s | 440, 498, 470 | 622, 1,021, 484 |
| Power loss | 720, 794, 1,217 | 1,437, 1,057, 1,243 |
| 20 disk operations/s: the leader resigns after 3 to 4 s | 430, 512, 339 | 525, 1,558, 704 |
| A lost link between devices and a machine of their site | 131, 404, 501 | 787, 406, 458 |
| Repair, 5 to 10 s after the kill | 514, 762, 515 | 733, 1,231, 1,529 |
| Leadership returns after the kill | | 284, 1,085, under 250 |

Leadership returned 10 to 22 s after the start command. In one run the returned node resigned once more.

The figures for the kill and the repair are upper bounds, because a shell command ran on every machine at those times. Repair after the isolation had no
such command, and gave 732, 674 and 1,408. We infer that the spare's copies saturate it: in the one case examined, a single machine with devices
received all six replicas. Outputs resume up to 0.7 s after acknowledgements; that time was not traced.

Without a fault, 300 machines at 2,000 messages/s each had no election in 100 s apart from those of a power loss. At 6,667, 120 machines logged 21 resignations and
10 suspicions of a leader in 65 s.

## Traced timelines

Later builds logged each step. A script on the victim injected kills and freezes at fixed times. The load was again 110,000 messages/s
on 30 machines, where those with devices are 75 to 85% busy. The first five changes were measured together, so each gain is that of its traced step.

| Finding | Change | Gain |
|---|---|---|
| A new leader opened a cold isolate. | One-core nodes share one (`SharedWorker`). | First batches: 160 and 410 ms before; 16 to 210 after. A shard waits up to 190 ms behind a hot one. |
| Callers pinged the voters every 20 ms during an election. | `HeldPings` | From suspicion to a serving leader: 269 ms in one freeze before; 43 and 95 after |
| A spare replayed 6 to 11 MB per shard, and one spare got all shards. | A snapshot precedes a learner, and spares take turns. | It copies 0.3 to 0.7 MB. |
| A secondary node took half of a restarting core. | It starts 7 s later. | The store opens after 3.7 to 4.0 s instead of 5.3, including the next row. |
| The launcher loaded all linked classes. | An unlinked archive and higher compile thresholds | 0.8 to 0.9 s instead of 1.2 |

Not measured alone: the nice value of secondary nodes, a handover during the worker's start, snapshot classes in the archive, a lower
snapshot threshold for old logs, and a minimum silence of 340 ms.

`-XX:ArchiveRelocationMode=0` showed no clear gain. A compiler thread with the nice value 10 shortened the pause after a kill by about a third,
in six pairs from two builds. It was not adopted, because its effect on cold nodes was not measured.

## Results

Four runs of a traced build of 7a42dc7 before its last rebase. All were exact. One was not sustained: the hot mailbox's outputs were 4.8 s late when a machine was starved.
Without a fault, the highest latency in 30 s was mostly 300 to 500 ms.

| Fault | Figure | Values |
|---|---|---|
| Kill | Longest wait for an acknowledgement, ms | 260, 143, 250, 351, 316, 353 |
| | Until each of its shards has a serving leader, ms | 473, 242, 498, 416, 347, 303 |
| Freeze | Longest wait, ms | 530, 512; a third had no slow sample at its start, and a leader after 580 |
| Isolation | The same, at its site | 461, 600, 477 |
| Power loss | The same | 440, 452, 583 |
| Repair | Highest latency at its site, ms | 122 to 427; 856 during a return |
| Return | The same | 481, 468, 592, 208, 752, 856; 1,535 at the hot mailbox's site |
| | From the start to the end of a move, s | 6.1, 6.5, 6.2, 6.0, 9.2, 6.0 |
| Slow disk | The site's p99 after 5 s / before the faults, ms | 198 / 196, 87 / 69, 113 / 748 |
| Flapping | The same | 129 / 73, 237 / 172, 91 / 67 |
| Lost link | The same | 55 / 58, 265 / 126, 56 / 110 |
| Starvation | The same | 314 / 43, 273 / 174, 103 / 214 |
| None, for ten minutes | Elections | 0. Another run had one false failover in its first seconds of load. |

## Floors

- **Kill.** The first follower sees a closed socket after 10 to 141 ms, and the second up to 180 ms later if it runs devices. One kill
  beside responsive followers had a leader after 78 ms. Elections take longer on throttled cores, where compiling their code takes up to 65 ms.
- **Silence.** Suspicion comes after about 300 ms, and the same election follows. In ten minutes the longest stall of a host was 96 ms and the longest
  loop iteration 141 ms, so warm machines would allow a shorter timeout. Cold ones already exceed this one.
- **Return.** It costs about 5 CPU seconds: the launcher 0.7, the JVM's start 1.2, C1 1.6, the loop 1.0, and TLS and the worker 0.6.

With 200,000 mailboxes on three nodes of an overloaded host, a move to a restarted node still took 47 s, and latency reached 20 s.

## Timelines on 40 machines

The last runs, of 013bce0c, had longest waits of 133 to 356 ms after a kill, and 387 to 670 after a silent failure. Three earlier ones of d3735c7 had longest waits of 194 to 261 ms after a kill, 402 to 416 after a freeze, 409 to 468 after
an isolation and 422 to 477 after a power loss. The following are milliseconds after six kills in one traced run of ecd567a, for the victim's own shard.

| Step | Values |
|---|---|
| The first follower sees the closed socket | 140, 141, 118, 172, 132, 145 |
| A leader is elected | 156, 188, 143, 249, 141, 200 |
| It serves | 205, 228, 168, 261, 148, 217 |
| Its first acknowledgement | 238, 262, 195, 288, 160, 234 |
| From the restart to the end of a move, s | 5.8, 4.7, 5.4, 4.2, 5.2, 7.8 |

The first row alone exceeds the target. The machines' clocks differ by tens of milliseconds; on one clock, a socket on loopback closed 49 to 118 ms after the signal.

| Miss | What the logs show |
|---|---|
| Freeze, 514 to 647 ms | The election ended after 373 to 382 ms. The successor's machine also ran devices and was 65 to 85% busy. Its takeover is not traced. |
| Starvation | The leader resigned after 3.2, 3.4 and 6.6 s. In one run, single outputs were still 120 to 300 ms late afterwards; that is not traced. Four other starvations of 658faf0 stayed within 1.6 times the earlier p99. |
