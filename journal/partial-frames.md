# N131: Concurrent uploads halted two of three nodes

- **Found by:** a tester (a model).
- **Symptom:** 100 Java clients each sent one message of 4 MB. The leader, with a heap of 256 MiB, exited, and so did its successor.
- **Cause:** Each connection allocated its partial frame, and nothing bounded their sum.
- **Fix:** A client's frame reserves its length first. Until then the node stops reading that connection, and reports progress so that the client neither repeats nor relays the frame.
- **Tests:** `ConcurrentUploadTest`, `FrameAdmissionTest`.
- **Cost:** Such a node receives 8 of those messages at a time.
- **Regression:** The first fix paused a connection without a limit. A tester (a model) filled the budget with slow uploads, and a fast client's answers to the queries of timers waited behind
  its own frame, which raised a false alarm. A pause now ends after 2 s by dropping the frame, which the client repeats. Ordinary batches also have their own budgets.
  The tester also halted nodes with 44 paused uploads of 33 MiB, probably because Netty reads a closed connection to its end. Input during a pause now drops the frame too.
- **Second cause:** On idle cores the test failed in 4 of 8 runs. Heap dumps showed 110 to 133 MiB of complete batches that waited for the logs, because each shard could queue 32 MiB.
  A shard now queues a 32nd of the heap, from 2 to 32 MiB, and throttles its senders above that.
- **Slow links:** Of 20 uploads at 100 KB/s, 12 then timed out, because a dropped frame is still uploaded to its end. 0.5.0 had saved all. If no frame ends for a second, the limit is now three times as high.
- **Still open:** All 20 frames then arrive, but they end together, and 13 calls still time out. By the code, the one shard's smaller queue throttles them, and the repeat takes as long again.
  A queue of a 128th or a 32nd made little difference. One limit for all shards of a node was not tried. `OversizedMessageTest.uploadsThatEndTogetherAreNotThrottled` is expected to fail.
