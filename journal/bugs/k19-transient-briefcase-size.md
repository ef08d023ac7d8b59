# Commit timing decides whether a transient excess fails a JavaScript group

Fixed for small briefcases. A known limitation, which a tester (a model) reproduced: only commits checked `maxBriefcaseBytes`, so a wait between two messages decided whether the group is suspended.

**Failed attempt.** Every briefcase was encoded after every run. These are ns per run in `WorkerBenchmark`, from three alternated runs on a busy host:

| Briefcase | Checked by commits | Checked after each run |
|---|---|---|
| Five fields, 70,000 mailboxes | 594 to 936 | 1,169 to 1,857 |
| Also 300 numbers in one of the two groups, 500 mailboxes | 536 to 995 | 4,198 to 5,930 |

It was not kept because the cost grows with the briefcase: by the code, each run would compare all of a large typed array that it uses, or encode all of a large string. That would stall groups that work now.

**Rejected.** Deferring the verdict until later messages have run does not remove the timing: a wait after the message with the excess must report something, and a suspension that ends by itself is visible too.

**Fix.** After each JavaScript run, `size-bound.js` adds up a bound of the decoded values, in which a string or buffer takes constant time. Only a bound above the limit, or more than 16 values, leads to an encoding.
In the second case the checks pause until the next commit. A first version gave up on each paged briefcase, so one large string beside the excess defeated it.
A Java briefcase of up to 64 bytes with the default codec is written after each run, and a failure forces the commit that reports it.

**Cost.** A group whose small briefcase briefly exceeds the limit is now always suspended. These are ns per run in `WorkerBenchmark` with 5,000 mailboxes, from three alternated runs on an overloaded host:

| Handlers | Before | After |
|---|---|---|
| JavaScript | 1,449 to 2,440 | 2,026 to 2,398 |
| Java | 1,320 to 1,887 | 1,900 to 2,276 |

**A regression.** The first limits were 1,024 values and 512 bytes with any codec, and only briefcases of a few fields had been measured. A tester (a model) found that a hot mailbox with a ring of 300 readings no longer kept up with 50,000 messages a second,
and that a Java codec that scans a sparse histogram fell to 1,200. A codec's output does not bound its time, so only the default one is checked (`JavaReloadTest.handWrittenCodecIsNotCalledAfterEachRun`). A test of the two limits would be timed.
These are thousands of messages a second while a group drains 500,000, from one run each on a busy host:

| Briefcase | 0.5.0 | First limits (the tester's run) | Now |
|---|---|---|---|
| JavaScript, one counter | 825 | 608 | 561 |
| JavaScript, ring of 300 records | 2,688 | 23 | 1,852 |
| JavaScript, object of 400 keys | 2,183 | 33 | 1,050 |
| Java, one counter with the default codec | 4,854 | 467 | 447 |
| Java, 50 counters | 4,950 | 132 | 2,809 |

**Rejected.** A check that stops once it has been slow makes the verdict depend on timing again. Tracking the changes of each run would need a proxy for every object, which costs more than the check.

**Still open.** Timing decides for larger briefcases and for other codecs, where the check would take time in proportion to the briefcase for each message, and for a Java constant or omitted field that a later run resets.

**Test.** `CommitTimingTest` and `JavaReloadTest.transientUnstorableStateGivesTheSameResultOrFailsACommit`. The expected failure is `transientExcessBesideManyValuesFailsWithEveryScheduleOrWithNone`.

**Later.** [Compiled code](../design/javascript-message-path.md) now computes the bound for a code's usual layout, and the traversal serves the others.
