# Open problems

[Performance](../docs/performance.md) and [scaling](../docs/scaling.md) state each speed target as met or missed. This page has the rest.

## Wrong verdicts and silent effects

- **The main job on 100 machines was not exact** in three overloaded runs of 4f07e54. Two had timers over 60 s late; fd1c6bc fixes one cause, but they were not
  repeated. Seed 1691941406 had two false alarms after devices changed sites, probably from a new channel's late first message.
- **False alarms of Python devices.** Four runs of `local_run.py --faults recover` had 0, 2, 1 and 0, each after a client had been unable to deliver for 30 s.
  That limit is now 10 minutes, which only the simulator has checked.
- **Other false and missed alarms** are the [conditions of the timer guarantees](../docs/guarantees.md#timers). These can be removed: the budget for upstream
  links, a device that waits in `flush` for another shard, and silences that end after a handler backlog, at a relay, over plain HTTP or after 10 s of waiting.
  Since e17251e, a watchdog on a repeating timer also misses a client that is frozen for under 6 s.
- **Upgrade.** A group of 0.4.0 whose source text reads the clock in a constant is suspended, so `scenario_upgrade` fails. Only new code should be refused.
  A mailbox of format 1 accepts any repeated create, so one with other limits keeps the old ones.
- State digests omit message bodies, timers, briefcase bytes beyond 2 KiB, the directory and the catalog. After a difference, `recover` may keep the wrong replica.
- Ten failed worker starts count as a veto.
- A property with a computed name on a typed array above 1,024 elements is lost on reload. Size and depth limits, and Java values that cannot be stored,
  fail only if a commit sees them. State in a package's private variables or in Java library objects is not detected.
- A repeated `POST /v1/channels` without a generation got `SENDER_FENCED`, perhaps from its own delayed copy.

## Speed

- **Flushes are slower than at 6270324.** In the black-box check on six machines, the p99 of a flush to 24 mailboxes rose from 0.33 s to 3.1 s at 111bb35, and
  to 3.9 and 5.4 s at f610f9e. It is not bisected. Suspects: messages that wait for timers (e17251e), encoding after each run (7cdbd53), and CPU pressure (111bb35).
- [Batching by CPU pressure](cpu-pressure.md) helps at 20,000 messages/s per machine, but [on 30 machines](moving-tail.md) no build with it beat 6270324, and
  most had a higher median. Its final form has not run the main job. It does not see a container's CPU quota.
- Only 3 of 19 fresh shapes had a p99 within 150 ms. The worst two have `deadlines` timers: 9,904 ms (seed 544372772) and 1,825 ms (544372776).
  In a twentieth (544372760), a false failover made a move fail.
- In an hour of churn, resident memory grew from 1.8 to 4.6 GiB. Heap expansion is the probable cause.
- The costs of asking clients before each tick, and of encoding a package's briefcase after each run, are not measured at full load.
- [One large machine](large-machine-latency.md) is limited by its event loops. No missed latency target is traced to a floor.
- `peer` is [12 to 21% slower](peer-throughput.md) than in release 0.4.0. With one core per node and 600,000 messages/s its p99 was 706 to 1,304 ms; the
  release had 147 ms in the only run of three that ended within a minute.
- A script's `send` and `poll` have 50 to 80% of their earlier rate, and a quarter for arrays of small objects.
- A device machine saturates on small batches to many shards; see [the options](sender-fan-out.md). The tail while moving comes from hot mailboxes on
  saturated cores. Set-up on 999 machines takes 40 s.
- Predicted messages have shown a gain only in the simulator. The rule that stops them on a saturated shard has no test.

## Handlers

- Java handlers allocate in the node's heap without a reservation, so they can still halt a node with a small heap.
- A shard that cannot commit a large result can delay the large results of the node's other shards.
- With 3,000 looping or allocating mailboxes, the others had a p99 of 101 and 169 ms on five busy cores, and 20 to 40 ms on eight; the target is 100. A built-in that aborts V8 stalls
  the node's other groups for about 0.4 s. On saturated cores, finding and repairing a loop took 13 to 25 s.
- `replaceGroup` repairs looping groups only with `immediate`. A full outbox pauses all groups of its mailbox.
- With 1% dead letters, a cold mailbox handles 34,000 to 43,000 messages/s; the target is 50,000.
- A watchdog adds 2 to 4% of CPU. Its bound of 10% on latency is not shown. A repeating timer costs a commit per expiration.
- Each commit compares a large typed array in full (7 to 9 ms per 10 MB), and replicates a changed string whole.
- Shared objects nested deeper than 256 run and move, but clients cannot decode them.
- Variables of an enclosing function are refused in handlers. Only x86-64 Linux is supported.

## Failures

- With 2% packet loss, a wait for 64 MiB of a handler's sends took 92 and 107 s. `planMoves` once lost its traffic after 56 s, and the scenario that drains a full disk failed once.
- Saturated machines cause false failovers. One spare can get all replicas of a lost machine, which raises latency to 1.5 s.
- With 200,000 mailboxes on three nodes, a killed node took 45 and 62 s to lead all its shards again.
- A restart takes 4.3 to 6.6 s with two nodes per core, and 12 to 22 s with seven.
- A leader behind a congested link resigns late.
- Only calls to shard leaders are relayed around a lost link. Replication, a node's calls to the catalog and `status` are not.
- A shard without callers fails over after 1.2 to 1.8 s. An idle subscriber notices a frozen leader up to 2 s late.
- A shard that restarts with no free byte has no leader, and sends end with `TIMEOUT`.
- Two copies of a node that a service manager restarts keep displacing each other. That is safe, but the node is unusable.
- At 20% packet loss and 20,000 messages/s, outputs waited 18 s. Early retransmission needs Linux 6.15 and BBR.
- A cancelled `recover --trust-disks` can still reach an unlisted voter for some seconds.
- An idle client is stranded if all nodes are replaced within one topology poll.
- One shape (seed 1705984805, four one-core machines) handled 227,000 messages/s when offered 256,000, but 34,000 to 163,000 at 512,000. One run, on a busy host.

## Access

- Devices with one token name can act as each other. The shared device token can fence a sender name of the operator.
- A node that is cut off from the catalog accepts a revoked token; `revokeTokens` then fails. A catalog rollback loses revocations.
- A sender name stays in a mailbox until its deletion.

## Operation

- Only dead letters with a message can be replayed.
- A catalog failover resets the rebalancer's cooldowns. Headroom ignores a mailbox's rate, and nothing moves a mailbox that becomes hot where it is.
- `status` does not show which nodes are secondary. `prepare` is missing from `--help`.
- `tail` takes at most 2,000 mailboxes, and misses a new mailbox's messages until its next scan. Python reads 200,000 last sequences in 41 s.
- HTTP reports a value above an expansion limit as `INTERNAL`, and fails the whole subscription page.
- After tombstones are merged, a transitive wait may also cover other mailboxes with the same name prefix.

## Not yet checked

- The independent check has not passed in full, nor run on the latest commit. The HTTP endpoints for clients' queries have no test with bad input.
  [The audit](library-audit.md) lists the decoders that were not fuzzed.
- `MoveThrottlingTest` fails for 1 of 6 seeds. Some fixes have regression seeds but no scripted test, and older seeds no longer replay their failures.
- `SmallBatchLimiterTest` allows a wait of 770 ms instead of 270. `TimerChecker` allows an earlier expiration after a change of leader.
- The latest commit has not run 100,000 seeds. The latency of seven nodes per machine is not measured.
- The figures for faults, here and in the manual, precede 1e1f2b8. [Later runs](faults-on-small-machines.md#results) are faster, but still miss their targets.
- `projection.js` and `escape-analysis.js` each scan handlers' source text without a parser, and neither is fuzzed. Code that the latter flags is encoded after every run.
- `CpuPressure` takes a lock that all loops share, and reads `/proc` on an event loop. `SharedWorker` and `--no-turbofan` are special cases for one core.
- The status summary at 2,000 nodes and the dashboard at 600 machines were tested with generated reports.
