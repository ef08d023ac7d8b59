# Journal

Each entry describes the code of its own time. One whose mechanism is gone has a line that starts with "Superseded by".
`bin/index-journal` writes this page.

## Design decisions

- [Abandoning a site](design/abandoned-sites.md)
- [The agent records when it does not accept a device's messages](design/agent-time.md)
- [The cost of applying the log](design/apply-path.md)
- [Background work](design/background-work.md)
- [Batch once](design/batch-once.md)
- [Blocked time is measured per channel](design/blocked-senders.md)
- [A hot mailbox that catches up while it hops](design/catch-up.md)
- [Checkpoints](design/checkpoints.md)
- [A client's own site judges whether it is alive](design/client-witnesses.md)
- [Sending handler code once](design/code-references.md)
- [Commits in flight](design/commits-in-flight.md)
- [Faulty connections](design/connections.md)
- [The control script runtime](design/console.md)
- [Current controllers without the catalog](design/controllers.md)
- [Batches under CPU pressure](design/cpu-pressure.md)
- [A site that serves without the others](design/cut-off-sites.md)
- [Fewer packets for small batches](design/datagrams.md)
- [Deferred commit](design/deferred-commit.md)
- [Moving work off a busy machine](design/delegation.md) (superseded)
- [Destinations by load](design/destinations-by-load.md) (superseded)
- [Finding the late and the hottest mailboxes](design/diagnostics.md)
- [Fan-in at the directory and the seeds](design/directory-relays.md)
- [Divisible load](design/divisible-load.md)
- [Pacing at full load](design/entry-pacing.md)
- [Exclusive subscriptions](design/exclusive-subscriptions.md)
- [Failover time](design/failover-time.md)
- [Sharing a core between backlogs and other work](design/fair-queue.md)
- [Dead letters and replacements that do not wait](design/faulty-groups.md)
- [Each generation of a followed log has a record](design/followed-logs.md)
- [Format 2](design/format-2.md)
- [Cluster formation](design/formation.md)
- [The path of a frame](design/frame-path.md)
- [Garbage collection](design/garbage-collection.md)
- [The directory gives new mailboxes the sinks and exclusive subscriptions of their globs](design/glob-subscriptions.md)
- [A device hands over when it changes its client](design/hand-over.md)
- [Isolating faulty handlers](design/handler-isolation.md)
- [Modules and packages in handlers](design/handler-modules.md)
- [Handler speed](design/handler-speed.md)
- [Time slices on saturated cores](design/handler-time-slice.md)
- [One account for the heap](design/heap-account.md)
- [One admission against the heap account](design/heap-admission.md)
- [Heap budget](design/heap-budget.md) (superseded)
- [Heap expansion near the peak](design/heap-expansion.md)
- [History: files by mailbox, written when the inbox releases events](design/history-storage.md)
- [What a hot mailbox costs a one-core machine](design/hot-mailbox-cost.md)
- [A hot mailbox on a shared core](design/hot-mailbox.md)
- [Copies of a message on a node with one core](design/hot-message-copies.md)
- [HTTP and Python](design/http-and-python.md)
- [Idle CPU](design/idle-cpu.md)
- [Java briefcases that do not change on a reload](design/java-briefcases.md)
- [Java handlers in worker processes](design/java-worker.md)
- [The JavaScript path of a message](design/javascript-message-path.md)
- [The lab's campaign](design/lab-campaign.md)
- [One ranking for a shard's leader](design/leader-ranking.md)
- [Moves to a restarted node](design/leadership-return.md)
- [Limits in the catalog](design/live-limits.md)
- [Load generator](design/load-generator.md)
- [Log compression](design/log-compression.md)
- [Timers in logical time](design/logical-time.md)
- [Lost links](design/lost-links.md)
- [The mailbox as the unit of scheduling](design/mailbox-scheduling.md)
- [Each directory shard has all mailbox templates](design/mailbox-templates.md)
- [Blocked time and marks are intervals](design/mark-intervals.md)
- [Starting a large cluster](design/mass-start.md)
- [The cost of a message, third attempt](design/message-cost.md)
- [The cost of a message in the node](design/message-path.md)
- [Where retained messages live](design/message-store.md)
- [Move between batches](design/move-between-batches.md)
- [The pause of a move](design/move-pause.md)
- [Move protocol](design/move-protocol.md)
- [The node process](design/node-process.md)
- [Start-up of nodes](design/node-start.md)
- [JVM options for a whole core](design/one-core-jvm.md)
- [One entry per batch of the main stream](design/one-entry-per-batch.md)
- [Open problems](design/open-problems.md)
- [The optimizing compiler on one core](design/optimizing-compiler.md)
- [A full outbox pauses the group that filled it](design/outbox-limit.md)
- [Owners and device tokens](design/owners-and-tokens.md)
- [Packing and placement by cost](design/packing.md)
- [Exact briefcases whose commits cost what changed](design/paged-briefcases.md)
- [A hot mailbox with state for each sender](design/partial-pages.md)
- [Followers that store without applying (rejected)](design/passive-followers.md)
- [Replica placement and repair](design/placement.md)
- [Commits by replay work (rejected twice)](design/postponed-commits.md)
- [Predicted messages](design/predicted-messages.md)
- [Pushed outputs](design/pushed-outputs.md)
- [Raft library or a core of our own](design/raft-library.md)
- [Rebalancing and repair](design/rebalancing.md)
- [Replay: a group whose cursor lies before the inbox](design/replay.md)
- [Request routing](design/request-routing.md)
- [Restart rule](design/restart-rule.md)
- [Stalls after a restart](design/restart-time.md)
- [Script engine](design/script-engine.md)
- [One busy node per core](design/secondary-nodes.md)
- [Segment store](design/segment-store.md)
- [Sender batching](design/sender-batching.md)
- [A sender to many shards](design/sender-fan-out.md) (superseded)
- [The set-up of a large campaign](design/set-up-time.md)
- [Shards, the catalog and the directory](design/shards.md)
- [Promises that leaders pass on](design/shared-promises.md)
- [The deterministic simulator](design/simulator.md)
- [Sinks](design/sinks.md)
- [The site agent keeps its exactly-once state in one local log](design/site-agent.md)
- [Slow and flapping leaders](design/slow-leaders.md)
- [Starved machines](design/starved-machines.md)
- [Comparing the replicas' states](design/state-digests.md)
- [Devices can supply their times](design/supplied-times.md)
- [The phase of sweeps](design/sweep-phase.md)
- [Quorums of the catalog and the directory](design/system-quorums.md)
- [Timers that wait for delayed messages, and cost little](design/timers.md)
- [Transport](design/transport.md)
- [Unattended operation](design/unattended-operation.md)
- [JavaScript on V8 in worker processes](design/v8-engine.md)
- [Value format](design/value-format.md)
- [Moves across a WAN](design/wan-moves.md)
- [The round trips of a move between regions](design/wan-round-trips.md)
- [Warm nodes](design/warm-nodes.md)
- [Which run a worker's end fails](design/worker-crashes.md)
- [The hand-off to the JavaScript worker](design/worker-hand-off.md)

## Measurements

- [The agent adds under 5 ms at 5,000 messages/s, and saturates its core at 50,000](measurements/agent-speed.md)
- [Baseline](measurements/baseline.md)
- [A census of a site's frames, entries and flushes](measurements/census.md)
- [The Java client's cost per message](measurements/client-cost.md)
- [What the first fixes after 0.7.0 cost, and what the checks found](measurements/cost-of-the-first-fixes.md)
- [Creations with their own params](measurements/creations-with-params.md)
- [Faults on one-core machines](measurements/faults-on-small-machines.md)
- [Final check of the promises of 0.7.0](measurements/final-check-0.7.0.md)
- [The campaign in four regions](measurements/four-regions.md)
- [The floor that the hosts set](measurements/host-floor.md)
- [An hour with churn, retention and crashes](measurements/hour-long-campaign.md)
- [Independent check of replay, the agent, templates and sinks](measurements/independent-check-of-history-and-devices.md)
- [Independent check of the last changes before 0.7.0](measurements/independent-check-of-the-release.md)
- [Independent check](measurements/independent-check.md)
- [Latency of the campaign with timers on one large machine](measurements/large-machine-latency.md)
- [The floor of the main job's latency](measurements/latency-floor.md)
- [The code against its libraries](measurements/library-audit.md)
- [The tail while a hot mailbox moves](measurements/moving-tail.md)
- [A parallel test suite](measurements/parallel-test-suite.md)
- [Peak throughput and overload](measurements/peak-throughput.md)
- [Why `peer` became slower](measurements/peer-throughput.md)
- [Performance up to release 0.4.0](measurements/performance-0.4.0.md)
- [Performance of releases 0.5.0 and 0.6.0](measurements/performance-0.5.0.md)
- [The latency of chains with timers](measurements/relay-chains.md)
- [Resident memory under churn](measurements/resident-memory.md)
- [Bottlenecks of a mass start](measurements/scale-bottlenecks.md)
- [One-core machines, large clusters and a WAN](measurements/scale-machines.md)
- [Runs on many machines up to release 0.4.0](measurements/scaling-history.md)
- [Shapes under logical time](measurements/shapes-under-logical-time.md)
- [Site faults on real processes](measurements/site-faults-on-processes.md)
- [Six runs at each site's load](measurements/site-load-runs.md)
- [What the slowest moves wait for](measurements/slowest-moves.md)
- [What pages, entries and small batches cost](measurements/stream-costs.md)
- [Tail latency of the campaign](measurements/tail-latency.md)
- [Review of changed checks](measurements/test-review.md)
- [The time of the test suite](measurements/test-time.md) (superseded)
- [Where the main job's time goes in 0.6.0](measurements/time-budget-0.6.0.md)
- [Where the main job's time goes in 0.7.0](measurements/time-budget-0.7.0.md)
- [The main job after packing, warm nodes, pushed outputs and logical time](measurements/time-budget-by-change.md)
- [The main job when mailboxes move for load, and leaders do not](measurements/time-budget-divisible-load.md)
- [The main job with one timer mechanism and faster relief of saturated machines](measurements/time-budget-one-timer-mechanism.md)
- [Workload shapes](measurements/workload-shapes.md)

## Bugs

- [A Java poll whose `get` timed out lost its page](bugs/abandoned-poll.md)
- [K22, K44, K45, K47, K48, K71: Holes in access control](bugs/access-limits.md)
- [One read error of a directory ended the agent](bugs/agent-directory-read-error.md)
- [A restart of an agent without a spool was a silence of its devices](bugs/agent-restart-without-spool-is-silence.md)
- [A command could end an agent at every start](bugs/agent-unbounded-json.md)
- [An agent's downtime raised a false alarm behind a relay](bugs/block-in-a-first-upload.md)
- [N132: A blocked Python `flush` raised a false alarm for another sender](bugs/blocked-python-thread.md)
- [Outcome of each bug](bugs/bug-outcomes.md)
- [A cancelled `close` discarded messages without a report](bugs/cancelled-close.md)
- [Deletes, waits and creates that hid a loss](bugs/checked-deletion.md)
- [Paging called the overrides of a collection's subclass](bugs/collection-subclasses.md)
- [N141: Concurrent descriptions of a large mailbox halted a node](bugs/concurrent-descriptions.md)
- [Concurrent listings of names halted a node](bugs/concurrent-listings.md)
- [Two waits for timers raised a false alarm in the client's other mailbox](bugs/consecutive-deferrals.md)
- [Old and copied data directories](bugs/copied-directories.md)
- [A damaged reading in the spool was a silence of its device](bugs/damaged-reading-is-silence.md)
- [A dead client caused false alarms for the clients that waited for it](bugs/deferred-client.md)
- [N130: Concurrent HTTP batches of small readings halted a node](bugs/dense-http-batches.md)
- [N134: Scripts refused params of exactly `maxNestingDepth`](bugs/depth-of-params.md)
- [An upgrade stopped the catalog for a false divergence](bugs/digest-after-upgrade.md)
- [An empty `$bigint` gave status 500](bugs/empty-bigint.md)
- [A client on busy cores hid its silences](bugs/false-stalls.md)
- [N143: A field's arrow function has no name in handlers](bugs/field-function-name.md)
- [A new client counted as dead](bugs/first-poll-after-first-message.md)
- [The agent sent another device's log](bugs/followed-sibling-log.md)
- [A node with a full heap kept collecting for minutes](bugs/full-heap-does-not-exit.md)
- [`send` refused the `$graph` that `tail --bodies` printed](bugs/graph-input.md)
- [History was lost by one bad byte, or by a drain to small disks](bugs/history-damage-and-drain.md)
- [`writeTextFile` ignored `{append: true}` and overwrote the file](bugs/ignored-arguments.md)
- [A migration inherited the failures of `onDetach`](bugs/inherited-failure-count.md)
- [Java collections from method references failed the commit](bugs/java-method-references.md)
- [A snapshot overwrote a second history](bugs/k1-overwritten-divergence.md)
- [A client that was blocked for over 30 s got a false alarm](bugs/k10-k62-blocked-client.md)
- [A backlog hid a silence](bugs/k11-backlog-hides-silence.md)
- [K116a: `deleteSink` succeeded for a mistyped name or glob](bugs/k116a-mistyped-delete-sink.md)
- [K117: the heap grows in a long campaign](bugs/k117-campaign-heap-growth.md)
- [A relay lost the end of a silence](bugs/k12-relay-loses-silence.md)
- [K129: `deleteMailbox` right after a send threw `UNREAD_MESSAGES` despite a healthy sink](bugs/k129-delete-waits-for-sink.md)
- [A dead client hid the silence of senders that share a timer](bugs/k13-shared-timer.md)
- [A change of leader shifted timers](bugs/k14-failover-shifts-timers.md)
- [A device that changed sites under overload got a false alarm](bugs/k15-timers-under-overload.md)
- [A setting in a closure or a package's variable is lost](bugs/k16-hidden-settings.md)
- [Changes to a package outlasted their run](bugs/k17-lasting-package-state.md)
- [K18: Java state outside the briefcase changed at a move](bugs/k18-undetected-java-state.md)
- [Commit timing decides whether a transient excess fails a JavaScript group](bugs/k19-transient-briefcase-size.md)
- [A stale copy served until the reconciliation](bugs/k2-stale-copy-as-second-owner.md)
- [A healthy backlog went to the replacement](bugs/k20-healthy-backlog.md)
- [Faults that stay: K21, K30, K55 and K56](bugs/k21-k30-k55-k56-open-faults.md)
- [Late retries were taken for new requests](bugs/k23-late-retries.md)
- [A forced delete left a handled send as a dead letter](bugs/k24-forced-delete.md)
- [Names without mailboxes, and mailboxes without names](bugs/k25-k34-unreported-names.md)
- [K26: A late open without a generation fences its retry](bugs/k26-late-open.md)
- [planMoves lost its traffic after 56 s](bugs/k28-late-sweep.md)
- [A leader with a full disk refused sends although its followers had space](bugs/k29-full-leader.md)
- [K3: `send --resume` skipped lines that were never saved](bugs/k3-resume-under-another-name.md)
- [`status` omitted shards that never started](bugs/k32-unstarted-shards.md)
- [K35: a follower cannot refuse its leader's state](bugs/k35-follower-shortage.md) (superseded)
- [On a saturated core, a faulty group was suspended only after a minute](bugs/k36-slow-suspension.md)
- [K37: a healthy group waited for the loops of its code](bugs/k37-lost-probes.md)
- [K38 and K65: collapse under overload, and stalled outputs](bugs/k38-k65-stalls.md)
- [K4: A stale counter got status 200 for ignored bodies](bugs/k4-stale-counter.md)
- [Two copies of a node displaced each other for ever](bugs/k40-displacing-copies.md)
- [An hour of churn](bugs/k41-hour-of-churn.md)
- [K41, K59: Sender names in the heap, and runs for unsaved sends](bugs/k41-k59-senders.md)
- [The node trusted the length of a worker's frame](bugs/k42-worker-frame-length.md)
- [K43: The shared token could fence an operator's sender](bugs/k43-shared-token.md)
- [An outbox exceeded its limit, and stopped a cycle](bugs/k49-outbox-limit.md)
- [K5: A first group missed messages, and its attach succeeded](bugs/k5-first-group.md)
- [K50: `sendMessage` can fail after a recreation](bugs/k50-send-after-recreation.md)
- [K51: some small changes are replicated whole](bugs/k51-whole-values.md)
- [A slow control effect delayed those of other groups](bugs/k52-slow-control-effect.md)
- [A move to a site failed if its destination failed over](bugs/k57-failover-out-of-site.md)
- [A node with a shortage still got new mailboxes](bugs/k58-shortage-probe.md)
- [K59: A run for a send that failed left traces](bugs/k59-run-for-unsaved-send.md)
- [Two faults that have no fix](bugs/k6-k31-indistinguishable-faults.md)
- [K60: Half-closed and deeply pipelined HTTP connections were dropped](bugs/k60-half-close.md)
- [A kill could leave a file in shared memory](bugs/k61-orphaned-request-memory.md)
- [A short poll returned nothing although messages were saved](bugs/k63-short-poll.md)
- [Draining a disk without a free byte sometimes stopped](bugs/k64-draining-without-a-free-byte.md)
- [A bulk delete did not know the targets of onDetach](bugs/k66-detach-order.md)
- [A move repeated a sweep](bugs/k67-repeated-sweep.md)
- [K72: a test lost its bound of 200 ms for dead letters](bugs/k72-dead-letter-bound.md)
- [The benchmark's gate tolerated late timers](bugs/k76-late-timers-in-the-gate.md)
- [The availability check blamed the cluster for its own clients' start-up](bugs/k77-availability-check.md)
- [A suspended relay raised a false alarm](bugs/k8-suspended-relay.md)
- [Timers did not wait for an idle relay](bugs/k9-idle-relay.md)
- [Large results halted a node](bugs/large-result-halts-a-node.md)
- [A dead instance fenced its successor](bugs/late-provisional-open.md)
- [`safeParse` of zod 4 failed in handlers](bugs/lazy-prototypes.md)
- [Open limits of deletes, retention and reruns](bugs/lifecycle-limits.md)
- [Random seeds stalled relays and missed alarms](bugs/logical-time-random-seeds.md)
- [Logical time raised false alarms for clients that wait](bugs/logical-time-waits.md)
- [`logs` omitted the first lines of a recreated mailbox](bugs/logs-of-recreated-mailbox.md)
- [Names after a forced recovery](bugs/lost-names.md)
- [A timer stopped when another group replaced its round](bugs/lost-timer-wake-up.md)
- [`logs` reported 5e14 missed lines after a restore](bugs/missed-log-lines.md)
- [Built-in functions differed from the standard in handlers](bugs/missing-built-ins.md)
- [A `multiprocessing` child did not flush its sender](bugs/multiprocessing-exit.md)
- [A cancelled detach made the next group read released events](bugs/n1-cancelled-detach.md)
- [N10: Forked Python workers shared a connection](bugs/n10-forked-connection.md)
- [`status` missed a moving mailbox](bugs/n100-status-of-moving-mailbox.md)
- [N101: Open HTTP channels stopped in a cut-off site](bugs/n101-cut-off-http-channel.md)
- [The archive did not run when unpacked over 0.4.0](bugs/n102-jars-of-earlier-release.md)
- [N103: A timed-out call applied after its repeat](bugs/n103-late-abandoned-call.md)
- [Replacement machines took the ids of intact shards](bugs/n104-repeated-shard-ids.md)
- [`status` was healthy although two followers could not reach each other](bugs/n105-link-between-followers.md)
- [A failed connection made a live node count as down](bugs/n106-unrelayed-node-calls.md)
- [A forced delete overtook a detach](bugs/n107-detach-effect.md)
- [N108: An HTTP poll of a moving mailbox was empty](bugs/n108-empty-page-during-move.md)
- [N11: An inherited Python sender dropped messages](bugs/n11-inherited-sender.md)
- [N12: An interrupted Python `poll` skipped a page](bugs/n12-interrupted-poll.md)
- [Moves kept a message waiting for 112 s](bugs/n128-moves-extend-deferral.md)
- [N13: Python's `close` dropped concurrent sends](bugs/n13-send-during-close.md)
- [N14: A later device instance did not fence an operator](bugs/n14-unfenced-operator.md)
- [N15: `flush` and `close` succeeded after messages were discarded](bugs/n15-unobserved-flush.md)
- [N16: Python's `get_last_sequence` was stale](bugs/n16-stale-last-sequence.md)
- [N17: commands exited with 0 when their output could not be written](bugs/n17-output-errors.md)
- [N172: a slow `createSink` undid a concurrent `deleteSink` of a new mailbox](bugs/n172-slow-create-sink.md)
- [A failed bulk delete removed later stages](bugs/n18-bulk-delete.md)
- [A delete made outputs undeliverable](bugs/n19-undeliverable-outputs.md)
- [A quorum on one machine](bugs/n2-quorum-on-one-machine.md)
- [A subscription of format 1 kept messages from the first group](bugs/n20-old-subscription.md)
- [N201: messages that waited for an absent sender filled every heap](bugs/n201-staged-messages-halt-nodes.md)
- [N202: nodes that were killed after a bulk move or delete never started again](bugs/n202-restart-after-bulk-move.md)
- [N203: a repair or drain halted further machines](bugs/n203-repair-overfills-heaps.md)
- [N204: a moved mailbox with a large stage had no owner](bugs/n204-move-with-large-stage.md)
- [N205: valid messages to a sink halted each leader in turn](bugs/n205-sink-halts-nodes.md)
- [A replay of large messages halted each leader](bugs/n206-replay-exhausts-heap.md)
- [N207: ticks behind a suspended group grew without bound](bugs/n207-ticks-halt-nodes.md)
- [N208: the routes of outboxes filled the heap](bugs/n208-routes-halt-nodes.md)
- [N209: one long log line or error for each mailbox filled the heap](bugs/n209-diagnostics-halt-nodes.md)
- [A rollback erased an expiration](bugs/n21-rollback-erases-alarm.md)
- [N210: the kept results of control calls filled the heap](bugs/n210-request-results-halt-nodes.md)
- [A restore released the staged messages (N211, N403)](bugs/n211-staged-message-after-restore.md)
- [A returning replica deleted the only copy of a history](bugs/n212-returning-replica-deletes-history.md)
- [A failing replacement took over, and its dead letters repeated effects](bugs/n213-failing-replacement-takes-over.md)
- [A failing replacement removed a group that was still replaying](bugs/n214-replacement-removes-replaying-group.md)
- [A takeover dropped a replayed dead letter](bugs/n215-takeover-drops-replayed-letter.md)
- [A takeover dropped the rest of a replay that delivers](bugs/n216-takeover-drops-delivered-replay.md)
- [N217: Loading a briefcase counted against a run](bugs/n217-load-counts-against-run.md)
- [N218: a handler's sends to a template's match became dead letters while its site restarted](bugs/n218-template-sends-in-outage.md)
- [N219: an exclusive reader that was opened by name missed the first messages](bugs/n219-exclusive-name-misses-messages.md)
- [The end of a silence raised another device's alarm](bugs/n22-fan-in-false-alarm.md)
- [N220: a Python reader that kept acknowledging lost its lease after 34 s](bugs/n220-http-acknowledgement-renews-lease.md)
- [N221: a move to a new node took the lease from a live reader](bugs/n221-lease-on-new-shard.md)
- [N222: a sink repeated a message without end after some answers with status 204](bugs/n222-sink-repeats-after-204.md)
- [N223: a sender that was open during a delete discarded a message despite the template](bugs/n223-template-open-sender.md)
- [N224: a refused `delete()` had removed the glob](bugs/n224-refused-delete-removes-glob.md)
- [A log that was renamed before its first line was lost](bugs/n225-rename-before-first-line.md)
- [A second writer's line in a renamed log was lost or repeated the file](bugs/n226-late-writer.md)
- [A log behind a symbolic link lost rotated lines](bugs/n227-linked-log.md)
- [The rotated log of `rig10` was sent to the mailbox of `rig1`](bugs/n228-rotated-sibling.md)
- [After a power loss, the whole log was saved twice](bugs/n229-power-loss-repeats-log.md)
- [A blocked client got a false alarm after two sends](bugs/n23-flush-after-two-sends.md)
- [A rotation that copied and removed the log sent it twice](bugs/n230-copy-and-remove.md)
- [Equal lines hid a rotation](bugs/n231-equal-lines.md)
- [A log that was compressed while the spool was full was skipped silently](bugs/n232-compressed-log-skipped.md)
- [After the clock was set back, rotated logs counted as sent](bugs/n233-clock-step-skips-log.md)
- [After a restore, the agent skipped log lines silently](bugs/n234-restore-skips-lines.md)
- [`copytruncate` split a line into two messages](bugs/n235-copytruncate-splits-line.md)
- [A damaged spool delivered an altered reading](bugs/n236-damaged-spool.md)
- [Deleting two mailboxes of one device repeated QoS 2 messages](bugs/n237-deletion-repeats-messages.md)
- [Sorted commands reached a device twice at QoS 2](bugs/n238-sorted-commands-repeat.md)
- [A session that expired at a former agent deleted the commands at the new one](bugs/n239-former-agent-deletes-commands.md)
- [A watchdog on a reply path raised a false alarm](bugs/n24-reply-path-false-alarm.md)
- [SUBACK preceded the subscription](bugs/n240-early-suback.md)
- [A restart of the agent dropped a delayed will](bugs/n241-restart-drops-will.md)
- [N242: a script's `poll` returned `[]` after 5 s, or 200 ms on a terminal](bugs/n242-script-poll-timeout.md)
- [N243: a later block hid an earlier silence](bugs/n243-later-block-hides-silence.md)
- [N244: a delayed first message raised or hid an alarm](bugs/n244-delayed-first-message.md)
- [N245: an outage during a hand-over raised an unmarked false alarm](bugs/n245-blocked-hand-over.md)
- [N246: an attach at a relay raised an unmarked false alarm downstream](bugs/n246-attach-at-relay-false-alarm.md)
- [N247: a node's clock that was ahead raised an unmarked false alarm](bugs/n247-clock-skew-false-alarm.md)
- [N248: one skipped expiration discarded all later periods](bugs/n248-skip-drops-periods.md)
- [N249: a lagging mailbox dropped the mark of a false alarm](bugs/n249-lagging-hub-drops-mark.md)
- [The timer of a replay expired at once or never](bugs/n25-replayed-timer.md)
- [N250: a first upload that a relay forwarded from `onTimer` raised no alarm](bugs/n250-upload-through-timer.md)
- [N251: a sender with a relay's name caused an unmarked false alarm](bugs/n251-sender-named-like-relay.md)
- [N252: relays shortened blocked time](bugs/n252-relays-shorten-blocked-time.md)
- [N253: a watchdog above 20 minutes counted blocked time as a silence](bugs/n253-long-watchdog-blocked-time.md)
- [N254: a slow start of an upload dropped periods](bugs/n254-slow-upload-drops-periods.md)
- [N255: after a failover, a closed device marked true alarms](bugs/n255-closed-sender-marks-alarms.md)
- [N257: a second attach did not wait for delayed messages](bugs/n257-second-attach-does-not-wait.md)
- [N258: one group's short `maxLagMs` overrode another's default](bugs/n258-short-max-lag.md)
- [N259: after a restart, `waitUntilHandled` missed a staged message](bugs/n259-wait-misses-staged-message.md)
- [The upgrade dropped queued expirations](bugs/n26-format-1-expirations.md)
- [N260: a replayed dead letter overtook staged messages](bugs/n260-dead-letter-overtakes-stage.md)
- [A detach during a replay omitted the alarms of dead rigs](bugs/n261-detach-omits-final-alarm.md)
- [A move during a replay delivered old alarms](bugs/n262-move-delivers-replayed-alarm.md)
- [A pause gave a replayed watchdog a false alarm](bugs/n263-pause-causes-replayed-alarm.md)
- [A crash of all nodes hid an earlier silence from a replay](bugs/n264-restart-hides-replayed-silence.md)
- [A replay saw a later location](bugs/n265-replay-sees-later-location.md)
- [A replay lacked arrivals](bugs/n266-replay-lacks-arrivals.md)
- [N267: a later block shifted a replayed alarm](bugs/n267-block-shifts-replayed-alarm.md)
- [N268: A change of a static field reached other groups](bugs/n268-static-change-reaches-others.md)
- [N269: A neighbor's long run gave a backlog to later params](bugs/n269-neighbor-timeout.md)
- [Move effects and timers waited for each other](bugs/n27-moves-and-timers-deadlock.md)
- [N270: After a move, a stored instance had another class](bugs/n270-shifted-class-ids.md)
- [N271: After a move, a cached frozen instance was a plain object](bugs/n271-cached-frozen-object.md)
- [N272: A module's TextDecoder passed bytes to another group](bugs/n272-module-text-decoder.md)
- [N273: A test mailbox migrated twice](bugs/n273-test-mailbox-migrates-again.md)
- [Readings that the spool kept for a deleted mailbox raised alarms in its successor](bugs/n274-kept-readings-raise-alarms.md)
- [Each PUBACK timeout of a device raised a false alarm](bugs/n275-puback-timeout-raises-alarms.md)
- [A full spool was a silence for devices with a period above 10 s](bugs/n276-full-spool-is-silence.md)
- [Without a spool, all devices shared their blocked time](bugs/n277-devices-share-blocked-time.md)
- [A spooling agent's wall clock caused missed and false alarms](bugs/n278-agent-clock-changes-verdicts.md)
- [SIGTERM turned 3 s of the agent's downtime into a silence](bugs/n279-sigterm-drain-is-silence.md)
- [Timers in a ring took 45 s](bugs/n28-timers-in-a-ring.md)
- [A slow sync of the spool was the silence of the devices that waited for it](bugs/n280-slow-sync-is-silence.md)
- [N281: a short exclusive poll returned `[]` although a message waited](bugs/n281-short-exclusive-poll.md)
- [N282: a sink's post lost its members for a body with shared references](bugs/n282-sink-post-loses-members.md)
- [`status` was healthy while a dead agent's watchdogs were overdue (N283)](bugs/n283-healthy-with-overdue-timers.md)
- [A refused `recover --abandon-site` had already rolled the catalog back (N284)](bugs/n284-refused-abandonment.md)
- [`/healthz` of a drained node was 200 (N285)](bugs/n285-healthz-of-a-drained-node.md)
- [The dashboard showed unknown figures as numbers (N286, N325)](bugs/n286-dashboard-figures.md)
- [N287: a device that had closed stopped another site's mailbox](bugs/n287-closed-sender-stalls-other-site.md)
- [N288: one stopped agent held the alarms of all sites](bugs/n288-stopped-agent-holds-alarms.md)
- [Ticks filled the backlog behind a subscription](bugs/n29-ticks-fill-backlog.md)
- [N290: a suspended relay with a full backlog stopped its destination](bugs/n290-suspended-full-relay.md)
- [N293: a withdrawn hand-over kept holding alarms](bugs/n293-withdrawn-hand-over.md)
- [N294: `deleteMailbox` timed out behind a staged message](bugs/n294-delete-waits-for-stage.md)
- [N295: each move restarted the wait of an attach](bugs/n295-moves-restart-attach-wait.md)
- [N296: each move restarted the wait of `maxLagMs`](bugs/n296-moves-restart-max-lag.md)
- [N297: a suspended group's overdue timer delayed each move by 16 s](bugs/n297-suspended-timer-delays-moves.md)
- [N299: A failed run's static change suspended other groups](bugs/n299-static-change-blamed-on-others.md)
- [N3: A failover gave a first HTTP attempt `ignoredCount`](bugs/n3-false-ignored-count.md)
- [A replacement gave stored instances another class](bugs/n30-stored-classes.md)
- [N300: An assigned array iterator broke a worker for all groups](bugs/n300-array-iterator.md)
- [N301: A failed run's change of Array.prototype was blamed on the next](bugs/n301-array-prototype-after-throw.md)
- [An unreadable history file was not repaired, and blocked a drain](bugs/n302-read-error-blocks-drain.md)
- [N303: no exclusive reader could open while one matching mailbox was unreachable](bugs/n303-exclusive-opening-needs-every-mailbox.md)
- [N304: one refusing mailbox stopped a Python reader after its node restarted](bugs/n304-python-reader-after-restart.md)
- [N305: one large message stopped a Python reader for all mailboxes](bugs/n305-large-message-stops-reader.md)
- [N306: moves kept the lease of a dead reader](bugs/n306-moves-keep-dead-lease.md)
- [N307: a sink tried only the first address of its host name](bugs/n307-sink-first-address.md)
- [N308: one open post above 1 MiB stopped the other sinks to that server](bugs/n308-large-post-blocks-sinks.md)
- [After a rotation, idle logs delayed each PUBACK by seconds](bugs/n309-idle-logs-stall-mqtt.md)
- [N31: a Java group read the params of another mailbox](bugs/n31-params-of-another-group.md)
- [A large command disconnected a device on a slow link](bugs/n310-slow-download.md)
- [Surplus connections stopped the spool](bugs/n311-connections-exhaust-descriptors.md)
- [A deleted mailbox stalled another mailbox of the device for 60 s](bugs/n312-deletion-stalls-opening.md)
- [One file that started with FF FE stopped the follower for good](bugs/n313-utf16-stops-follower.md)
- [A transitive wait for a local pipeline times out in a cut-off site (N314)](bugs/n314-transitive-wait-in-a-cut-off-site.md)
- [The agent admitted a revoked token in an outage](bugs/n315-revoked-token-admitted.md)
- [N316: an issued token deleted a glob outside its patterns](bugs/n316-token-deletes-foreign-glob.md)
- [N317: a device script with a glob bypassed `allowSubscribe`](bugs/n317-glob-bypasses-allow-subscribe.md)
- [N318: a revoked token's exclusive reader received later messages for up to 1 s](bugs/n318-revoked-exclusive-reader.md)
- [N319: a send-only token filled the glob table of all devices](bugs/n319-token-fills-glob-table.md)
- [N32: a preemption in a static initializer broke a correct group](bugs/n32-preempted-initializer.md)
- [N320: `f.bind()` was refused with a SyntaxError](bugs/n320-empty-bind.md)
- [N321: an operator could not delete a glob once one mailbox refused it](bugs/n321-undeletable-glob.md)
- [The agent was ready with a key that did not match its certificate](bugs/n322-mismatched-tls-key.md)
- [A deleted log stayed open](bugs/n323-deleted-log-stays-open.md)
- [Examples failed on the tutorial's cluster, and the archive had dead links (N324)](bugs/n324-manual-examples.md)
- [N326: every group of the Java client made its mailbox sort](bugs/n326-java-client-groups-sort.md)
- [A scenario expected fixed offsets in a mailbox with retention](bugs/n329-replay-scenario-offsets.md)
- [N33: a preemption left a cache partly filled](bugs/n33-partial-cache.md)
- [Members of a definition lost their shared objects](bugs/n34-member-aliases.md)
- [`defineGroup` shipped other constants than the script had](bugs/n35-shipped-constants.md)
- [N36: a changed Java constant came back with other classes](bugs/n36-classes-of-changed-constants.md)
- [New params split the aliases of a stored param](bugs/n37-aliases-of-changed-params.md)
- [A commit made the next run time out](bugs/n38-paged-timeouts.md)
- [A commit encoded objects that the briefcase no longer held](bugs/n39-removed-objects.md)
- [N4: One subscription delete applied twice](bugs/n4-repeated-subscription-delete.md)
- [The briefcase limit skipped messages](bugs/n40-limit-skipped-messages.md)
- [N401: skewed node clocks changed the verdicts of buffered devices](bugs/n401-skew-changes-buffered-verdicts.md)
- [Above 64 nodes, a cut-off site did not serve its own mailboxes (N402)](bugs/n402-nodes-without-a-topology.md)
- [After a restore, the agent stopped promising for an idle device](bugs/n404-restore-drops-idle-channel.md)
- [N405: after an outage of over an hour, uploads got wrong verdicts](bugs/n405-long-outage-buffered-verdicts.md)
- [N406: two readers on slow links took a lease from each other without end](bugs/n406-slow-link-passes-lease.md)
- [N407: a page was lost when a stage of a Java poll timed out](bugs/n407-abandoned-poll-stage.md)
- [N408: an unreadable trust store halted every node at the first post](bugs/n408-trust-store-halts-nodes.md)
- [N409: `sendMessage` exhausted the client's heap in an outage](bugs/n409-send-message-heap.md)
- [Handlers ignored Unicode and locale arguments](bugs/n41-unicode.md)
- [N410: an acknowledgement that had applied reported `LEASE_LOST` and `notApplied`](bugs/n410-applied-acknowledgement.md)
- [N411: a former holder polled messages that another reader had acknowledged](bugs/n411-former-holder-polls-stale-page.md)
- [N412: a cancelled `sendMessage` was still transmitted](bugs/n412-cancelled-send-message.md)
- [N413: `close` did not return while other threads called `sendMessage`](bugs/n413-close-while-sending.md)
- [N414: each thread whose `trySend` was refused leaked heap](bugs/n414-refused-try-send-leak.md)
- [N415: an isolated former leader kept posting after `deleteSink` had returned](bugs/n415-isolated-leader-posts.md)
- [N416: an exception of a listener made calls hang](bugs/n416-listener-exception.md)
- [N417: a composed `flush` that timed out hid discarded messages](bugs/n417-composed-flush.md)
- [N418: a burst stopped all sinks to a single-threaded receiver](bugs/n418-sinks-overload-serial-receiver.md)
- [N419: a Python exclusive reader returned `[]` for 80 s while its node was cut off](bugs/n419-python-reader-on-isolated-node.md)
- [A module's local date had two values in one run](bugs/n42-module-time-zone.md)
- [N420: one of two concurrent `close` calls threw](bugs/n420-concurrent-close.md)
- [N421: a new sender's message after an outage changed the verdicts of uploads](bugs/n421-new-sender-after-outage.md)
- [Wrong placement after a drain, and during a site's outage (N422 to N426, N430, N431)](bugs/n423-placement-after-drains-and-outages.md)
- [N427: a buffered device's sends were refused after its clock stepped back](bugs/n427-clock-step-back.md)
- [N428: a forward step of a buffered device's clock raised a false alarm](bugs/n428-clock-step-forward.md)
- [N429: a buffered device with a fast clock got neither an error nor its alarm](bugs/n429-fast-device-clock.md)
- [N43: a Java handler used the locale of its node](bugs/n43-java-locale.md)
- [N434: log lines beyond Latin-1 still halted all nodes](bugs/n434-wide-text.md)
- [N435, N436: in a shortage, a large mailbox could not delete itself or send its first alarm](bugs/n435-n436-shortage-blocks-deletion-and-alarm.md)
- [N437: staged messages of 1 MiB still halted nodes with G1](bugs/n437-staged-megabytes.md)
- [N438: concurrent moves reserved the same free heap](bugs/n438-concurrent-arrivals.md)
- [N439: one staged message for each mailbox blocked the awaited input](bugs/n439-awaited-input-refused.md)
- [A transitive wait ignored the effects of a mailbox on itself](bugs/n44-own-effects.md)
- [N446: another sender's block hid the silence of a device that had closed](bugs/n446-closed-device-loses-alarm.md)
- [N447: an outage during a change of senders still raised an unmarked false alarm](bugs/n447-blocked-change-of-senders.md)
- [N448: after an agent's clean stop, a partition hid a device's silence](bugs/n448-offline-restart-hides-silence.md)
- [N449: with a second, shorter timer, a block still hid a closed sender's silence](bugs/n449-second-timer-loses-alarm.md)
- [Five calls that did not do what they said](bugs/n45-control-calls.md)
- [The sinks' new HTTP client changed URLs, and rejected some answers with status 200 (N456, N457)](bugs/n456-sink-client-regressions.md)
- [N458: hanging posts stopped a healthy sink to the same server](bugs/n458-hanging-posts-starve-healthy-sink.md)
- [N459: after one outage, a slow receiver kept an eighth of its throughput](bugs/n459-slow-receiver-keeps-minimum-window.md)
- [N46: `send --resume` saved a truncated number](bugs/n46-truncated-number.md)
- [N460: the reader that a Python client had abandoned took new leases](bugs/n460-abandoned-hosted-reader-takes-leases.md)
- [N461: a Java reader that queued its pages got only empty lists](bugs/n461-queued-pages-are-always-empty.md)
- [A snapshot restored one controller copy per mailbox](bugs/n47-controller-copies.md)
- [Decompressing an old log sent it again](bugs/n476-gunzip-repeats-old-log.md)
- [A directory that `rsync` mirrors repeated its rotated logs](bugs/n477-rsync-repeats-rotated-logs.md)
- [A slow sync of the spool was a silence of a followed log](bugs/n478-slow-sync-silences-log.md)
- [The wait for a renamed log's last line raised a false alarm](bugs/n479-rotation-grace-raises-alarm.md)
- [The outbox limit ignored the params of effects](bugs/n48-effect-params.md)
- [After two pauses of a device, its PUBACK timeouts raised false alarms again](bugs/n480-pauses-disable-wait-credit.md)
- [A link to a dated log took the logs of other devices](bugs/n481-dated-link-target-takes-other-log.md)
- [A device with two readings per cycle had no period until its third cycle](bugs/n482-paired-readings-lose-period.md)
- [A replacement with a changed middle counted as a continuation](bugs/n483-fingerprint-skips-changed-middle.md)
- [The copy of a log without a sent line was lost](bugs/n484-copy-of-unsent-log-is-lost.md)
- [Rotated logs with day-first dates arrived out of order](bugs/n485-day-first-dates-reorder-logs.md)
- [A deferred detach removed a group that had been attached again](bugs/n486-deferred-detach-removes-later-attach.md)
- [A replacement with a later start never took over from a suspended replay](bugs/n487-replacement-never-takes-over.md)
- [The results of detachGroup were encoded in one array](bugs/n49-detached-results.md)
- [Moves gave an idle mailbox with retention a backlog](bugs/n492-arrivals-count-as-backlog.md)
- [A failed detach stayed in effect](bugs/n5-failed-detach.md)
- [A bulk move of large mailboxes halted the replicas](bugs/n50-bulk-move.md)
- [setParams had no heap check](bugs/n51-params-in-a-shortage.md)
- [An HTTP read of a legal briefcase exhausted the heap](bugs/n52-http-briefcase.md)
- [One large message to many subscribers halted its leader](bugs/n53-fan-out.md)
- [A damaged record length was allocated](bugs/n54-unverified-record-length.md)
- [A full destination left a departed mailbox without an owner](bugs/n55-departed-to-a-full-disk.md)
- [Groups stalled after the upgrade from format 1](bugs/n56-stalled-backlog.md)
- [A node that could not start workers kept its shards](bugs/n57-node-without-workers.md)
- [A blocked standard error stopped a node at its next log line](bugs/n58-blocked-log.md)
- [setParams read its params once per mailbox](bugs/n59-params-read-per-mailbox.md)
- [Mailbox ids repeated after a forced recovery](bugs/n6-repeated-identifiers.md)
- [`/healthz` was 200 on an empty disk](bugs/n60-healthz-on-empty-disk.md)
- [A recovered catalog had lower versions than its nodes](bugs/n61-catalog-versions.md)
- [N62: Requests without a token blocked all HTTP sends](bugs/n62-bodies-without-token.md)
- [A token could not be revoked after a restore](bugs/n63-token-after-restore.md)
- [N64: A poll ignored the owner and a revocation](bugs/n64-unchecked-poll.md)
- [N65: A closed operator sender locked a device out](bugs/n65-unreleased-sender-name.md)
- [N66: Python's `poll` failed after the main thread had returned](bugs/n66-poll-in-reader-thread.md)
- [N67: The retry of a proxy fenced a Python sender](bugs/n67-proxy-retry.md)
- [N68: One Python body discarded other mailboxes' messages](bugs/n68-unparsable-body.md)
- [N69: The flush at exit failed on Python 3.12.2](bugs/n69-thread-at-exit.md)
- [Effects were dropped after a forced recovery](bugs/n7-dropped-effects.md)
- [N70: Python could not connect to a seed by its short name](bugs/n70-seed-names.md)
- [N71: `cluster stop` succeeded without stopping anything](bugs/n71-stop-without-pid-files.md)
- [N72: A failed Python channel took the sequences of its successor](bugs/n72-reopened-channel.md)
- [N73: New bodies under saved sequences got a plain 200](bugs/n73-missing-ignored-count.md)
- [N74: Ctrl-C in the console's `poll` skipped a page](bugs/n74-cancelled-console-poll.md)
- [N75: Ctrl-C in Python's `flush` hid discarded messages](bugs/n75-interrupted-flush.md)
- [A short stall hid a long silence](bugs/n76-stall-hides-silence.md)
- [N77: concurrent Java runs overwrote a static buffer](bugs/n77-shared-static-buffer.md)
- [A queued replacement dropped a failed migration](bugs/n78-dropped-migration.md)
- [N79 and K54: an interrupt reached the runs of other groups](bugs/n79-interrupt-flag.md)
- [A source discarded the only copy of a departed mailbox](bugs/n8-lost-reservation.md)
- [N80: A late open recreated a deleted subscription](bugs/n80-late-subscription-open.md)
- [A dead letter of a delete could not be replayed](bugs/n81-letter-during-delete.md)
- [Identifiers repeated after a restore](bugs/n82-restore-ids.md)
- [A forced recovery overlooked the node with the longest log](bugs/n83-recovery-from-stale-topology.md)
- [Sender generations repeated after a forced recovery](bugs/n84-repeated-generations.md)
- [`defineGroup` dropped a function that the script had set in a module](bugs/n85-module-functions.md)
- [A briefcase lost the content of a package's object](bugs/n86-package-objects.md)
- [N87: inherited and imported Java constants lost their identity](bugs/n87-inherited-java-constants.md)
- [N88: a jar's services and resources were invisible](bugs/n88-jar-resources.md)
- [N89: Java classes were initialized in alphabetical order](bugs/n89-initialization-order.md)
- [A read error deleted an intact replica](bugs/n9-read-error-deletes-replica.md)
- [N90: the upgrade suspended Java groups of 0.4.0](bugs/n90-java-groups-of-format-1.md)
- [The console shipped another variable than the handler used](bugs/n91-console-variables.md)
- [N92: a damaged scratch file changed an acknowledged message](bugs/n92-scratch-file-checksums.md)
- [A short stall hid a long silence in Python](bugs/n94-python-stall-hides-silence.md)
- [Cyclic params of two groups, and the order of a `Set`](bugs/n95-params.md)
- [A replay repeated sends of 0.4.0](bugs/n97-old-dead-letters.md)
- [N98: a deposed leader redelivered messages and vetoed with a removed controller](bugs/n98-deposed-leader-answers.md)
- [`status` was healthy while an outbox fell behind](bugs/n99-lagging-outbox.md)
- [Five ordinary uses of modules failed](bugs/ordinary-modules.md)
- [An overlapping HTTP retry with equal bodies got status 409](bugs/overlapping-retry.md)
- [Overload fed on itself](bugs/overload-collapse.md)
- [N133: A message within a raised `maxMessageBytes` halted two nodes](bugs/oversized-message.md)
- [A failover with many distinct params halted each next leader](bugs/params-in-a-batch.md)
- [N131: Concurrent uploads halted two of three nodes](bugs/partial-frames.md)
- [N142: A proxy that answers only some unknown keys is copied without its traps](bugs/partial-proxy.md)
- [A wait threw although it was asked to report](bugs/paused-group-report.md)
- [A postponed timer repeated its sends after a forced recovery](bugs/postponed-timer-loses-doubt.md)
- [A postponed timer never expired](bugs/postponed-timer-lost.md)
- [Python sends to a distant owner slowed down or never finished](bugs/python-distant-owner.md)
- [A read by time omitted staged messages](bugs/read-by-time.md)
- [Positions that outlive their state](bugs/reader-positions.md)
- [`recover` skipped a shard whose leader had outlived its followers](bugs/recover-skipped-a-shard.md)
- [The outcome of a refused call](bugs/refusal-outcome.md)
- [New messages hid repeated sends at a recovered relay](bugs/relay-hides-repeats.md)
- [Three repairs in a row lost the history](bugs/replaced-replica-history.md)
- [A replay behind a relay did not end, and recorded a live alarm](bugs/replay-behind-a-relay.md)
- [A forced detach passed a partial replay for a whole one](bugs/replay-forced-detach.md)
- [A change of the gateway hid a silence from a replay](bugs/replayed-gateway-change.md)
- [A replay saw the present location, and no arrivals](bugs/replayed-location.md)
- [A replayed watchdog expired after a message without a send time](bugs/replayed-timer-base.md)
- [Sends stalled for 10 s where a mailbox with timers replies](bugs/reply-cycle-stall.md)
- [A restore went unnoticed if the clock was behind the backup](bugs/restore-with-a-slow-clock.md)
- [Timers ignored an HTTP device that used its `clientId` again](bugs/reused-client-id.md)
- [N144: A commit failed when it reused the id of a page that it had deleted](bugs/reused-page-id.md)
- [The agent sent a rotated file twice](bugs/rotation-during-a-listing.md)
- [A second delete of 0.4.0 hung the upgrade](bugs/second-delete-of-format-1.md)
- [Seven failing seeds of 0.7.0 (N173)](bugs/seeds-of-the-release.md)
- [`sendMessage` bypassed a new `allowSender` veto](bugs/send-message-veto.md)
- [The first send to a recovered mailbox became a dead letter](bugs/send-to-recovered-destination.md)
- [An assignment cannot shadow a property of a frozen prototype](bugs/shadowed-properties.md)
- [`defineGroup` took exponential time for a constant with shared members](bugs/shared-members.md)
- [N129: A signal handler's `flush` or `close` stranded a Python message](bugs/signal-handler-in-send.md)
- [Bugs that the simulator found](bugs/simulator-bugs.md)
- [A site lookup returned a mailbox that had lost its name](bugs/site-lookup-of-unnamed-mailbox.md)
- [Skipping an expiration of 0.4.0 stopped a repeating timer](bugs/skipped-format-1-expiration.md)
- [`status` sometimes missed a slow disk](bugs/slow-disk-samples.md)
- [Copies of a large call competed on a slow link](bugs/slow-link.md)
- [A slowly read `tail` stopped a mailbox's senders](bugs/slow-tail.md)
- [A leader kept the heap charge of briefcases that had left](bugs/stale-briefcase-charge.md) (superseded)
- [N140: `status` reported a shard without a leader during a planned transfer](bugs/status-during-transfer.md)
- [A node's restart made an idle device's expirations uncertain for days](bugs/stopped-gateway.md)
- [systemd stopped a node when only a worker was killed](bugs/systemd-oom-policy.md)
- [`defineGroup` reported a syntax error for a template literal](bugs/template-literals.md)
- [A live client timed out when a partition ended](bugs/timeout-after-a-partition.md)
- [Timer promises whose text is weaker than in 0.5.0](bugs/timer-promises-since-0.5.0.md)
- [A timer waited for a message that a forced recovery had lost](bugs/timer-waits-for-lost-message.md)
- [A move encoded all timers of a mailbox in one array](bugs/timers-in-one-array.md)
- [Timers used up the reserve of a full disk](bugs/timers-use-the-reserve.md)
- [Replacing a definition of 0.5.0 by itself broke its stored constants](bugs/tree-definitions.md)
- [An expiration did not say that the timer had stopped waiting](bugs/uncertain-expirations.md)
- [`deleteDeadLetters` returned 0 for unlisted letters](bugs/unlisted-dead-letters.md)
- [Values that a briefcase cannot store](bugs/unstorable-values.md)
- [Missed alarms of earlier load runs](bugs/untraced-missed-alarms.md)
- [An opening waited for ever for the shard of another client](bugs/usage-query-timeout.md)
- [A failed transitive wait omitted mailboxes](bugs/wait-result-lists.md)
