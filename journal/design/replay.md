# Replay: a group whose cursor lies before the inbox

A check that is attached or corrected at 2 a.m. must judge the earlier hours, with the briefcase that it would have had live. The target was 2,000,000 messages/s for
200,000 mailboxes on one large machine, with the live p99 within twice its normal value.

## The rule

**A replay is an ordinary group.** Its cursor starts in the history, and while that lies before the inbox, the planner reads a *window* instead. Timers, attempts, dead letters,
preemption, commits, moves and failovers are therefore the code that runs live groups. Only the leader has windows, so a new owner reads them again from the committed cursor.

| Option | Why not |
|---|---|
| A runner beside the scheduler, which hands the briefcase over at the end | It would repeat the order of timers, the failure rules and the lanes, and its results could differ from the live ones. Not built. |
| Load the history into the inbox | It would be backlog, in snapshots and moves. Not built. |

| Part | Invariant |
|---|---|
| Catching up | A replay does not hold the inbox, or a night's replay would block senders. Without any hold it could chase the inbox forever, so the leader logs one just before the last window, and ends it if that is unreachable. |
| Boundary | Runs before `liveOffset` are replayed. An expiration before the first message from there is replayed if it was due before the attach, so the alarm of a rig that died an hour ago is recorded and pages nobody. The replay ends only after it. |
| Replacement | It never passes its predecessor's *committed* cursor, and takes over in the command in which it is level and inside the inbox. So exactly one of the two delivers each event's effects. If the predecessor is itself in the history, being level suffices. |
| Failure | Replicas decide on the failed event, which only the leader has. It logs that record first. |
| Gap | An offset is lost only if no file of any replica has it, and all have answered. A probe of the remaining history then finds the gap's end. |
| Time | A replayed run has the time of its event, also for timers that count from the run, unless [its send time is unknown](../bugs/replayed-timer-base.md). No period is skipped. |
| Order | Shadows, replacements and groups in the history bound no promise and no sibling. Otherwise a replay would stop the timers downstream. |
| Recorded effects | The leader decides their limit from its heap, and logs it. The latest are kept, because a shadow's first ones soon say nothing. |

## Reading

A block has runs of about 130 mailboxes, so the driver takes 16 MiB of windows with adjacent ids, and each archive answers them in one pass over its files. The four longest histories of a shard
are read ahead instead, because one window per round would leave them as a long tail.

## What failed

| Attempt | Result |
|---|---|
| A pause between cohorts, by `CpuPressure` | That reacts only below 0.35 idle cores. On four cores the live p99 rose from 53 to 1,127 ms, at 166,000 messages/s. |
| Pauses after each batch of the lane, for 30% idle time | 61 to 605 ms, nearly all in the first four seconds, at 68,000 messages/s. It stayed. |
| The same on a machine that other programs keep busy | An idle cluster replayed 1,000,000 messages in 7 to 14 s. A shard without live messages now ignores the idle share. |
| A commit for each task, as in the other isolated lanes | A periodic timer makes two or three tasks per period. A replayed expiration now needs no commit if earlier runs are uncommitted. |
| `waitUntilHandled` asked the group to commit | That restored a commit for each task. It also repeated 4,000 items per shard every 20 ms while any finished. |
| A task copied 8,192 messages, and cut them at the first timer | Quadratic in a backlog with many expirations. The planner now probes for the timer first. |
| A gap ended with its window | 20,000 evicted messages would have needed 2,000 calls of `resumeGroup`. A scripted test found it. |
| A failed detach of a shadow forgot the messages kept for the first group | Seed 940406 found it. |
| Warm the code of replays when a node first stores history (the commit with that subject) | In the first seconds of a replay, 72% of a node's samples were in the compiler, because the compiled code of messages lacks its branches. The warm-up made that 48%, and the p99 during the replay 160 instead of 262 ms. But the p99 of the campaign's first 20 s rose from 310 to 746 ms. One run each, on four cores. Removed. |

The gains of the fourth to sixth rows were not measured apart.

## Measurements

`bench campaign --rate 85000 --mailboxes 200000 --moves-per-minute 5000 --watchdog-seconds 60 --retention --replay-at N`, with three nodes and the devices on one 32-core machine.
With heartbeats that is 101,000 messages/s, of which one moving mailbox gets 42,500. The verdict group, with its watchdog and periodic timer, replays as a shadow. Each row is one run, and was exact.

