# Faults on one-core machines

Three groups of 30 machines ran the load of [batch-once.md](batch-once.md) for 180 s, on a build shortly before e29bc23 that logged slow responses. Six faults hit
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
