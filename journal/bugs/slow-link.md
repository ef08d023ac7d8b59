# Copies of a large call competed on a slow link

- **Found by:** a tester (a model).
- **How it showed:** At 750 kbit/s, a script's `poll` or `sendMessage` of 4 MB threw `TIMEOUT` after 60 s, although the transfer needs 43 s.
  So did a poll of 1,100 messages of 1 KB at 300 kbit/s. The Python client succeeded.
- **Cause:** The ping to the leader waited behind the frame, so the leader looked silent. The client sent the call again through a relay, and the copies shared the link.
- **Fix:** A client's connection knows when one frame has been arriving for 100 ms, and when the node reports the progress of an upload. For the next 3 s the client
  neither chooses a relay nor retransmits. It still searches, so it finds a new leader as before.
- **Test:** `SlowLinkTest`, `SlowTransferDetectorTest`. On a shaped link, the three cases above took 51, 50 and 38 s, once each. No test in the suite shapes a link.
- **Cost:** A link that is lost during such a transfer is relayed up to 3 s later.
- **Remains:** Only a complete frame counts as progress for `timeoutMs`, so a single frame that needs over 60 s requires a longer timeout. `ClusterClientTest.slowTransferCountsAsProgress` is expected to fail.
  A transfer belongs to a connection, not to a call, so counting it would keep a stuck call alive beside any other large transfer.
