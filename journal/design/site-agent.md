# The site agent keeps its exactly-once state in one local log

## Problem

MQTT devices could not connect, and a device that rebooted in an outage lost 2,956 readings. QoS 2 needs a fact that survives the agent:
which packet ids are already messages. The cluster has only a sequence and a digest for each sender and mailbox.

## Decision

Both modes run the same pipeline: append to the spool, sync, send. They differ only in when the device is answered. The spool is one write-ahead
log of queues and small tables, whose changes within one loop task are atomic.

| State | Where | Durable before |
|---|---|---|
| A message, with its QoS 2 packet id or its file position | One frame of the spool | It is sent, or gets a receipt |
| The cursor: the mailbox's sequence and digest before the queue's first item | The spool, at each opening and every 500 ms | The first send of that opening |
| Which items after the cursor are saved | The mailbox | The agent asks after fencing its earlier instance |
| The release of a packet id | The spool | PUBCOMP |
| The packet id of a command, and its PUBREC | The spool | PUBLISH, PUBREL |

| Kill point | After the restart |
|---|---|
| Before the sync | Neither message nor packet id exists, and nothing was sent. The device's repeat is new. |
| After the sync, before or during the send | The repeat finds its packet id. The mailbox's digest matches a prefix of the queue, which is skipped. |
| After a refusal, before its sync | The device has had no answer. The message is tried again, and the repeat gets that outcome. |
| After PUBREL, before its sync | The device repeats PUBREL, since it has no PUBCOMP. |
| The device, with its state | It repeats PUBLISH or PUBREL. |
| The device, without its state | It reuses a held id. Other content counts as a new message; equal content cannot be told from a repeat. |
| A node | The client's channel continues. After any failure of a channel, the agent does what it does after a restart. |

A digest that matches no prefix means a recreated mailbox or another process with that sender name. The agent then sends the whole queue, since a repeat is better than a loss.

| Rejected | Why |
|---|---|
| No local state by default | The packet id would have to be in the body or in a new replicated table. `--follow` needs a file's identity too. |
| Comparing only sequences | A device that returns from another agent makes unsent messages look saved. |
| A file per channel | 500 syncs for each round of acknowledgements |
| Supplied times in the default mode | A stopped agent would hold its mailboxes for `maxLagMs`. Live channels already have promises and blocked time. |
| One subscription per topic that is never deleted | A `mosquitto_sub` for debugging would take a device's commands, and leave a backlog that grows forever. |

## Watchdogs

With a spool, a message's time is its arrival, and the agent promises the present for each idle channel every 0.2 to 1 s. That alone gives a false alarm after
every reboot that outlasts a watchdog, because devices cannot publish meanwhile. A heartbeat in the spool therefore dates the stop, and each channel gets an item for the interval until its
next message. It becomes a promise of the kind `BLOCKED`, which postpones timers like the [blocked time](blocked-senders.md) of a live sender. It is an interval up to a time, so a repeat adds nothing.
A freeze and a full spool take the same path; [the agent's time](agent-time.md) has the rules. Spreading a device's burst over the interval was rejected, since it invents times and does nothing for QoS 0.

A channel with supplied times could never end, so each client with a random id would have needed promises forever. The kind `FINAL` closes it.

## Limits

- A true silence within the agent's own downtime goes unreported. With several senders, the alarms around it have `'blockedClient'`.
- An agent with a spool that crashes for good holds its mailboxes' timers for `maxLagMs`, and marks their alarms until the channels expire.
- If a mailbox is deleted and created again while the agent is down after a kill, the messages of its last 500 ms go to the new one too.
- The agent does not run in the simulator. `BufferedDeviceTest` covers the two kinds of promise there.
