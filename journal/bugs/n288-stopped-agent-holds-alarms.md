# N288: one stopped agent held the alarms of all sites

**Found by** a tester (a model). After SIGTERM to one agent with an empty spool, other sites' alarms reached the webhook 9 min 55 s late, and the status named no sender.

**Cause.** A sender with supplied times is awaited for `maxLagMs`. Its rigs could promise nothing, so the summary that sorts their messages waited too.

**Fix.** A gateway can end with the promise `SUSPENDED`: its device is blocked until its next message or promise. The leader then reports that blocked time in its stead, a second at a time, and only while a timer or a mailbox downstream needs it (`SuppliedBlocks`).
The gateway may restart long before it reaches the cluster, so its return takes the excess back with a negative postponement.
Each frontier that is 3 s behind names its slowest input, and relays pass that text on to the status (`AwaitedInputs`).

**Test.** `SuspendedSenderTest`.

| Option | Why not |
|---|---|
| The stop closes the channel | The rig's watchdog would count the downtime as a silence. |
| The rig promises the present, and logs nothing | A watchdog downstream needs the blocked time too, and a rig with a second sender must run that one's messages. |

**Cost.** While something waits, one command per second for each suspended channel, and one in each destination with several inputs. There, expirations have `'blockedClient'` for as long as the suspension lasts.

**Still open.** An agent that crashes, or stops without reaching the cluster, is awaited as before, also by a mailbox that has only `retention`. Sorting the history at the replay instead was not tried.

**The agent's side.** At SIGTERM it closes its listener, drains, and suspends each channel from the time of that close, all within 3 s. It also suspends a channel whose [interruption](../design/agent-time.md) has lasted 2 s, so that a full spool or
a device that has yet to reconnect delays nobody. The test is the agent's `WatchdogTest.stoppedAgentDelaysNoOtherSender`.
