# N101: Open HTTP channels stopped in a cut-off site

- **Found by:** a tester (a model).
- **Symptom:** A Python device timed out for 2 of 10 mailboxes of its own site.
- **Cause:** It changed to a node of that site, which had to ask the unreachable directory for each name.
- **Fix:** Clients now keep a signed location, as a Java client keeps its cache, and a node adopts it. A handle has the location at its
  opening. Python also passes the latest one, for channels and subscriptions.
- **Test:** `UnreachableDirectoryTest`.
- **Cost:** A signature for each item that has a location, and about 30 more characters in a handle.
- **Limit:** A device that passes no `location` still needs the former shard or the directory after a move.
- **Still open:** Without `sessionId`, a subscription's open or delete takes a number from the directory, which orders it after abandoned requests.
  `subscriptionOpensAtItsLocationWithoutASessionId` is expected to fail. The [tickets](n103-late-abandoned-call.md#attempt-tickets-for-the-repeat-of-another-client) that were tried give that order without the directory.
