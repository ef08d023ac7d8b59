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

## Rejected

- Skipping the warm-up whenever a move waits. With thousands of moves a minute one always does, and a cold JVM would get
  the full load.
- Moving to the shard while another node leads it. The call would return, and `onArrival` run, outside the target.

## A saturated machine

A machine that resigns because its core is saturated seems fit as soon as it has stopped leading. It got the shard back after 4 to 8 s, had to load
all groups and repeat their uncommitted runs, and resigned again. Outputs were 2 to 7 s late around each return. A busy shard now waits 32 s;
[sender-fan-out.md](sender-fan-out.md) has the runs. The first version applied that to idle shards too. One node of 60 resigns during
start-up, so forming a cluster took 35 to 39 s instead of 5 to 13.
