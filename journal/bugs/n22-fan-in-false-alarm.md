# The end of a silence raised another device's alarm

- **Found by:** a tester (a model).
- **How it showed:** Two devices shared a hub. One was delayed while the other paused and resumed, and both got an alarm.
- **Cause:** The watchdog took the send time of a deferred message for the watermark of its whole link, although the hub had not yet received older messages of other sources.
- **Fix:** The hub now makes that assumption true. Watchdogs announce their timeout upstream. A relay with several senders refuses the end of a silence
  of that length until its own watermark has passed it, runs that message alone, and starts a new run with its sends.
- **Test:** `WatchdogTopologyTest.silenceBehindAHubRaisesOnlyItsOwnAlarm`, `RandomTopologyTest`.
- **Cost:** Such a message, which includes the first of each channel, waits for a round of queries at each shared relay, and up to 10 s during a fault.
  Beyond 5 rounds a second it passes without its silence, because a round for each would limit the throughput.
- **Wrong guess:** The first version dropped the silence at every shared relay, and the directed test passed nevertheless. The random paths showed it.
- **Regression, fixed:** A suspended group of a relay made it drop the silences that its other groups forwarded. `RelayedSilences` now ignores that group,
  as the timers downstream do (`WatchdogLimitsTest.suspendedGroupOfARelayDoesNotHideASilence`).
- **Regression, fixed:** A lagging group had the same effect, so an alarm that 0.5.0 raised was missed (`laggingGroupOfARelayDoesNotHideASilence`).
  The relay now refuses the end of the silence until all its groups have run the messages that were sent before it.
  That sender, and a new one, waits for the slowest group's lag, up to 10 s. The groups and the other senders do not wait.
  Rejected without a build: ignoring the lagging group, whose earlier heartbeats would queue behind the deferred send
  (`silenceDoesNotOvertakeTheHeartbeatsThatALaggingGroupForwards`), and stopping the fast group, which would end the isolation of groups.
- **Regression, fixed:** A pause below every timeout downstream is not ordered in this way, so a repeating timer behind a lagging group merged its periods: 1 expiration where 0.5.0 had 4 to 6.
  `SilenceForwarder` now marks such a silence on the routes that the lagging groups have not used. The timer still awaits those groups, and then expires for each period (`LaggingRelayTest`).
  The link waits for that lag, up to 10 s. If a lagging group then sends on a marked route for the first time under this leader, the deferral ends and the periods merge.
  The first version held the timers for 11 s instead, and a tester (a model) showed that this recurred after each move.
  Release 0.5.0 did not await the lagging group, and its expirations overtook that send (`firstSendOfTheLaggingGroupPrecedesTheExpirations` fails on it).
- **Regression, fixed:** The periods still merged on a route that the lagging group had ever used, and behind a lag of over 10 s: 1 expiration where 0.5.0 had 6.
  Such a route now gets a mark that defers nothing. The timer awaits the lagging group, and then expires for each period, after the message that ended the silence
  (`periodsDoNotMergeOnARouteThatTheLaggingGroupHasUsed`, `periodsDoNotMergeBehindALagOfOver10Seconds`). Of several silences during one lag, the longest counts.
  No order can put the expirations both after the lagging group's earlier sends and before that message, unless the fast group waits. Release 0.5.0 overtook those sends.
- **Regression, fixed:** The hold of 11 s still showed on real processes, as a tester (a model) traced. After a lagging group's first send, rounds awaited all sends of the route, including a later one
  that the destination had deferred for those timers. They now stop at each ordered mark (`RouteSilenceTest.timersAwaitTheSendsBehindUnorderedMarksOnly`).
- **Wrong guess:** The number of expirations seemed to be all that mattered. But no message follows the late ones, so they added to those of the device's next ordinary pause, and
  a watchdog that counts successive expirations raised a false alarm. The previous fix had the same fault. The next period is now longer by the silence (`lateExpirationsOfOnePauseDoNotAddToThoseOfTheNext`).
