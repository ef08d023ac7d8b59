# N172: a slow `createSink` undid a concurrent `deleteSink` of a new mailbox

- **Found by:** a tester (a model), on node processes.
- **Symptom:** A mailbox that was created during the call got the sink from the directory, lost it to `deleteSink`, and got it again. The random workload avoided this race (K139).
- **Cause:** The call's second listing opened every mailbox that its first had not, including those that were created with the sink.
- **Fix:** Each entry of the directory records the first mailbox id that has it, and the second pass opens only earlier ones. For that id to be exact, a leader proposes no creation while a change that matches it is unapplied. A repeated change keeps the id, so a lost response does no harm. `listGlobSubscriptions` now reads all shards, and so shows what a failed call has left. The random workload has the race again.
- **Rejected:** Returning the counter at the time of the response, which a retry moves past such a mailbox.
- **Cost:** A creation can wait for one commit of the directory. Format 5 adds a field to the entry and to the command.
- **Limit:** Two concurrent calls with globs are not atomic across the directory's shards. Repeating the one that should apply completes it.
- **Test:** `GlobSubscriptionTest.slowCallOpensALaterMailboxOnlyOnce`.
