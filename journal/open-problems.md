# Open problems

[Performance](../docs/performance.md) and [scaling](../docs/scaling.md) state each speed target as met or missed. This page has the rest.

## Wrong verdicts and silent effects

- **False alarms of Python devices.** One request carries all mailboxes of a sender, so an unreachable mailbox stalls the others for seconds, and
  their owners cannot see that. The black-box check had 30 such alarms in a double fault and 13 during a clone, so `verification/local_run.py` fails.
- **Fencing ends when a channel expires** (seed 2064598 at 55e8380b). An older instance of a named sender can then open the channel and send, because
  `ChannelApplier.checkReopening` ignores the generation of an expired channel.
- **`createMailbox` returned although its groups were never attached** (seeds 2004937 and 2050789). Both overlap a bulk delete during a long outage.
  Probably the delete removed the reserved name before its installation, which `CreationDispatcher` counts as created and deleted. That is not confirmed.
- **Missed alarms.** Messages carry no send time. A silence that lies inside an outage is not seen. Nor is one that ends while timers wait, if the
  device uses HTTP or a relay, or the mailbox has several senders, a new owner, or has sent in the last two minutes.
- **Other false alarms** remain possible behind more than 2,048 upstream mailboxes (16 while a shard needs over 4,000 queries/s), on channels beyond a
  mailbox's newest 1,024, behind an HTTP load balancer, above 16,384 recent redirects per shard, after upstream delays of over 30 s, and after an
  isolation of under 100 ms that loses the device's frames (1 of 70 seeds). The random case of `WatchdogTest` is too weak: it omits the faults on
  clients' links that found this, degraded networks, and the final history check.
- A named property of a typed array above 1,024 elements is lost on reload, as are non-enumerable properties of arrays, Maps and Sets, and attributes
  of array elements. Another value that cannot be stored fails only if a commit sees it.
- State in a package's private variables, in Java library objects, or from a clock in an initializer is not detected.
- Three outside kills of a worker during the same hook or handler count as a failed run, and ten failed worker starts as a veto.
- A call by name that lost its answer can apply to a deleted mailbox and again to its successor.
- Divergence is detected in logs, not in state, and not before the leader's stored log.
- After a forced recovery, following `logs` can skip lines, and handlers' offsets differ from subscribers'.

## Speed

- `peer` is 20% slower than in release 0.4.0, because of the V8 path. With one core per node and 600,000 messages/s its p99 was 706 to 1,304 ms; the
  release had 147 ms in the only run of three that ended within a minute.
- A script's `send` and `poll` have 50 to 80% of their earlier rate, and a quarter for arrays of small objects.
- A device machine saturates on small batches to many shards; see [the options](sender-fan-out.md). The tail while moving comes from hot mailboxes on
  saturated cores. Set-up on 999 machines takes 40 s.
- Predicted messages have shown a gain only in the simulator. The threshold that stops them on a saturated shard has no test.

## Handlers

- Java handlers allocate in the node's heap without a reservation, so they can still halt a node with a small heap.
- A shard that cannot commit a large result can delay the large results of the node's other shards.
- With 3,000 looping or allocating mailboxes, the others had a p99 of 101 and 169 ms; the target is 100. A built-in that aborts V8 stalls
  the node's other groups for about 0.4 s. On saturated cores, finding and repairing a loop took 13 to 25 s.
- `replaceGroup` repairs looping groups only with `immediate`. A full outbox pauses all groups of its mailbox.
- With 1% dead letters, a cold mailbox handles 28,000 to 69,000 messages/s; the target is 50,000.
- A watchdog adds 2 to 4% of CPU. Its bound of 10% on latency is not shown. A repeating timer costs a commit per expiration.
- Each commit compares a large typed array in full (7 to 9 ms per 10 MB), and replicates a changed string whole.
- Shared objects nested deeper than 256 run and move, but clients cannot decode them.
- Variables of an enclosing function are refused in handlers. Only x86-64 Linux is supported.

## Failures

- Saturated machines cause false failovers. One spare can get all replicas of a lost machine, which raises latency to 1.5 s.
- With 200,000 mailboxes on three nodes, a killed node took 45 and 62 s to lead all its shards again.
- A restart takes 4.3 to 6.6 s with two nodes per core, and 12 to 22 s with seven.
- A follower with a hung disk is reported but not replaced. A leader behind a congested link resigns late.
- Only calls to shard leaders are relayed around a lost link. Replication, a node's calls to the catalog and `status` are not.
- A shard without callers fails over after 1.2 to 1.8 s. An idle subscriber notices a frozen leader up to 2 s late.
- A shard that restarts with no free byte has no leader, and sends end with `TIMEOUT`.
- Two copies of a node that a service manager restarts keep displacing each other. That is safe, but the node is unusable.
- At 20% packet loss and 20,000 messages/s, outputs waited 18 s. Early retransmission needs Linux 6.15 and BBR.
- A cancelled `recover --trust-disks` can still reach an unlisted voter for some seconds.
- An idle client is stranded if all nodes are replaced within one topology poll.
- One shape (seed 1705984805, four one-core machines) handled 227,000 messages/s when offered 256,000, but 34,000 to 163,000 at 512,000. One run, on a busy host.

## Access

- Devices with one token name can act as each other, and any device can fence a sender name of the operator or the shared token.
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

- The independent check has not run on separate machines with this code. Its `availability` check has not passed on a busy host, and the scenario with
  lost departures failed 1 of 8 runs. [The audit](library-audit.md) lists the decoders that were not fuzzed.
- `MoveThrottlingTest` passes for only 3 of 6 seeds. The repair of a spare with a changed address, the recovery of an unlisted voter, the closing of a drained
  lane and the attempt count after a lost prediction have regression seeds, but no scripted tests.
- `protocol` and `server.node` have dependency cycles, and `core.shard` is not split by job.
- Replay, `setParams`, rebalancing and the new controller hooks are not in the random simulation. Older regression seeds no longer replay their failures.
- Kafka Streams, 20 fresh shapes, the WAN, `hot-move` and an hour of churn have not been measured with this code.
- The status summary at 2,000 nodes and the dashboard at 600 machines were tested with generated reports.
