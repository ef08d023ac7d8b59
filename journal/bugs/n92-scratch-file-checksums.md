# N92: a damaged scratch file changed an acknowledged message

A tester (a model) found that one flipped bit in the file of a large backlog reached the handler, and that a move copied it to all
replicas.

**Cause.** Pages above the memory budget are in mapped files, which had no checksums.

**Fix.** Each record in such a page has a CRC-32C, which every copy verifies. A mismatch halts the node; the other replicas serve,
and a restart rebuilds the pages from the log. Pages in memory have none.

**Cost.** Four bytes for each message in a file, and one checksum at each write and read.

**Test.** `NodePageAllocatorTest.damagedRecordInAFileIsNotReturned`, which failed without the fix.
