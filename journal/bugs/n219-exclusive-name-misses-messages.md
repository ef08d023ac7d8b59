# N219: an exclusive reader that was opened by name missed the first messages

- **Found by:** a tester (a model), on node processes.
- **Symptom:** A template created the mailbox later, its group consumed three messages, and the reader got only the fourth.
- **Cause:** The directory stored only patterns with `*`, so the cursor was created at the offer of a running poll.
- **Fix:** A name that is missing at the opening gets an entry in its own directory shard, until `delete`.
- **Rejected:** Storing present names too. Their opening would need the directory, which a site that is cut off lacks, and a selector of 5,000 names would fill the table.
- **Limit:** A name that exists at the opening, and is then deleted and created again, is covered only from the leader's offer. The manual recommends a glob for that.
- **Test:** `GlobSubscriptionTest.missingNameIsCoveredFromItsFirstMessageUntilTheDeletion`.
