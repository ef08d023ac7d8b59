# N3: A failover gave a first HTTP attempt `ignoredCount`

- **Found by:** a tester (a model).
- **Symptom:** After one leader kill, devices that followed the manual sent 100 readings twice, and Python senders failed with
  `SENDER_FENCED`.
- **Cause:** The serving node guessed from its own retransmissions whether saved sequences were those of the request. It split a request
  into runs, and a retransmitted run found the later ones saved.
- **Fix:** The node first logs `ClaimSequences` with a hash of each body, and appends only if the channel accepts the claim. The channel
  keeps the hashes of its latest request and a digest at the start of 31 earlier ones (`SequenceClaims`). Equal bodies pass, whoever
  repeated them, and others are refused. The messages wait in a paused `SendChannel` meanwhile, so timers still wait for them.
- **Test:** `RepeatedRequestTest.copiesOfALargeRequestGetTheSameResponse`, and `SequenceClaimTest` for the state.
- **Cost:** A second log entry for each HTTP send. Each HTTP channel holds 4 bytes per body of its latest request, and up to about 330 bytes
  more. Other bodies pass for a repeat with a probability of 2^-32.
- **Measured:** Three alternating runs on four cores of a busy machine, before and after. Median latency of one body: 2.8-3.9 and 4.4-9.9 ms.
  Python to one mailbox: 248,000-280,000 and 170,000-269,000 messages/s. To 2,000 mailboxes: 106,000-157,000 and 99,000-142,000.
- **Not built:** A check in each run cannot refuse a request as a whole, because a retransmission splits it differently. One digest per
  request would refuse a retry with a smaller batch, which the Python client sends on a slow link. An id per HTTP attempt would report the
  retry of a proxy as new data.

## Regression: consecutive items got `SEQUENCE_GAP`

A tester (a model) posted three consecutive items of one channel in one array, and only the first was saved. All claims preceded the first
append, and a mailbox refuses a claim that leaves a gap. `PendingAppends` now delays a claim until the node's preceding item of that channel
has ended, so such items cost two log round trips each. Test: `RepeatedRequestTest.consecutiveItemsOfOneChannelAreSavedInOrder`.
