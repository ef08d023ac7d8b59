# N308: one open post above 1 MiB stopped the other sinks to that server

- **Found by:** a tester (a model), on node processes.
- **Symptom:** Alerts waited for 29 s behind one unanswered post of 2 MB, and again at each of its retries.
- **Cause:** A shard started no post to a server while 1 MiB was open.
- **Fix:** Messages above 64 KiB have their own queue, and use at most 4 of the 16 requests. The [reservations](n205-sink-halts-nodes.md) bound the bytes.
- **Test:** `SinkTest.unansweredLargePostsDelayNoSmallOneToTheSameServer`.
