# N219: an exclusive reader that was opened by name missed the first messages

- **Found by:** a tester (a model), on node processes.
- **Symptom:** A template created the mailbox later, its group consumed three messages, and the reader got only the fourth.
- **Cause:** The directory stored only patterns with `*`, so the cursor was created at the offer of a running poll.
- **Fix:** A name that is missing at the opening gets an entry in its own directory shard, until the mailbox is created. Names have a limit of their own. At first their entries lasted until `delete` and counted as globs, so a fleet of readers that only close would have filled the table.
- **Rejected:** Storing present names too. Their opening would need the directory, which a site that is cut off lacks, and a selector of 5,000 names would fill the table.
- **Limit:** A mailbox that is deleted and created again is covered only from the leader's offer (`nameIsCoveredAfterItsMailboxIsCreatedAgain`, expected to fail). That needs a table of names that scales like the directory's, and a rule for when an entry ends.
- **Test:** `GlobSubscriptionTest.missingNameIsCoveredFromItsFirstMessage`.
