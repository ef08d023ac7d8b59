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
  The shards of a node now share a limit of an eighth of the heap, and throttle their senders above it.
- **Slow links:** Of 20 uploads at 100 KB/s, 12 then timed out, because a dropped frame is still uploaded to its end. 0.5.0 had saved all. While at most half of the budget ends in a second, the limit is now three times as high.
  The first rule required that no frame ended. A tester (a model) started 16 uploads 1.1 s apart, and 10 timed out (`FrameAdmissionTest.endOfOneSlowUploadKeepsTheHigherLimit`).
- **Failed attempt:** A fixed queue for each shard, of a 128th or a 32nd of the heap, throttled those uploads, because they end together. The repeat takes as long again, so 13 of 20 calls timed out.
  With the shared limit, 4 did. The first throttling of a message now also restarts its call's timeout. The script then saved all 20 in 2 of 2 runs, one of which had a repeat.
- **Tests of that:** `OversizedMessageTest.uploadsThatEndTogetherAreNotThrottled` and `endOfATermReleasesItsQueuedBatches`, `SendChannelTest.reportsOnlyTheFirstThrottlingOfAMessage`.
- **Third cause:** A tester (a model) halted a node with 92 slow uploads of 1.06 and 2.15 MB. G1 gives such arrays whole regions, 2 and 3 MiB, and the budgets counted their lengths. They now count regions of 1 MiB
  (`FrameAdmissionTest.largeFrameReservesWholeHeapRegions`). The script halted a node in 4 of 8 runs before, and in none of 8 after. Fewer such uploads run at once. Default heaps of 1 to 4 GiB have regions of 4 MiB, which the rounding does not cover.
- **Open, new in 0.6.0:** While slow uploads hold the whole limit, a fast client's large send is dropped too, and times out (28 uploads of 3.5 MB, 256 MiB). With 16, some wait 16 s. A reservation that grows
  with the received bytes could deadlock, and was not tried.
- **Limit:** Slow uploads beyond three eighths of the heap are dropped and repeated, which is no progress for `timeoutMs`. See [N114](slow-link.md).
