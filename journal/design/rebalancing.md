# Rebalancing and repair

## Problem

Rebalancing was a loop in a script, so it ended with the console. It planned moves to sites that were down, and for traffic of
1,001 against 1,000. An operator could not read the message that suspended a group or replay a dead letter, and per-rig params
took one call each: 4.3 s per 1,000 rigs.

## Where the policy runs

| Option | Result |
|---|---|
| The catalog's leader loops over `planMoves` | One event loop would decode every description in each round. A client needs 1.2 s for 200,000. Not built. |
| Each shard moves its own mailboxes | A cluster-wide rate and order would need coordination. Not built. |
| Each shard reports its best moves to the catalog's leader | Chosen. A scan takes 256 mailboxes per step, and reads counters that channels already keep. |

## Oscillation

- A relative gain alone is too weak. Two sites with 30 random messages each per window differ by 20% of their sum, in a given
  direction, in about 6% of windows (calculated). The policy also requires four standard deviations.
- Traffic that really alternates passes both tests, so each attempt starts a period that doubles. In `RebalancingTest`,
  traffic that changes its site every 2 minutes causes 3 moves in 30 minutes. Vetoed moves get the period too, or they would fill every round.
- Handlers' sends are ignored: two mailboxes that send to each other would exchange sites, and a channel keeps the site at which it was opened.

## Repair

| Decision | Alternative |
|---|---|
| A replay is an inbox event that names one group, so commits, moves and failures treat it like any other. | A queue per group would need its own cursor in commit records. Not built. |
| `setParams` is a replacement that runs no handler. | `replaceGroup` with the attached code would run `migrateBriefcase` on a migrated briefcase. |

## Measurements

`postrider run benchmarks/maintenance.js`, and then with `200000 20000`, on one cluster of three nodes. The nodes and the client
shared six cores, on a machine whose other cores and disk were busy. Each size ran once, and the script checks all results.

| Call | 20,000 mailboxes | 200,000 |
|---|---|---|
| Create; create again | 1.36 s; 0.37 s | 2.44 s; 1.39 s |
| `listSuspendedGroups`, all suspended | 0.62 s | 3.34 s |
| `setParams`, each its own | 0.92 s | 4.53 s |
| `replayDeadLetters`, one each | 0.52 s | 1.74 s |
| Transitive wait | 0.26 s | 0.96 s |
| Policy at 60,000 moves per minute | 5,000 moves in 4.9 s | 20,000 in 21.6 s |
| `planMoves` | 0.30 s | 1.16 s |
| Delete of a pipeline, with one `onDetach` send each | 1.81 s | 9.98 s |

With 200,000 mailboxes and a scan every 2.5 s, single sends had a p99 of 12, 12 and 7 ms. The alternating periods without a policy had
17, 11, 6 and 6 ms. These ran on overloaded cores, so they exclude only a large effect.
