# After a forced recovery, an idle client stopped a mailbox's timers

- **Found by:** a tester (a model). Release 0.5.0 has the bug too.
- **How it showed:** A recovery lost a console's acknowledged message. While that console stayed open and idle, a timer of 1 s had not expired after 40 s.
- **Cause:** The client reports its last sequence, which the recovered channel will never reach. The owner waits 10 minutes for it, as for any client that does not deliver.
- **Fix:** Not attempted. A client must say that it has nothing unacknowledged. It cannot answer 0, because `GenerationVerifier` takes that for an unknown channel.
- **Test:** `RecoveredTimerTest.idleClientWhoseMessageWasLostDoesNotDelayTheTimer`, which is expected to fail.
