# After a rotation, idle logs delayed each PUBACK by seconds

- **Found by:** a tester (a model), on real processes.
- **How it showed:** With 100 logs, the median latency rose from 6 ms to 19.8 s.
- **Cause:** Each poll of a rotated log listed its directory four times, on the loop that serves MQTT.
- **Fix:** Files are read on a thread of their own. A directory is listed only after it has changed, and only related names get a `stat`. See [the design](../design/followed-logs.md), which has the costs.
- **Test:** `FollowerThreadTest`.
