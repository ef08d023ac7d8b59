# Sharing a core between backlogs and other work

## Problem

| Case | Where other mailboxes waited |
|---|---|
| 400,000 messages of 0.1 ms to 200 mailboxes | Only in the lane: a quiet mailbox's message was acknowledged after 10 ms, and handled after 4.1 s. Once deferred, its task followed one time slice of each backlogged group. We had also suspected admission. |
| 166,667 watchdogs expire at once | In every queue. All ticks entered the log together, and their runs, commits, new channels and sends then preceded the messages. Acknowledgements took 2.7 s. |

## Backlogs

A lane whose batches fit their time works as before. After an overfull batch whose runs averaged 10 us, it estimates the cost of a run for each code
(`RunCosts`). A group whose events cost 0.25 ms then waits in `FairQueue`, which fills the end of each batch. The estimates end with the contention.

| Rule | Reason |
|---|---|
| The order is the virtual end time of self-clocked fair queueing. | With round robin, a task of 1 ms would wait for a full slice of each backlog. |
| Costs belong to code, and need three samples. One event is never a backlog. | A sample is 8 ms. Most groups have none, and one may hit a quiet group's only run. |
| A turn for which the worker had no time starts the next batch. | Short tasks that saturate the worker would starve the backlogs. |
| After 131,072 messages to queued groups during one group's wait, batches with such messages wait for admission. Others pass them. | The lag of short tasks slows all senders at the same count. A client's quiet mailbox still shares a batch with its busy ones. |

## Expirations

Fairness among mailboxes cannot help here, because each has one run. Instead, unapplied ticks get the window of [background work](background-work.md),
of at least 64 (`TickWindow`). That paces all later steps. Groups of different code take turns, so a flood delays only timers of its own code.
A message still runs the timers that precede it, and a departure does not wait.

## Measurements

Three nodes and the clients shared three cores of a busy host. Each figure is one run, and the benchmarks' runs were exact. The least window of ticks was 256. "Before" is the same build with the
mechanism disabled, except for the scripts' rows.

| Case | Before | After |
|---|---|---|
| A script's quiet mailbox beside the burst: median and maximum, ms | 4,131 and 4,196 | 46 and 394; 45 and 221 |
| `bench background --variant burst`: p99, ms | 9,749 | 153, 107 |
| The burst's duration, s | 45.5 | 40.1, 43.9 |
| `--variant watchdogs --rate 5000`: p99, ms | 4,244, 6,435 | 673, 1,358, 2,447 |
| Until the last alarm, s | 13.3, 11.5 | 9.9, 11.4, 10.6 |
| A script in which five of six clients of 200,000 mailboxes lose power: p99, ms. Its generator stalled for 5 to 6 s. | 8,895 | 1,488 |
| `bench campaign --rate 700000 --mailboxes 3000`, near saturation: thousands of messages per CPU second | 336, 349 | 350, 353 |

The window senses only its own shard's log, so the queue moved to the mailbox that gets all alarms, each through a new channel. The opening of channels therefore
has a window for each destination (`ChannelOpener`). A least window of 256 ticks also saturated a core by itself. `bench background --variant watchdogs`, with three
one-core nodes and a core for the clients on a 32-core machine that ran six benchmarks at once; all runs were exact:

| Least window of openings, and of ticks | p99 in six runs, ms | Median time until the last alarm, s |
|---|---|---|
| Unlimited, 256 | 1,193, 1,237, 565, 672, 753, 805 | 10.4 |
| 64, 256 | 579, 396, 1,058, 807, 817, 483 | 10.5 |
| Unlimited, 64 | 763, 560, 789, 826, 843, 430 | 10.0 |
| 64, 128 | 507, 499, 515, 292, 643, 418 | 9.0 |
| 64, 64 (kept) | 360, 404, 417, 408, 381, 400 | 11.4 |

Young collections of 60 to 130 ms took a quarter of a node's time in one run on a busier host.

## An independent test

A model that had not written the queue ran bursts to 240 mailboxes with two groups, handlers of about 1 and 30 ms, moves, forced deletes, and in some runs two kills and aborting code,
on three real nodes. Handlers checked the order, and a collector the outputs. Thirty quiet mailboxes had watchdogs. In eight runs no message was lost or reordered, and
no healthy group was suspended. The seven that also checked alarms had no false or missing one.

A busy group waited up to 7.8 s for a turn, and up to 15 s with the kills and aborting code. One round of slices takes 4 s of CPU time.

**Open:** when moves and deletes coincide with the start of a burst, the quiet mailboxes' runs wait 2.6 to 5.9 s once, although their messages are accepted within 0.2 s. Without
them it was 0.8 s. Afterwards the median is 10 to 50 ms. We guessed that batches with loads keep the estimates from starting, but allowing those gave 2.7 s.

## What failed

Estimates first lasted for 1 s after the contention. The campaign near saturation then handled 223, 257 and 322 to 347 thousand messages per CPU second in eight runs,
of which three were not sustained. Without the queue it was 335 to 379 in eight, and one was not sustained. The queue itself was hardly used, so we
infer that each stall of the worker started a second of estimates. The two pairs above are the only check of the correction.

## Faulty handlers: not built

Fair queueing does not change `bench isolation`, whose groups leave the shared lane. With 3,000 faulty mailboxes at 5,000 messages/s:

| Handler | p50 and p99, ms | With `nice -n 10` for the isolated processes |
|---|---|---|
| Slow | 32, 262 | 10, 146 |
| Looping | 79, 387 | 11, 149 |
| Allocating | 75, 391 | 21, 822 |
| Decoding | 58, 362 | 9, 125 |
| Uninterruptible | 1,307, 4,018 | 26, 1,635 |
| Aborting | 4,694, 8,577 | 1,737, 4,039 |

The slow and decoding rows should hardly depend on that priority, so a factor of two or three is noise. On a busy machine it would delay long runs and the report of their
timeouts, so it now applies [only to many faulty groups](handler-isolation.md#one-loss-of-the-shared-process-instead-of-three).

The lanes and incident tables remain: the seconds came from repeated losses of the shared process, which only the first step below addresses. This design would replace them:

1. **Code earns the shared pool.** A node runs unknown code in the isolated pool until some runs there were short. A process start takes over 300 ms, so no
   reaction to a crash of the shared process can meet 100 ms. The price is a spare process, and compiling the code twice. Code that fails only on a rare message still costs one restart.
2. **One account for each code and node** replaces the four tables of each shard. It is charged with CPU time, including that of
   preempted runs and process starts. Code above its share waits for its virtual time, which replaces the pauses of the suspect, quarantine and fault lanes.
3. **The fair queue gets two levels**, code and then group, and includes replays with a low weight. Workers must then report CPU time for each task
   instead of ticks, and accept a slice of 1 ms. That replaces the slow and replay lanes, the probes, and both detectors of slow code.
4. **The isolated pool** is a few processes of low priority. A group whose own run was preempted there runs alone, without preemption.
5. **One supervisor** limits both languages through an interface that reads a step's CPU time and requests a stop.
