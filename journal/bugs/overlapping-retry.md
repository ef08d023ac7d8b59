# An overlapping HTTP retry with equal bodies got status 409

- **Found by:** a tester (a model). After the sequences 1-3 and 4-6, a retry of 3-9 got `SEQUENCE_UNVERIFIABLE`, which 0.5.0 did not give.
- **Cause:** A channel kept a hash for each body of its latest request, but only the digests at the boundaries of earlier items.
- **Fix:** It also keeps the hashes of its last 32 items, for up to 1,024 bodies before the latest request. Entries of format 3 replay as before.
- **Cost:** 124 bytes for a channel with one body per request, and at most 4 KiB.
- **Not built:** Comparing only the part between two boundaries would accept a stale counter's new first body if the following readings are equal, and lose it.
  A hash for every body of 32 items could take 128 MB for one channel.
- **Test:** `SequenceClaimTest.retryMayStartAndEndInsideTheLast32Requests`.
