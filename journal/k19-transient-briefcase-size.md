# Commit timing decides whether a transient excess fails a JavaScript group

Fixed for small briefcases. A known limitation, which a tester (a model) reproduced: only commits checked `maxBriefcaseBytes`, so a wait between two messages decided whether the group is suspended.

**Failed attempt.** Every briefcase was encoded after every run. These are ns per run in `WorkerBenchmark`, from three alternated runs on a busy host:

| Briefcase | Checked by commits | Checked after each run |
|---|---|---|
| Five fields, 70,000 mailboxes | 594 to 936 | 1,169 to 1,857 |
| Also 300 numbers in one of the two groups, 500 mailboxes | 536 to 995 | 4,198 to 5,930 |

It was not kept because the cost grows with the briefcase: by the code, each run would compare all of a large typed array that it uses, or encode all of a large string. That would stall groups that work now.

**Rejected.** Deferring the verdict until later messages have run does not remove the timing: a wait after the message with the excess must report something, and a suspension that ends by itself is visible too.

**Fix.** After each JavaScript run, `size-bound.js` adds up a bound of the decoded values, in which a string or buffer takes constant time. Only a bound above the limit, or more than 1,024 values, leads to an encoding.
In the second case the checks pause until the next commit. A first version gave up on each paged briefcase, so one large string beside the excess defeated it.
A Java briefcase of up to 512 bytes is written after each run, and a failure forces the commit that reports it.

**Cost.** A group whose small briefcase briefly exceeds the limit is now always suspended. These are ns per run in `WorkerBenchmark` with 5,000 mailboxes, from three alternated runs on an overloaded host:

| Handlers | Before | After |
|---|---|---|
| JavaScript | 1,449 to 2,440 | 2,026 to 2,398 |
| Java | 1,320 to 1,887 | 1,900 to 2,276 |

**Still open.** Timing decides for larger briefcases, where the check would take time in proportion to the briefcase for each message, and for a Java constant or omitted field that a later run resets.

**Test.** `CommitTimingTest` and `JavaReloadTest.transientUnstorableStateGivesTheSameResultOrFailsACommit`. The expected failure is `transientExcessBesideManyValuesFailsWithEveryScheduleOrWithNone`.
