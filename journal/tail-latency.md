# Tail latency of the campaign (unresolved)

## Problem

At 2,000,000 messages/s the target for p99 is 50 ms, and runs give 157 to 202 ms. The best run had 58 ms, and 79 ms while
moving, in 20 s. It used the code of `05157b3` without the other changes after `5a6a7f1`, with pacing at 3 and 4 ms, no
preallocation, no compression, and a fully touched 3 GiB heap. It was not repeated, so we do not know whether it was luck or
a later change is a regression. Later runs of 20 to 45 s had 82 to 220 ms.

## Evidence

A temporary patch logged tasks and log writes above 6 ms, and round trips above 70 ms.

- In a slow second, usually one shard answers all clients 70 to 160 ms late.
- Those runs had no TCP timeout, rejected Raft append, election or isolation of handler code in the window.
- Without steal time, no pause or task of a node exceeded 30 ms.
- The one run without compression had no client batch above 70 ms, but a similar p99.

## What failed

We guessed that snapshots saturate a loop, since they begin about as often. Chunks of about 50 mailboxes, and encoding
small mailboxes when they are captured (`7fcf026`), gave no measurable gain.

## Next

- Alternate the best run's build with the current one in 60 s runs, with and without compression.
- Every warm-up has a spike of 0.5 to 5 s at about the time when all replicas reach their first snapshot threshold, which
  has no jitter.
