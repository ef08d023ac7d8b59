# The results of detachGroup were encoded in one array

Found by a tester (a model): after three briefcases of 80 MB were detached from one mailbox, every replica halted at its next snapshot.

**Cause.** The request log keeps a result for 15 minutes. The writer counted each entry as 64 bytes, and the snapshot took the mailbox for a small one,
which it encodes at once. Large params and controllers counted as small too.

**Fix.** A detached briefcase is written in `DetachedKeys` parts of one chunk each, and once for all sessions that share it (`SharedResult`). The size that
decides whether a mailbox is small includes results, definitions and the controller. A handler's forced detach kept the briefcase for
`idleChannelMinutes`, although nothing reads it; entries of format 3 keep none.

**Tests.** `LargeStateTest.detachedBriefcaseIsStoredOnceInSmallChunks` and `forcedDetachOfAnEffectKeepsNoBriefcase`.

**Cost.** Two new parts in format 3. The results still occupy the heap for 15 minutes, and count toward a shortage.
