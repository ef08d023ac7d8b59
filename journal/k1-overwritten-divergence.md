# A snapshot overwrote a second history

**Found by.** Known from earlier work.

**Symptom.** A follower whose differing entries preceded the leader's stored log installed a snapshot, and nothing reported the
loss.

**Cause.** Only appends were compared.

**Fix.** A snapshot lists the starts of its last 16 terms. A follower whose last committed term contradicts them stops the shard.

**Limits.** It misses histories that split within one term or over 16 terms ago, and a replica that was replaced meanwhile.

**Test.** The cases of `DivergenceTest` with 2,000 entries.

**Cost.** Up to about 200 bytes in each saved replica state.
