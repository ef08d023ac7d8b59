# A node with a full heap kept collecting for minutes

**Found by** a tester (a model), in most halts of one-core nodes. Such a node answered hardly anything, but did not exit, so no supervisor restarted it.

**Cause.** The serial collector throws `OutOfMemoryError` only when a full collection cannot satisfy one allocation.

**Fix.** `HeapExhaustionGuard` halts the node after at least four full collections that took three quarters of at least 5 s, and left the old generation 90% full.

**Test.** `HeapExhaustionGuardTest`, with a real process that the JVM would keep alive.

**Cost.** A thread that wakes four times a second.
