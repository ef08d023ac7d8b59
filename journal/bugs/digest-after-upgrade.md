# An upgrade stopped the catalog for a false divergence

**Found by.** A tester (a model), on real processes.

**Symptom.** After the upgrade of a 0.5.0 cluster that had run for over two minutes, every catalog replica stopped with "replicas have different histories".

**Cause.** The catalog hashes the stored form of its header, which gained three fields. A replica that replayed the log of 0.5.0 compared its own hash with the one that 0.5.0 had logged.
No test opened stored data of 0.5.0.

**Fix.** A digest names the version of its hash function, and only equal versions are compared. That covers the directory and the data shards too.

**Test.** `DigestHistoryTest`, and `FormatVersion1Test.opensDataDirectoriesOfFormat2`, whose archive 0.5.0 wrote after 135 s. The first archive passed without the fix too. Its nodes had a small log, and probably replaced the digests with a snapshot.

**Cost.** The replay of an earlier release's log is not checked against that release. The replicas still compare their results with each other.

## The same bug in the upgrade from 0.6.0

Format 4 changed the hashes again, but nobody raised the version. The upgrade scenario stops the earlier release within a minute, and so passed.
A model found it when an overloaded machine stretched that scenario to three minutes. `FormatSchemaTest` now requires the hash version to equal the format version.
