# An expiration did not say that the timer had stopped waiting

- **Found by:** the developers (models), from the exceptions K7 to K10 and K46.
- **How it showed:** A watchdog behind a suspended relay, or of a client that was cut off, raised the same alarm as that of a silent device.
- **Cause:** A round returned only a time.
- **Fix:** Each wait that ends without its messages adds an `Uncertainty` to its round. Relays return it with their answers and with the ends of silences.
  The tick stores it, so a repeated run gets the same value. Handlers read `ctx.uncertainty` or `getUncertainty()`, and `describeMailbox` lists the last 16 of each group.
- **Test:** `UncertainExpirationTest`, `UncertaintyTest`.
- **Cost:** One byte in an uncertain tick, and 4 bytes of heap for each channel.
- **Rejected without a build:** A line in the mailbox's log, because a repeating timer would displace the handler's own lines. An unhealthy status, because a dead device is an ordinary event.
- **Limits:** The mark belongs to the mailbox, since the missing messages could change any of its timers. It errs towards uncertainty: after a failover, a shard
  no longer knows which clients had closed. The operator's list is not replicated.

## Why no verdict can be right in these cases

| Case | Two histories that the cluster cannot tell apart | Test, expected to fail |
|---|---|---|
| K7 | A client has died, or is cut off and still has heartbeats. The first must raise its alarm in finite time, and the cut can last longer. | `clientThatIsCutOffRaisesNoAlarm` |
| K8 | See [the suspended relay](k8-suspended-relay.md). | `suspendedRelayRaisesNoAlarm` |
| K46 | A client reports an undelivered message, which would or would not reset the due timer. Only its run can show that. The test demands the expiration after 60 s, and `deviceThatStaysBlockedRaisesAlarmAfterTenMinutes` and the guarantees demand the wait. | `clientThatNeverDeliversDoesNotDelayTheAlarmOfAnother` |

For K46, take a client that reports an undelivered message for a minute. In one history its path is blocked, and the message, which resets the due timer, then arrives. In the other it answers falsely.
The nodes receive the same in both, so an expiration within that minute breaks the promise of no false alarm in the first. Any limit only chooses between the two errors.

K46 is smaller now. Such a client delays the timers once, and is then ignored until its next message (`clientThatNeverDeliversDelaysTimersOnce`).
A client id whose shard the catalog does not have, as after a restore, times out after 5 s instead of 10 minutes (`clientOfAnUnknownShardTimesOut`).
