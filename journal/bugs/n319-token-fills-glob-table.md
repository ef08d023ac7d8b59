# N319: a send-only token filled the glob table of all devices

- **Found by:** a tester (a model), on node processes.
- **Symptom:** It opened 1,024 globs, and other tokens got `LIMIT_EXCEEDED`.
- **Cause:** No check compared a glob with the token's patterns, and all devices shared one limit.
- **Fix:** A glob that shares no name with the patterns is not stored, and an opening with only such globs is `UNAUTHORIZED`. An issued token can have 256 entries.
- **Test:** `GlobSubscriptionTest.oneTokenCannotFillTheTable`.
