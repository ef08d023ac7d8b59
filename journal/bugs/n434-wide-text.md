# N434: log lines beyond Latin-1 still halted all nodes

**Found by** a tester (a model) who attacked the fix of [N209](n209-diagnostics-halt-nodes.md). One `Ω` in each line halted all nodes with the account at 55%. It was also a lead of the first report.

**Cause.** The JVM stores such a string with two bytes for each character, and the account counted one.

**Fix.** `ProcessHeap.measureText`, for log lines, errors, results, keys, controllers and mailbox names. The sizes by which appliers drop lines stay as they were. The names of timers are still counted with one byte.

**Test.** `GrowthAdmissionTest.textBeyondLatin1CountsTwice`.

**Cost.** A scan of each such text, and of each changed key of a briefcase.
