# Shapes under logical time

Five of twenty [shapes](workload-shapes.md) were not sustained, and [the last lead](relay-chains.md#next) was one promise for all idle relays of a shard.
**That was not the cause of the seconds.** Temporary counters and profiles showed costs that grew while a mailbox was behind, so that it never caught up.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| A task had either messages or expirations, so each due time cost two batches of the worker. A timer that counts from its run is due at the end of its batch, so the splits multiplied. | Two of the three worst shapes set a timer per message. A simulated backlog of 1,000 such messages needed 1,999 batches. | The messages join the task of the first expiration, with their own expirations. That backlog needs under 40. |
| A stream's promise lags by its unacknowledged messages. Once that exceeded a quarter of the tolerance W, each scan asked about every idle channel, which delayed the acknowledgements further. | Seed 116553025: 400,000 to 520,000 queries a second for 3,000 messages | A channel is asked singly only when its promise is 250 ms old. |
| All groups of a relay advanced by W per batch. On a saturated shard, a group's batches are further apart than that. | Seed 89997725 had 43,000 such waits a second, and 1.4 messages per task. Its backlog grew to 89 s, and that of 0.6.0 to 50. | A group that has never sent runs ahead. If its first send is too early, its runs are rolled back and repeated in order. |
| A hub polls its relays as fast as they answer, and each answer scans the relay's channels. | Seed 116553025 without the queries above: 40,000 answers and 4.4 million channels a second, in 42% of the samples | Under CPU pressure, scans and queries are 1 ms apart for every three channels, up to 40 ms. A scan looks up each client once. |
| A period waited for the next message for a 16th of its length. In a relay it held the promise meanwhile, and so all senders of the hub. | Found in the code. A simulated period of 8 s stopped a hub for 532 ms. | A relay's period waits for at most W/4. |

`BacklogBatchingTest` fails without each change but the fourth. The random workload allows a tolerance, and in 200 seeds missed a planted error in the order within a task.
`EventOrderTest` therefore compares that order with a sequential model, and finds it in all six seeds.

**The first question for the cluster:** what do twelve bad shapes wait for at their earlier rates, and is 0.6.0 faster on them? Each ran once on an eight-core virtual machine,
for 15 s after 45 s, with counters, a profiler and the first, second and fourth change. "Before" is the earlier run, on another machine and with longer windows. Figures are p99s in milliseconds.

| Seed | Kind | Before | After | 0.6.0 |
|---|---|--:|--:|--:|
| 116553019 | Timer per message | 29,917 | 209 | 89 |
| 116553025 | The same, with a hub | 28,082 | 190 | 2,286 |
| 116553026 | The same, with three stages | 1,253 | 288 | 20,316 |
| 116553021 | The same, with one relay each | 476 | 249 | 240 |
| 116553023 | Watchdogs in four stages | 535 | 413 | 12,436 |
| 89997722 | Periods at 308,000 messages/s | 24,658 | 162 | 372 |
| 116553018 | Hubs; 117 senders per mailbox | 1,202 | 1,142 | 791 |
| 116553037 | Hubs; five groups | 985 | 2,452 | 547 |
| 89997734 | 12 nodes | 5,210 | 4,612 | 9,847 |
| 89997725 | 19,494 relays with six groups | 83,755 | Unfinished | 15,745 |
| 116553030, 116553033 | 12 and 20 cores on eight | 31,719, 5,546 | Unfinished | Unfinished |

On three one-core nodes, in single runs of 13 s:

| Shape | Build | p50/p99 ms |
|---|---|---|
| 116553025 at 3,000 messages/s | Before | 183/677 |
| | With the first two changes | 87/403 |
| 89997725 with 6,000 mailboxes, at 24,000 messages/s | Four changes; 0.6.0 | 454/1,590; 314/759 |
| 116553037 at 7,000 messages/s | The same | 197/586; 70/253 |
| 10,000 relays with watchdogs of 1 s and hubs of 50, at 1,000 messages/s | The same | 23/235; 290/2,542 |

## Twenty fresh shapes

The second question: what do the seeds 711249245 to 711249264, recorded before the run, give at a third of the higher of both builds' capacities? And what does a hop between machines take?

Commit bd18dc51 and 0.6.0 (47bc3f33) ran each seed once on the same eight-core virtual machine, in an order that alternates by seed, with the default windows.
The first also has tasks that span blocked time (b878ff72). All 40 runs were exact. **The target of 150 ms is missed by 17 shapes, and the worst has 35 s.**

| | bd18dc51 | 0.6.0 |
|---|--:|--:|
| Shapes with a p99 within 150 ms; above 1 s; above 5 s | 3; 6; 1 | 2; 6; 4 |
| Not sustained | 2 | 4 |
| Median of the p99s, ms | 499 | 454 |
| Worst p99, ms; among the ten shapes with their own CPUs | 35,127; 1,834 | 42,828; 42,828 |
| Shapes in which the p99 is under half of the other build's | 5 | 6 |
| First minutes with a p99 above 5 s | 11 | 7 |

A star marks machines that shared their CPUs, and a dagger a run that was not sustained. The capacity search of 0.6.0 ended far too low for seed 64.

| Seed, less 711249200 | Messages/s | Capacity | Of 0.6.0 | p50/p99 ms | Of 0.6.0 | First minute's p99 | Of 0.6.0 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 45 | 28,988 | 84,227 | 86,965 | 61/267 | 68/484 | 26,001 | 285 |
| 46* | 43,776 | 49,552 | 131,328 | 504/1,077 | 103/306 | 5,194 | 1,587 |
| 47* | 79,300 | 110,532 | 237,900 | 310/968 | 3,232/15,229† | 17,367 | 18,711 |
| 48 | 1,622 | 4,320 | 4,866 | 355/1,834 | 102/274 | 1,197 | 1,401 |
| 49* | 142,723 | 428,170 | 265,344 | 281/1,112 | 109/345 | 24,150 | 5,280 |
| 50 | 9,875 | 29,627 | 1,294 | 441/704 | 12,771/30,687† | 1,384 | 53,903 |
| 51* | 81,531 | 233,845 | 244,595 | 501/3,408† | 47/343 | 12,952 | 1,885 |
| 52 | 2,391 | 6,746 | 7,175 | 239/492 | 287/1,113 | 934 | 408 |
| 53 | 35,361 | 106,083 | 97,676 | 44/147 | 36/125 | 138 | 108 |
| 54 | 21,485 | 64,455 | 985 | 55/167 | 10,920/42,828† | 1,455 | 48,464 |
| 55* | 392,582 | 989,813 | 1,177,748 | 190/450 | 240/538 | 8,196 | 1,376 |
| 56 | 40,062 | 120,187 | 108,420 | 79/144 | 97/199 | 176 | 234 |
| 57* | 52,538 | 141,255 | 157,614 | 198/505 | 247/504 | 8,110 | 936 |
| 58 | 731 | 2,194 | 2,044 | 22/87 | 19/71 | 270 | 108 |
| 59 | 20,955 | 62,865 | 61,932 | 468/744 | 104/336 | 6,283 | 791 |
| 60* | 6,892 | 20,678 | 4,851 | 226/432 | 5,706/21,201† | 14,541 | 53,871 |
| 61 | 68,794 | 206,384 | 99,725 | 69/162 | 89/191 | 210 | 2,619 |
| 62* | 137,571 | 142,923 | 412,713 | 20,628/35,127† | 164/532 | 86,180 | 10,330 |
| 63* | 2,095 | 3,044 | 6,286 | 156/470 | 173/423 | 4,411 | 3,201 |
| 64* | 80,338 | 241,015 | 3,933 | 313/1,423 | 171/1,823 | 14,000 | 7,832 |

## A hop

Three two-core virtual machines with one node each, a fourth for the generator, and a round trip of at least 2 ms. 256 mailboxes with watchdogs of 1 s get 300 messages/s, and each
stage is on the next machine. A hop is a quarter of the difference between four stages and none. Each of three alternating runs took 8 s after 10 s. **The target of 15 ms is met.**

| Chain | Build | p50 with no stage, ms | With four | Per hop | p99 with four |
|---|---|---|---|---|---|
| One input each | bd18dc51 | 7, 7, 5 | 48, 41, 30 | 10.3, 8.5, 6.3 | 113, 129, 53 |
| | 0.6.0 | 8, 6, 6 | 52, 43, 37 | 11.0, 9.3, 7.8 | 105, 114, 80 |
| Four inputs each | bd18dc51 | | 47, 45, 36 | 10.0, 9.5, 7.8 | 88, 116, 77 |
| | 0.6.0 | | 138, 52, 58 | 32.5, 11.5, 13.0 | 702, 416, 388 |

One replication took a p50 of about 4 ms on these machines.

## What remains

**No floor was measured in isolation.** All six shapes that are much slower than in 0.6.0 sort the messages of several inputs, which 0.6.0 did not do.

| Cause | Evidence | Next step |
|---|---|---|
| A client promises only acknowledged messages. Once an acknowledgement takes about W, nearly all messages are staged. Each then needs another entry before it runs, and under CPU pressure entries are up to 50 ms apart. | Seeds 46 and 59 have W = 20 ms, and a p50 of 504 and 468 ms against 103 and 104. In seed 116553018, 25,000 of 41,000 accepted messages a second were staged. | A promise that covers the batches in flight, and handlers that start when a release is proposed |
| A staged message costs more, so a cold or overloaded node stays behind for longer. Its body is copied to the heap, and blocked time costs each channel queries and commands. | Seed 45 at 42,000 messages/s on three one-core nodes: all messages staged; collections 16%, checks of stages 13% and releases 9% of the samples. Its p99 was 17.4 s, and that of 0.6.0 4.5 s. | Stage references into the message store |
| A group with `onTimer` makes its mailbox and all upstream sort their messages, even if it sets no timer. | Seed 62 has 15,731 relays in four stages and no timer. Its capacity is 35% of that of 0.6.0, so it ran at 96% of its own. | One promise for the idle relays of a shard |
| Bursts saturate the cores, and ten nodes compile at once on shared CPUs. | 0.6.0 misses the target in 18 shapes too. Compilers took 1 to 3 of eight cores after 45 s in three profiles. | |

**A budget for a shard's queries under CPU pressure was built and dropped.** Seed 62 ran on three one-core nodes at 40,000 messages/s, once per row, for 13 s after 15 s.
The budget relieves the acknowledgements, but its delays add up along the chain, and staging still fills the cores. Only 0.6.0 sustained the rate.

| Option | Queries to relays per second | p50/p99 ms |
|---|--:|---|
| No budget | 52,000 | 4,604/14,631 |
| 200 queries per delay of the pressure, each at most 1 s late | 13,000 | 4,653/8,397 |
| The same, and later stages wait less | 17,000 | 4,608/7,729 |
| That with 400 queries | 18,000 | 4,727/7,586 |
| 0.6.0 | | 90/264 |

A relay with two or more groups that send still advances by one W per batch. `bench shapes` has no such shape.

## A shorter hop for staged messages, not kept

Counters in seed 59, at 15,000 messages/s on three one-core nodes, showed a frontier that was 89, 207 and 321 ms old in its three stages. So the hops between relays cost more than the clients' promises.
Two changes removed waits there. **They are not in 0.7.0, because their build failed one of 1,500 fresh seeds.**

- A relay's promise stays at a send that the destination has saved, until the relay's own log has the confirmation. The first change let it pass acknowledged sends.
- A hub's backoff grows while that send is in flight, and outlasts its arrival. With the second, a new message of the channel ended it.

The table has a simulated tree of 36, 6 and 1 mailboxes with three clients and 1,000 messages/s, with watchdogs or periods of 200 ms and two seeds each. Figures are the ranges of the four runs.

| Option | p50 ms with disks of 10 ms | p99 | Queries to relays per second | p50 with disks of 2 ms |
|---|---|---|---|---|
| Before | 206 to 212 | 251 to 616 | 3,158 to 3,647 | 39 to 40 |
| The first change | 189 to 201 | 231 to 1,064 | 2,741 to 3,333 | 37 to 38 |
| Both | 179 to 181 | 209 to 222 | 2,948 to 3,657 | 37 to 38 |
| Both, and a check of each stage just before an entry | 177 to 185 | 212 to 258 | 2,905 to 3,581 | 37 to 38 |

Seed 59 then ran at 10,000 messages/s, for 10 s after 20 s, in seven alternating pairs. All were exact. The host's other cores were saturated, and runs of one build differ by more than the builds do.

| Build | p50/p99 ms of each pair | Medians |
|---|---|---|
| Before (fb8a066e) | 338/541, 247/627, 317/519, 175/301, 160/253, 160/265, 178/300 | 178/301 |
| Both changes | 264/623, 415/920, 51/91, 127/231, 155/297, 119/214, 127/226 | 127/231 |

The p50 fell in six pairs, and the p99 in four. **Two earlier pairs of a prototype at 5,000 messages/s were worse:** 405/1,584 and 277/805 against 152/284 and 215/345. Its nodes used 1.9 cores instead of 2.4,
which suggests interference, but that was not shown. With the check before an entry, two pairs at 15,000 gave 255/350 and 427/2,191 against 256/340 and 437/626. A slower growth of the backoff added to that gave 283/763.

Of the seeds 8140000 to 8141499, the build with both changes failed one, and the build before none. Seed 8140096 reported a missed alarm. Only after the decision did that turn out to be [a fault of the checker](../bugs/logical-time-random-seeds.md#after-n171),
and the seed passes with its fix.

**The gap to 0.6.0 remains:** it had 47/145 at 15,000 messages/s. The nodes used about 2.4 cores at 5,000, 10,000 and 15,000 messages/s, so the polls probably take what the messages leave, and sustain the pressure that delays the entries.
At 15,000 there were 17,000 answers of relays, 24,000 checks of stages and 9,000 raised limits a second. The three next steps above were not built. An answer that waits for the relay's promise to advance
could replace the polls outside cycles.
