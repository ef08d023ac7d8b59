# An upgrade stopped the catalog for a false divergence

**Found by.** A tester (a model), on real processes.

**Symptom.** After the upgrade of a 0.5.0 cluster that had run for over two minutes, every catalog replica stopped with "replicas have different histories".

**Cause.** The catalog hashes the stored form of its header, which gained three fields. A replica that replayed the log of 0.5.0 compared its own hash with the one that 0.5.0 had logged.
No test opened stored data of 0.5.0.

**Fix.** A digest names the version of its hash function, and only equal versions are compared. That covers the directory and the data shards too.

**Test.** `DigestHistoryTest`, and `FormatVersion1Test.opensDataDirectoriesOfFormat2`, whose archive 0.5.0 wrote after 135 s. The first archive passed without the fix too. Its nodes had a small log, and probably replaced the digests with a snapshot.

**Cost.** The replay of an earlier release's log is not checked against that release. The replicas still compare their results with each other.

## The same symptom in the upgrade from 0.6.0

**Found by.** A model, when an overloaded machine stretched the upgrade scenario to three minutes. It normally stops the earlier release before its second comparison, and the archive of format 3 has one machine per site.

**Cause.** Format 4 puts other sites' replicas on a site's last machines, and applied that rule to the commands of format 3 too. With two machines in a site, the replayed catalog was really different.

**Wrong guess.** The hash version was still that of 0.6.0, and was raised first. An idle cluster of three machines then upgraded without that fix, which refuted it. It would only have postponed the stop for replicas with different snapshots.

**Fix.** `PlacementRing` keeps the earlier order until the first leader of format 4. Of 5,000 random catalog histories, 3,059 had another hash than under 0.6.0, and now none has. `Format3ReplayTest` pins 200 of them.

**Other shards.** The raised version was reverted, because the hash functions are those of 0.6.0 and the comparison had found a real fault. Three checks then showed no further difference:

| Check | Result |
|---|---|
| The logs of 171 simulator seeds of 0.6.0, replayed by both releases and hashed after each entry | Equal after 7,580 entries of catalogs, 11,503 of directories and 39,814 of data shards. None had a forced recovery. |
| Those data shards from a snapshot of 0.6.0 and from the whole log, after the first entry of format 4 | Equal snapshots in 4,785 comparisons |
| Five machines of 0.6.0 with 135 s of timers, relays, moves, deletes, dead letters and a failover, then killed | Each logged hash was confirmed, and all counts and alarms were exact. |
