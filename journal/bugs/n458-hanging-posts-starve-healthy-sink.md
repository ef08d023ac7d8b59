# N458: hanging posts stopped a healthy sink to the same server

- **Found by:** a tester (a model), on node processes. It was a regression of [N308](n308-large-post-blocks-sinks.md) with [N418](n418-sinks-overload-serial-receiver.md).
- **Symptom:** While large and small posts to another endpoint hung, an alert was not posted in 120 s.
- **Cause:** Timeouts had lowered the window to 2. The queues of large and of repeated posts come first, and each took one request.
- **Fix:** If no first attempt of a small message is open, one may exceed the window.
- **Rejected:** One shared request for large and repeated posts, with which either queue could stop the other.
- **Test:** `SinkTest.hangingLargeAndSmallPostsLeaveARequestForAHealthySink`.
- **Cost:** A shard can have one request more than its window, but never more than 16.
