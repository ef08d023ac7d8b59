# A large command disconnected a device on a slow link

- **Found by:** a tester (a model), on real processes.
- **How it showed:** During a download of 3.9 MB at 50 KB/s, the agent read nothing, and then closed the connection for its keep alive.
- **Cause:** The agent stopped reading whenever its output was queued, to bound the replies of a client that does not read.
- **Fix:** It now counts those replies against the limit of 1,024, and keeps reading. Above the limit, progress of the download counts as a sign of life. A client that itself disconnects when PINGRESP is late still needs a keep alive above its download time, because MQTT cannot interrupt a packet.
- **Test:** `SubscribeTest.readingsAreSavedWhileALargeCommandIsUnread`.
- **Cost:** None measured.
