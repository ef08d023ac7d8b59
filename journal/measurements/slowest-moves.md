# What the slowest moves wait for

The question for the cluster: the p99 while moving is decided by a few hot moves. What did each of them wait for?

## Method

`bench campaign --remote-devices` on one-core machines with two nodes each, 2.5 machines per site and the density of 500 machines: 60 s after 30 s, without a fault.
A temporary patch logged every call, connection, entry, slow task and step of a move in all processes, and each machine's idle and steal time every 200 ms.
All runs were exact and sustained. Times are in milliseconds, and pairs are p50 / p99.

**The target of 100 is still missed.** On 80 machines at this density the p99 fell from 271 and 191 to 142 and 120. On 270 machines with busy hosts it was 412.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| A hot mailbox arrives on a node that has led no traffic | On 270 machines with quiet hosts, the highest latency after such an arrival had a median of 88 and a 90th percentile of 167 (57 moves). After a second arrival they were 40 and 56 (45), and on a packed leader 43 and 94 (34). In the first 200 ms, C1 took 41 ms instead of 10, and V8's runtime and compiler 30 instead of 13. | Placement prefers a warm machine that stays within 75%. The [warm-up](../design/warm-nodes.md) is wider. |
| Its sender cut the backlog into 30 to 60 batches of 10 KB | They all left before the first response could double their size. | The size doubles as batches are sent. One traced move needed four. |
| A slow or starved machine keeps its shard | Three leaders were about 90% busy for over 20 s beside an idle voter. The mean over 8 s rose slowly, and a slow machine's cost was taken for the voter's. | The [ranking](../design/leader-ranking.md#revision-after-traces) acts after about 3 s. |
| A new leader handshakes with its senders | Two of five new leaders accepted over 40 connections in their first 400 ms. The slowest batch of a transfer took 150 to 729. | The leader announces its successor. The slowest batch took 41 to 448 in 23 transfers on busier hosts, with a median of 221. A new leader's first batches of handlers took up to 200 before; that is unchanged. |
| A saturated source copies in rounds | From the reservation to the arrival took 250, 895 and 1,125. Each step waited for a turn of the loop. | It refuses the mailbox's messages and departs at once: 55 to 229 in seven moves of other runs. |
| A further handler gets the full warm-up | The first reservation with a third group took 110 at the median on packed leaders, and up to 640. | It gets an eighth of the runs. The gain was not measured. |
| A client under CPU pressure spaced its answers by 360 ms | Since messages wait for the promises of other senders, a rig whose devices had changed sites stalled for 0.7 s at a time, in 60 episodes of one run. | Such answers are prompt. |
| The stage table's waits of seconds | A batch that was refused whole left its start time behind. No message had waited. | Fixed |

## Results

Rows of one group ran on the same machines in this order. The later builds also have the other changes of this release, and the hosts' steal time differs between runs, so no row shows one change's own gain.
The runs with a fault cut the power of a site's only machine without devices for 10 s, and measured 70 s.

| Machines; messages/s | Build | Busy; steal | All messages | While moving | Ordinary mailboxes' p99 | p99 while moving in the first 30 s |
|---|---|---|---|---|--:|--:|
| 270; 1,080,000, with three hot mailboxes | 39144358, traced | 35.9; 0.4 | 21 / 60 | 28 / 136 | 72 | 166 |
| 270; the same, on other machines | 22f21e3e, traced | 44.7; 5.8 | 24 / 188 | 40 / 412 | 287 | 706 |
| | 39144358, traced | 51.8; 9.4 | 31 / 406 | 73 / 960 | 436 | 629 |
| 120; 560,000, with two | b26e1462, traced, with a program that took 3 to 45% of each core | 56.2; 8.8 | 37 / 454 | 91 / 953 | 542 | About 2,500 |
| | The same without that program | 47.9; 8.9 | 27 / 284 | 48 / 1,037 | 361 | About 1,800 |
| 120; the same, on other machines, with a fault | 39fa0361, traced, before the prompt answers | 44.9; 2.8 | 24 / 213 | 49 / 550 | 415 | 782 |
| 80; 210,000 | af88fbad | 34.5; 5.6 | 22 / 73 | 33 / 124 | 84 | 100 |
| The same 80; 346,000, with a fault | 39144358 | 42.1; 6.3 | 24 / 148 | 38 / 271 | 464 | 225 |
| | af88fbad | 38.5; 4.4 | 23 / 100 | 40 / **142** | 115 | 161 |
| | af88fbad, second seed | 39.8; 5.1 | 23 / 105 | 37 / **120** | 622 | 157 |
| | 39144358, second seed | 41.2; 5.4 | 23 / 192 | 37 / 191 | 547 | 346 |

The last two had 14 and 21 elections. On 270 machines, packed shards changed their leader 23 times in 90 s, which is six times the target.
`bench failover` with a kill, a freeze and starvation ran twice on each of the two builds, on three busy cores. Acknowledgements resumed after 58 and 135, 376 and 403, and 167 and 160, against 220 and 36, 374 and 389, and 159 and 168.

## What stands in the way

**A site often has no machine with room for 50,000 messages/s.** Half of the sites have two machines: one runs the devices, and the other leads 1,000 mailboxes.
The table pools two runs on busy hosts, without moves whose sender was starved. It gives the medians of a move's highest latency.

| Destination, and its load before | Moves | Points added | At the arrival | When it leaves 2 s later |
|---|--:|--:|--:|--:|
| Packed leader, 40 to 49% | 21 | 18 | 61 | 73 |
| 50 to 59% | 36 | 19 | 87 | 97 |
| 60 to 69% | 10 | 21 | 111 | 101 |
| 70 to 89% | 6 | Saturated | 203 and more | 204 and more |
| Machine with devices, 30 to 49% | 15 | 26 to 30 | 102 to 152 | 77 to 111 |
| Idle machine, 10 to 19% | 18 | 37 | 94 | 65 |

A packed leader takes 35 to 55% of most machines, and over 65% of slow ones. No choice in the table stays well below 100 once the leader is above 50%, so the next gains are a cheaper packed leader and a warmer idle machine.

- **A starved sender.** With 40% of steal time, a hot mailbox's sender alone caused 110 to 150. It led no shard, so there was little to take from it.
- **Queries for promises** rose from 12 to over 40 per site and second within 80 s of logical time, with the number of rigs whose devices had changed sites.
- **A tenth of the sites** packed on the machine with devices. Their client had probably not connected to its own node yet. The ranking moves such a shard only above 60%.
- **The set-up** took 5.6 s on 270 machines. The creator connected to 170 nodes for their loads, at 110 ms each. Each device machine then had no idle time for 2 s, in which its two clients each made about 75 connections.

## Wrong guesses

- We expected V8's idle code to cause most of a cold arrival. Repeating the samples at each costly arrival shortened the first batch of handlers from 28 to 17 at the median, but not the latency (92 against 97, in ten and nine arrivals). It was not kept.
- We expected saturated leaders to be flooded by their callers' pings. On 270 machines, 153 half seconds had 15 pings or more, with a median of 21.

Not measured: `SmallBatchLimiter` on starved senders, and the idle scheduling class for compiler threads, whose run had only two cold arrivals with it.
