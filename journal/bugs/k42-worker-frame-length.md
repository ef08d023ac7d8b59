# The node trusted the length of a worker's frame

Found in an [audit](../measurements/library-audit.md) by a model. A damaged length made the node allocate up to 2 GiB.

**Fix.** A length above a third of the heap closes the socket, which counts as the loss of the isolate. No admitted result is that large.

**Test.** `LocalSocketTest`, and `RemoteWorkerTest.malformedFrameDiscardsTheIsolate` for the reaction to a frame's content.

**Briefcases.** The node also checks the fields of each page, and the tags and lengths of its entries or of a whole briefcase, and treats a difference as the loss of the isolate (`ResultReaderFuzzTest`).
A page must not link or refer to a page that the same change deletes, or that a complete briefcase lacks; either would have been replicated and failed each later load. The cost is one pass over each commit on the event loop, which was not measured.

**References to missing pages.** A developer (a model) showed that a change could still refer to a page that never existed, or delete one to which an unchanged page refers, because the node looked only at the change.
It now keeps the page ids and reference counts of each loaded briefcase (`PageGraph`), and also checks the references inside entries. It refuses only states that the next load or read would fail on; unreachable cycles may stay until the worker sweeps them.
A page that was committed earlier is not checked when it is loaded, because an exception there would end the node instead of one group.
The tests are `changeThatRefersToAnUnknownPageDiscardsTheWholeFrame` and `changeMustLeaveNoReferenceToAMissingPage`. An earlier case accepted the same bytes as the first, on a slot that had no such page; it is now a case of the second, after a commit of that page.
The graph is a copy because the replica's briefcase lacks the commits that are not yet applied. A bit set of ids was rejected, because ids grow up to 2^30 however few pages exist.

**Cost.** Two entries of primitive hash tables for each page of a loaded briefcase, and one pass over the page headers at each load. Neither was measured.

**Not checked.** The content of a later page with one entry, which may be any bytes of a buffer, and whether a well-formed value is the one that the handler computed. Only a defect of the worker can damage these; none has been seen.
