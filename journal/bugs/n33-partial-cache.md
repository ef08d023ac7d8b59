# N33: a preemption left a cache partly filled

A tester (a model) found that a `transient` table that is filled at its first use gave 104 instead of 400, without an error.

**Cause.** A stop unwinds any loop, but the rollback covered only the briefcase.

**Fix.** After a stop, a stack overflow, a lack of memory or a linkage error, the thread discards the classes if they have
unchecked state: a `transient` field, an object that `Constants` cannot inspect, or a library class with static state. Groups with
a live briefcase of those classes are evicted. A changed constant has the same effect, so it no longer fails the commits of the
other groups too.

**Cost.** Those groups repeat their uncommitted runs, and the code is initialized and compiled again. Code without such state
keeps its classes.

**Test.** `JavaIsolationTest.noGroupSeesTheCacheOfAPreemptedRun`. It failed without the fix, as did the reproduction on node
processes; both pass with it.
