# The main job with one timer mechanism and faster relief of saturated machines

The question for the full-size run: do the earlier relief of saturated machines, the wider warm-up and the shorter frame path lower the p99 while moving, does
sorting by send times raise it, and how long do 998 nodes need to start? Runs on 270 machines cannot show the start, or a client with a hundred remote shards at the whole load.

**The p99 while moving did not improve: 3,695 and 694 ms in two runs, against 929 for 0.6.0 on the same machines.** The target is 100. The medians, the mean load and the start are better, and the worst stalls are longer.

## Method

The command, layout and limits are those of [the run of 0.6.0](time-budget-0.6.0.md), with seed 70211. **The size is 499 one-core machines**; a request for 999 was refused.
The three runs used the same machines and cold nodes, in the order of the columns. Machine 256, the only one without devices at its site, lost power for 10 s in the second minute.
All were exact and sustained as a whole. Pairs are p50 / p99 in milliseconds.

| | dbb8f8bf | 0.6.0, with the tables of `bench campaign` | dbb8f8bf again |
|---|---|---|---|
| **While moving** (limit: about 19 / 45) | 56 / **3,695** | 62 / 929 | 47 / **694** |
| While moving: p99 of hot; ordinary mailboxes | 3,697; 594 | 933; 613 | 686; **1,540** |
| All messages (limit: 9 / 33) | 24 / 279 | 29 / 223 | 24 / 189 |
| Highest latency | **4,049** | 2,456 | **9,978** |
| Acknowledgement (limit: 5 / 21) | 22 / 122 | 23 / 123 | 22 / 106 |
| First minute: p99 of all; while moving | 251; 1,101 | 349; 982 | 185; 679 |
| A move; the longest | 71 / 420; 3,471 | 98 / 443; 1,890 | 70 / 353; 6,640 |
| Set-up plus the last verdict (limit: about 3 s) | 15.7 s | 16.9 s | 16.6 s |
| Busy, with steal: all; with devices; without | 45.8; 45.3; 46.1 | 63.8; 66.1; 62.3 | 46.7; 46.3; 47.0 |
| Steal | 1.9 | 2.5 | 2.2 |
| Packets; flushes per machine and second | 866; 89 | 1,059; 185 | 860; 89 |
| Elections in 180 s | 138 | 451 | 126 |
| Sites that alone did not sustain their load | 2 | 0 | 1 |
| From the first node's first log line until half, 90% and all of 998 serve, in seconds (limit: about 10) | 23, 27, 29 | 48, 70, 74 | 33, 36, 38 |

## Where the time of the first run went

The job took 195.7 s against a limit of about 183, of which 180 are its schedule. CPU states are percent, as the mean of the machines until 90% had finished.

| Phase, in seconds | Half | 90% | Last | Limit | User | Kernel | Disk wait | Steal | Idle | Waiting for; why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Creation of the mailboxes | | | 5.2 | 0.5 | 5 | 3 | 0 | 1 | 92 | The creator's connections to the sites, in [a trace](slowest-moves.md) of 270 machines |
| Opening of the channels | 5.6 | 5.9 | 8.0 | 1 | 18 | 14 | 0 | 3 | 65 | The device machines' handshakes, in that trace. Another machine was last in each run. |
| First minute | | | 60 | 60 | 20 | 22 | 1 | 2 | 55 | The next batch |
| Load | | | 120 | 120 | 20 | 24 | 1 | 2 | 53 | The next batch |
| Last verdict | 1.0 | 1.1 | 1.5 | 1.1 | 17 | 22 | 1 | 3 | 57 | The coordinator's check of shared rigs ends after 2.5 s. |

| Percent of the core | Sending: tunnels | Node's loop | Client's loop | Generator | Disk: log writer and kernel threads | Handler worker | Steal |
|---|--:|--:|--:|--:|--:|--:|--:|
| With devices | 18.9 | 5.7 | 9.0 | 2.3 | 5.1 | 0.3 | 1.9 |
| Without | 18.5 | 15.7 | | | 6.3 | 3.4 | 2.0 |
| Without, in 0.6.0 | 22.1 | 23.2 | | | 9.1 | 4.2 | 2.6 |

## Why the slowest were slowest

The hosts took only 2% on average, so **their steal time does not explain this tail**, as we had assumed. The typical hot move meets the target: where the busiest of its
machines was below 70%, as in three quarters of the moves, its highest latency had a median of about 40 ms. A few episodes decide the p99, and the same seed gave other ones in each run.
The runs were not traced, so these causes come from the logs and the tables.

- **A hot mailbox on a machine with devices.** In the first run, `rig/0` left machine 300, which was 91% busy, for machine 45, which then reached 97%. Both run their site's devices.
  The two moves took 2.2 and 3.5 s, with latencies up to 4.0 s.
- **A shard that circles through a saturated site.** In the second run, the packed shard of site 86 changed its leader eight times in two minutes. Its two machines without devices were 91 to 99% busy whenever they led it.
  When it returned to the devices' machine, that reached 100%, and the site's p99 was 6.1 s. The balancer moved 5 to 14 of its 1,000 mailboxes at a time.
  0.6.0 spreads a site's mailboxes over all its machines, and sustained every site.
- **Unexplained.** In the first run, two moves of busy rigs that began within 0.2 s took 2.3 and 2.9 s, with senders below 50% and destinations below 65%. The table does not name their sources.

## What stands in the way

A packed shard is a unit that a slow machine cannot carry, and passing it on does not help where the site's other machines are as slow. It has to split there, and a hot mailbox has to displace
ordinary load before it arrives. Neither is built. The mean load also hides a cost that grows with the run: each rig whose devices have changed sites [queries its old client](slowest-moves.md).
