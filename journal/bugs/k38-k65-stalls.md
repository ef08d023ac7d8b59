# K38 and K65: collapse under overload, and stalled outputs

Both were seen on real machines in earlier work, once or twice each. Neither reproduced in the simulator or on three local nodes, so neither has a fix or an expected-failure test.

| Attempt, on three simulated machines | Result |
|---|---|
| Handlers of 1 ms, offered 2,000 and 8,000 messages/s for 30 s | 25,163 and 29,487 committed runs |
| 2% of all frames lost for 60 s, 8 seeds | Outputs paused for at most 1.5 s |
| Another random one-way link lost every 10 s, 8 seeds | Outputs paused for at most 1.0 s |

**Wrong guess.** After 10 s the higher load had committed only 56% as much, which looked like the collapse. Commits came in steps of 8,192 runs.

**Limits.** The simulator has no TCP, no garbage collection and no contention for cores, which are the likely causes. These runs do not show that the faults are gone.

## On real processes

Three nodes shared four cores of a busy host, with 30 mailboxes that had a repeating timer and sent to one collector. Each row is one run.

| Attempt | Result |
|---|---|
| Handlers that compute, offered 3,600 and then 30,000 messages/s | 2,353 and 2,024 runs/s. The outputs of messages paused for at most 3 s. Timers waited behind the backlog. |
| 2% of all TCP packets dropped for 60 s, while the mailboxes kept moving | The outputs of messages paused for at most 1.3 s. Those of timers paused for 14 s once, which began before the loss, and then for at most 1.5 s. |

## A stall of 30 s after a full restart

A tester (a model) saw this once on overloaded cores, with moves in progress. It did not reproduce, and no timeout of 30 s was found that a restart leaves running.

| Attempt | Longest pause, including the outage |
|---|---|
| 150 simulator seeds on 3 to 5 machines, with moves by calls and by handlers | 9.9 s |
| 5 restarts of those three nodes, which took 11 to 17 s until all served | 13.9 s for the outputs of messages, and 20.3 s for those of timers |
