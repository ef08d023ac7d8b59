# N209: one long log line or error for each mailbox filled the heap

**Found by** a tester (a model). 40,000 checks that each logged 16,000 characters halted nodes with 512 MiB.

**Cause.** A mailbox always kept one line, and one error for each group. Failures were not admitted at all, nor was the message that a dead letter copies. A follower charged an error only at the next sweep.

**Fix.** From 48% of the heap, the leader truncates lines and errors, and says so in the text. What remains passes the admission of runs. The first version miscounted [wide text](n434-wide-text.md). See [the design](../design/heap-admission.md).

**Test.** `GrowthAdmissionTest`: `longLogLinesAreTruncated…`, `longErrorsAreTruncated…`, `oneLargeDeadLetterForEachMailbox…`.

**Cost.** Diagnostics on a node that is more than half full can have only 200 characters.
