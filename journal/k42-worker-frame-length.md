# The node trusted the length of a worker's frame

Found in an [audit](library-audit.md) by a model. A damaged length made the node allocate up to 2 GiB.

**Fix.** A length above a third of the heap closes the socket, which counts as the loss of the isolate. No admitted result is that large.

**Test.** `LocalSocketTest`, and `RemoteWorkerTest.malformedFrameDiscardsTheIsolate` for the reaction to a frame's content.

**Not changed.** The node does not validate briefcase pages from its own worker, because that would decode every commit twice. No handler can produce a corrupt page.
The expected failure is `ResultReaderFuzzTest.corruptPageDiscardsTheWholeFrame`.
