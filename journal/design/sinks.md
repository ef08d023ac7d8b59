# Sinks

## Problem

No verdict could leave the cluster without a separate program, and two such programs on one subscription delivered 197 alerts for 100.

## Design

A sink is a subscription with a webhook, and the mailbox's leader is its reader. Retention, backpressure, moves, snapshots, ownership and the refusal to delete
unread messages are therefore those of subscriptions. Only the cursor is replicated.

| Question | Choice | Not built, and why |
|---|---|---|
| Who posts? | The leader | A client in the agent or the catalog: it needs a lease, and a site that is cut off could not alert its own server (R7). |
| Order | One request per sink and mailbox at a time. A deposed leader can only repeat committed messages from an earlier cursor. | Pipelining, after which a server may process a later message first |
| The key | A hash of mailbox id, offset, acceptance time and the sink's name | Id and offset alone, which a restore or a second cluster reuses |
| A 4xx | Retried like any failure, and shown in `status` | A dead letter: an expired token would turn every alert into one. |
| Fairness | A queue for each origin, with 16 requests open, and 4 of them for large messages ([N308](../bugs/n308-large-post-blocks-sinks.md)) | One limit for the shard, which a silent server would fill for 10 s at a time |
| Secrets | Only the origin is shown, because chat services put the token in the path. | |

## Measurements

Three nodes, the console and a Node.js server shared three cores. Each row is one run on cold nodes, and every message arrived once.

| Load | Result |
|---|---|
| 20,000 messages to one mailbox | 1,480 posts/s |
| 20 messages to each of 5,000 mailboxes | 5,180 posts/s; `createSink` took 209 ms |
| One message every 10 ms | 2 / 6 ms (p50 / p99) from acceptance to the server |
| 50 messages of 1 MB | 0.9 s |

`SinkChecker` failed in 2 of 200 random seeds when the driver was changed to skip a message after its second failure.
