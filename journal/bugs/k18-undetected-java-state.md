# K18: Java state outside the briefcase changed at a move

The manual listed it, and a tester (a model) showed three cases on real processes.

| Case | Cause | Fix | Test in `JavaReloadTest` |
|---|---|---|---|
| A static `StringJoiner` that runs append to | The check of constants did not know the class | It also compares that class, `Semaphore`, `CountDownLatch` and the remaining atomic references | `stateInALibraryObjectFailsTheCommit` |
| A constant that reads the clock | Nothing checked it | New code is initialized twice, and refused if a value differs | `initializerThatReadsTheClockIsRefusedUnlessItsCodeIsAttached` |
| A field of a nested object that the codec omits | Only the briefcase's own fields were compared | The comparison follows fields three levels down | `omittedFieldOfANestedObjectFailsTheCommit` |

Code that is attached already is not initialized twice, because a refusal would stop its moves.

**A regression.** A tester (a model) found that a correct ring buffer in a nested object was suspended by equal readings, because then no start index changes the written bytes. The briefcase's own fields had that fault before.
A field now counts as omitted only if no method that `writeBriefcase` can reach reads it (`WrittenFields`, `fieldThatTheCodecReadsMayBeNormalized`).

**A second regression.** That rule also passed a field of the briefcase class that the codec only validates, clamps or writes under a condition, which 0.5.0 had refused. There the rule of 0.5.0 is back, with one exception:
an integer that affects the bytes once the briefcase's arrays and lists have distinct elements (`DistinctElements`), and not otherwise, is an index. The probe also tries each other integer as 1, for an empty ring.
The test is `fieldThatTheCodecReadsButDoesNotWriteFailsTheCommit`. Flipping the other fields until the lost one has an effect was rejected, because it passes `isArmed ? count : 0` even if runs use `count` while that is false.
A tester (a model) found that rings of `BigDecimal`, of maps and of nulls were refused (`indexOfARingOfOtherObjectsMayBeNormalized`).

**A third regression.** The first answer to that passed every integer that is read if some container's elements could not be varied, so an unwritten counter beside an array of nulls or a list of maps was lost silently, which 0.5.0 had refused.
Now nothing passes without an observed effect. The probe replaces the first element, and then all elements, of each container by samples of its declared type (`SampleValues`), and compares what the codec wrote up to an exception,
because it may reject a sample. The test is `onlyTheIndexMayBeOmittedBesideNullsOrEqualObjects`. An empty ring whose element type has no sample, such as an abstract class, is refused as in 0.5.0.
The search restores the briefcase many times, so each worker process remembers the indexes that it has found. A data flow analysis of the bytecode was not built: it would have to follow an index through iterators, lambdas and the JDK.

In a nested object, 0.5.0 accepted that expression, and it is correct if runs ignore the stale value, so a nested field that is read still passes, as a run of that release on real processes confirmed (`nestedFieldThatTheCodecReadsButDoesNotWriteFailsTheCommit`, an expected failure).

A tester (a model) found two faults in that probe. It passed any integer that is written with each element, such as the next sequence number of an empty reorder buffer; a control with equal elements must now show no effect
(`fieldThatIsWrittenWithEachElementFailsTheCommitWithoutElements`). And it called constructors, which changed a static list or rejected the sample; samples are now allocated without one (`searchForAnIndexCallsNoConstructor`).

A reader (a model) noticed that a record which is already in a ring was still varied through its constructor, the only way to set its fields. A constructor that records its argument in a static field thus saw the probe's values, and one that rejected them made a correct ring fail.
The probe now keeps such a record and relies on samples. `StaticAccess` finds the static fields in the constructor's bytecode and in the methods that it names, but not in overrides (`searchForAnIndexCallsNoRecordConstructorThatUsesStaticState`).
A sample record has default fields, so a ring of such records whose fields are all 0 may be refused, as in 0.5.0.

