# A failover with many distinct params halted each next leader

Found by a tester (a model), also in 0.5.0. 5,000 mailboxes with their own params of 20 KB and an `onFailover` handler or a timer exhausted a heap of 256 MiB, again after each restart.

**Cause.** A lane bounded the briefcases and messages of a batch, but not its params and code, which the node copies into one request.

**Fix.** It counts each distinct definition and code of the batch.

**Test.** `BatchSizeTest`.
