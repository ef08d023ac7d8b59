# A restart of the agent dropped a delayed will

- **Found by:** a tester (a model), on real processes.
- **How it showed:** A will with a delay of 8 s was never published.
- **Cause:** The will was only in memory.
- **Fix:** A will is in the spool while its delay runs, and is removed in the frame that has its message. The delay starts again after a restart, because the device could not reconnect meanwhile.
- **Test:** `RecoveryTest.delayedWillSurvivesARestartAndIsPublishedOnce`.
- **Cost:** None measured.
