# Timers that wait for delayed messages, and cost little

## Problem

In 0.4.0 a watchdog alarmed on 100 of 100 working rigs after a 3 s freeze, because overdue timers entered the log before the
delayed messages. Due times were wall-clock values. Every reset forced a commit, and every expiration waited for a replication
round trip, because only committed state said whether it was superseded.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Start of a delay | The acceptance of the event | Rejected: after a backlog, the deadline of a request would pass before the request left. |
| | The end of the run | Chosen |
| A fault | Stop the clock | Rejected: it shifts every timer, and a mailbox that keeps moving never alarms. |
| | Keep a watermark back | Chosen. A hold has two slots, so continual delays make it lag instead of stop. |
| An expiration | No event; the leader remembers a position | Rejected: attempts, suspension, reads and waits all rest on offsets. |
| | One tick event with a time | Chosen. It needs no generation, and covers any number of timers. |
| Downtime of all replicas | Measure it with the wall clock | Rejected: a wrong clock after a reboot would expire timers early. It is not counted. |
| Relays | Ask the mailboxes upstream before a tick | Chosen. A hub puts all its sources upstream of each destination, so queries beyond 16 draw on a budget of the shard. Waiting for that budget would make every alarm late, so a round without it is cut short. |
| HTTP nodes | A fixed grace period for HTTP senders | Rejected: every alarm would be 6 s late. |
| | Log each channel's node when it changes, and ping it before a tick | Chosen. It survives moves and failovers, and the shard shares the pings. |
| Following a move | Wait for every recent sender | Rejected: an idle one would stop repeating timers after each move. |
| | Ask the previous shard which senders it has redirected | Chosen. The fixed hold fell from 1 s to 250 ms. |
| A silence that ends during a hold | The age of a batch | Rejected: a frame can wait in a socket or be repeated, and then looks newer than it is. |
| | The sender extrapolates the leader's clock from the last response | Chosen. The bound can only be too early, which causes no false alarm. |

## Measurements

Three nodes on six cores of a machine that other jobs loaded heavily.

| Change | Measurement | Before | After |
|---|---|---|---|
| Ticks, and tasks with many expirations | A 100 ms timer for each of 500,000 messages in 10 s: expirations handled, three alternating runs | 10,704-13,009 | All; highest message delay 316-387 ms, on cold nodes |
| The same, with deferred commits | 200,000 mailboxes with a 5 s period: cores of all nodes, one run | 2.31 | 1.41 |
| Resets without a commit | `campaign` at 100,000 messages/s: cores without and with timers, two pairs | Not measured | 3.04 and 3.09; 2.62 and 2.72 |
| | Its p50 and p99 in ms | | 16/46 and 19/87; 16/98 and 13/57, so within the noise |

The "before" column is 0.4.0, which also has another engine. In a profile, reordering a group's two timers at each reset took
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

## Limits

- An isolation of under 100 ms that loses a sender's frames is not seen: 1 of 70 random seeds had false alarms after one. The random test
  therefore leaves the links of clients intact.
- Only the last HTTP node of a mailbox's newest 1,024 channels is checked. A shard remembers 16,384 redirects.
- A relay's backlog is aged by the wall clock.
- A silence inside an outage is not detected, because messages carry no send time.
- Timers wait for as long as senders are refused, and repeating ones are merged during each hold.
- After an expiration fails, the others of its tick run one per task.
