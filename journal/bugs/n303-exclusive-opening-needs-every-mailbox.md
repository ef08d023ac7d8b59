# N303: no exclusive reader could open while one matching mailbox was unreachable

- **Found by:** a tester (a model), on node processes.
- **Symptom:** After the loss of a site, every opening of `alerts/*` timed out. One refusing mailbox likewise stopped a Python reader whose node had restarted (N304), and kept an operator from deleting a glob (N321).
- **Cause:** Each opening needed every present mailbox, even where the cursor existed.
- **Fix:** The caller first asks the directory whether an entry that it may read covers its glob. If so, an earlier call has opened those mailboxes: refusals are left to `poll`, and a silent mailbox gets 3 s. If that entry has another token's narrower patterns, only refusals are tolerated.
- **Rejected:** Letting the first opening succeed too. A mailbox without the cursor would lose the messages that its groups consume before the reader reaches it, without an error.
- **Cost:** One more round trip to the directory.
- **Limit:** A mailbox that the selector names exactly is still required.
- **Test:** `ExclusiveSubscriptionTest.laterReaderOpensWhileAMailboxIsUnreachable` and `laterReaderOpensDespiteARefusingMailboxAndCanDeleteTheGlob`.
