# N205: valid messages to a sink halted each leader in turn

- **Found by:** a tester (a model), on node processes.
- **Symptom:** 96 messages of 16 KB, each with 4,000 references to one row, ended every leader with `OutOfMemoryError`, again after each restart. So did one message of a million pairs with three sinks.
- **Cause:** A post checked for five times the stored size and reserved nothing. Its JSON text had 96 MB, and the JDK's client copied it once more.
- **Fix:** The text is never in the heap. `PostEntity` counts its length, and then writes it to the socket from the tree, whose repetitions share their nodes. The copy of the message and the
  tree each hold a reservation in an `OriginQuota`, which bounds the sum over all shards and servers. A post waits for its reservation, and a tree that cannot fit is the error of that sink in `status`.
- **Rejected:** The conversion of HTTP polls, which buffers the text: a slow receiver would hold 96 MB for each post. One first-come queue for the memory, which a silent server would fill.
- **Same mistake elsewhere:** The directory charged only its names. It now charges templates and globs too, and refuses one whose eight copies would not fit.
- **Tests:** `HttpWebhookClientTest.expandedBodyIsStreamedAndItsReservationEnds` and `messageWhoseTreeExceedsTheHeapIsReported`, `OriginQuotaTest`,
  `LargeResponseTest.oversizedMessageStopsNeitherTheOtherMailboxesOfAReaderNorANodeWithSinks`, `GlobSubscriptionTest.directoryChargesItsGlobsAndTemplates`.
- **Regression:** The directory did not report its new charge as state, so `LeakChecker` failed runs that ended with a glob or a template.
- **Cost:** Each post is serialized twice, and the distribution has three more jars (Apache HttpClient).
