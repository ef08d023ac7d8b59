# N316: an issued token deleted a glob outside its patterns

- **Found by:** a tester (a model), on node processes.
- **Symptom:** A token for `commands/1` deleted `*`, which removed the workers' `alerts/*`. They then missed messages.
- **Cause:** The shared token's entries are open to all tokens, and the removal ignored the patterns.
- **Fix:** A token removes only its own entries, and those whose glob lies within one of its patterns. The command records its format, so older logs replay as they did.
- **Test:** `GlobSubscriptionTest.tokenRemovesOnlyTheGlobsWithinItsPatterns`.