**A wrong answer from the probe.** A tester (a model) interned a ring's elements in a `transient` cache. The probe took the restored briefcase for its own and overwrote them, so groups stored and sent `"x"` instead of `"PASS"`. 0.5.0 had refused that ring.
The probe now skips objects that two restored briefcases share, and undoes each of its other changes (`UndoLog`, `searchForAnIndexChangesNoSharedObject`). The first alone misses a cache that gains new objects at each read, and the second alone leaves what a shared object has memoized from a probe's value.
Copying the elements was rejected, because a list cannot be copied with its class, and aliases between fields would be lost.

That was incomplete. Another tester (a model) showed that `writeBriefcase` itself can memoize what it derives from a sample, and so can a constructor through an inherited method, which `StaticAccess` does not follow. No undo reaches that.
If the code has a `transient` field or library state, its thread now discards the classes after a search, as after a stopped run (`searchForAnIndexLeavesNothingInACacheOfTheCodec`). The commit's bytes were written before the search.
The indexes that were found are kept by name with the jar, so a worker process pays for each once: its caches start empty, and groups with that code on that thread repeat their uncommitted runs. A search that fails pays each time.
A second copy of the classes for the probe was not built, because it would run their initializers inside a commit. The simpler probe that only sets the lost field, as in 0.5.0, still runs on the live classes.

**Failed attempt for nested fields.** Refusing a nested integer if a negative value makes the codec throw caught the field that is only validated, but also refused the correct ring of `fieldThatTheCodecReadsMayBeNormalized`, which 0.5.0 accepts.
No check at a commit can be exact: two groups with the codec `isArmed ? count : 0` have the same live and restored briefcase, and differ only in whether a later run uses the stale `count`.
Storing the lost fields beside the codec's value was rejected, because a codec may normalize some fields together, and restoring one of them would corrupt a correct ring.

**Cost.** Each node runs the initializers of new code once more. A group of 0.5.0 that has the first or third mistake is suspended at its next commit, until its field is stored or `transient`.

**A library's objects.** Their public fields are now compared (`JavaJarTest.stateInAnObjectOfAJarsLibraryFailsTheCommit`), because a cache is not public. Private fields cannot be told from caches:
a counter of ids and a counter of cache hits change alike, and only the first affects a result. Comparing the results of repeated runs was rejected, because handlers may read the clock and random numbers.

**Still open.** Private state of a library's object, or of JDK classes such as `Random` and `CRC32`, is not detected, and neither is an omitted field of a collection's element.
The expected failure is `JavaJarTest.privateStateInAnObjectOfAJarsLibraryFailsTheCommit`.

## A known index hid the same field in another class

A tester (a model) gave two briefcase classes one inherited field, as a ring's index in one and an unwritten counter in the other. Once the worker knew the index, it skipped the check for both, and a move reset the counter.
The known indexes are now kept for each briefcase class (`JavaReloadTest.indexOfOneBriefcaseClassIsStillCheckedInAnother`). One class that uses a field in both ways still passes; 0.5.0 refused it.

## A failed attempt: refusals for new code

Commit 82e6321f searched the bytecode for a library's accumulators behind a constant, and required each nested field to be written. A flag in the definition exempted attached groups. A tester (a model) found three regressions on real processes, so it was reverted:

| Id | Regression | Cause |
|---|---|---|
| N466 | A template of 0.7.0 with a correct group refused new devices, or suspended their groups. | A template stores no flag, so its code counted as new. A `CRC32` that each run resets was refused. |
| N468 | A constant Gson `JsonObject` or `RoaringBitmap` that runs only read was refused. | Calls were matched by name, and `LinkedTreeMap.get` reaches a `size++` behind a flag. Matching the owner fixes only the first. |
| N469 | A table of 36,500 Joda dates was refused after 10 s, against 0.6 s. | The search was repeated for each object. |

A comparison of private fields after runs had been rejected, because it takes a lazily cached hash for state. The rule for nested fields could return once a template records its format.
