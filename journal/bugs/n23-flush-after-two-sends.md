# A blocked client got a false alarm after two sends

- **Found by:** a tester (a model).
- **How it showed:** A gateway that flushed once a second got an alarm in a healthy mailbox while another site was paused.
- **Cause:** `StallDetector` took one send during a stall as proof that the application would not block in it.
- **Fix:** A send only restarts the blocked time.
- **Test:** `ClientStallTest.flushAfterSeveralSendsRaisesNoAlarm`.
- **Cost:** A device that falls silent during a stall gets its alarm up to 30 s later.
