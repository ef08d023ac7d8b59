# A watchdog on a reply path raised a false alarm

- **Found by:** a tester (a model).
- **How it showed:** Readings went from a rig to a decoder and back. A delay of the rig's handlers raised its alarm.
- **Cause:** The queries upstream left out the timer's own mailbox, and sends of a mailbox to itself.
- **Fix:** Both are ordinary links. A query carries the time that it asks about, which precedes the deferred messages, so a cycle does not wait for those.
- **Test:** `WatchdogTopologyTest.delayOnAReplyPathRaisesNoAlarm`.
- **Cost:** Timers in a cycle wait for the slowest group of each of its mailboxes, up to four times or twice around the cycle if it is never idle.
