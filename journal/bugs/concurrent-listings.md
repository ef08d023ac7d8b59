# Concurrent listings of names halted a node

- **Found by:** a tester (a model), in the code. A script reproduced it on node processes.
- **Symptom:** With 60,000 mailboxes, 60 parallel `GET /v1/mailboxes` requests halted a node with a heap of 256 MiB. The monitor token may send them.
- **Cause:** Each listing holds pages of 8,192 names from all eight directory shards, even for a small `limit`, and no budget counted them.
- **Fix:** A node runs one listing for each 256 MiB of heap, and the replies count like those of other reads.
- **Test:** `LargeResponseTest.parallelListingsOfManyNamesSucceed`.
- **Cost:** Further listings wait, and get 503 after their `timeoutMs`.
