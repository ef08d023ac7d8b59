# An hour of churn

`bench campaign --churn --mailboxes 2000 --rate 2000 --moves-per-minute 300 --duration-seconds 3600 --seed 5` ran once at 9d6956ef, on three nodes
and eight shared cores. It was exact and sustained, with 272,700 churned mailboxes, 27,270 churned senders and 17,999 moves.
Every four minutes, a class histogram gave the live heap of each process.

| One node | Minute 4 | Minute 24 | Minute 40 | Minute 56 |
|---|---|---|---|---|
| Live heap, MiB | 30.7 | 41.3 | 43.7 | 41.4 |
| Resident memory, MiB | 453 | 480 | 498 | 499 |
| Descriptors | 118 | 112 | 111 | 110 |
| Threads | 29 | 29 | 29 | 29 |

Three kinds of object still grew at the end. By the code, each is bounded:

| Objects | Growth | Bound |
|---|---|---|
| Outcomes of creations | 300 a minute | 16,384 requests or 2 MiB for each directory shard |
| Channels on the nodes | With each device that changes its site | `idleChannelMinutes` |
| Channels in the generator | 260 a minute | The 16,739 that it creates at the start and opens on first use |

The run is a twentieth of the rate at which [resident memory grew](../measurements/resident-memory.md), so it does not refute that measurement.
