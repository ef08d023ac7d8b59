# N73: New bodies under saved sequences got a plain 200

- **Found by:** a tester (a model).
- **Symptom:** During a failover, three readings were ignored without `ignoredCount`.
- **Cause:** The guess of [N3](n3-false-ignored-count.md), wrong in the other direction: after a retransmission, the node took all saved
  sequences for its own.
- **Fix:** The claims of N3. The request now gets 409 `SEQUENCE_CONFLICT` and saves nothing.
- **Test:** `RepeatedRequestTest.newBodiesUnderSavedSequencesAreRefusedAsAWhole`. It has no failover, because the verdict no longer depends
  on retransmissions.

## Regression: an old repeat got `SEQUENCE_CONFLICT`

- **Found by:** a tester (a model).
- **Symptom:** A repeated array of 40 items for one channel got `SEQUENCE_CONFLICT` for its first 8, and the documented recovery saved those twice.
  An array of 10,000 items took 30 s and partly timed out.
- **Cause:** Each item was a claim of its own, which waited for its predecessor. A channel kept the digests of 32 claims, and reported an older
  overlap with the code of a proven conflict.
- **Fix:** Consecutive items of a request share one claim, which marks their boundaries. If it is refused, the node bisects the items, so that each gets
  its own verdict. A channel keeps up to 16,384 boundaries from its last two sweeps (`DigestHistory`), which also covers deep pipelines.
  An overlap beyond that gets the new code `SEQUENCE_UNVERIFIABLE`, whose recovery does not renumber a repeat.
- **Tests:** `RepeatedRequestTest` (`arrayWithOver32ItemsOfOneChannelCanBeRepeated` and the three after it), and `SequenceClaimTest`. Its test of the
  last 32 requests now spreads them over sweeps, and still checks both sides of the bound.
- **Cost:** 8 bytes of heap for each HTTP item of the last one or two minutes, and at most 150 KB per channel. A channel that falls idle keeps them for 15 minutes.
- **Not built:** Status 200 with `ignoredCount` for an overlap that is too old would keep the programs of 0.5.0 working, but is the loss of K4 for a counter that is far
  behind. A verdict for every sequence needs state that grows with every message.
