# N415: an isolated former leader kept posting after `deleteSink` had returned

- **Found by:** a tester (a model), on node processes.
- **Symptom:** It posted 27 further messages, and for 5 s beside its successor.
- **Cause:** A post needed no proof of leadership.
- **Fix:** Posts start only within 250 ms of the start of a successful confirmation, or at its completion.
- **Rejected:** A confirmation before each post, which would limit a mailbox whose replicas are in other regions to about 12 posts a second.
- **Cost:** The first post after a pause waits for one round trip to a follower.
- **Test:** `SinkTest.isolatedLeaderPostsNothingAfterTheDeletion`.
