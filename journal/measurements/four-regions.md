# The campaign in four regions

## Questions

Only separate machines have a kernel that delays packets, so TCP's windows cannot be studied on one.

1. Which steps make a move across regions slow, and which its messages?
2. Is the campaign exact through a region's cut, a site's outage, the loss of two machines of a site, and a power loss on a tenth of the machines?
3. Does the hot mailbox [catch up](../design/catch-up.md) after a cut, on machines with one core?

## Method

80 one-core machines in 32 sites, with two nodes each. Round trips are A-B 20, A-C and B-C 80, C-D 100, and A-D and B-D 150 ms, with 2 to 5 ms of jitter and an MTU of 60,000.

```sh
postrider bench campaign --cluster operator.json --remote-devices --machines 80 --sites 32 --nodes-per-machine 2 \
    --rate 210000 --mailboxes 16000 --moves-per-minute 400 --warm-up-seconds 30 --duration-seconds 60 --seed 7
```

## Moves

Pairs are p50 / p99 in milliseconds. All runs were exact. Only the last three shared their machines.

| Build | Steal | A move | While moving | All messages | Cluster start |
|---|--:|---|---|---|--:|
| 2112a0a4 | 1.8% | 415 / 1,290 | 104 / 353 | 23 / 238 | 11 s |
| [Fewer round trips](../design/wan-round-trips.md), without hints | 7.3% | 343 / 947 | 112 / 428 | 26 / 304 | 19 s |
| With hints, 38098edf | 5.4% | 346 / 937 | 131 / 588 | 24 / 374 | 20 s |
| 2112a0a4 | 7.1% | 503 / 1,215 | 109 / 445 | 25 / 320 | 11 s |
| 38098edf, seed 9: **not sustained** | 7.3% | 364 / 3,777 | 1,333 / 7,991 | 25 / 7,578 | 20 s |

Moves are shorter, and miss their target of 300 / 600. The source now takes two round trips and 25 ms at the median. The caller's steps were not traced, and hints show no gain here.
The slowest moves are those of the hot mailbox, whose outbox still needs a copy round.

The p99 while moving did not improve, and may be worse. In the third run the hot sender's machine lost 55 to 60% of its core to steal during several of the slowest moves, and a shorter move has fewer undisturbed samples.
Senders also no longer wait for their direct connection; these runs cannot separate that. In the last run the hot mailbox reached a site whose two machines were saturated, with up to 47% steal, and took 8 s to leave.

The builds differ in other changes too, so the slower start is only suspected to come from the directory's replicas in other regions. The campaign does not report local mailboxes apart.

## Faults

| Build and load | Faults | Result |
|---|---|---|
| 2112a0a4 | In one run: D cut off for 30 s; two sites cut off for 60 s; two machines of a site down for 20 s; eight machines without power | **Not exact:** at least 20 false alarms, which is as many as the gate lists |
| Directory in three regions, `--open-all-channels` | The same | Exact, and no alarm was excused. The highest latencies were 32.4 s after the region's cut, and 62.0 s after the sites'. |
| 38098edf, default load | D cut off for 30 s | **Not exact:** at least 20 false alarms. The highest latency was 33.3 s. |

Every listed rig had a device that relocated during a partition, and could not open the channel at its new site. There were two causes.

- **Directory shards lay inside one region**, two of them in D. In the first run, 8 of the 20 relocations were between regions that stayed connected. Each directory shard now spans three regions, and in the last run all 20 crossed the cut.
- **A mailbox cannot know of a channel that is not open.** Its old channel is idle and promises so. Waiting for every unreachable site would let one lost site stop all timers. The manual lists this alarm, which has no mark, and tells a
  device to flush on its new client first. The campaign's devices do not. `--open-all-channels` avoids the case, and is therefore an easier load. [A hand-over](../design/hand-over.md) has since replaced both.

A script that should have counted these alarms and read their marks timed out.

## The release's runs

Five runs on the same machines, one per row, with 5 to 7% steal where it was reported. The first four ran on fbfcab60 without a restart between them, so only the first was cold.
The last ran on fresh nodes with 0dbb7611. Both builds have [the catch-up](../design/catch-up.md) and [the earlier read of controllers](../design/controllers.md). The cluster started in 19 s.

| Fault | Seed | Gate | A move | While moving | All messages |
|---|--:|---|---|---|---|
| None | 7 | Exact and sustained | 346 / 805 | 116 / 340 | 24 / 244 |
| D cut off for 30 s, with the hot mailbox across the cut | 7 | **Not exact:** one false alarm | | | |
| A site of three machines cut off for 60 s | 8 | **Not exact:** one late period | | | |
| Eight machines without power for 15 s | 9 | Exact and sustained; one move was refused | 379 / 1,137 | 128 / 446 | 25 / 334 |
| D cut off for 30 s, with the hot mailbox on its senders' side | 7 | Exact; not sustained, because of the cut | 341 / 30,720 | 61 / 16,794 | 25 / 15,696 |

No alarm was excused in the three exact runs. The first 30 s of the two cold runs had a p99 while moving of 317 and 348 ms.

**Without a fault,** the p99 while moving meets its target of 400 ms, in this one run. No leader changed.

**Moves miss 300 / 600.** The source takes two round trips and about 25 ms, or three if the hot mailbox's outbox needs a copy round. A remote caller adds one for the ticket, and up to one for the call and its answer.
The slowest hops take 745 to 816 ms, and five round trips of 150 ms are 750. Without [the ticket](../design/wan-round-trips.md#wrong-guesses-and-what-remains) and that round, the floor would be 450.

**The region's cut.** The false alarm was [a timeout of a live client](../bugs/timeout-after-a-partition.md), which 0dbb7611 fixes. One exact run cannot confirm that, because the fault hit one rig in one run.

**Catching up misses its 5 s.** Reports come every 10 s. The hot mailbox needed between 10 and 20 s, and its moves were normal again after 14; before the change, it never caught up.
Its backlog is 1.5 million messages, so 5 s would need 350,000 messages/s from one core, and a client's 4 MiB in flight allow about 250,000 at 150 ms. In the last run, all messages had caught up within 9 s.

**The site's outage** was a partition, since its devices run on its first machine. The other sites' p99 stayed at 195 to 346 ms per 10 s, and all had caught up within 5 s.
A few outputs took up to 3.6 s in the first 20 s, which was not traced; the region's cuts show the same.

The gate failed one rig that lay in that site while its device was outside. Its verdict and messages were right, but a period of 8.8 s ran 59.8 s late, because timers await a sender that is cut off.
The gate allows 10 s plus twice the highest latency that the device's process has sampled, which was only 22 s. So we think that the gate is wrong for such a fault, but have not changed it, and the run counts as failed.

**The power loss** hit machines without devices, in eight sites. The highest latency was 1.3 s.
