# Timers that wait for delayed messages, and cost little

[Logical time](logical-time.md) has replaced this mechanism, except for the holds that serve plain HTTP devices.

## Problem

In 0.4.0 a watchdog alarmed on 100 of 100 working rigs after a 3 s freeze, because overdue timers entered the log before the
delayed messages. Due times were wall-clock values. Every reset forced a commit, and every expiration waited for a replication
round trip, because only committed state said whether it was superseded.

## Options

The rejected ones were not built.

| Question | Option | Verdict |
|---|---|---|
| Start of a delay | The acceptance of the event | Rejected: after a backlog, the deadline of a request would pass before the request left. |
| | The end of the run | Chosen |
| A fault | Stop the clock | Rejected: it shifts every timer, and a mailbox that keeps moving never alarms. |
| | Keep a watermark back | Chosen. A hold has two slots, so continual delays make it lag instead of stop. |
| An expiration | No event; the leader remembers a position | Rejected: attempts, suspension, reads and waits all rest on offsets. |
| | One tick event with a time | Chosen. It needs no generation, and covers any number of timers. |
| Downtime of all replicas | Measure it with the wall clock | Rejected: a wrong clock after a reboot would expire timers early. It is not counted. |
| Delays outside the owner | Ping HTTP nodes, and ask previous shards whom they redirected | Built first, and removed in e17251e. It missed lost frames, load balancers, and a Python sender that stalled behind another mailbox. |
| | A watermark in each batch | Rejected: an idle client sends no batch, and does not know where its mailboxes have moved. It would need heartbeats to every shard. |
| | The client polls one shard, through which owners ask for its last sequences | Chosen. It needs no clock, ignores moves, and costs nothing until a timer is due. The price: a dead client delays alarms by up to 6 s, and timers depend on that shard. |
| Relays | Subtract the delays that mailboxes upstream report | Built first, and removed in e17251e. A message could pass between two samples, and the wall clock aged backlogs. |
| | A barrier through acceptance, handling and delivery, in the direction of the messages | Chosen. A hub awaits its sources once for all destinations. Other queries beyond 16 draw on a budget; waiting for it would stop the timers of a mesh, so a round without it is cut short. |
| A silence that ends while timers wait | Tick ahead of the message | Built first, and removed in e17251e. It is safe only for a mailbox's only sender. |
| | Event time: timers count from the send time of their message | Rejected, see below. |
| | Refuse the message until the regular tick | Chosen. Only a message after a pause as long as the mailbox's shortest timeout is refused, so one dead client does not stop a hub. |
| Which timers such a message waits for | All that are overdue | Built first. Waiting timers stopped all senders with pauses; see the measurements. |
| | None, but the message is stored and handled later | Rejected: it needs a second replicated queue, and outputs would wait as long. |
| | Those that its sender set, in a mailbox whose messages reset timers | Released in 0.5.0, and [replaced by the first option](../bugs/k13-shared-timer.md), because it missed alarms. |
| A new channel | Its first message names the client | Built first. Under overload that message came 10 to 25 s after the channel had opened. |
| | The request that opens it names the client | Chosen. A round also asks the channels that opened meanwhile. Before that request arrives, the owner would have to ask every client of the cluster. |
| A device that waits for an acknowledgement | Lower the watermark by its blocked time until its next message | Rejected: every period of a repeating timer would be longer by that time. |
| | The client leaves one query open for that time | Chosen. It needs no state in the owner. An earlier timer of the mailbox can use up that wait. |
| Moves that outpace the answers | Move the open round with the mailbox | Rejected: the answer in flight would still be lost. |
| | The next move waits for a timer that was 10 s overdue at the last | Chosen. The first move of an overloaded mailbox never waits. |
| Periods that a frozen client has merged | Repeat all missed periods | Rejected: a device that waited for the cluster, or a second sender, looks silent between them. |
| | Repeat those inside a silence that the only sender reports | Chosen |
| The end of that silence | The age of a batch | Rejected: a frame can wait in a socket or be repeated, and then looks newer than it is. |
| | The sender extrapolates the leader's clock from a response | Chosen. The bound can only be too early, which causes no false alarm. |

### Why a silence inside an outage is undecidable

Take an outage from 0 to 10 s and a watchdog of 2 s. One device sends at 1 s, hangs, and sends at 4 s. Another is healthy: it sends at 1 s, waits 3 s for the
acknowledgement or a reply, and sends at 4 s. Without the outage only the first alarms. With it, their messages and send times are equal.
Event time would also expire the deadline of a request before the request had left.

### Why a repeated reset may expire earlier than its run

After a failover, a run whose only effects are timers counts from the acceptance of the mailbox's last message, and `TimerChecker` allows that.
It changes no verdict. Without the failover the same run had set the timer at about that time, and the expiration still follows every message that was sent
before it was due. A device that waited for the lost acknowledgement postpones it. Counting from the repeated run does change a verdict: it hides a silence,
as `failoverThatRepeatsTheLastResetDoesNotHideASilence` shows. All other runs keep the strict bound.

## Measurements

Three nodes on six cores of a machine that other jobs loaded heavily.

