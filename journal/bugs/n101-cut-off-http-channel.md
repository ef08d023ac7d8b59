# N101: Open HTTP channels stopped in a cut-off site

- **Found by:** a tester (a model).
- **Symptom:** A Python device timed out for 2 of 10 mailboxes of its own site.
- **Cause:** It changed to a node of that site, which had to ask the unreachable directory for each name.
- **Fix:** Clients now keep a signed location, as a Java client keeps its cache, and a node adopts it. A handle has the location at its
  opening. Python also passes the latest one, for channels and subscriptions.
- **Test:** `UnreachableDirectoryTest`.
- **Cost:** A signature for each item that has a location, and about 30 more characters in a handle.
- **Limit:** A device that passes no `location` still needs the former shard or the directory after a move.

## Remainder: a subscription's open or delete needed the directory

Without `sessionId`, the node took a number from the directory, to order the request after abandoned ones. It now checks the connection when it gets the leader's
[ticket](n103-late-abandoned-call.md), which gives the same order. Each such request leaves a result in the mailbox for 15 minutes.
Test: `UnreachableDirectoryTest.subscriptionOpensAndEndsAtItsLocationWithoutASessionId`.
