# A relay lost the end of a silence

- **Found by:** the developers (models), who had documented it as an exception.
- **How it showed:** On random paths, alarms were missed when a relay's leader changed while a watchdog deferred its send.
- **Cause:** Only the leader's memory held the silence, and only one for each relay.
- **Fix:** Partial. `RecordSilence` stores it with the route, and a relay tracks each message that ends one.
- **Test:** `WatchdogLimitsTest.relayKeepsASilenceThroughAMoveOrFailover`, `RandomTopologyTest`.
- **Still open:** Merged periods, plain HTTP, a move or failover before the relay has run the message, and waits of over 10 s (`longWaitForAnotherDeviceDoesNotHideASilence`).

## Failed attempt: no limit of 10 s during a fault

Time in which a round had been open for over 5 s did not count towards the limit. `longWaitForAnotherDeviceDoesNotHideASilence` passed, but 4 of 1,200 seeds
of the simulator then stopped accepting messages. The limit also ends deadlocks between a deferred message and the round that it waits for. The traces suggest two causes:

- A query carries an age, not a time, because shards share no clock. A delayed query therefore asks about a later time, which can include the deferred message.
- A control effect can hold a relay's send behind a deferred one on another route. Excluding such sends from the round did not free that seed.

A round cannot tell these waits from a fault upstream, so they would last 10 minutes. The attempt was undone.

The first cause has since been [removed](n128-moves-extend-deferral.md). The attempt was not repeated: the guarantees promise that the message is accepted after 10 s, and
`deferralOfAMessageEndsAfter10Seconds` requires that in the same history in which `longWaitForAnotherDeviceDoesNotHideASilence` requires a longer wait.
An expiration ahead of the message is no alternative, because the undelivered messages of the other device may reset the same timer.

## A link kept only 16 silences

- **Found by:** the developers (models), through the expected failure `sharedRelayForwards100ShortSilences`.
- **How it showed:** While timers waited for a dead client, 14 of 100 short silences behind a shared relay raised no alarm.
- **Wrong guess:** The relay's budget of 64 rounds seemed to be the cause. Without that limit, the same 14 were missed.
- **Cause:** A channel kept the silences of 16 unacknowledged messages. That suffices for a client, but a link carries those of many devices.
- **Fix:** A link keeps 128, which covers that budget during a deferral of 10 s. The test passes.
- **Cost:** None showed in five simulated hubs with 5 or 40 senders that always pause, at one-way latencies of 1 to 40 ms.

## New senders used up the budget for silences

- **Found by:** the developers (models). After an unrelated change of the simulation's timing, `sharedRelayForwards100ShortSilences` missed 5 alarms.
- **Cause:** The first messages of the 100 channels had spent the relay's 64 rounds. Only 25 silences were ordered, and then one in six. The others overtook those, and the test had passed by luck.
- **Fix:** First messages have their own budget of 64 rounds, and silences one of 96. The unchanged test passes with 8 of 8 seeds, and so does the former expected failure with 170 devices, with 3 of 3.
- **Cost:** A hub whose senders always pause orders up to 96 more messages before its limit applies. That was not measured.
- **Still open:** More silences than the budget. Each needs a round before the link continues, so without a limit, a hub whose senders always pause could fall behind for good.

## A new channel lost a route's silences

- **Found by:** the developers (models), in the code.
- **Cause:** A route that opens a new channel, as each does after a forced recovery, numbers its sends from 1. It discarded its silences.
- **Fix:** It renumbers them. It still discards them if it skips the sends of a lost history.
- **Test:** `RouteSilenceTest`. No whole cluster has shown the missed alarm.
