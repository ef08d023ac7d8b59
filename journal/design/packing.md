# Packing and placement by cost

The costs and the balancing are superseded by [divisible-load.md](divisible-load.md).

## Problem

On one-core machines CPU time follows log entries and packets, not messages. Creations and moves spread a site's mailboxes over
all its machines, so each machine led an active shard, followed two more, and each client sent a stream to every one of them.
The machines were 57 to 65% busy with 4,000 messages/s each. A hot mailbox then found no machine with room.

## Design

One rule, `PlacementRule`, serves creations, moves and each leader's own balancing.

| Question | Choice | Rejected, and why |
|---|---|---|
| Where does packing apply? | On machines with one core, in packs of up to three of a site | Everywhere: an active shard costs a large machine little, and the machine's load does not show a saturated loop. A whole site: 100 machines would start with all their load on one. |
| Which shard of a pack? | The one with most mailboxes that stays within 70% | A fixed order, which cannot avoid the devices. Any shard with traffic, because one visitor would open a shard for good. |
| Without any load? | A mailbox counts as 10 messages/s, so 5,000 fill a shard. A machine with a connected local client comes last. | The load of an idle machine, which shows its start-up |
| Who knows a mailbox's cost? | Its leader: 3 us per message plus the sampled handler time. The caller sends the candidates' loads with the move, and the source revises the destination. | Probes from the source, which cost a hot leader TLS handshakes and a round trip |
| What if the load grows? | Above 75% the leader moves its costliest mailboxes, at most half of its cost in a round | All at once: a saturated machine does not show its demand |
| What if it falls? | A shard joins a fuller one that stays within 65% with twice its cost | |
| Which mailboxes may move unasked? | Those whose last creation or move named no machine; a stored flag | A claim per shard, because one named mailbox would stop a whole site's balancing |

Ordinary load does not leave before a hot mailbox arrives. A site's thousand ordinary mailboxes cost only 3 to 6 points beyond the shard's
fixed cost, which would move with them, and moving them takes longer than a visit of 2 s. They leave if the machine stays too busy.

## Measurements

The question for the cluster: what does packing save when the product chooses the shards, and where is the remaining tail?

`bench campaign --remote-devices` on 40 one-core machines in 16 sites, with `--rate 130000 --mailboxes 8000 --moves-per-minute 200`, 60 s after 40 s.
Each row is one exact run. Rows of one group had the same machines and seed. Times are p50 / p99 in milliseconds.

| Group | Build | Busy: all; with devices; without | Packets/s | Flushes/s | All messages | While moving | Leader changes |
|---|---|---|---|---|---|---|---|
| 1 | Spreading, with pushed outputs and cold nodes | 52.6; 61.5; 46.6 | 813 | 223 | 23 / 84 | 34 / 114 | 14 |
| 1 | Packing | 37.9; 37.0; 38.5 | 556 | 101 | 22 / 95 | 29 / 190 | 4 |

**Packing alone saves 14.7 points** and a third of the packets. On cold nodes it lengthened the moving tail: the three slowest hot moves took 0.7 to 1.0 s,
to machines that had led no mailbox yet.

With warm nodes, the leader ranking and the other changes up to b08b4718, on 80 machines in 32 sites, one run each on the same machines. Their host took little time (steal 0.4 to 1.0 points in the first two).

| Messages/s; mailboxes | Busy: all; with devices; without | Packets/s | All messages | While moving: hot; ordinary | Leader changes without a fault |
|---|---|---|---|---|---|
| 210,000; 16,000 | 28.2; 27.2; 28.8 | 471 | 21 / 48 | 30 / 95; 25 / 52 | 0 |
| 346,000; 32,000, with a power loss of a packed leader | 38.1; 38.4; 37.9 | 685 | 22 / 77 | 32 / 121; 28 / 281 | 6: three machines passed a shard on for their load, and got it back |
| 1,600,000; 160,000: exact, **not sustained** | 76.1; 81.6; 72.4 | 1,355 | 127 / 38,797 | 1,045 / 51,872; 323 / 16,892 | Over 20 |

In the last run nearly every packed leader passed 75% and first shed mailboxes about 18 s after the load began. That did not save the sites whose two machines were both full.
0.6.0 did not sustain this load either, on other machines (81 and 86% busy, 190 / 24,642). Whether shedding helps or harms at this density was not measured.

In each of the last two runs, at least one site's mailboxes were packed on its machine with devices. Those had started before their node, and were probably not connected to it at the creation.

## The remaining tail

In the first of those runs, one hot move in four reached 90 to 105 ms although no machine was 60% busy. We guessed that an idle destination is too cold, and that the packed
shard would be better whenever it has room. One traced run on 60 machines alternated the two rules every 4 s. Its host took 8 points on average and up to 48, and the p99 while moving was 357.

| A hot mailbox goes to | Moves | Median of a move's highest latency | Above 100 ms | Median duration |
|---|---|---|---|---|
| The least busy machine (kept) | 28 | 71 | 8 | 158 |
| The packed shard if it stays within 70% | 27 | 66 | 9 | 120 |

The guess was wrong for latency. The least busy machine stays, because it also spares the site's ordinary mailboxes; that gain was not measured.
The source's steps were short in the slow moves, and no Java pause above 12 ms overlapped any of the 14 slowest. Most of their time passed after the arrival, when a destination took 20 to 200 ms for its
first runs, or the sender's batches stayed below 20 KB for 50 to 110 ms. `Reserve` took up to 400 ms, which lengthens the call but delays no message.

Steal time marked most of the slowest moves in other runs, so a mailbox's predicted cost is now multiplied by the machine's busy time over the time that it really ran. Its gain was not measured.

## A load that exceeds one core at once

A model that tested the product created 30 mailboxes at a site of three one-core nodes, whose handlers needed 1.4 cores. The mean load passed 75% only after about 10 s, and the first round moved
five mailboxes, because a saturated core does not show its demand. A leader now also watches its shard's own work, and spreads it evenly once that has filled the core for two checks. One run each:

| Build | Longest handling delay | Back below 0.1 s after |
|---|---|---|
| 0.6.0, which always spreads | 0.2 s | |
| Shedding by the mean load | 12.8 s | 55 s |
| Spreading, as if the demand were one core | 3.5 s | 20 s |
| As if it were two (chosen) | 3.8 s | 15 s |

Both needed a second round. This delay is the price of packing. A core that messages saturate, with cheap handlers, can still wait for the mean load.
