# N131: Concurrent uploads halted two of three nodes

- **Found by:** a tester (a model).
- **Symptom:** 100 Java clients each sent one message of 4 MB. The leader, with a heap of 256 MiB, exited, and so did its successor.
- **Cause:** Each connection allocated its partial frame, and nothing bounded their sum.
- **Fix:** A client's frame reserves its length first. Until then the node stops reading that connection, and reports progress so that the client neither repeats nor relays the frame.
- **Tests:** `ConcurrentUploadTest`, `FrameAdmissionTest`.
- **Cost:** Such a node receives 8 of those messages at a time. The later frames of a paused client wait too, including its answers to the queries of timers.
- **Not built:** Dropping the frame would make a slow link carry it again.
