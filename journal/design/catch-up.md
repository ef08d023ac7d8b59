# A hot mailbox that catches up while it hops

## Problem

On 80 machines in four regions, a mailbox with 50,000 messages/s from 100 channels never caught up after a cut of 30 s. Its hops, one every 2 s, took 8 to 11 s each.

We blamed the copies of its inbox. `bench failover --hot-rate` reproduced the loop on one machine, and a trace of the stage showed more:

1. A client's channels took equal turns of 64 KiB, which is 1.3 s of one channel. They drifted up to 4 s apart, and the mailbox staged 100,000 to 200,000 messages.
2. Only the remainder copies a stage. Each move thus paused for 3.7 s, in which the backlog grew by as much as the 2 s before had removed.
3. A move that awaited an overdue timer had already throttled the senders, whose messages that timer awaited.

With the senders in three regions, the stage legitimately reached a million messages during the cut. A move then paused for 16 to 19 s, and its collections caused elections.

## Changes

| Change | Rule |
|---|---|
| `BacklogOrder` | A client sends the backlogs of its channels to one mailbox in the order of their stamps, within 50 ms. |
| `CatchUpWait` | A move starts only after the messages that precede its request, if the mailbox is still 2 s behind its last arrival or has staged 16 MiB. The wait ends after 20 s, or after 2 s without progress. |
| Throttling | A move that awaits a timer does not begin it. |

A lag that has begun on the source delays no move, because the move may be what ends it. The price is the duration of the moves that do wait.

## Measurements

Nine machines on four cores of a busy host, whose load average varied from 35 to 110. Each figure is one run, and the changes were not measured apart. The generator had a heap of 1 GiB, as on the small machines.

```sh
postrider bench failover --machines 9 --faults region-cut --region-round-trip-ms 150 --rate 52000 --hot-rate 50000 \
    --mailboxes 300 --moves-per-minute 120 --warm-up-seconds 10 --seed 5
```

| Senders | Before | After |
|---|---|---|
| One client, which is cut off | Still 33 s behind after 28 s, when we stopped the run | Caught up after 14 s, and with seed 11 after 16 and 18 s. No remainder took over 340 ms. |
| Three clients, of which one is cut off (a temporary patch) | Caught up after 77 s, when the load had long ended. One device raised an alarm, which was not traced. | Caught up after 14 s, and exact |

**The two runs with seed 11 failed the gate**, with 6 and 4 alarms of late devices; the run with seed 5 was stopped before it. With that heap, the client's buffer is full after 12 s, and blocks the generator's one thread for that site.
We traced the 4: each device had relocated to that site meanwhile, and sent its first message there over 8 s late. So the silences were real. The gate is unchanged.

[four-regions.md](../measurements/four-regions.md) has the runs on separate machines.

## Not taken

| Option | Reason |
|---|---|
| Drain the backlog at the source before each hop | By estimate, a hop still costs 0.8 s of every 2 s, in the redirect and in TCP's slow start. |
| Wait while the lag shrinks | A blocked producer stamps each message when it can send it, so the lag stays at the size of its buffer. |
| Copy the stage in rounds | It would shorten the pause of a mailbox that moves while an input is still cut off. That pause remains. |
