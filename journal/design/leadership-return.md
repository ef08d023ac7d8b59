# Moves to a restarted node

## Problem

On two-core machines under load, a move to a node that had just restarted took 10 to 16 s. A mailbox runs on its shard's
leader, so the move waits until leadership has returned.

## Where the time goes

| Part | Time | Change |
|---|---|---|
| A fixed warm-up as a follower, for every shard with a mailbox | 3 s, and up to 1 s until the next check | Only shards above 2,000 messages/s wait, and the leader checks every 0.2 s. |
| The caller's retry interval | Up to 1.5 s | Up to 0.6 s, and a retry ignores the cached leader. |
| The node's start-up, until it has compiled the shard's handlers | 9.5 CPU seconds in one profile: 43% JVM compilers, 22% script threads, 11% the Truffle compiler | None. The arrival itself needs the engine. |

In the simulator, where start-up is free, the move takes 5.1 s with the warm-up and less than 1.5 s without it
(`RepairTest`). Real processes showed no gain on cores with a load average of 60 to 85: 6 to 8 s from listening to the end
of the move before, and 5 to 8 s after. Start-up there outlasts the warm-up, which it overlaps.

[restart-time.md](restart-time.md) has later work on start-up and replay.

## Latency at the return

A returning leader had to start a worker, and repeat up to 2 s of uncommitted runs, before its first output. The old leader now
commits them during its last 0.5 s (`CommitTimer`), and the new one starts its worker when it gets the offer (`StandbyEngine`).
With V8 the warm-up fell from 3 s to 0.5 s.

Three kills per row, with three nodes on three cores of a busy host, 10,000 mailboxes and 60,000 messages/s. The rows did not alternate.

| Variant | Highest latency after the return, ms | From the start to the end of a move, s |
|---|---|---|
| Neither | 956, 365, 335 | 5.9, 7.4, 5.5 |
| Early commits | 265, 308, 285 | 4.8, 8.3, 6.4 |
| Early commits and an early worker | 168, 174, 288 | 4.6, 6.7, 6.8 |

At 20,000 messages/s the two made no clear difference: 202 to 250 ms without and 165 to 251 ms with, and moves took 4.4 to 5.2 s.
Release 0.4.0 had 1,269 ms and 9.9 s in one run at 60,000 messages/s, on six cores shared with the devices. Most of the remaining time is the
cold JVM's replay and catch-up.

Not measured alone: a transfer now sends the successor's deferred entries at once, and a one-core node runs its move warm-up
when it has caught up instead of just after it starts to lead.

## A cold node on one core

Three nodes were pinned to one core each, on a host that other jobs kept at a load average of 35 to 110. TLS was forced on, and CPU pressure was disabled. The times omit the `node` command's own JVM. The variants of a row
ran at the same time on different cores. Each cell has the time from the start to the end of a move, and the highest latency after the return.

| Finding | Change | Load | Before | After |
|---|---|---|---|---|
| Replicas hashed the code of each mailbox's groups again: 8.6 of the loop's 16 CPU seconds. | A cache in `GroupCode` and `Interner` | 200,000 mailboxes, 30,000 messages/s, with the next row | 22.8 s, 785 ms | 12.9 s, 536 ms |
| Handshakes, the worker's first runs and the move warm-up followed the transfer. | `LeaderWarmUp`, and callers connect early | 9,000 mailboxes, 30,000 messages/s, 16 clients, with the previous row | 7.3, 7.9 s; 1,011, 852 ms | 5.4, 5.8 s; 738, 493 ms |
| The same, before the last adjustments | | 3,000 mailboxes, 15,000 messages/s | 6.4, 7.0, 6.8 s; 194, 173, 220 ms | 5.1, 5.6, 5.3 s; 266, 271, 70 ms |
| The compiler got 9% of the core, and half of the loop's time was interpretation. | Nice value 5 instead of 10 after a restart | 9,000 mailboxes | 10.8, 8.5, 10.1 s; 870, 595, 1,504 ms | 4.1, 8.7, 5.2 s; 181, 990, 280 ms |
| The same | Nice value 0, not chosen | | | 5.1, 6.0, 7.4 s; 157, 408, 1,189 ms |
| All changes | | 9,000 mailboxes | 13.9, 8.6, 9.0 s; 680, 1,516, 1,257 ms | 3.9, 4.5, 4.6 s; 221, 177, 235 ms |
| All changes | | 200,000 mailboxes | 17.1 s, 557 ms | 6.6 s, 243 ms |

A third pair of the second row was lost to a pause of the whole host. The gain of the warm-up alone was not measured, and at the small load it shows none.

- We first dismissed the compiler's priority, after one pair at the small load showed no gain. It matters once replay and live traffic fill the core.
- System shards returned during the replay, and were resigned within a second. They now wait until all replicas have caught up. Not measured alone.
- The simulator's wrapper did not forward `prepareLeadership`, so no simulated test had run it.
- Shards do not return one at a time, because an event loop owns only one data shard.

## Rejected

- Skipping the warm-up whenever a move waits. With thousands of moves a minute one always does, and a cold JVM would get
  the full load.
- Moving to the shard while another node leads it. The call would return, and `onArrival` run, outside the target.

## A saturated machine

A machine that resigns because its core is saturated seems fit as soon as it has stopped leading. It got the shard back after 4 to 8 s, had to load
all groups and repeat their uncommitted runs, and resigned again. Outputs were 2 to 7 s late around each return. A busy shard now waits 32 s;
[sender-fan-out.md](sender-fan-out.md) has the runs. The first version applied that to idle shards too. One node of 60 resigns during
start-up, so forming a cluster took 35 to 39 s instead of 5 to 13.
