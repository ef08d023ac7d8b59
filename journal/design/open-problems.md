# Open problems

[Performance](../../docs/performance.md) and [scaling](../../docs/scaling.md) state each speed target as met or missed. The README has the
[known bugs](../../docs/known-issues.md). This page has the other limits, as measured on 0.5.0.

## Speed

- The main job has run on 999 machines only at 0cc976f. Its latency on 40 is [partly traced to the machines](../measurements/latency-floor.md). The misses on 100 machines, on
  [one large machine](../measurements/large-machine-latency.md) and in [the shapes](../measurements/workload-shapes.md) are not traced to a floor.
- Half of the fresh shapes have a p99 above 5 s in their first minute, and [six of twenty are much slower than in 0.6.0](../measurements/shapes-under-logical-time.md#what-remains), because they sort their messages.
- `peer` is [11% slower](../measurements/peer-throughput.md) than in release 0.4.0, of which 4 points are traced. Its generator, with the Java client, needs 30 to 40% more CPU time per message.
- [Resident memory](../measurements/resident-memory.md) still grows under churn, and on one core up to the maximum heap.
- A script's `send` and `poll` have 50 to 80% of their earlier rate, and a quarter for arrays of small objects.
- HTTP batches reached 81,000 to 135,000 messages/s, against 169,000 to 203,000 with an earlier commit and script. The two have not been compared directly.
- A device machine saturates on small batches to many shards; see [the options](sender-fan-out.md). Set-up on 999 machines takes 40 s.
- A message waits up to 6 s if its own watchdog is overdue while another client is dead.

## Handlers

- Beside 3,000 faulty mailboxes, others miss their p99 of 100 ms, and by over a second if a built-in aborts V8. Healthy groups that share their code with 3,000 looping
  ones wait over 10 s. Under such faults the first suspension takes 6 to over 10 s.
- Timeouts count CPU time. Beside three busy processes on its core, a group that calls `Array.from({length: 2e9})` is [suspended after 23 s](../bugs/k36-slow-suspension.md).
- Beside uninterruptible Java handlers, other Java groups have a p99 of 1.0 to 1.3 s.
- Messages that precede a node's first attach wait 290 to 460 ms.
- With 4,000 mailboxes, timers added 4 to 11% of CPU time and up to 35% to the p99. A repeating timer costs a commit per expiration.
- Each commit compares a large typed array in full (7 to 9 ms per 10 MB), and replicates a changed string whole.
- Variables of an enclosing function are refused in handlers, and building a zod schema in one throws. Only x86-64 Linux is supported.

## Failures

- A takeover on a machine with devices exceeds the target for silent failures, and a starved leader can need 6.6 s to resign; see [the timelines](../measurements/faults-on-small-machines.md#timelines-on-40-machines).
- A machine that its host stalls can fail over without a fault. Saturated machines also resign.
- A move to a machine that was slow waits about 35 s, and took 60 s after three faults in a row.
- Replication is not relayed around a lost link.
- At 20% packet loss and 20,000 messages/s, outputs waited 18 s. With 2%, a wait for 64 MiB of a handler's sends took 92 and 107 s. Early retransmission needs Linux 6.15 and BBR.
- One shape (seed 1705984805) handled 227,000 messages/s when offered 256,000, but 34,000 to 163,000 at 512,000. One run, on a busy host.

## Operation

- Only dead letters with a message can be replayed.
- A catalog failover resets the rebalancer's cooldowns. Headroom ignores a mailbox's rate, and nothing moves a mailbox that becomes hot where it is.
- `status` does not show which nodes are secondary.
- `tail` takes at most 2,000 mailboxes, and misses a new mailbox's messages until its next scan. Python reads 200,000 last sequences in 41 s.
- After tombstones are merged, a transitive wait may also cover other mailboxes with the same name prefix.

## Tests and code

- The restart of a round of timer queries that waits for a deferred message has no regression test.
- `MoveBetweenBatchesTest` would fail for 3 of 800 seeds, in which [a batch crosses the redirect](move-between-batches.md). Older regression seeds no longer replay their failures.
- `SmallBatchLimiterTest` allows a wait of 770 ms instead of 270. `TimerChecker` allows an earlier expiration after a change of leader.
- [The audit](../measurements/library-audit.md) lists the decoders that were not fuzzed, and the libraries that were not read.
- The `protocol` module still holds the client's engine and the recovery tools. ArchUnit forbids cycles of packages, but not of classes, and its rule for leader-only
  state exempts `snapshotNumber`. Twelve class names occur twice. The simulator runs neither `CpuPressure` nor `CpuLoad`.
- The last black-box check had no delays between sites, at most 12 nodes per cluster, and no `recover` on separate machines.
- `WatchdogPathTest` has both false and missed alarms, which should be two classes with one fixture. `MarkingTriggerTest` and `HeapExpansionTest` each start a JVM with their own code.
- `SessionWatchdog` and `Watchdog` each have a loop for probes. `RemoteWorker` retries a refused connection, where `ProcessPool` should not offer an ended process.
- `projection.js` and `escape-analysis.js` each scan source text without a parser.
- `CpuPressure` takes a lock that all loops share, reads `/proc` on an event loop, and does not see a container's CPU quota. `SharedWorker` and `--no-turbofan` are special cases for one core.
- The status summary at 2,000 nodes and the dashboard at 600 machines were tested with generated reports.
