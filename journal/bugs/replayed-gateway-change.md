# A change of the gateway hid a silence from a replay

**Found by** a model, while it traced a seed of `RandomReplayTest`, and confirmed on three node processes. A plain HTTP device was silent for 6 s, and then sent through another node.
A live watchdog of 2 s raised its alarm. A replay of a mailbox with only retention raised none.

**Cause.** The device may have waited for its old gateway, so its message got the time of the previous event. A live timer queries that gateway and logs a tick, which bounds the doubt. Without one, it covered the whole silence.

**Fix.** The leader probes the gateways of mailboxes with retention (`GatewayMonitor`). The message gets the time of the old gateway's last prompt answer.
A tick for each silent mailbox would cost the log an entry per mailbox; a probe serves all of them.

**Test.** `ReplayedWatchdogTest.silenceBeforeAChangeOfTheGatewayCountsUnlessTheOldOneWasPaused`.

**Cost.** Up to two small queries per second for each gateway and shard, and at most 50 for a shard.

**Remains.** A new leader's first hold has no lower limit, so a plain message in the 2 to 6 s after a failover hides the preceding silence in the same way. One of 150 seeds of `RandomReplayTest` met that.
The log would need the old leader's watermark, lowered by its refusals. `silenceOfAPlainHttpDeviceThatEndsRightAfterAFailoverIsReplayed` shows it.