| Code | History | Replay, messages/s | Live p99 before; during, ms | Replacement of the digest group after the load, messages/s |
|---|---|---|---|---|
| Before the cheaper start and waits; the host withheld a third of the CPU time | 3 minutes, 17.6 million | 669,000 | 62; 1,107 | 1,984,000 |
| Final | 8 minutes, 49.0 million | 1,957,000 | 20; 141 | 3,129,000 |

**The rate is 2% short of the target, and the p99 is seven times normal instead of twice.** Twenty minutes of history were not run. The rate should rise with the length,
because a mailbox had only 140 messages apart from the hot one, and the attach alone took 2.5 of the 25 s.

The final run had two phases. For 14 s, the p99 of each second was 93 to 213 ms, with 36 to 42% of the machine idle. The event loops took 6.8 cores, the busiest 64% of one, against 3.4 afterwards. Scans took 2 to 3,
workers 2 to 2.5, and the collector 3, against almost none. For the other 11 s, probably those of the hot mailbox alone, it was 18 to 50 ms. So idle time is the wrong signal on a large machine, and
the pacer never slowed down. The next step is to pace by the delay of the event loop, which includes the collector's pauses, and to reuse the scan's block buffers. The cause of the delay was not isolated.

With a crash 2 s into the replay, on four cores, 10,000 mailboxes and 2,000 moves a minute, the replayed verdicts were exact too.

Through `postrider run`, on an idle cluster of three nodes on four cores, `attachGroup` and `waitUntilHandled` together took:

| History | Three runs after a restart, ms |
|---|---|
| One mailbox with 200 messages (two runs, of the earlier code) | 345, 184 |
| One with 1,000,000 | 830, 521, 438 |
| 20,000 with 50 each | 3,426, 2,114, 1,740, of which the attach took 1,477 to 2,184 |

## Pacing by delay

With 20 minutes of history, a replaying node allocated about 1 GB/s, and spent 43% of its time in scans, which return a few runs of each block. They now reuse one buffer, and skip the second, direct file handle.

The commit "Pace replays and their starts by the delay of the shard's entries" also lowered the lane's duty while the slowest entry of 100 ms exceeded twice its base plus a margin, and spread the attach by that duty.
One campaign on 32 cores, with the options above, replayed 13 times as its history grew from 13 to 45 million messages. It was exact, and its p99 before was 16 ms. The build also logged stalls of the event loops.

| Margin; largest step; cost of a start | Million messages | Million/s | Attach, s | Live p99, ms |
|---|---|---|---|---|
| Before the scan's changes, in a campaign of its own; its first replay | 13 | 1.36 | 1.7 | 131 |
| No pacing by delay (chosen); neither was a first replay | 15, 33 | 2.18, 2.71 | 1.7, 1.8 | 122, 98 |
| 20 ms; 20%; 30 us | 22, 43 | 2.15, 2.68 | 4.1, 4.2 | 118, 109 |
| 10 ms; 60%; 50 us | 24, 45 | 1.41, 2.19 | 7.9, 5.3 | 99, 86 |
| 10 ms; 20%; 100 us | 13, 17, 31, 35 | 1.13, 1.38, 1.86, 1.78 | 8.6 to 10.1 | 97, 83, 84, 98 |
| 5 ms; 60%; 100 us | 19, 38 | 0.93, 1.00 | 16, 25 | 60, 67 |
| 3 ms; 60%; 200 us | 26 | 0.73 | 31 | 64 |

**No setting reached twice the normal p99, so the next commit removed it.** The likely floor is the collector. Its longest pause in 20 s was 8 to 12 ms before the replays, and 30 ms or more in every period with them,
which include the detaches between them. A slower pace makes such pauses rarer, not shorter. The next step is to find what they copy; the guess is the 600,000 new groups with their briefcases and recorded effects.

## Twenty minutes of history

On five cores, with churn and two crashes, 121 million messages of 200,000 mailboxes replayed in 206 s, of which 120 s were under load. Tests on the same cores had overloaded that campaign for four minutes.
Its gate failed: it expects one expiration for each period, but blocked senders had postponed the timers, live and in the replay alike. Compared with the live group, all 200,000 verdicts and message counts were equal, and all but five counts of periods.
The three of those that were examined had their last period within 0.2 s of the last message. We infer that their first run also sent, so that the timer counted from that run.
