# The agent records when it does not accept a device's messages

## Problem

Testers (models) found seven wrong verdicts, N274 to N280. The agent dated messages by its wall clock, knew blocked time only from its own downtime and from the instants of refusals, and
without a spool was one thread, and so one device, to its client.

## Decision

There are two kinds of blocked time.

| Kind | Causes | Scope | End | Class |
|---|---|---|---|---|
| Wait | An owed CONNACK, PUBACK, PUBREC, PUBCOMP or SUBACK; a connection or file that is not read; time that the clock skips | All channels of the sender name | Exact | `ConnectionWaits`, `FollowerWaits`, `WaitTracker` |
| Interruption | Down, stopping, frozen, full, a refusing mailbox, refused connections | A channel | The next message, if it comes within the reconnect timeout plus the period | `BlockTracker` |

A wait is recorded where it is a fact, at the queue of replies, so it does not depend on why the reply is late. With a spool both kinds become items of the queue. An interruption of over 2 s, or a stop, also
suspends the channel, so that no other sender waits for its end. Without a spool, each sender name is a producer of its own, and `Device` passes the overdue waits to the client.
`InterruptionReporter` passes the interruptions, also to the next run's instance before its channel opens. The client counts a pause of the process itself, since it could promise before the agent's loop has noticed one.

`AgentClock` is monotonic, and continues across restarts. Each run is an epoch with an offset to the cluster's wall clock, which the first answer of a node fixes and the delivery adds. So the messages
of a run that started offline with a wrong clock get their true times, and the restart's interruption absorbs the difference. Later, a lag above 1 s is skipped as blocked time, and other errors shrink at 1%.

## Options

| Option | Why not |
|---|---|
| A full spool blocks all devices | It hides the silence of a device that never tried to publish. MQTT shows each attempt, so the block starts at the refusal. |
| An interruption ends when the agent accepts again | A device with a period of 12 s that loses one reading then has up to 24 s of silence around the block. |
| The longest gap as the period | One night without readings would delay the next day's alarms. The second longest recent gap ignores it, and still covers bursts. |
| Every publication during a wait confirms it | A device that never awaits a PUBACK would have no alarm for any silence in an outage. |
| None does, as for a thread of the client | That is N275. A device that keeps its period beside an overdue reply separates the two. |
| One item for each wait and channel | Each item costs two round trips with an empty pipeline. Only the sum of the waits between two messages matters. |
| One offset for the whole spool | A correction would move the earlier run's backlog against the times that the mailbox already has. |
| A step back of the clock | The mailbox keeps a channel's last time, so the messages of that interval would share one time. |
| One node's clock | A node with a wrong clock would mislead an agent with a right one. The median of up to five machines counts. |
| Refusing to start with a wrong clock | The agent must start without the cluster. |

## Limits

- A true silence within an interruption cannot be told from a device that could not connect (K109): the agent sees the same in both cases.
- A device that sends at its period for over 200 ms beside an overdue reply, and then waits with a timeout, gets no credit for that wait.
- Clients without an id share a sender, and so their waits.
- A device with only one message has no known period.
