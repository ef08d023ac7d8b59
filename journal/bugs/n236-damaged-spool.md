# A damaged spool delivered an altered reading

- **Found by:** a tester (a model), on real processes.
- **How it showed:** A flipped bit turned `celsius=11.5` into `celsius=91.5`, without a log line.
- **Cause:** Only a start and a compaction verified the checksums of frames. A read of one record verified nothing.
- **Fix:** Each queue keeps a checksum of each record in memory, so the format is unchanged and a read needs no whole frame. A damaged record is replaced by an empty one and logged, and a device that still waits for it gets a refusal. The other items of its segment are moved one by one, so that the next start does not refuse the spool. A compaction that finds damage does the same, and no longer ends the agent.
- **Test:** `SpoolTest.damageOfARunningSpoolLosesOnlyItsRecord` and `RecoveryTest.damagedMessageIsReportedAndTheOthersArrive`.
- **Cost:** 4 to 8 bytes of heap and one CRC32C per spooled message. Damage that happens while the agent is stopped still makes it refuse to start.
