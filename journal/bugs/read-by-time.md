# A read by time omitted staged messages

Random seed 35000980 found a `readMessages` with `toMs` that left out five messages and named no gap.

A replica skipped every offset after its first file whose events were all too late, and did not look at its buffer. That assumed that `acceptedAtMs` grows with the offset,
and `RetentionChecker` excused any mailbox in which it did not. But a staged message keeps its time and gets its offset later, here by 6.6 s and after a tick.
Since mailboxes with retention sort their senders, that needs no fault of a clock.

The replica now skips only the offsets between its too late files, and always reads its buffer. The checker has lost its exception, and the manual its caveat on clocks that are set back.
An offset in a missing file beside such files is still skipped without a gap. `RetentionTest.readByTimeFindsMessagesBehindLaterTimes` fails without the fix.
