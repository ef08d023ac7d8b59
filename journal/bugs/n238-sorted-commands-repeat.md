# Sorted commands reached a device twice at QoS 2

- **Found by:** a tester (a model), on real processes.
- **How it showed:** After a lost acknowledgement and a restart, `pump 1, pump 2` arrived twice.
- **Cause:** The agent recognized a later mailbox of the same name by `acceptedAtMs`, and so assumed that it rises with the offset. A mailbox that sorts by send time breaks that.
- **Fix:** The agent stores the mailbox's id with the last offset. The old comparison remains for a position that 0.7.0 wrote, until the next command.
- **Test:** `SubscribeTest.sortedCommandsAreNotRepeatedAfterALostAcknowledgement`.
- **Cost:** None measured.