- **Regressions of that fix:** A tester (a model) found two. The longer period hid a second silence after the lag, so the next message now restores the period (`silenceAfterTheLagHasItsExpirations`).
  Only the leader's memory has that due time, so after a rollback, move or failover in between, the period stays longer once.
  The second, which 0.5.0 has too, is [open](#other-messages-inside-the-silence).
- **Regression, fixed:** At 40 ms between sites, half of these silences still merged, as a tester (a model) showed. The relay passed one on only while it held a query, and not between two attempts of that query.
  A relay with a lagging group now remembers the query for 1 s (`periodsDoNotMergeIfTheSilenceEndsBetweenTwoQueries`).
- **Regression, fixed:** If the lagging group was at the second relay of a path, the periods always merged, as a tester (a model) showed. The round waited at that relay, so the first one had no query and passed on no silence.
  A relay with one sender now passes on a silence of 500 ms or more if timers have asked it within 10 minutes (`periodsDoNotMergeIfTheSecondRelayLags`). Each costs a log entry, and its message runs alone.
  Shorter ones still merge there: a link can need a round trip for each, and could fall behind for good. So do those at a relay that no timer has asked since its last move or failover. Release 0.5.0 passed on both.
  A relay that sends keepalives now looks silent behind the lag, which 0.5.0 did not show; those expirations are marked. Excluding every relay with a timer was undone, because a tester (a model)
  then hid a silence with an hourly timer, without a mark (`periodsDoNotMergeIfTheFirstRelayHasATimer`).

In 300 simulated histories with random lags of 1 to 18 s, heartbeat periods and routes, half of them with a silence of 3.7 s, the longest series of expirations was:

| Version | Too long | Too short by 2 or more |
|---|---|---|
| Release 0.5.0 | 0 | 32 |
| Before these two fixes | 8 | 91 |
| After them | 0 | 34 |

In the remaining histories the lag is below 8 s, and so can end within the silence. The next period then [starts at that late run](k11-backlog-hides-silence.md). They were not traced one by one.

A late expiration inside the silence has the same effect, also if the lag outlasts the silence. If the timer is due among the slow messages, the lagging group releases it early, and its next period starts then.
The end of the silence later separates only the remaining periods. On real processes, with a silence from 0.4 to 5.4 s, an expiration at 1.8 s left 7 of 10, and one at 2.5 s left 4.
The test is `lateExpirationInsideTheSilenceDoesNotMergeItsEarlierPeriods`, expected to fail. No fix was built: it would contradict the documented start of the next period.

A tester (a model) also saw periods lost in the first silence of a new cluster, on 0.5.0 too. That was not reproduced: three new clusters gave 10, 11 and 11.
A cold client sends the slow messages over a longer time, which would make the case above likelier. That is a guess.

- **Still open:** [Very many silences at once](k12-relay-loses-silence.md#a-link-kept-only-16-silences).
- **Cost with slow links:** 40 senders whose pauses always exceed the timeout behind one relay, in the simulator and with a dead client: at a one-way latency of 40 ms their mean delay is 12.2 s, against 1.0 s on 0.5.0.
  Without the dead client it is 4.0 against 3.0 s. At 1 and 15 ms, the versions are about equal.

## Other messages inside the silence

A relay forwards heartbeats, and its own timer sends to the same watchdog. The device is silent while a second group lags. Testers (models) wrote two programs:

| The watchdog counts expirations since | Right count | Release 0.5.0 | Silence cut at the timer's last send | Now |
|---|---|---|---|---|
| Any message; the timer sends every 100 ms | 1 | 9 | 1 | 9, marked |
| The last heartbeat; the timer sends every second | 10 | 9 to 11 | 1 to 3, unmarked | 10 or 11, marked |

- **Failed attempt, undone:** Commit b9210688 cut the silence. That fixed the first program and broke the second, which 0.5.0 had served.
- **Why no count serves both:** The timer's sends have run when the lagging group releases the expirations, so no message can separate those any more. With the same period, both programs
  give the runtime the same messages and effects, and one needs 1 expiration where the other needs 10. Only the true order serves both. Expiring on time would overtake the lagging group's sends,
  and holding the timer's sends would put the lagging group's sends, for which the expirations wait, behind them on the same link.
- **Fix:** The silence keeps its duration. If the destination accepted a message over one period after its start, the late expirations have the uncertainty `stalledRelay`.
- **Two pauses added up:** Such a send also ends the wait after late expirations, although it is no heartbeat. Pauses of 1.9 s then gave a series of 6 or 7 instead of 4.
  Keeping the wait would hide a second silence, so the expirations in the rest of the wait are marked too. Release 0.5.0 has no such wait, because its expirations overtake the lagging group.
- **Incomplete at first:** If the lagging group itself forwards the heartbeats, the expirations were unmarked, as a tester (a model) showed. The silence of any link is now checked
  (`expirationsBehindKeepalivesAreUncertainIfTheLaggingGroupForwards`). That marked false alarm is new since 0.5.0. A heartbeat that the lag delays into the silence also marks correct expirations.
- **Still unmarked, without a test:** A second relay's keepalives wait for the lag too, so none arrives inside the silence, and they can follow the late expirations. Release 0.5.0 does the same.
- **Cost:** After such a silence, the ordinary expirations of up to 16 periods are marked, and so are the mailbox's other timers in the same ticks. A move or failover loses the marks.
- **Tests:** `keepalivesDoNotHideASilenceFromAWatchdogThatIgnoresThem`, `expirationsThatKeepalivesShouldSeparateAreUncertain` and `expirationsThatAddToThoseOfAnEarlierPauseAreUncertain`.
  Expected to fail: `usedRouteWithKeepalivesHasNoSilence`, `unusedRouteWithKeepalivesHasNoSilence` and `ignoredKeepaliveDoesNotJoinTheExpirationsOfTwoPauses`.
