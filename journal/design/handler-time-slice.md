# Time slices on saturated cores

## Problem

An hour of `campaign` at 30,000 messages/s had one latency peak of 20.8 s, 74 s after a node's restart. Other jobs saturated
the cores: the median latency before the peak was 100 ms instead of 3 ms. The p99 of acknowledgements stayed at 0.1 to 1.2 s,
while the output of some mailboxes fell behind by 0.9 s each second. The node logs were not kept.

## Reproduction

The same load, with one node restarted and then confined for 30 s to two cores that also ran 10 busy loops (20 in the first
pair of runs). One run reached 22.9 s. Counters in `Lane` showed:

- The handlers were still interpreted. In a similar run, one Graal compilation took 15 s.
- A worker ended each batch after 28 ms of wall-clock time. The way to the event loop and back took 50 to over 1,000 ms.
- With 1,000 to 2,400 groups queued, the worker was therefore idle for 40 to 95% of the time, and batches shrank to 16 tasks
  per priority.

## Change

The time slice is at least the hand-off time of both of the last two batches, up to 100 ms. A slow handler cannot lengthen it,
because run time does not count.

| Alternating runs, load average 60 to 85 | Worst latency | Worker idle during a backlog |
|---|---|---|
| Before | 9.1, 1.6, 1.4, 22.9, 9.7 s | 40 to 95% |
| After | 1.8, 1.7, 13.8, 5.4, 2.2 s | 14 to 47% |

The idle time is the evidence; five such runs do not establish a gain in latency. A cold node without enough CPU still builds a
backlog, as the 13.8 s show.

## Wrong guesses

- The handshake timeout is 20 s. But acknowledgements never stopped, and the latency rose gradually.
- `SlowCodeDetector` could isolate healthy code, whose commits would then keep it slow. Cold code was isolated in three of the
  slow runs, but isolating all code on purpose cost under a second and ended after 2 s.
