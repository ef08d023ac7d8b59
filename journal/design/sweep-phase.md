# The phase of sweeps

## Problem

A message counts as recent traffic until the second sweep after it. Each leader swept at a random phase, so a moved mailbox
could have two sweeps within seconds. In the black-box check, `planMoves` forgot traffic after 37 s, and with repeated moves 27
of 200 mailboxes lost theirs within 55 s. Request results and idle channels aged early in the same way.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Store the time of the last sweep in the mailbox | Exact, but needs a new part in moves and snapshots, which release 0.2.0 cannot decode during an upgrade. |
| Let `Sweep` skip mailboxes that arrived recently | Changes how existing logs apply. A channel that had expired would exist in a replay, and accept a message that was refused. |
| Let the source neutralize the destination's first sweep | A mailbox that keeps moving never ages, so its closed channels accumulate. |
| Let the wall clock select the bucket | Chosen. A mailbox has the same bucket everywhere, and only the leader's timing changes. |

Three details keep the sweeps apart. A destination runs a due sweep before an arrival, since its timer may be late. A new
leader skips its first slot of 3.75 s. A leader never sweeps a bucket twice within 15 slots of monotonic time, so a clock jump
expires nothing.

A margin for clock skew between shards was rejected: any window in which arrivals avoid the sweep lets a fast or periodic
mover avoid it for ever.

A mailbox that is between two shards misses its sweep. `TrafficRetentionTest` allowed one miss, until a change of timing put its
periodic moves in phase with three sweeps in a row. It now allows no miss outside a move, over 40 rounds instead of 4.
