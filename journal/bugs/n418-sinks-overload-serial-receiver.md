# N418: a burst stopped all sinks to a single-threaded receiver

- **Found by:** a tester (a model), on node processes.
- **Symptom:** 48 open posts needed 19 s, so each timed out, and the receiver processed only abandoned ones.
- **Cause:** A shard kept 16 requests open whatever their results, and another mailbox took each freed one at once.
- **Fix:** `PostWindow` halves the number after a timeout while other posts wait, down to 2, and raises it with successes ([at first only with fast ones](n459-slow-receiver-keeps-minimum-window.md)). Posts that have timed out get only half of it, so hanging endpoints do not displace the others of their server.
- **Rejected:** Shrinking by latency, which would throttle a slow server that has enough threads. Longer timeouts, which delay the retry after a lost connection.
- **Limit:** Shards do not coordinate. A server must answer two posts of each shard within the timeout.
- **Test:** `SinkTest.serverThatNeedsLongerThanTheTimeoutForAllOpenRequestsStillDrainsTheBacklog`.
