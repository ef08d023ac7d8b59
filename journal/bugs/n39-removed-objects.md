# A commit encoded objects that the briefcase no longer held

Found by a tester (a model). `samples = samples.filter(...)` at 60% of `maxBriefcaseBytes` suspended the group, as did a `RegExp` in a removed array.

**Cause.** A commit encoded every paged object that a run had opened.

**Fix.** It follows references from the root. If an opened object is not reached, reference counts tell whether an unread page still holds it, and only then are those pages followed.

**Cost.** That last case visits the header of every page. A removed cycle can stay stored until the next sweep.

**Test.** `CommitTimingTest.commitIgnoresObjectsThatARunHasRemoved`.