| Change | Measurement | Before | After |
|---|---|---|---|
| Ticks, and tasks with many expirations | A 100 ms timer for each of 500,000 messages in 10 s: expirations handled, three alternating runs | 10,704-13,009 | All; highest message delay 316-387 ms, on cold nodes |
| The same, with deferred commits | 200,000 mailboxes with a 5 s period: cores of all nodes, one run | 2.31 | 1.41 |
| Resets without a commit | `campaign` at 100,000 messages/s: cores without and with timers, two pairs | Not measured | 3.04 and 3.09; 2.62 and 2.72 |
| | Its p50 and p99 in ms | | 16/46 and 19/87; 16/98 and 13/57, so within the noise |
| | 40,000 messages/s with 500 mailboxes, where few are idle; three simultaneous pairs on three cores each: added cores, p50 and p99 | | 2, 4, 5%; 4, 4, 8%; -1, 8, 16% |
| | The same with 4,000 mailboxes and their repeating timers, four pairs | | 11, 4, 9, 6%; 24, -8, 23, 10%; 32, -13, 35, 11% |
| Asking clients | `campaign` at 300,000 messages/s with 30,000 mailboxes: cores of all nodes, three alternating pairs on 20 shared cores | 5.78, 4.68, 6.26 | 4.33, 7.05, 5.85; the noise exceeds the difference |
| Deferring fewer messages | Shape 544372772 at 5,000 messages/s: p99 in ms, one pair | 11,657, not sustained | 295 |
| | Shape 544372776 at 5,000 messages/s, one pair; 18 without timers | 625 | 15 |
| That, and `TIMER_DUE` over HTTP | Black-box check without faults: p99 of the flushes of four senders, in s | 1.5-7.8 | 0.5-1.3 and 0.3-2.7; the longest took 5.6 |

The last three rows ran on 12 to 20 shared cores. In the first two rows, the "before" column is 0.4.0, which also has another engine. In a profile, reordering a group's two timers at each reset took
2.4% of the samples. A repeated effect now stores one number in the group; that gain was not measured alone.
A period above the commit age still costs one commit per expiration.

## Wrong guesses

- A late wake-up at the due time does not reveal a pause that ended just before it. The driver approaches a due time in steps,
  and a shard with traffic checks for pauses.
- An isolated leader has nothing pending, so it saw no delay. It now logs one entry when its traffic stops. At first only shards
  with timers did, and relays caused false alarms in about one of ten short isolations.
- A hold of twice the delay was too short, because a sender repeats a lost frame after 1.5 s.
- A move's hold took its limit from the watermark that the previous hold kept back, so a moving mailbox never alarmed.
- A new leader without mailboxes needed no hold, until its last mailbox had just moved away and senders still looked for it there.
- The clock seemed to continue through a failover, but a follower applies the last entry only after the election, so it lost the outage.
- A failover repeats uncommitted resets, which restarted a silence that had nearly reached its timeout.
- In two overloaded campaigns with latencies of 33 and 38 s, repeating timers were about 55 s late, which failed the check. A wait for messages
  paused during each repeated query, and retransmissions multiplied the queries. Slow entries also prolonged each hold: in the simulator, a timer was 82 s late at a latency of 1.5 s, and is now under 13 s late. All three are changed, but those runs were not repeated.
- A gateway searched for a leader only after a poll's hold, just when Python gave up on that poll. The client then looked dead.
- The gap between two sends is not always a silence: a synchronous sender has one in every outage. `StallDetector` excludes it.

- Each refused message restarts the round of queries, and the next tick passes only that message. With a timer per message and 20 senders per mailbox,
  a 2 s hold grew to a p99 of 10.4 s (shape 544372772 at 6,000 messages/s; 0.1 s without timers).
- Slow flushes in the black-box check were blamed on CPU pressure. They waited for a killed client's timeout: their p99 was 1.5 to 7.8 s, and 0.15 s at a mailbox without timers.
- False alarms under overload looked like clients that time out behind their own batches, but no client did. All six traced rigs had an open channel without a client.
  With three nodes on one core and latencies of 15 to 97 s, 3 of 5 campaigns had false alarms before the change, and 0 of 6 after it.
- Flushes still took 2 s after that change. A refused item held its Python client's whole request until the timeout, while timers waited for that client's
  next request. Two clients that were blocked by timers waited for each other in the same way.
- Two successive timers of one sender seemed to show that timers are not watchdogs, but senders that take turns never have those.
- The 30 s for a stuck relay counted from the start of a wait, and no test had a fault at a relay for that long. A full disk, or a backlog that the relay was consuming,
  therefore raised a false alarm downstream. The timeout now restarts at each advance of the slowest group, and during a fault of the shard. A relay with
  dead letters gets no restart for an advance, because a handler that times out advances too.
- Six seconds seemed enough for a client to find a new leader. After 45 s without any node, a search repeated a lost ping only every 10 s, so the
  restarted shard took a working client for dead. A search for the polled shard now repeats it after 1.5 s. Only the simulator has shown this.

## Limits

[The guarantees](../../docs/guarantees.md#timers) list the conditions. The budget for meshes and the loss of a silence at a shared relay are matters of cost, and not undecidable.

- The black-box check's `recover` fault gave Python devices false alarms 30 s after their due times. That was the limit for a client that answers but
  does not deliver, which is now 10 minutes. Four runs with that limit had none.
- A message still waits up to 6 s if its own watchdog is overdue while another client of the mailbox is dead. Either order without that wait can be a wrong verdict.
- Timers wait for as long as senders are refused, and repeating ones are merged during each hold.
- After an expiration fails, the others of its tick run one per task.
