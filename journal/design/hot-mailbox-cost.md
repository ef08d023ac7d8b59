# What a hot mailbox costs a one-core machine

## Problem

The slowest moves of the main job are those of a mailbox with 50,000 messages/s on a machine above 80% ([time budget](../measurements/time-budget-divisible-load.md)).
We wanted to halve its cost per message, and to remove the cost of its arrival.

**Result:** the halving is missed. A message costs its leader about 330 ns less, which is 8% of that node's CPU time in the test below. The worker's stall at a first arrival is gone or much shorter.

## Where the time goes

Ten virtual one-core machines ran `6767f4f6` with TLS, one hot mailbox that stayed in place, and 400 other messages/s. These are ns per hot message, from one profile of 15 s: the machine
with that role, minus the mean of one or two machines without it. Their processors can differ by a factor of two, so the figures are rough.

| Leader | ns | Sender | ns | Follower | ns |
|---|--:|---|--:|---|--:|
| Worker, from the thread's time | 1,030 | Writing bodies | 390 | Applying messages | 350 |
| Prediction, which stores the records | 280 | Checking bodies | 120 | LZ4 | 50 |
| Applying messages | 160 | The hand-off's lock, clock and copy | 230 | Applying commits | 40 |
| LZ4 | 140 | Delivery to the channels | 320 | | |
| Results; applying commits | 90; 70 | Batches, TLS and sockets | 240 | | |
| Planning; admission; encoding the entry | 40; 20; 40 | Acknowledgements, with the generator's samples | 180 | | |
| TLS and socket reads | 90 | The generator's schedule and sleeps | 600 | | |
| **Sum** | **about 2,000** | | **about 2,100** | | **about 450** |

That is 10 points of the leader's core, and the tunnels add 1 to 2. With 10,000 other messages/s, the same leader is 45% busy **without** the hot mailbox.
The 20 to 37 points of the time budget are therefore those of slow or throttled machines, on which everything costs more.

The roofline of the leader is about 650 ns: 220 for the two handlers, 140 for LZ4, 90 for TLS and the read, and 200 for eight copies of 110 to 140 bytes into cold memory.
No remaining method of the runtime has over 150 ns. A batch is 100 runs of about 8 messages, one for each device, and each message has its own event time, so it cannot be accepted in constant time.

## Commits

Each batch of 850 messages exceeded the threshold of 512 events, so each group committed 60 times a second. The group that the campaign attaches for up to half of the time has a paged briefcase, which a commit
closes. Each batch encoded it twice and decoded it twice. The thresholds are now 32 times as high for 125 ms after a commit, except during a move, which would copy the uncommitted events.
Only a mailbox above about 4,000 messages/s or 2 MB/s is affected. After a crash, the new leader repeats up to 125 ms more of its runs.

Three one-core nodes and a one-core generator ran on loopback with fixed pacing and 600 other messages/s. Two builds ran **at the same time on the same cores**. All runs were exact.
These are ns per message of the leader's node and worker, including about 2,000 for its other work:

| Change | Before | After | Of which the worker, before | After |
|---|---|---|---|---|
| The interval alone, one pair | 4,142 | 3,810 | 1,453 | 1,235 |
| `Map` and `Set` without V8's runtime, and general fields (below), one pair | 3,513 | 3,521 | 1,102 | 1,083 |
| All changes, with TLS, three pairs | 4,242; 4,286; 4,061 | 3,898; 3,915; 3,787 | 1,412; 1,417; 1,339 | 1,176; 1,177; 1,078 |

The second row is within the noise. In one profiled pair, a shorter `ValueWriter` wrote a body in 324 ns instead of 368, and admission took 58 instead of 82.
The sender's total and the followers' did not change measurably.

## Arrival

On a node that had only followed, the first worker batch took 17 ms instead of 1. `--log-deopt` showed why the [follower's warm-up](warm-nodes.md) had not helped:

| Cause | Change |
|---|---|
| It ran about 1,000 runs once, on the first traffic, and marked the code as warm. The hot mailbox's own sample was then ignored. | A follower takes samples of its longest inboxes every 2 s, until a code has had 8,192 messages or a fault. |
| A sample had only uncommitted runs. Those have no effects, so **no sample ever took a handler's `send` branch**. | All groups of a mailbox get the messages after the earliest cursor. A mailbox with one group still lacks that branch. |
| Samples shared no bodies, and the synthetic load had two groups. A third group discarded the task loop. | Samples share their records, and the synthetic load has a third group with a paged map. |
| A reader writes 0 for a key that its handler does not use. That changed the hidden class of the body, and discarded the handlers of **all** groups. | A body's fields start with the most general representation. |

On loopback, the longest of the first batches fell from 17.0, 16.8 and 16.0 ms to 3.3, 3.0 and 2.7; the last three are successive builds.

Thirty virtual machines then ran 170,000 messages/s with one hopping hot mailbox, for 20 + 40 s, once for each build with one seed. Both runs were exact and sustained.

| Longest worker batch in the first 100 ms, in ms | Before | After |
|---|---|---|
| First arrival on a follower | 7, 31, 33, 43, 49 | 2, 4, 7, 17 |
| First arrival on a leader: median; highest | 6.5; 35 | 3; 21 |
| Later arrivals: median; highest | 2; 12 | 3; 17 |
| A leader's worker during the first stay, in percent of the core | 12.9 | 10.1 |
| p99 while moving: first 20 s; window | 111; 208 | **302**; 178 |
| p99 of all messages in the window | 177 | **450** |
| Steal time in the window, in percent | 11.8 | 13.9 |

**These runs show no gain in the p99.** The hosts took over a tenth of the cores, and more in the second run.

## Tried without a gain

| Option | Result |
|---|---|
| TurboFan on one core, after 24 s of load | The workers ran for 170 ns less per message, and their compilers for 130 more. |
| One write-buffer reservation for a record, and no interface call to choose its page | Prediction 221 and 216 ns; a follower's apply 323 and 302 |
| Prefetching the records before the walk to a timer effect's run | 164 and 146 ns for results, in a pair whose total did not change |
| Shared memory for worker requests from 64 KiB | The hand-off rose from 88 to 120 ns. |
| A channel's buffer starts at the size of its last batch | 285 and 276 ns |
| All classes and lambdas of a node in its class archive | A node took 0.84 to 0.90 CPU seconds to listen, instead of 0.58 to 0.66. The JDK's streams and the codecs still linked at their first use. |
| Compressing clients' batches | Not built. From the profiles, it would save each side about one point, and move LZ4 to the sender, which has less room. |

## What remains

- The first balancing round of a leader stalls its loop for 20 to 23 ms on loopback, and the first snapshot for 15. Both link their code then, once for each node.
- We expected the passes of the leader's loop to dominate. They add up to less than the worker, and a leader's ordinary traffic costs four times as much as the hot mailbox.
