# K37: a healthy group waited for the loops of its code

The manual listed it, and an earlier check by a model measured it. In the simulator, a healthy group behind 599 loops of the same code waited 34 s.

**Cause.** After a preemption, the suspect lane should give each group a probe of 2 ms. While the code was delayed, the lane submitted a batch that only unloaded the preempted group.
That batch had no preemption, so it ended the probing, and the next loop got 25 ms and a delay of 50.

**Fix.** A batch without tasks keeps the lane probing.

**Test.** `FaultyGroupTest.healthyGroupDoesNotWaitForLoopingGroupsOfTheSameCode`, whose bound is 10 s.

On real processes, `faulty-groups.js same looping 3000` left 483, 336 and 503 healthy messages unhandled with the fix, and 686, 750 and 690 without it. Three nodes shared four cores of a busy host,
and the runs did not alternate. Release 0.5.0 left 493 in one run.

**A regression.** A healthy group whose runs outlast a probe now followed the loops into quarantine. With runs of 10 ms, it waited 55 s in the simulator instead of 35, because each loop there was followed by a delay of four
times its batch. That delay pays for a process start, which a plain loop does not cause. It now equals the loop's time slice unless the run destroyed its worker, and the wait is below 30 s (`slowHealthyGroupWaitsForTwoTimeSlicesPerLoop`).

**Cost.** While it works through loops, a quarantine process uses half a core instead of a fifth. Its total CPU time is the same.

**Still open.** A wait of two time slices per loop, which is the expected failure `slowHealthyGroupDoesNotWaitForLoopingGroupsOfTheSameCode`, and the wait behind thousands of loops: a group is known to be healthy only when it has run.
Aborts of V8 and uninterruptible Java code still delay the other groups of their process.
