# Finding the late and the hottest mailboxes

A trial with 20,000 rigs could not show why one was late. Its hottest list named random rigs at 34-53 messages/s, although each got 0.5,
and missed one at 10. The message path was not to pay for better answers.

## Options

| Question | Option | Result |
|---|---|---|
| Hottest | Sample one message in up to 1,024 | The fault: one sample outweighed a true rate of 10/s. |
| | A Space-Saving sketch | Its error is the total rate divided by its counters, and each run needs a hash lookup. Not built. |
| | A counter beside the mailbox's hot fields, and ten candidates behind a threshold | Chosen. It is exact and needs no scan. A window of 10 s resolves 0.1/s, so the top of a fleet at 0.5 shows 0.6. |
| Handler time | Read a clock around each task | In V8 that is a call into Java for each task. Not built. |
| | Divide a batch's time among its runs | It would blame the neighbours of a slow group. Not built. |
| | Count the watchdog's ticks in each task | Chosen. A handler of 60 ms showed 52 ms on overloaded cores, probably because ticks were late. |
| Lag | Scan on request, skipping mailboxes without events | Chosen, as for the health check. |
| Plots | Each node keeps the collections that its viewers caused | Chosen. Collecting without a viewer would wake every node and write to its log. |

Senders, timers and params are only in `describeMailbox`, because `planMoves` and `listMailboxes` describe whole fleets.

## Measurements

`benchmarks/diagnostics.js` sent 10,430 messages/s to four local nodes. Each size ran once, on 26 cores with a load average of about 100 from
other work. That load was higher during the first column, so the figures are upper bounds and do not show scaling.

| | 20,000 mailboxes | 200,000 |
|---|---|---|
| Hottest, for true rates of 300, 100, 20 and 10 | 300, 100, 20.2, 10 | 300, 100, 20, 10 |
| `/v1/status`: median and maximum of 16 | 53 ms, 474 ms | 36 ms, 157 ms |
| `postrider status`, with its JVM's start | 2.2 s | 1.2 s |
| `/metrics` | 26-66 ms | 18-30 ms |
| `describeMailbox`; `listMailboxes`, from a script | 96 ms; 5.6 s | 35 ms; 10.3 s |
| First view over HTTPS: overview; mailbox | 3.0 s; 1.0 s | 1.3 s; 0.4 s |
| `status` with 19,999 suspended groups | 1.5 s | Not measured: the machine ran out of memory |
| Warning after the page's node froze | 5.9 s | Likewise |
| A controller vetoes the delete of every mailbox | 4.0 s | 5.1 s |
| Python `get_last_sequences` of 5,000, with an issued token | 1.8 s | 0.7 s |
| `send --resume` of 1,000,000 lines after SIGKILL, exact | 9 s | 5 s |
| Backup: stop, `tar`, start until healthy | 3.0 + 2.0 + 17.5 s, 382 MiB | 4.2 + 0.9 + 17.7 s, 468 MiB |
| Restore until healthy | 13.4 s | 16.8 s |

A restore kept the mailbox count and a checked briefcase, and dropped a mailbox created after the backup. At 200,000, a rebalancing policy moved
its mailboxes after its script had exited, and survived the restart and the restore. The test harness ran 200,000 messages through one mailbox in 63 s.
Repair is timed in [rebalancing.md](rebalancing.md), and tokens in [owners-and-tokens.md](owners-and-tokens.md).

The summary for 2,000 nodes and the page for 600 machines were tested with generated reports, not with such clusters.

## A second trial, from the manual

`benchmarks/maintenance.js` suspends one of two groups in every mailbox, repairs them, and checks that only that group saw each replay. It and the
commands below ran on three local nodes with heaps of 2 GiB. These are single runs on 26 shared cores with a load average of 50 to 160.

| | 20,000 mailboxes | 200,000 |
|---|---|---|
| `status` with every mailbox suspended, with its JVM's start; three `/v1/status` | 1.4 s; 89-408 ms | 2.2 s; 65-596 ms |
| `listSuspendedGroups` with the messages: one mailbox; all | 0.2 s; 2.3 s | 0.3 s; 7.0 s |
| `resumeGroup` with `skip`; `listDeadLetters` | 0.4 s; 1.4 s | 2.2 s; 6.7 s |
| `setParams`, different for each | 2.6 s | 8.0 s |
| `replayDeadLetters`; then until handled | 0.6 s; 0.3 s | 4.2 s; 2.9 s |
| `logs 'rig/*' --no-follow`, one line each, with its JVM's start | 2.7 s | 6.2 s |
| One token per mailbox: issue; list; revoke | 5.8 s; 1.2 s; 0.8 s | 9.1 s; 3.2 s; 2.9 s |
| Python `get_last_sequences`: 5,000; all | 2.0 s; 5.7 s | 2.9 s; 41 s |
| 1,000 moves by a policy limited to 3,000 a minute, after its script exited | 20 s | 21 s |
| `planMoves`; with the busiest site down, which it omitted | Not run | 1.2 s; 3.9 s |
| The dashboard shows: the one late rig; a killed machine; that its node froze | Not run | 0.8 s; 2.4 s; 6.4 s |

`get_last_sequences` is the slowest: it opens a channel at each mailbox, with one request in flight. With the operator token at a lower load, 5,000 took
0.9 s and 50,000 took 5.5 s.

With 20,000 watchdogs of 20 s and no `onFailover`, a restart of 25 s raised no alarm. A `tail` of 2,000 mailboxes printed each of their 24,000
messages once and in order through that restart.

The plots joined two collections that were minutes apart, and so showed a lag that fell steadily from 30 s while it was 0. They now have a gap there.

## Globs in `logs` and `tail`

| Command | Option | Result |
|---|---|---|
| `logs` | The existing long poll, for each mailbox | Four requests a second each, or 800,000 for the fleet (calculated). Not built. |
| | Reads that never wait, so that 1,000 share a request | Chosen. Following a glob repeats the scan, and following a name polls every 100 ms. |
| `tail` | A temporary subscription for each mailbox | Chosen, with a limit of 2,000. Each has its own long poll and logs its acknowledgements. No larger number was tried. |
| | One subscription for each shard | It needs a hook on the message path. Not built. |

## Cost on the message path

`bench campaign` with 20,000 mailboxes at 200,000 messages/s, with three nodes and the generator on six cores, interleaved with the parent commit.
Messages per CPU second of the nodes:

| Warm-up and window | Before | After |
|---|---|---|
| 14 s and 8 s | 57,295; 56,714; 60,739 | 53,121; 54,206 |
| 24 s and 10 s | 80,786; 75,015 | 78,143 |

The first row is 8% worse, and the second shows no difference. The last run of each series exceeded its time on the cores. The gap of 1.5 us per
message is far more than a counter costs, so it may be recompilation after the first window closes; that was not checked. The result is inconclusive.
