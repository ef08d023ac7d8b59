# Final check of the promises of 0.7.0

A model that wrote none of the product ran these on real processes, on four cores of a busy machine. The full test suite ran on all cores during part of the
runs at `ac5ab77b`, the frozen commit. **No run lost, repeated or reordered a message, or gave a wrong answer.** The waits say little about speed.

| Check | Commit | Faults | Messages | Result |
|---|---|---|---|---|
| `local_run.py --sources 5 --hot-batch 10`, 180 to 200 s | `c5a50dba` | An old disk, a reboot of all machines | 28,929 | All 36 checks pass. The longest gap in acknowledgements was 13.5 s, and the longest call 28 s. |
| | `ac5ab77b` | A drain, killed workers | 41,873 | The same, with 8.2 and 25 s |
| | `ac5ab77b` | A slow processor, a kill, a pause | 40,662 | The same, with 6.6 and 16 s |
| `bench faults` | `ac5ab77b` | 11 of all six kinds | 31,250 | P1 to P5 hold. It did not sustain 500 messages/s. Acknowledgements: p50 98 ms, p99 1.2 s. |
| `bench failover --machines 9 --rate 6000 --hot-rate 2000` | `c5a50dba` | `region-cut`, `site-loss`, `two-machines` | 6,000/s | Exact. The affected mailboxes waited for the whole 30 s, and at most 36 s. |
| | `ac5ab77b` | `region-cut` | 6,000/s | Exact, at most 32 s |
| `bench failover --machines 6 --rate 16000 --hot-rate 10000` | `b15b4a33` | `starvation`, `flapping` | 16,000/s | Exact, at most 0.2 and 0.5 s |
| MQTT QoS 2, followed files, history, replay and sinks | `c5a50dba` | 9 kills and pauses of nodes and agents | 50,689 | Exact. Each replayed group equals the live one. |
| Exclusive subscriptions with moves and deletes, five runs | Three at `ac5ab77b` | 5 or 7 kills and pauses of readers and nodes in each | 235,124 in four runs | Four are exact, the first without its Python readers. One has no verdict; see below. |
| Partitions, four runs | `c5a50dba` twice, `b15b4a33`, `ac5ab77b` | 38 | 3,265,392 | Exact |

The README's example, `demo`, and the tutorial ran from a clean clone of `c5a50dba`, and the tutorial also from its unpacked archive. Their data directories were changed, and the console read a pipe.

## Partitions

Four nodes ran in network namespaces, with a backlog limit of 8 MiB. The faults were isolation, one or two lost links, one-way loss, a cut-off site or client, starvation and kills.

| Load | Result |
|---|---|
| 271 changes of the cluster's controller, while a client probes a mailbox on each machine | None of 4,966 probes met a replaced controller. A build without the read from the shard's voters failed 13 of 1,151. |
| A hopping mailbox with 20 senders in two clients, 40 more that move together, and a slow one. Each sender has a watchdog of 2 s. | No alarm was false, and none was missed in about 1,470 planned silences. |
| In two runs, handlers that replace 24 MiB and send 2 MiB, with heaps of 512 MiB | 304 exact runs, and no node halted |
| Waits | The median move of the hopping mailbox took 69 to 138 ms. The longest move took 25 s, while its target was starved and another machine then failed. |

## Changed tests

| Test | Verdict |
|---|---|
| `OutageClockTest.fullStage...` | Weakened, and repaired. Its new move took offset 1, so the tolerance never decreased. `ConfirmClock` also replaces the confirming limit unless a client's readings are inexact. The case with responses 1.2 s late fails without `confirmsChannels`. |
| `MoveBetweenBatchesTest.saturatedSourceRefusesMessagesOnlyBriefly...` | As strict. It fails if the throttle lasts 5 s. |
| `CatchUpTest`'s stopped backlog | By reading: stricter, with 1.9 to 2.4 s instead of under 3 s. Its move no longer starts behind logged batches. |
| `TimerChecker` with recorded sends | By reading: it applies the documented rule for deadlines to shadow groups, and still judges replayed runs by their events. |

## Open, and not run

- In one run of exclusive subscriptions at `b15b4a33`, the script that moves and deletes exited with 1, and its error was deleted unread. Three repeats of that seed passed.
  Its only unguarded call is a `sendMessage` to a name whose delete may have timed out, so a refusal by a mailbox that is being deleted is likely, but was not shown.
- A restarted script needed about 40 s to open its sender in two runs of `local_run.py`. The checker's gaps exclude restarts. The cores were saturated, and the start was not profiled.
- Not run: full disks, power losses, clock jumps, forced recovery, packet delay, device tokens, and the new features of history and the agent under partitions. `local_run.py` had time for only seven of its 14 kinds of fault.
