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

## Rejected

- Skipping the warm-up whenever a move waits. With thousands of moves a minute one always does, and a cold JVM would get
  the full load.
- Moving to the shard while another node leads it. The call would return, and `onArrival` run, outside the target.
