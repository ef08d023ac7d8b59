# K38 and K65: collapse under overload, and stalled outputs

Both were seen on real machines in earlier work, once or twice each. Neither reproduced in the simulator, so neither has a fix or an expected-failure test.

| Attempt, on three simulated machines | Result |
|---|---|
| Handlers of 1 ms, offered 2,000 and 8,000 messages/s for 30 s | 25,163 and 29,487 committed runs |
| 2% of all frames lost for 60 s, 8 seeds | Outputs paused for at most 1.5 s |
| Another random one-way link lost every 10 s, 8 seeds | Outputs paused for at most 1.0 s |

**Wrong guess.** After 10 s the higher load had committed only 56% as much, which looked like the collapse. Commits came in steps of 8,192 runs.

**Limits.** The simulator has no TCP, no garbage collection and no contention for cores, which are the likely causes. These runs do not show that the faults are gone.
