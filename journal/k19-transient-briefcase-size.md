# Commit timing decides whether a transient excess fails a JavaScript group

Open. A known limitation, which a tester (a model) reproduced: only commits check `maxBriefcaseBytes`, so a wait between two messages decides whether the group is suspended.

**Failed attempt.** Every briefcase was encoded after every run. These are ns per run in `WorkerBenchmark`, from three alternated runs on a busy host:

| Briefcase | Checked by commits | Checked after each run |
|---|---|---|
| Five fields, 70,000 mailboxes | 594 to 936 | 1,169 to 1,857 |
| Also 300 numbers in one of the two groups, 500 mailboxes | 536 to 995 | 4,198 to 5,930 |

It was not kept because the cost grows with the briefcase: by the code, each run would compare all of a large typed array that it uses, or encode all of a large string. That would stall groups that work now.

**Test.** The expected failure `CommitTimingTest.transientExcessFailsWithEveryScheduleOfCommitsOrWithNone`.
