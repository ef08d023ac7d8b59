# An agent's downtime raised a false alarm behind a relay

- **Found by:** a tester (a model), on real processes.
- **How it showed:** Two devices first published during an outage of the cluster, in which their agent was also restarted. Their own mailboxes had the right verdicts. The watchdogs behind a relay took
  the agent's downtime for a silence, without a mark. Eight devices that had published before the outage were exact.
- **Causes:** A relay stored its blocked time in its events only once it knew of timers downstream, which a first upload precedes. And a new channel from a relay took the total blocked time of its
  first run's *last* message for its start, so a block within that run did not count.
- **Fix:** A mailbox with supplied times always stores it, and a channel starts with that of its first message. The first change alone still failed the test's three cases with a slow relay.
- **Test:** `BufferedDeviceTest.blockInAFirstUploadThroughRelaysIsNoSilence`. In its other three cases, the true alarm after the block has a needless `'blockedClient'`.
