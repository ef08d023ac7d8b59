# A returning replica deleted the only copy of a history

**Found by** a tester, which was a model. Two voters had evicted their history. The third, which had all of it, was replaced during a pause, and deleted its files while its successor was still copying them.

**Cause.** `HistoryOffer` counted a voter that is short of space as finished, so two voters with nothing were a majority.

**Fix.** Only voters that have everything count. Until a majority does, the removed replica keeps and serves its files. Its own disk still evicts them when it needs the space.

**Test.** `RetentionTest.replacedReplicaKeepsTheHistoryThatTheVotersHaveEvicted`. A first version dropped every download, and passed without the fix, because the full voters then counted as copying.

**Cost.** A removed replica keeps its disk space for as long as two voters lack space. `status` names those.
