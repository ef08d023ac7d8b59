# A commit made the next run time out

Found by a tester (a model). 500 calls of `includes` on 20,000 integers, or freezing 1,000 keys, took at most 1 ms, but exceeded 1 s after a commit.

**Cause.** After a commit a large array or object is a proxy, and an array became ordinary again only through a later commit.

**Fix.** A timeout with a paged briefcase does not count. The worker asks for the runs again, decodes the whole briefcase into ordinary arrays and objects
before the run's time starts, and does so until the group is unloaded. The target of a paged object is also a hash table now, which V8 freezes quickly.
Faster versions of single methods were not built, because an indexed loop would stay slow.

**Cost.** Such a run first uses one timeout, and so does an endless loop with a paged briefcase. Until the group is unloaded, its commits encode the whole briefcase.

**Test.** `CommitTimingTest.runThatTimesOutWithAPagedArrayIsRepeatedWithAnOrdinaryOne`.
