# Where the main job's time goes in 0.7.0

The questions for the full-size runs: what is the p99 while moving of the release, on several fresh seeds and beside 0.6.0 on the same machines, and which episodes decide it?
A smaller cluster has too few slow machines to show them.

**The p99 while moving was 276 and 302 ms, against 392 for 0.6.0 on the same machines and a target of 100.** On busier hosts it was 1,813.

## Method

The command, layout and limits are those of [the run of 0.6.0](time-budget-0.6.0.md). **The size is 499 one-core machines**; a request for 999 was refused. Machine 256 lost power for 10 s in the second minute.
[The manual](../../docs/scaling.md#the-main-job) has the latencies. The devices of 0.7.0 [hand over](../design/hand-over.md) at a relocation, which adds a call and opens the new channel slightly earlier.

| Cluster | Runs, in order | Gate |
|---|---|---|
| Busier hosts | 169c63a1, seed 60417 | Exact and sustained |
| | 0.6.0, the same seed | **Not exact:** two late periods. Its p99 of all messages was 299 to 3,011 ms per 10 s, against 348 to 953. |
| Other hosts | ac5ab77b and 0.6.0 with seed 71529; ac5ab77b with seed 83911 | All exact and sustained |

The steal time of 0.6.0's runs was not recorded, and one pair cannot rank two builds by this p99.

## Where the time of seed 71529 went

The job took 192.6 s against a limit of about 183, of which 180 are its schedule. CPU states are percent, as the mean of the machines until 90% had finished.

| Phase, in seconds | Half | 90% | Last | Limit | User | Kernel | Disk wait | Steal | Idle | Waiting for; why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Creation of the mailboxes | | | 5.2 | 0.5 | 6 | 3 | 0 | 3 | 89 | The creator's event loop, in [an earlier trace](../design/set-up-time.md) |
| Opening of the channels | 3.0 | 3.3 | 4.7 | 1 | 24 | 17 | 0 | 7 | 52 | Handshakes, in that trace |
| First minute | | | 60 | 60 | 20 | 20 | 1 | 7 | 52 | The next batch |
| Load | | | 120 | 120 | 18 | 19 | 1 | 6 | 56 | The next batch |
| Last verdict | 0.9 | 0.9 | 1.3 | 1.1 | 17 | 18 | 1 | 6 | 59 | The coordinator's check ends after 2.6 s. |

| Percent of the core | Sending: tunnels | Node's loop | Client's loop | Generator | Disk: log writer and kernel threads | Handler worker | Steal | Packets; flushes per second |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| With devices | 14.5 | 5.6 | 8.6 | 2.1 | 4.5 | 0.5 | 6.4 | 1,019; 54 |
| Without | 13.8 | 14.5 | | | 6.3 | 2.4 | 4.9 | 654; 115 |

An acknowledgement took 21 / 88 ms against a limit of 5 / 21. A message waited on average 9.4 ms for its batch, 8.3 for its entry, 4.5 for replication and 1.3 for its handler.

## Why the slowest were slowest

| Load of a hot move's busiest machine | 40 to 49% | 50 to 59 | 60 to 69 | 70 to 79 | 80 to 89 | From 90 |
|---|--:|--:|--:|--:|--:|--:|
| Moves, seed 71529 | 148 | 389 | 363 | 220 | 101 | 24 |
| Median of their highest latency | 28 | 32 | 39 | 53 | 91 | 139 to 284 |
| The same on the busier hosts | 35 | 36 | 42 | 70 | 111 | 207 to 390 |

- **Starved senders.** In 10 of the 16 moves with most slow messages, the host took 34 to 57% of the sender's machine. In five more, that machine was 77 to 100% busy. A sender cannot move.
- **Starved sites.** On the busier hosts, the two worst moves involved a site whose two machines both had 60% or more of steal time.
- **The crash** delayed its site's outputs by 2.3 and 2.4 s, against 2.1 for 0.6.0.
- There were 215 to 267 rounds of balancing in 120 s. Whether they pay off was not measured.

## What stands in the way

[The probe without Postrider](host-floor.md) ran on all 499 busier hosts for 45 s at 42% of load, after the campaigns. A tenth of them had over 35% of steal time.
Two serial log entries of 1 KiB took 9 / 86 ms, and **the slowest of six consecutive batches had a p99 of 116 ms**, before any batching. For a tenth of the senders, the p99 was above 113.
On such hosts the targets of 60 and 100 are below the floor. On quieter ones [the floor is 59 to 94](host-floor.md), plus up to 20 of batching.

The product is about three times above that. The probe was not run on the second cluster, and does not explain the rest: a hot mailbox's sender needs about 40% of a core, which a starved machine lacks.
