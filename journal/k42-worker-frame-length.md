# The node trusted the length of a worker's frame

Found in an [audit](library-audit.md) by a model. A damaged length made the node allocate up to 2 GiB.

**Fix.** A length above a third of the heap closes the socket, which counts as the loss of the isolate. No admitted result is that large.

**Test.** `LocalSocketTest`, and `RemoteWorkerTest.malformedFrameDiscardsTheIsolate` for the reaction to a frame's content.

**Briefcases.** The node also checks the fields of each page, and the tags and lengths of its entries or of a whole briefcase, and treats a difference as the loss of the isolate (`ResultReaderFuzzTest`).
A page must not link or refer to a page that the same change deletes, or that a complete briefcase lacks; either would have been replicated and failed each later load. The cost is one pass over each commit on the event loop, which was not measured.

**Still open.** A change may refer to a page that never existed (`changeThatRefersToAnUnknownPageDiscardsTheWholeFrame`, an expected failure), or delete one to which an unchanged page refers. To see that, the node would have to mirror the worker's page table and reference counts for every loaded briefcase.
References inside entries, and a later page with one entry, which may be any bytes of a buffer, are not checked either. Only a defect of the worker can produce these; none has been seen.
