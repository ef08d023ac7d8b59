# Independent check of replay, the agent, templates and sinks

A model that wrote none of them used these features from the manual. It ran three node processes, agents, `mosquitto_pub`, `mosquitto_sub`, its own MQTT client and a webhook server on three cores of a busy machine.
It did not test power losses, partitions, drains, upgrades, the dashboard, or the Java, Python and HTTP interfaces.

## Faults

| Check | Result |
|---|---|
| Four runs of 70 to 120 s: nine QoS 2 devices and two rotated logs, agents with and without a spool, templates, replayed twins, replacements and sinks. Mailboxes moved. Nodes and agents were killed and frozen, and devices dropped their connections. | All 70,707 publications arrived once and in order. Of 161,000 lines, [240 arrived twice](../bugs/rotation-during-a-listing.md). In three runs, all 102 replayed or replaced groups equalled their live twin, and the webhook got each effect under one key. |
| The other of those runs, with timers that count from a run and with `ctx.location` | The twins differed, and a handler that also sent missed one alarm of its twin. The manual states the limit of those timers, but did not state that of the location. |
| An outage of 32 s with a restart of the agent, and ten watchdogs | Exact in the devices' mailboxes, but [two false alarms behind a relay](../bugs/block-in-a-first-upload.md). After the fix, exact there too. Behind a relay with two devices, each has a false alarm with `'blockedClient'`, as documented. |
| A full spool and a full disk in an outage, with a kill | Every message with a receipt arrived once, and no refused one did. |
| 1,500 commands at QoS 2, with seven kills of the agent, one of a node, and moves | Each arrived once and in order. |
| Eight devices that create the same 100, 2,000 and 1,000 mailboxes through two agents, the last with a crash | Exact, in 1.2, 4.0 and 11.4 s. |
| About 30 cases of a replay with a detach, delete, replacement, expiry or supplied times | Two wrong answers: [a forced detach](../bugs/replay-forced-detach.md) and [a relay](../bugs/replay-behind-a-relay.md). |
| 13 ways to rotate or replace a file | One [sent another device's log](../bugs/followed-sibling-log.md). |
| Invalid options, odd bodies and failing servers of sinks | Type errors printed a misplaced URL or header, `status` quoted a server that echoed the request, and an unpaired surrogate was posted as `?`. All are fixed. |

## Times

Each is one run, unless it has several figures.

| Operation | Time |
|---|---|
| `--follow` of 1,000,000 lines with a spool, from the agent's start until they are handled | 5.8 s |
| `mosquitto_pub -l` of 20,000 lines, at QoS 1 and 2 | 4.6 s each |
| Replay of a watchdog over 100 messages; over 1,000,000 | 236, 39, 37 ms; 1,098, 385, 405 ms |
| `readMessages` of the last 200 of those; `postrider history` of all | 47 ms; 4.7 s |
| A sink to a Python server: 5,000 messages of one mailbox; one each of 5,000 mailboxes | 7.0 s; 2.5 s |

## Open

- N170: a device whose token was revoked 62 s earlier connected and published once more. The agent admits a known token while it checks it, so that an outage delays no device. Waiting for the check would cost up to 3 s then.
- `deleteMailbox` right after a send throws `UNREAD_MESSAGES` even if the sink is healthy, and no call waits for a sink.
- A template cannot have a sink, and a shadow cannot be promoted.
- The agent accepts an unknown `--site` silently.
- `from: {timeMs}` up to a minute in the future also runs the messages before that time.
