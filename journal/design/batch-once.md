# Batch once

## Problem

On one-core machines, five timers in series made 40 of an output's mean 61 ms: the sender's batch, the entries of the message, its
commit and the collector, and the outbox's batch. All followed one interval of 20 to 160 ms, which a controller derived from the CPU
load and eight classes read. Machines with several cores had two other modes, whose thresholds lay between two benchmarks.

## Design

Every delay now follows a measured duration, on all machines.

| Part | Rule |
|---|---|
| Sender (`BatchClock`) | A stream's interval is the largest power of two within four of its shortest round trips, from 0.5 to 17 ms. A client hands over and sends the messages for all shards in one wake-up. An outbox uses one round trip. |
| Leader (`EntryPacer`) | A command that something waits for gets an entry at once. On average entries are 1.5 entry durations apart, with bursts of three. A batch that is small for the shard's rate, and a command that nothing waits for, joins the stream's next entry. |
| Followers (`EntryDeferral`) | The slower follower gets entries every 80 ms, or when the faster one takes 2.5 times as long as usual. |
| Moves | Senders are throttled when a copy round does not halve the remainder. A departed mailbox's messages are refused without an entry, and a repeated batch waits for nothing. |

## Measurements

Groups of 30 cold one-core machines in 12 sites, with devices on 12 of them, 6,000 mailboxes with watchdogs, 2,000 messages/s per
machine and 150 moves a minute. Except in one row, a mailbox with 50,000 messages/s also hops every 2 s. Each row is **one** run: 25 s after 25 s of
load, and 60 s after 60 s in the first. Groups A and B are different machines. Times are p50 / p99 in milliseconds, and all runs were exact.

| Build | Group | Nodes per machine | Latency | While moving |
|---|---|---|---|---|
| 6c70584 | A | 2 | 461 / 77,529 | 63,472 / 78,119 |
| V8, C1 only and this design, without the hot mailbox | A | 1 | 31 / 95 | 54 / 139 |
| The same with it | B | 1 | 37 / 3,742 | 2,503 / 4,190 |
| A pre-touched young generation of 48 instead of 12 MiB | A | 1 | 43 / 790 | 360 / 1,059 |
| The same with C2 at low priority | B | 1 | 38 / 492 | 226 / 618 |
| C1, paced preallocation, urgent repeats | A | 1 | 42 / 637 (no huge pages) | 124 / 685 |
| The same with a fifth of the compile thresholds | B | 1 | 33 / 893 | 424 / 1,081 |
| Intervals of three round trips, up to 67 ms | A | 1 | 44 / 465 | 133 / 471 |
| Intervals up to 34 ms, entries 2.5 durations apart | B | 1 | 51 / 303 | 116 / 423 |
| Destinations by load, whole batches, three round trips up to 34 ms | A | 2 | 41 / 224 | 90 / 276 |
| The same with the chosen intervals | B | 2 | 33 / 223 | 79 / 251 |

The tail of the middle rows is the hot mailbox on a machine that also runs devices, so they mostly show where it happened to go. Longer
intervals save 5 to 11 points of CPU and cost 8 to 18 ms of the median. With destinations by load they no longer improved the tail.

Without the hot mailbox a shard writes 99 entries/s: 77 with messages from clients, 14 with commits that have effects, and 14 with
outputs. The mean waits of the oldest item are 3.5 ms for a message's entry, 0.7 for its commit's, 0.5 in the outbox and 1.3 for the collector's entry.
A machine without devices is 48% busy: event loop 18, network tunnels 13, the kernel's disk threads 6, log writer 4, handlers 5.

## Failures and wrong guesses

- Batches left at multiples of their interval on the wall clock, so that those of many senders would share an entry. The small machines'
  clocks were tens of milliseconds apart, and on one large machine all batches arrived at once. The interval also followed the mean round trip,
  which grows with the interval. Changing both took the 32-core campaign from 54 / 233, 54 / 105 and 53 / 101 ms (ec364b4) to 35 / 82, 35 / 84 and 36 / 94.
- Each full batch restarted the interval, so the rest of a hot mailbox's messages waited for a second one.
- An acknowledgement that reopened a channel's window did not count as new data. With the longer interval a bulk sender then waited for the timer,
  which `SlowFollowerTest` noticed.
- Preallocating a segment of 8 to 32 MiB took 20 to 260 ms of a core at once. It now advances with the log. Its own gain was not measured.
- We expected C1's cost per message to limit a hot mailbox. Accepting messages was 7% of the loops' samples; the rest is flat and per entry or packet.
