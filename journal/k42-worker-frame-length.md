# The node trusted the length of a worker's frame

Found in an [audit](library-audit.md) by a model. A damaged length made the node allocate up to 2 GiB.

**Fix.** A length above a third of the heap closes the socket, which counts as the loss of the isolate. No admitted result is that large.

**Test.** `LocalSocketTest`, and `RemoteWorkerTest.malformedFrameDiscardsTheIsolate` for the reaction to a frame's content.

**Briefcases.** The node also checks the fields of each page, and the tags and lengths of its entries or of a whole briefcase, and treats a difference as the loss of the isolate (`ResultReaderFuzzTest`).
It does not check references, or a later page with one entry, which may be any bytes of a buffer. The cost is one pass over each commit on the event loop, which was not measured.
