# Outcome of each bug

Models found these bugs. N rows are from this release's tests, nearly all on real processes; K rows come from earlier records.
A regression or variant is in the file of the bug whose fix it concerns. The README's
[known issues](../../docs/known-issues.md) describe what remains. "Fixed in part" includes a fix that has a new limit.

| Id | Outcome | Record |
|---|---|---|
| N1 | Fixed, except in some data of 0.5.0 | [A cancelled detach made the next group read released events](n1-cancelled-detach.md) |
| N2 | Fixed in part | [A quorum on one machine](n2-quorum-on-one-machine.md) |
| N3 | Fixed | [A failover gave a first HTTP attempt `ignoredCount`](n3-false-ignored-count.md) |
| N4 | Fixed | [One subscription delete applied twice](n4-repeated-subscription-delete.md) |
| N5 | Fixed, except in some data of 0.5.0 | [A failed detach stayed in effect](n5-failed-detach.md) |
| N6 | Fixed | [Mailbox ids repeated after a forced recovery](n6-repeated-identifiers.md) |
| N7 | Fixed in part | [Effects were dropped after a forced recovery](n7-dropped-effects.md) |
| N8 | Fixed | [A source discarded the only copy of a departed mailbox](n8-lost-reservation.md) |
| N9 | Fixed | [A read error deleted an intact replica](n9-read-error-deletes-replica.md) |
| N10 | Fixed | [Forked Python workers shared a connection](n10-forked-connection.md) |
| N11 | Fixed | [An inherited Python sender dropped messages](n11-inherited-sender.md) |
| N12 | Fixed | [An interrupted Python `poll` skipped a page](n12-interrupted-poll.md) |
| N13 | Fixed | [Python's `close` dropped concurrent sends](n13-send-during-close.md) |
| N14 | Fixed | [A later device instance did not fence an operator](n14-unfenced-operator.md) |
| N15 | Fixed | [`flush` and `close` succeeded after messages were discarded](n15-unobserved-flush.md) |
| N16 | Fixed | [Python's `get_last_sequence` was stale](n16-stale-last-sequence.md) |
| N17 | Fixed | [commands exited with 0 when their output could not be written](n17-output-errors.md) |
| N18 | Fixed | [A failed bulk delete removed later stages](n18-bulk-delete.md) |
| N19 | Fixed in part | [A delete made outputs undeliverable](n19-undeliverable-outputs.md) |
| N20 | Fixed | [A subscription of format 1 kept messages from the first group](n20-old-subscription.md) |
| N21 | Fixed | [A rollback erased an expiration](n21-rollback-erases-alarm.md) |
| N22 | Fixed | [The end of a silence raised another device's alarm](n22-fan-in-false-alarm.md) |
| N23 | Fixed | [A blocked client got a false alarm after two sends](n23-flush-after-two-sends.md) |
| N24 | Fixed | [A watchdog on a reply path raised a false alarm](n24-reply-path-false-alarm.md) |
| N25 | Fixed | [The timer of a replay expired at once or never](n25-replayed-timer.md) |
| N26 | Fixed | [The upgrade dropped queued expirations](n26-format-1-expirations.md) |
| N27 | Fixed | [Move effects and timers waited for each other](n27-moves-and-timers-deadlock.md) |
| N28 | Fixed | [Timers in a ring took 45 s](n28-timers-in-a-ring.md) |
| N29 | Fixed | [Ticks filled the backlog behind a subscription](n29-ticks-fill-backlog.md) |
| N30 | Fixed | [A replacement gave stored instances another class](n30-stored-classes.md) |
| N31 | Fixed | [a Java group read the params of another mailbox](n31-params-of-another-group.md) |
| N32 | Fixed | [a preemption in a static initializer broke a correct group](n32-preempted-initializer.md) |
| N33 | Fixed | [a preemption left a cache partly filled](n33-partial-cache.md) |
| N34 | Fixed | [Members of a definition lost their shared objects](n34-member-aliases.md) |
| N35 | Fixed | [`defineGroup` shipped other constants than the script had](n35-shipped-constants.md) |
| N36 | Fixed | [a changed Java constant came back with other classes](n36-classes-of-changed-constants.md) |
| N37 | Fixed | [New params split the aliases of a stored param](n37-aliases-of-changed-params.md) |
| N38 | Fixed | [A commit made the next run time out](n38-paged-timeouts.md) |
| N39 | Fixed | [A commit encoded objects that the briefcase no longer held](n39-removed-objects.md) |
| N40 | Fixed | [The briefcase limit skipped messages](n40-limit-skipped-messages.md) |
| N41 | Fixed | [Handlers ignored Unicode and locale arguments](n41-unicode.md) |
| N42 | Fixed | [A module's local date had two values in one run](n42-module-time-zone.md) |
| N43 | Fixed | [a Java handler used the locale of its node](n43-java-locale.md) |
| N44 | Fixed | [A transitive wait ignored the effects of a mailbox on itself](n44-own-effects.md) |
| N45 | Fixed | [Five calls that did not do what they said](n45-control-calls.md) |
| N46 | Fixed | [`send --resume` saved a truncated number](n46-truncated-number.md) |
| N47 | Fixed | [A snapshot restored one controller copy per mailbox](n47-controller-copies.md) |
| N48 | Fixed | [The outbox limit ignored the params of effects](n48-effect-params.md) |
| N49 | Fixed | [The results of detachGroup were encoded in one array](n49-detached-results.md) |
| N50 | Fixed | [A bulk move of large mailboxes halted the replicas](n50-bulk-move.md) |
| N51 | Fixed | [setParams had no heap check](n51-params-in-a-shortage.md) |
| N52 | Fixed | [An HTTP read of a legal briefcase exhausted the heap](n52-http-briefcase.md) |
| N53 | Fixed | [One large message to many subscribers halted its leader](n53-fan-out.md) |
| N54 | Fixed | [A damaged record length was allocated](n54-unverified-record-length.md) |
| N55 | Fixed in part | [A full destination left a departed mailbox without an owner](n55-departed-to-a-full-disk.md) |
| N56 | Fixed | [Groups stalled after the upgrade from format 1](n56-stalled-backlog.md) |
| N57 | Fixed | [A node that could not start workers kept its shards](n57-node-without-workers.md) |
| N58 | Fixed | [A blocked standard error stopped a node at its next log line](n58-blocked-log.md) |
| N59 | Fixed | [setParams read its params once per mailbox](n59-params-read-per-mailbox.md) |
| N60 | Fixed | [`/healthz` was 200 on an empty disk](n60-healthz-on-empty-disk.md) |
| N61 | Fixed | [A recovered catalog had lower versions than its nodes](n61-catalog-versions.md) |
| N62 | Fixed | [Requests without a token blocked all HTTP sends](n62-bodies-without-token.md) |
| N63 | Fixed | [A token could not be revoked after a restore](n63-token-after-restore.md) |
| N64 | Fixed | [A poll ignored the owner and a revocation](n64-unchecked-poll.md) |
| N65 | Fixed | [A closed operator sender locked a device out](n65-unreleased-sender-name.md) |
| N66 | Fixed | [Python's `poll` failed after the main thread had returned](n66-poll-in-reader-thread.md) |
| N67 | Fixed | [The retry of a proxy fenced a Python sender](n67-proxy-retry.md) |
| N68 | Fixed | [One Python body discarded other mailboxes' messages](n68-unparsable-body.md) |
| N69 | Fixed | [The flush at exit failed on Python 3.12.2](n69-thread-at-exit.md) |
| N70 | Fixed | [Python could not connect to a seed by its short name](n70-seed-names.md) |
| N71 | Fixed | [`cluster stop` succeeded without stopping anything](n71-stop-without-pid-files.md) |
| N72 | Fixed | [A failed Python channel took the sequences of its successor](n72-reopened-channel.md) |
| N73 | Fixed | [New bodies under saved sequences got a plain 200](n73-missing-ignored-count.md) |
| N74 | Fixed | [Ctrl-C in the console's `poll` skipped a page](n74-cancelled-console-poll.md) |
| N75 | Fixed | [Ctrl-C in Python's `flush` hid discarded messages](n75-interrupted-flush.md) |
| N76 | Fixed | [A short stall hid a long silence](n76-stall-hides-silence.md) |
| N77 | Fixed | [concurrent Java runs overwrote a static buffer](n77-shared-static-buffer.md) |
| N78 | Fixed | [A queued replacement dropped a failed migration](n78-dropped-migration.md) |
| N79 | Fixed | [an interrupt reached the runs of other groups](n79-interrupt-flag.md) |
| N80 | Fixed | [A late open recreated a deleted subscription](n80-late-subscription-open.md) |
| N81 | Fixed | [A dead letter of a delete could not be replayed](n81-letter-during-delete.md) |
| N82 | Fixed in part | [Identifiers repeated after a restore](n82-restore-ids.md) |
| N83 | Fixed | [A forced recovery overlooked the node with the longest log](n83-recovery-from-stale-topology.md) |
| N84 | Fixed | [Sender generations repeated after a forced recovery](n84-repeated-generations.md) |
| N85 | Fixed | [`defineGroup` dropped a function that the script had set in a module](n85-module-functions.md) |
| N86 | Fixed in part | [A briefcase lost the content of a package's object](n86-package-objects.md) |
| N87 | Fixed | [inherited and imported Java constants lost their identity](n87-inherited-java-constants.md) |
| N88 | Fixed | [a jar's services and resources were invisible](n88-jar-resources.md) |
| N89 | Fixed | [Java classes were initialized in alphabetical order](n89-initialization-order.md) |
| N90 | Fixed | [the upgrade suspended Java groups of 0.4.0](n90-java-groups-of-format-1.md) |
| N91 | Fixed | [The console shipped another variable than the handler used](n91-console-variables.md) |
| N92 | Fixed | [a damaged scratch file changed an acknowledged message](n92-scratch-file-checksums.md) |
| N93 | Fixed | A second path to [N18](n18-bulk-delete.md) |
| N94 | Fixed | [A short stall hid a long silence in Python](n94-python-stall-hides-silence.md) |
| N95 | Fixed | [Cyclic params of two groups, and the order of a `Set`](n95-params.md) |
| N96 | Fixed | [N2](n2-quorum-on-one-machine.md) with sites as failure domains |
| N97 | Fixed | [A replay repeated sends of 0.4.0](n97-old-dead-letters.md) |
| N98 | Fixed | [a deposed leader redelivered messages and vetoed with a removed controller](n98-deposed-leader-answers.md) |
| N99 | Fixed | [`status` was healthy while an outbox fell behind](n99-lagging-outbox.md) |
| N100 | Fixed | [`status` missed a moving mailbox](n100-status-of-moving-mailbox.md) |
| N101 | Fixed | [Open HTTP channels stopped in a cut-off site](n101-cut-off-http-channel.md) |
| N102 | Fixed | [The archive did not run when unpacked over 0.4.0](n102-jars-of-earlier-release.md) |
| N103 | Fixed in part | [A timed-out call applied after its repeat](n103-late-abandoned-call.md) |
| N104 | Fixed | [Replacement machines took the ids of intact shards](n104-repeated-shard-ids.md) |
| N105 | Fixed | [`status` was healthy although two followers could not reach each other](n105-link-between-followers.md) |
| N106 | Fixed | [A failed connection made a live node count as down](n106-unrelayed-node-calls.md) |
| N107 | Fixed | [Later effects overtake a detach](n107-detach-effect.md) |
| N108 | Fixed | [An HTTP poll of a moving mailbox was empty](n108-empty-page-during-move.md) |
| N110 | Fixed | [A `multiprocessing` child did not flush its sender](multiprocessing-exit.md) |
| N111 | Fixed | [A cancelled `close` discarded messages without a report](cancelled-close.md) |
| N112 | Fixed | [`logs` omitted the first lines of a recreated mailbox](logs-of-recreated-mailbox.md) |
| N113 | Fixed in part | [A slowly read `tail` stopped a mailbox's senders](slow-tail.md) |
| N114 | Fixed in part | [Copies of a large call competed on a slow link](slow-link.md) |
| N115 | Fixed | [An empty `$bigint` gave status 500](empty-bigint.md) |
| N116 | Fixed | [Replacing a definition of 0.5.0 by itself broke its stored constants](tree-definitions.md) |
| N117 | Fixed | [Skipping an expiration of 0.4.0 stopped a repeating timer](skipped-format-1-expiration.md) |
| N118 | Fixed | [`logs` reported 5e14 missed lines after a restore](missed-log-lines.md) |
| N119 | Fixed | [The first send to a recovered mailbox became a dead letter](send-to-recovered-destination.md) |
| N120 | Fixed | [Sends stalled for 10 s where a mailbox with timers replies](reply-cycle-stall.md) |
| N121 | Fixed | [`defineGroup` took exponential time for a constant with shared members](shared-members.md) |
| N122 | Fixed | [`safeParse` of zod 4 failed in handlers](lazy-prototypes.md) |
| N123 | Fixed | [`defineGroup` reported a syntax error for a template literal](template-literals.md) |
| N124 | Fixed in part | [`sendMessage` bypassed a new `allowSender` veto](send-message-veto.md) |
| N125 | Fixed | [`deleteDeadLetters` returned 0 for unlisted letters](unlisted-dead-letters.md) |
| N126 | Fixed in part | [A Java poll whose `get` timed out lost its page](abandoned-poll.md) |
| N127 | Changed, and not run under systemd | [systemd stopped a node when only a worker was killed](systemd-oom-policy.md) |
| N128 | Fixed in part | [Moves kept a message waiting for 112 s](n128-moves-extend-deferral.md) |
| N129 | Fixed | [A signal handler's `flush` or `close` stranded a Python message](signal-handler-in-send.md) |
| N130 | Fixed | [Concurrent HTTP batches of small readings halted a node](dense-http-batches.md) |
| N131 | Fixed in part | [Concurrent uploads halted two of three nodes](partial-frames.md) |
| N132 | Fixed | [A blocked Python `flush` raised a false alarm for another sender](blocked-python-thread.md) |
| N133 | Fixed by a refusal | [A message within a raised `maxMessageBytes` halted two nodes](oversized-message.md) |
| N134 | Fixed | [Scripts refused params of exactly `maxNestingDepth`](depth-of-params.md) |
| N135 | Fixed | [Concurrent listings of names halted a node](concurrent-listings.md) |
| N136 | Fixed | [A client on busy cores hid its silences](false-stalls.md) |
| N137 | Fixed | [Python sends to a distant owner slowed down or never finished](python-distant-owner.md) |
| N138 | Fixed | [Timers ignored an HTTP device that used its `clientId` again](reused-client-id.md) |
| N139 | Attempt failed | [An assignment cannot shadow a property of a frozen prototype](shadowed-properties.md) |
| N140 | Fixed | [`status` reported a shard without a leader during a planned transfer](status-during-transfer.md) |
| N141 | Fixed | [Concurrent descriptions of a large mailbox halted a node](concurrent-descriptions.md) |
| N142 | Fixed | [A proxy that answers only some unknown keys is copied without its traps](partial-proxy.md) |
| N143 | Attempt failed | [A field's arrow function has no name in handlers](field-function-name.md) |
| N144 | Fixed | [A reused page id suspended a group after a move](reused-page-id.md) |
| N150 | Fixed | [Logical time raised false alarms for clients that wait](logical-time-waits.md) |
| N151 | Fixed | [Logical time raised false alarms for clients that wait](logical-time-waits.md) |
| N152 | Open | [A forced recovery without the catalog can leave two copies of a mailbox](../../docs/known-issues.md) |
| N160 | Open | [A new relay keeps no send times](../design/logical-time.md#open-problems) |
| N161 | Open | [Tolerances add up along relays](../design/logical-time.md#open-problems) |
| N162 | Open | [A timer of a run can precede an earlier message after a full outage](logical-time-random-seeds.md#a-clock-that-is-behind) |
| N171 | Fixed | [A tick hides the clock's step after a full outage](logical-time-random-seeds.md#a-tick-still-hides-the-step-n171) |
| N163 | Fixed | [A new sender hides a silence in a full outage](logical-time-random-seeds.md) |
| N164 | Fixed | [A cycle stalls near time 0](logical-time-random-seeds.md) |
| N165 | Fixed | [A full stage and a control effect deadlock](logical-time-random-seeds.md) |
| N166 | Fixed | [A first group runs retained messages unsorted](logical-time-random-seeds.md) |
| N170 | Fixed | [An agent admitted a revoked token once more](../measurements/independent-check-of-history-and-devices.md#open). Each connection now waits up to 3 s for the check. |
| N172 | Fixed | [A call with a glob can undo a concurrent deletion](../design/glob-subscriptions.md#limits) |
| K1 | Fixed in part | [A snapshot overwrote a second history](k1-overwritten-divergence.md) |
| K2 | Fixed in part | [A stale copy served until the reconciliation](k2-stale-copy-as-second-owner.md) |
| K3 | Fixed | [`send --resume` skipped lines that were never saved](k3-resume-under-another-name.md) |
| K4 | Fixed | [A stale counter got status 200 for ignored bodies](k4-stale-counter.md) |
| K5 | Fixed by a refusal | [A first group missed messages, and its attach succeeded](k5-first-group.md) |
| K6 | Impossible, by argument | [Two faults that have no fix](k6-k31-indistinguishable-faults.md) |
| K7 | Impossible, by argument | [An expiration did not say that the timer had stopped waiting](uncertain-expirations.md) |
| K8 | Impossible, by argument | [A suspended relay raised a false alarm](k8-suspended-relay.md) |
| K9 | Fixed | [Timers did not wait for an idle relay](k9-idle-relay.md) |
| K10 | Fixed in part | [A client that was blocked for over 30 s got a false alarm](k10-k62-blocked-client.md) |
| K11 | Fixed | [A backlog hid a silence](k11-backlog-hides-silence.md) |
| K12 | Fixed | [A relay lost the end of a silence](k12-relay-loses-silence.md) |
| K13 | Fixed | [A dead client hid the silence of senders that share a timer](k13-shared-timer.md) |
| K14 | Fixed in part | [A change of leader shifted timers](k14-failover-shifts-timers.md) |
| K15 | Impossible, by argument | [A device that changed sites under overload got a false alarm](k15-timers-under-overload.md) |
| K16 | Fixed | [A setting in a closure or a package's variable is lost](k16-hidden-settings.md) |
| K17 | Fixed | [Changes to a package outlasted their run](k17-lasting-package-state.md) |
| K18 | Fixed in part | [K18: Java state outside the briefcase changed at a move](k18-undetected-java-state.md) |
| K19 | Fixed in part | [Commit timing decides whether a transient excess fails a JavaScript group](k19-transient-briefcase-size.md) |
| K20 | Fixed in part | [A healthy backlog went to the replacement](k20-healthy-backlog.md) |
| K21 | Attempt failed | [Faults that stay: K21, K30, K55 and K56](k21-k30-k55-k56-open-faults.md) |
| K22 | Fixed | [K22, K44, K45, K48, K71: Open limits of access control](access-limits.md) |
| K23 | Fixed in part | [Late retries were taken for new requests](k23-late-retries.md) |
| K24 | Fixed | [A forced delete left a handled send as a dead letter](k24-forced-delete.md) |
| K25 | Fixed in part | [Names without mailboxes, and mailboxes without names](k25-k34-unreported-names.md) |
| K26 | Impossible, by argument | [A late open without a generation fences its retry](k26-late-open.md) |
| K27 | Impossible, by argument | [Open limits of deletes, retention and reruns](lifecycle-limits.md) |
| K28 | A matching cause is fixed | [planMoves lost its traffic after 56 s](k28-late-sweep.md) |
| K29 | Fixed | [A leader with a full disk refused sends although its followers had space](k29-full-leader.md) |
| K30 | Fixed in part | [A leader with a full disk refused sends although its followers had space](k29-full-leader.md) |
| K31 | Impossible, by argument | [Two faults that have no fix](k6-k31-indistinguishable-faults.md) |
| K32 | Fixed in part | [`status` omitted shards that never started](k32-unstarted-shards.md) |
| K33 | Fixed if the cycle only forwards; otherwise impossible | [An outbox exceeded its limit, and stopped a cycle](k49-outbox-limit.md) |
| K34 | Fixed | [Names without mailboxes, and mailboxes without names](k25-k34-unreported-names.md) |
| K35 | Fixed in part | [a follower cannot refuse its leader's state](k35-follower-shortage.md) |
| K36 | Fixed in part | [On a saturated core, a faulty group was suspended only after a minute](k36-slow-suspension.md) |
| K37 | Fixed in part | [K37: a healthy group waited for the loops of its code](k37-lost-probes.md) |
| K38 | Not reproduced | [K38 and K65: collapse under overload, and stalled outputs](k38-k65-stalls.md) |
| K39 | Fixed in part | [A slow control effect delayed those of other groups](k52-slow-control-effect.md) |
| K40 | Fixed | [Two copies of a node displaced each other for ever](k40-displacing-copies.md) |
| K41 | Attempt failed; [an hour of churn](k41-hour-of-churn.md) showed no leak | [K41, K59: Sender names in the heap, and runs for unsaved sends](k41-k59-senders.md) |
| K42 | Fixed | [The node trusted the length of a worker's frame](k42-worker-frame-length.md) |
| K43 | Fixed in part | [The shared token can fence an operator's sender](k43-shared-token.md) |
| K44 | Fixed in part | [K22, K44, K45, K48, K71: Open limits of access control](access-limits.md) |
| K45 | Fixed | [K22, K44, K45, K48, K71: Open limits of access control](access-limits.md) |
| K46 | Fixed in part | [An expiration did not say that the timer had stopped waiting](uncertain-expirations.md) |
| K47 | Needs new features | [K22, K44, K45, K47, K48, K71: Holes in access control](access-limits.md) |
| K48 | Needs a new feature | [K22, K44, K45, K48, K71: Open limits of access control](access-limits.md) |
| K49 | Fixed in part | [An outbox exceeded its limit, and stopped a cycle](k49-outbox-limit.md) |
| K50 | Fixed in part | [`sendMessage` can fail after a recreation](k50-send-after-recreation.md) |
| K51 | Not attempted; only speed work | [K51: some small changes are replicated whole](k51-whole-values.md) |
| K52 | Fixed in part | [A slow control effect delayed those of other groups](k52-slow-control-effect.md) |
| K53 | Not reproduced; its earlier fix has a test | [Which run a worker's end fails](../design/worker-crashes.md) |
| K54 | Fixed | [an interrupt reached the runs of other groups](n79-interrupt-flag.md) |
| K55 | Impossible, by argument | [Faults that stay: K21, K30, K55 and K56](k21-k30-k55-k56-open-faults.md) |
| K56 | Attempt failed | [Faults that stay: K21, K30, K55 and K56](k21-k30-k55-k56-open-faults.md) |
| K57 | Fixed in part | [A move to a site failed if its destination failed over](k57-failover-out-of-site.md) |
| K58 | Fixed | [A node with a shortage still got new mailboxes](k58-shortage-probe.md) |
| K59 | Fixed | [A run for a send that failed left traces](k59-run-for-unsaved-send.md) |
| K60 | Fixed | [Half-closed and deeply pipelined HTTP connections were dropped](k60-half-close.md) |
| K61 | Fixed in part | [A kill could leave a file in shared memory](k61-orphaned-request-memory.md) |
| K62 | Fixed in part | [A client that was blocked for over 30 s got a false alarm](k10-k62-blocked-client.md) |
| K63 | Fixed | [A short poll returned nothing although messages were saved](k63-short-poll.md) |
| K64 | Fixed | [Draining a disk without a free byte sometimes stopped](k64-draining-without-a-free-byte.md) |
| K65 | Not reproduced | [K38 and K65: collapse under overload, and stalled outputs](k38-k65-stalls.md) |
| K66 | Fixed in part | [A bulk delete did not know the targets of onDetach](k66-detach-order.md) |
| K67 | Fixed in part | [A move repeated a sweep](k67-repeated-sweep.md) |
| K68 | Traced; no bug | [Move between batches](../design/move-between-batches.md) |
| K69 | Fixed | [Small batches no longer wait for 750 ms under CPU pressure](../measurements/stream-costs.md) |
| K70 | Fixed in part | The restart of a round of timer queries has only an indirect test, and old seeds do not replay their failures |
| K71 | Fixed | [K22, K44, K45, K48, K71: Open limits of access control](access-limits.md) |
| K72 | Attempt failed | [K72: a test lost its bound of 200 ms for dead letters](k72-dead-letter-bound.md) |
| K73 | Reviewed; not restored | See [weak tests](#weak-tests) |
| K74 | Reviewed; not restored | See [weak tests](#weak-tests) |
| K75 | Fixed in part | `ChannelApplierTest` has its case again. The simulated operator still repairs K31 and K32 |
| K76 | Fixed in part | [The benchmark's gate tolerated late timers](k76-late-timers-in-the-gate.md) |
| K77 | Fixed in part | [The availability check blamed the cluster for its own clients' start-up](k77-availability-check.md) |
| K78 | Fixed | CI fails without numpy, tmux or shared memory, and runs both upgrades |
| K79 | Not attempted | The full size ran only once |
| | Fixed | [A dead client caused false alarms for others](deferred-client.md) |
| | Fixed | [A wait threw although it was asked to report](paused-group-report.md) |
| | Fixed | [`status` missed a slow disk](slow-disk-samples.md) |
| | Fixed | [A move of 200,000 timers halted nodes](timers-in-one-array.md) |
| | Fixed | [Paging called the overrides of a collection's subclass](collection-subclasses.md) |
| | Fixed | [An upgrade stopped the catalog for a false divergence](digest-after-upgrade.md) |
| | Fixed | [A new client counted as dead](first-poll-after-first-message.md) |
| | Fixed | [`send` refused the `$graph` that `tail --bodies` printed](graph-input.md) |
| | Fixed in part | [Java collections from method references failed the commit](java-method-references.md) |
| | Fixed | [A timer stopped when another group replaced its round](lost-timer-wake-up.md) |
| | Fixed in part | [Built-in functions differed from the standard in handlers](missing-built-ins.md) |
| | Fixed | [A failover with many distinct params halted each next leader](params-in-a-batch.md) |
| | Fixed | [A second delete of 0.4.0 hung the upgrade](second-delete-of-format-1.md) |
| | Fixed in part | [A node's restart made an idle device's expirations uncertain for days](stopped-gateway.md) |
| | Fixed | [A timer waited for a message that a forced recovery had lost](timer-waits-for-lost-message.md) |
| | Fixed | [Timers used up the reserve of a full disk](timers-use-the-reserve.md) |
| | Traced to their kinds | [Missed alarms of earlier load runs](untraced-missed-alarms.md) |
| | Fixed | [A failed transitive wait omitted mailboxes](wait-result-lists.md) |
| | Fixed in part | [Two waits for timers raised a false alarm in the client's other mailbox](consecutive-deferrals.md) |
| | Fixed | [Five ordinary uses of modules failed](ordinary-modules.md) |
| | Fixed | [New messages hid repeated sends at a recovered relay](relay-hides-repeats.md) |
| | Fixed in part | [A restore went unnoticed if the clock was behind the backup](restore-with-a-slow-clock.md) |
| | Fixed | [A leader kept the heap charge of briefcases that had left](stale-briefcase-charge.md) |
| | Fixed | [An opening waited for ever for the shard of another client](usage-query-timeout.md) |

## Bugs of 0.7.0

Testers (models) found N201 to N329 in 0.7.0, and those from N401 in it or in its fixes. The [index](../README.md) lists their files by id.

| Outcome | Ids |
|---|---|
| Fixed in part | N219, N223, N234, N261, N265 (N489, N491), N288, N303, N306, N324, N401, N419, N483 |
| Open, no time | N256, N289, N291, N292, N298, N314, N327, N328, N430, N433, K102, K117 |
| Open, attempt failed | N484, and [K18 and N86](k18-undetected-java-state.md#a-failed-attempt-refusals-for-new-code) |
| Argued to be undecidable | K109 |
| Fixed | The other ids from N201, and K100, K101, K116a, K129 and N141. Each file names its limits. |

The other older bugs have had no new attempt.

## Contradictions in the manual

Fifteen pairs of statements contradicted each other, such as where a first subscription starts, and whether a forced delete runs `onDetach`.
The pages now state what the code does. Thirteen places promised less than the brief. Each is one of the rows above, or one of these documented choices:
`'deadLetter'` and `skip` leave gaps, `ctx.detachGroup` discards the final briefcase, and a suspended group's full backlog stops its mailbox's senders.
[Six promises about timers](timer-promises-since-0.5.0.md) are weaker than in 0.5.0.

## Remainders without a test

Most were read in the code, and not reproduced.

- N7: the control effects of a mailbox that a repeated run creates again are not compared, and a creation's evidence ends with its tombstone if the repeat has another number.
- K18: a field that one briefcase class uses both as a ring's index and as an unwritten counter. With over 32 Java codes whose rings hold equal values, a worker reloads classes at each commit, and is 7 times slower.
- N73: an equal body under a used sequence counts as a retry. Nothing can tell the two apart.
- N82: offsets repeat if the clocks were set back too. A restore can go unnoticed if, in addition, its first leader fails at once.
- K16: a setting in a block inside one of the user's own functions is not compared.
- N86: a stored cache of an unknown shape that gains a function fails the run.
- N103: a change whose repeat takes over 30 s can starve behind continuous changes of the same mailbox. At a round trip of 2.6 s, `setParams` times out on a mailbox that moves every 0.5 s, as in 0.5.0.
- N132: the CPU time of blocked Python senders grows with the square of their number. 400 used 1.1 cores, and 0.45 with 0.5.0.
- K2: a second forced recovery of a shard can undo a lost deletion that followed a lost move.
- K45: the holder of the node key can run a false node that confirms a false list of voters.
- K76: the benchmark's gate tolerates a timer that is 10 s late.

## Weak tests

Models read the changes of tests since 0.5.0, and those of K73 and K74. These are less strict than before:

- `WatchdogOracle` counts from the end of a batch for [slow handlers](k11-backlog-hides-silence.md) in `RandomTopologyTest`. The strict check is an expected failure in `LateRunTest`.
- `TimerChecker` lets a repeated run that only sets timers count from its first execution, as the manual now does.
- Four cases of `FaultyGroupTest` allow a slower repair without `immediate`. Their earlier bounds are expected failures of K20.
- `WatchdogOracle` tolerates 150 ms where the manual says 100, and `TimerChecker` bounds no lateness. The checkers convert offsets with the product's own mapping.
- `TestGroup` repeats the runs of a Java group after one eviction, as a shard does. That could hide a needless reload.
- `RepeatedEffectTest` opens a relay's channel before its stream. Otherwise a slow open causes a burst that reaches the open case of N7.
- `ReconnectTest` and one case of `StaleCatalogTest` [pass with their seeds, but not with all](status-during-transfer.md).
- The test of K5 expects a refusal instead of delivery, and the simulator's operator attaches with `force`. That of K59 covers only Java groups.
- `cluster_checks.py` does not count the time in which all senders of a mailbox restart.
- `StaleCatalogTest` allows 21 s instead of 20, `OutboxLimitsTest` 8 s instead of 5, and `upgrade.js` 10 s for a tick.
- `MoveFailoverTest`, `MembershipFaultsTest` and `scenario_disks.py` use other faults than before. `MoveThrottlingTest` has no case of fast traffic with a small backlog; that is throttled.
- [Logical time](../design/logical-time.md#weaker-tests) has weakened four tests. `WatchdogPathTest` allows the longer wait for [a blocked client](k10-k62-blocked-client.md).
