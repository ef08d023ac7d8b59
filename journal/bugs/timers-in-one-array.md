# A move encoded all timers of a mailbox in one array

Suspected by a tester (a model), and reproduced by the developer (a model): with 256 MiB heaps, moving a mailbox with 200,000 timers whose names had
250 characters halted two of three nodes with an `OutOfMemoryError`.

**Cause.** The header held the timers of all groups, so a move or snapshot encoded, sent and logged them in one piece.

**Fix.** The timers of a group follow the header in `Timers` parts if they exceed one chunk. They also count toward the size that paces moves.

**Test.** `LargeStateTest.manyTimersAreStoredInSmallChunks`.

**Cost.** One new part in format 3.
