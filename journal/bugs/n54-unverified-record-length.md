# A damaged record length was allocated

**Found by.** A tester (a model), on real processes.

**Symptom.** One flipped bit in a chunk's length in the leader's snapshot halted the downloading follower with `OutOfMemoryError`
at each start.

**Cause.** `RecordReader` allocated the length before it had verified the checksum.

**Fix.** A record above 2 MiB is first verified in pieces. That covers segments too. A checksum of the header would not have
protected existing files.

**Test.** `RecordReaderTest.damagedLengthIsNotAllocated`.

**Cost.** Such records are read and hashed twice.
