# The lab's campaign

## Problem

The campaign of release 0.4.0 was easier than the job that it stood for.

- No group set a timer. With the manual's watchdog added, the p99 while moving rose from 62-170 ms to 473-2,282 ms.
- Zeroing the last 400 bytes of every large message left the run exact, because the digest covered only a payload's length.
- By calculation, its moves tend to half of all mailboxes being remote, so the load depended on the length of the run.
- By the same model, about 7 of a minute's 5,600 moving samples came from the 2,500 uniformly picked moves.
- A run on 30 machines could not contain a mailbox with 50,000 messages/s.

The first run of the new load on 30 machines was not sustained; see [baseline.md](../measurements/baseline.md).

## Decisions

**Relocations come from the seed.** The rejected options were not built.

| Option | Outcome |
|---|---|
| Devices stay, and a tenth of the mailboxes are kept away | Rejected. Half of the moves would lead away from the traffic, and no channel would open under load. |
| Processes hand a device's state to each other | Rejected. The hand-over would pass through the cluster under test, and a slow one would make the device silent. |
| Every process computes the same plan, and each stay at a site is a new channel | Chosen. The plan and the channels grow with the run, by one for each move. The coordinator checks the rigs that several processes sent to. |

A tenth of the mailboxes start remote, so a short run is already in the steady state. `remoteFraction` was 0.102 and 0.103 after
40 s, and a test follows the plan for ten hours.

**Heartbeats.** The coldest mailbox gets about 0.8 messages/s at random times, so among 200,000 rigs an 8 s gap would be common.
The sender thread visits each channel once a second and sends a message if the channel was idle. That needs no further thread, and
added 1.2% to the rate of 110,000 messages/s.

**Late devices.** Backpressure on a hot channel blocks its whole sender thread, and the thread's other rigs then really are silent.
Counting those alarms as violations would report an overload as a wrong verdict. They make the run unsustained instead, and only if the
thread was more than 3 s late for that rig.

**Fixed hot mailboxes.** The three highest ranks no longer rotate, because 100 senders each would have to reopen every 10 s.
The fourth rank, with about 39,000 messages/s, still does, so mailboxes still become hot in place.

**Two classes of moving samples.** Every message of an ordinary move has an output, and hot moves keep the regular 1%. The merged figure
weights the latter by 100. The earlier rule would have given 18% of a hot mailbox's messages an output during its moves in a run of
110,000 messages/s, which changes the load that it measures. A window of 25 s with 251 moves had 197 hot and 398 ordinary samples.

**Devices share the supervisor's JVM.** `bench machine` runs them beside the code of `postrider node`, which saves a JVM on a one-core machine.
A crash of such a machine loses the devices' record, so the gate cannot cover it.

**No control subscription during the load.** The first version kept each device process subscribed to its own mailbox, to receive a
cancellation. An idle subscription makes four requests a second, and the message did not name its run. On 30 machines, one process left a run after 38 s
without logging an error: the coordinator of an earlier cluster was still alive, timed out, and sent its cancellation.
A process now reads nothing during the load, and stops when its coordinator's mailbox no longer accepts the progress reports.
