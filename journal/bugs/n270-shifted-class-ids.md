# N270: After a move, a stored instance had another class

Found by a tester (a model) in 0.7.0. A stored `UpperLimit` became a `LowerLimit`.

**Cause.** The table of ids was built at its first use, which could be inside a run that had changed a package's object. That shifted the ids of later objects.

**Fix.** Code with mutable objects builds the table before its first run. These are the ids that 0.7.0 used whenever it decoded first, so stored briefcases open as they did.
The changes of a failed run are now undone before the next task decodes or encodes a constant, which had the same mistake.

**Not repairable.** An id that 0.7.0 stored from a shifted table is a valid id of another object. The bytes do not tell the two apart, so such a briefcase opens as after a move in 0.7.0.

**Test.** `definitions/changed-package-ids.js` and `aborted-package-change.js`.

**Cost.** One traversal of the modules' objects per evaluation.
