# A new client counted as dead

- **Found by:** a tester (a model). Release 0.5.0 had the bug too.
- **How it showed:** With 200 ms for each new connection, 8 of 8 Python clients got a false alarm in a cut of 3 s.
- **Cause:** The first message overtook the first poll, which needs another connection. A shard took an unknown client for one that had timed out, and the owner ignored it until its next message.
- **Fix:** The first request that names a client at its shard starts its timeout. The shard remembers the last 16,384 clients that have timed out, so their messages do not start another.
- **Test:** `UncertainExpirationTest.clientWhoseFirstPollFollowsItsFirstMessageIsAwaited`.
- **Rejected without a build:** Six seconds for every unknown client. After a failover, each client that had long been dead would delay timers again.
- **Limit:** If the mailbox moves between the opening and the first message, the client's shard does not see that message.
