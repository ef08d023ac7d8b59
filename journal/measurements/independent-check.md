# Independent check

## Problem

The simulator and `bench faults` were written with knowledge of the servers. A model that had written none of the code
derived `verification/` from the documents alone, and read server code only afterwards, to fix findings.

## Design

| Option | Result |
|---|---|
| Compare final counts and digests | Finds loss and duplicates, but not output of a discarded run or a stale read. Kept for the hot mailbox, where it costs nothing per message. |
| Report every run, with a random nonce in a hash chain | Chosen. Two executions of an event differ, so mixed executions break the chain, and each read can be matched to one committed run. |
| Only traced groups | Every run would have an effect and commit at once. A tally without effects keeps nonces in its briefcase to cover deferred commits. |

The expected messages come from the senders' records alone: each new instance's `getLastSequence` must lie between what
its predecessor had acknowledged and what it had sent.

## Runs

Separate machines were virtual, with two cores, TLS, and the clients on another machine. Moves count successful calls;
handlers requested more.

| Run | Cluster | Faults | Messages | Moves | Violations |
|---|---|---|---|---|---|
| 1 | 4 local processes | 1 kill, 1 pause, 3 kills of all | 144,616 | 385 | 0 |
| 2, at 7b3ea2e | 5 machines | The full schedule | 5,573,581 | 2,652 | 0 |
| 3 | 3 local processes | Old, empty and corrupt disk, SIGTERM, join and drain | 269,680 | 531 | 0 |
| 4 | 6 local processes | 4 pauses, 1 kill, 1 old disk | 300,419 | 879 | 2 (the first finding) |
| 5, at a999c10 | 4 local processes | 51 pauses and kills | 590,972 | 4,062 | 0 |
| 6, at b3d891a | 5 machines | The full schedule | 5,773,895 | 2,613 | 0 |
| 7, at b3d891a | 3 four-core machines with 2 nodes each | Disks capped at 1,000 IOPS; 3 power losses of all; a pause overlapping a power loss; one cut link; all disks full; an empty disk | 4,709,607 | 3,720 | 0 |
| 8, at 4ab3a80 | 5 machines | The full schedule | 5,621,115 | 2,949 | 0 |

The full schedule has 14 faults in 395 s: SIGKILL, a pause, an isolated machine, a one-way partition in each direction, a
2:3 partition, power loss of one machine, 5% packet loss with duplication and reordering, clock jumps of +25 s and -25 s,
a full disk, power loss of all machines, and two seeds destroyed and replaced in turn. A power loss killed the
processes and discarded unsynced writes, without a reboot. Run 8 also had 129 sender instances, 15,721 reads, 565 live
replacements and 895 recreations. Its longest call took 21 s. `verification/README.md` lists what is not checked.

## Findings

No run lost, repeated or reordered a message. All but the first finding came from trying the documents' sentences literally.

| Finding | Cause | Resolution |
|---|---|---|
| `sendMessage` failed with `SENDER_EXPIRED` and an unknown outcome after the same client had recreated the mailbox. | It used the deleted mailbox's channel, whose node was frozen. | It drops an idle channel when the location cache has another mailbox id. A client that has not seen the recreation can still get this documented error. |
| `deleteMailbox` reported `notApplied`, yet the mailbox refused sends and later disappeared. | A group was suspended after the deletion began. | The outcome is `unknown`, and the message says that the deletion is pending. |
| `status` with `device.json` reported every node as down. | A refusal counted as no answer. | It fails with `UNAUTHORIZED`. |
| Attaching equal params with reordered keys gave `GROUP_CONFLICT`. | Params were compared as bytes. `Map.of` has another order in each JVM. | Attach compares decoded values. Reordered params that contain bytes still conflict. |
| A cycle of two mailboxes stalled with `maxBacklogBytes` 200,000 and `maxOutboxBytes` 100,000. | Both backlogs and outboxes were full; one outbox had overshot its limit fourfold. | Open. It drains with limits of 16 MB and 1 MB. A cycle that multiplies messages can fill any limit. `status` reports the stall. |
| `poll({timeoutMs: 0})` returned nothing although messages were saved. | The first fetch had not returned. | Documented. |
| A move to a restarted machine took up to 15 s. | It waits until leadership has returned there. | Shortened; see [leadership-return.md](../design/leadership-return.md). |
| Python senders paused 5 s when their node became silent. | A fixed socket timeout. | Shortened to 2.5 s; see [http-and-python.md](../design/http-and-python.md). |

A wrong guess: reads that stalled for 16 s in run 2 ended just after a clock jump. The logs show that they ended with the
return of leadership, for which moves were waiting.

## Second pass

Another model that had written none of the code compared the documents with the checks, and found these gaps:

| Gap | Change |
|---|---|
| Nothing required service during a fault, so a cluster that waited for each fault to end would have passed. | `check_availability`, with single faults that outlast its 15 s bound |
| A power loss kept the watermark in shared memory, so the restart rule never ran on all replicas at once. | Each power loss also deletes the watermark. |
| Calls had a timeout of 240 s, so `notApplied` and `unknown` hardly occurred. | A probe with timeouts from 1 ms to 3 s |
| No message was large enough to be fragmented, and no state stayed idle. | Messages of up to 3 MiB; 960 idle mailboxes |
| Controllers, limits, Java handlers, control effects, `onFailover`, repeating timers, logs, plans, HTTP retries, `drain`, `recover` | 15 further checks |

### Runs

| Commit | Cluster | Faults | Messages | Moves | Violations |
|---|---|---|---|---|---|
| 2110918 to d5cefa5 | 4 or 5 local processes, 9 runs, 3 of them upgrades | 51 | 1,556,447 | 25,446 | Findings 1 to 3, and the wrong checks below |
| 14f6788 | 6 machines | The long schedule | 6,132,857 | 2,060 | Finding 4; the HTTP probe did not run, because it lacked the default port |
| edd1b3c | 6 machines | The long schedule | 6,833,690 | 2,418 | 0 |
| 2a5c32b | 6 machines | The long schedule | 6,341,594 | 2,117 | 0. The longest wait outside an outage was 14 s. |
| 802ce8f, then 2a5c32b | 4 local processes | 4 reboots of all; the first is the upgrade | 318,492 | 4,625 | Only finding 1, in rounds that began on the old build |

The long schedule has 16 faults in 590 s, on 12 nodes. It is the full schedule with a 3:3 partition, reboots after power losses,
a drain, and a reboot one second after the second seed is destroyed, followed by `recover --trust-disks`. The 3:3 partition,
the full disk, the first 35 s after the power loss of all, and the wait for `recover` count as outages. Its faults are
nearly continuous, so there the checker only counts stale cluster and site controllers. After the power loss of all, the
last shard acknowledged again about 45 s after the nodes were started, at 14f6788.

### Findings

No run lost, repeated or reordered a message.

| | Finding | Cause | Resolution |
|---|---|---|---|
| 1 | After `ctx.deleteMailbox(x)`, `ctx.createMailbox(x)` did nothing, in most rounds and without a fault. | The delete effect ended when the deletion began. | It waits until the name is free. |
| 2 | `planMoves` forgot traffic after 37 s. With repeated moves, 27 of 200 mailboxes lost theirs within 55 s. | Each leader sweeps at its own phase. | Documented. The check compares the plan with the reported traffic, and requires exact traffic only in short rounds. |
| 3 | A removed cluster controller still vetoed for a second, although the catalog had a quorum. | The node's renewal waited for the frozen former leader. | A node that knows of a newer version waits 5 s. The remaining case is documented, and the check accepts it during a fault. |
| 4 | One full disk turned a create effect, and all later effects on that name, into dead letters. | The effect did not retry `DISK_FULL`. | It retries. |

Checks that were wrong:

- Two groups have no order between their `onDetach` runs.
- A move to the node from which a mailbox has failed over waits for its shard to return. It keeps the epoch and asks no
  controller, so the probe now repeats a move until it is refused or changes the epoch.
- `planMoves` rightly ignores a site whose nodes are all retired.
- Python senders waited out a 3:3 partition, because all seeds were on one side. That is not the loss of one machine.
- At a load average of 80, script senders took 10 s to start and were killed before their first call, which looked like a
  stall of 30 s. Their lifetime now begins with their first record.
- The first `check_failovers` matched changes of node with any later `onArrival`. It now requires the announcement before
  the first timer that the new owner set.

## Third pass

A third model added what the README of `verification/` listed as not checked. Promises that hold under load became
options of the workload: `tail`, `drain --node`, full disks on a tmpfs, faults of a whole site, and old clients. Those
that need exact counts, a small heap or a real loss became scenarios with a cluster each.

A reading of the checker found parts that could pass without testing anything. It now requires every operation and final
read, lists the conditions that did not occur, bounds all calls and not only sends, compares a channel's expiry with its
idle time, and reads the result of each timed-out call again at the end. The checks of controllers and plans, which the
second pass had relaxed, are strict again.

### Can the new checks fail?

| Check | Control | Result |
|---|---|---|
| History checks | Violations planted in the recorded history | Each is reported; see `test_check.py`. |
| Scenarios | One build with 15 planted bugs, such as no role check, a doubled counter and higher heap limits | 18 of 20 failed. The backlog scenario accepted a limit of a quarter of the heap, because one mailbox stops at three quarters of the limit; with narrower bounds it fails. A scenario of the sandbox could not fail, and was removed. |
| Three later scenarios | The build with findings B, C and D | Each failed. |
| Faults of a site | A 20 s pause of a site with `--failure-domain machine` | 9 violations of `availability` |

### Findings

| | Finding | Cause | Resolution |
|---|---|---|---|
| A | A group committed 230,000 timers under a limit of 209,715. | The count lacked commits in flight. | Fixed |
| B | A starting node deleted the watermark of a running one, whose next restart then counted as a reboot. | The other's data directory was in another mount namespace, and seemed deleted. It was found by accident, through the tmpfs disks. | Fixed |
| C | Under the systemd unit, every node interpreted its JavaScript handlers. | Truffle unpacks a native library to the home directory, which the user lacks. | It falls back to the data directory. |
| D | After `recover --accept-data-loss` from a replica that had missed moves, all calls on 40 of 100 names timed out, a forced delete too. `status` was healthy. | The replica had forgotten arrivals that the directory still listed, and kept copies of departed mailboxes. | A forced delete frees such a name, and `recover` reconciles the copies; see [lost-names.md](../bugs/lost-names.md). |

### The systemd unit

It ran in a Debian 12 guest under QEMU, installed as the manual says, with two more machines as processes on the host.
Four nodes in the emulated guest were too slow to answer a client. Start, stop, the restart after SIGKILL, Java handlers,
and a restart while another machine was down all worked. Plain HTTP off loopback got status 400. This check was manual.

### Local runs

All had 0 violations. Other work shared their cores, so their waits are not measurements.

| Commit | Cluster | Faults | Messages | Moves |
|---|---|---|---|---|
| 4bb49c5 | 4 machines | 3 full disks, 3 drains of a node | 83,432 | 3,005 |
| 7d40be3 | 4 machines | `recover` and both drains; the fixture of `test_check.py` | 20,575 | 1,859 |
| 2e2546d, then 8c2e4b7 | 4 machines, old clients | A rolling upgrade with 5 restarts | 63,312 | 2,426 |
| 999625e | 6 machines, `--failure-domain site` | 8, each on a site or more | 125,662 | 3,590 |
| cbcd61e | 4 machines with 2 nodes each | 13, with 4 full disks and 5 drains | 134,033 | 6,068 |
| f249cd2 | 4 machines | 12, of all default kinds | 126,671 | 5,490 |

Another local run, at d5fcf12, reported two waits of 16 s. On its saturated cores a killed script sender took 14 to 24 s to
restart, while Python senders got acknowledgements. The check is unchanged: the clients need idle cores.

## Fourth pass: release 0.3.0

Two more models that had written none of the code checked 694339e and then f5bc72c.

| Commit | Cluster | Faults | Messages | Moves | Violations |
|---|---|---|---|---|---|
| 2e2546d, then 694339e | Local, old clients | A rolling upgrade with 12 restarts | 108,992 | 5,191 | 0 |
| 2e2546d, then f5bc72c | Local, old clients | A rolling upgrade with 11 restarts | 101,680 | 4,707 | 0 |
| f5bc72c | 6 two-core machines in 3 sites, 12 nodes, TLS | 13 in 690 s | 9,051,425 | 6,931 | 0 |

The longest waits on the six machines follow. WAN means round trips of 40, 60 and 80 ms between the sites, for 245 s. An
acknowledgement wait includes the restart of a killed sender. A single machine was away for about 20 s, the destroyed one for 48 s.

| Fault | Acknowledgement, s | Move, s |
|---|---|---|
| SIGKILL | 4.3 | 10.7 |
| A pause | 3.2 | 4.5 |
| An isolated machine | 3.6 | 4.0 |
| A machine that cannot send | 2.9 | 5.5 |
| WAN without a fault | 1.8 | 2.6 |
| WAN, power loss of one machine | 4.5 | 11.6 |
| WAN, a machine that cannot receive | 5.2 | 6.3 |
| WAN, a pause | 4.4 | 3.7 |
| WAN, power loss of a site for 18 s; 4 shards had no quorum (an outage of 43 s) | 29.5 | 38.0 |
| WAN, SIGKILL | 6.3 | 17.6 |
| Power loss of all machines (an outage of 38 s) | 23.4 | 20.7 |
| A seed destroyed and replaced | 3.7 | 17.3 |
| A drain | 1.7 | 1.8 |
| The drained machine rejoins with an empty disk | 2.9 | 7.5 |

That run had no `recover`, full disk, packet loss or clock jump, and no attach ended as `notApplied`. Of the 22 scenarios at
694339e, one failed with F1. Of the 25 at f5bc72c, one fails with F2.

### Findings

| | Finding | Cause | Resolution |
|---|---|---|---|
| F1 | A node with a heap shortage got new mailboxes. | Only the leader of the name's directory shard checked its heap. | Fixed in f5bc72c; see [heap-budget.md](../design/heap-budget.md). |
| F2 | A 51 MiB briefcase, just under the limit of a 256 MiB heap, is moved after a reboot, and its group is replaced. A brief shortage suspends the group, or the destination halts with `OutOfMemoryError`. | The heap held 230 MiB of live data. Probably copies of the briefcase: the limit allows for four, which exceed the two thirds of a shortage. | Fixed in e149ac4, which lowers the limit to an eighth of the heap. Nothing was lost: after `resumeGroup` the result was always exact. |

| Runs of the F2 scenario | Clusters on 6 to 8 cores | Runs | Failed | With `OutOfMemoryError` |
|---|---|---|---|---|
| f5bc72c | 1 | 6 | 2 | 0 |
| f5bc72c | 5 | 29 | 22 | 4; `status` showed the node down in 2 |
| 694339e | 5 | 6 | 4 | 0 |
| 2e2546d | 5 | 5 | 2 | 1 |
| e149ac4, with a 31 MiB briefcase | 5 | 20 | 0 | 0 |

A review of the fix for F1 found no error. A node of 0.2.0 logs the empty installation as a no-op and answers with success. The
probe's 2 s include its wait behind 32 other calls, so a bulk creation over very many shards can miss a shortage; this was
read from the code and not run.

Checks that were wrong:

- The shortage scenario created one name, and passed at 694339e if that name's directory leader was short too. It now creates 64.
  Since all three machines can be short, a second scenario has six, and requires that some of the same names succeed elsewhere. Both
  fail at 694339e. The second one's first drafts failed at f5bc72c as well: one did not wait for a lasting shortage, and one
  used a follower of the short machine as "elsewhere".
- The controller scenario paused a fixed site. If that held two voters of the catalog, the change could not be saved, and the
  timeout named no machine. It now pauses a site that leaves the catalog a quorum, with the same assertions.

## Fifth pass: the final commit

Another model that had written none of the code repeated the check at e149ac4. All 25 scenarios passed at the first attempt.

| Commit | Cluster | Faults | Messages | Moves | Violations |
|---|---|---|---|---|---|
| 2e2546d, then e149ac4 | Local, old clients | A rolling upgrade with 12 restarts | 105,951 | 4,623 | 0 |
| e149ac4 | 6 two-core machines in 3 sites, 12 nodes, TLS | 13 in 620 s | 7,737,872 | 4,376 | 0 |

The faults were those of the fourth pass, with the WAN pause last. The destroyed machine was away for 43 s. The machines
were new, so the two runs do not compare speed. Again there was no `recover`, full disk, packet loss or clock jump, and no
attach ended as `notApplied`. No node logged an error.

| Fault | Acknowledgement, s | Move, s |
|---|---|---|
| SIGKILL | 3.1 | 13.7 |
| A pause; one `flush` took 7.2 s | 5.9 | 4.6 |
| An isolated machine | 2.8 | 4.8 |
| A machine that cannot send | 4.4 | 3.7 |
| WAN without a fault | 1.7 | 3.3 |
| WAN, power loss of one machine | 3.1 | 20.4 |
| WAN, a machine that cannot receive | 4.3 | 18.5 |
| WAN, power loss of a site for 18 s (an outage of 43 s) | 34.0 | 39.4 |
| WAN, SIGKILL | 2.5 | 20.4 |
| Power loss of all machines (an outage of 38 s) | 22.1 | 21.5 |
| A seed destroyed and replaced | 3.9 | 11.6 |
| A drain | 2.6 | 1.4 |
| The drained machine rejoins with an empty disk | 3.0 | 19.9 |
| WAN, a pause | 5.4 | 9.1 |

### A briefcase above the new limit

Release 0.2.0 can have written a briefcase that exceeds an eighth of the heap. A one-off test with a 256 MiB heap wrote a
briefcase, rebooted into e149ac4, and then overwrote a field, shrank one, moved the mailbox, replaced the group, read it and grew it by one byte.

| Briefcase | Written by | Runs | Growth | With `OutOfMemoryError` |
|---|---|---|---|---|
| 31 MiB | e149ac4 | 27 | Allowed | 0 |
| 40 MiB | 2e2546d | 19 | Refused | 1: the destination halted |

Every read was correct. So F2 remains possible for such a briefcase, unless the heap is raised before the upgrade, as the
changelog asks.

## Sixth pass: release 0.4.0

Another model that had written none of the code checked b5791cd. All 28 scenarios passed at the first attempt.

| Commit | Cluster | Faults | Messages | Burst messages | Moves | Violations |
|---|---|---|---|---|---|---|
| fc509eb, then b5791cd | Local, old clients | A rolling upgrade with 5 restarts, and 35 s between them | 69,621 | 296,960 | 3,484 | 0 |
| b5791cd | 4 local nodes | 10: twice each an old, an empty and a full disk, a drain and `recover --trust-disks` | 136,010 | 327,680 | 4,567 | 0 |
| b5791cd | 6 three-core machines in 3 sites, 12 nodes, TLS | 12 in 610 s | 9,225,709 | 716,800 | 8,762 | 0 |

No run had WAN delays, packet loss or a clock jump, and no timed-out attach ended as `notApplied`. The six machines logged no
error, but the destroyed one's last 2.5 minutes of records were lost with it. It was away for 48 s. The longest waits were:

| Fault | Acknowledgement, s | Move, s |
|---|---|---|
| SIGKILL, twice | 2.7 | 12.2 |
| A pause, twice | 2.5 | 5.2 |
| An isolated machine | 4.0 | 5.6 |
| A machine that cannot send | 2.7 | 6.5 |
| A machine that cannot receive | 1.9 | 4.0 |
| Power loss of one machine, twice | 2.9 | 12.5 |
| Power loss of a site for 18 s (an outage of 43 s) | 28.1 | 26.7 |
| Power loss of all machines (an outage of 38 s) | 11.3 | 18.7 |
| A seed destroyed and replaced | 3.6 | 9.3 |

### Checkpoints

The first burst probe caused checkpoints, but its snapshots of 1 to 4 MiB were mostly regular ones: with so small a state, the
regular threshold comes first. Its briefcase now has 8 MiB during the burst.

A JFR method trace of `EntryBuffer.proposeCheckpoint` counted 2,285 checkpoints on the six machines. In 11 faults, an affected machine
had proposed one in the preceding 3 s; the record of the twelfth was destroyed. By the file times, three replicas of a shard wrote
snapshots within 400 ms of each other 116 times, on all 12 data shards, often 2 or 4 s after the previous time. The rolling
upgrade had 121 checkpoints while a node of 0.3.0 still ran.

### Outcomes and lost names

| Change | Check | Result |
|---|---|---|
| A refusal can be `unknown`. | Accepting both outcomes would hide a client that always says `unknown`. The checker requires the explanation in the message, and a fault or 1.5 s. Sends and limits still need `notApplied`. A vetoed create or attach is read again after its controller is removed. | No workload met such a refusal, so `scenario_outcomes` forces one. It fails at fc509eb. |
| A begun delete is `unknown`. | `scenario_outcomes` | It fails at fc509eb. |
| `recover` restores names. | The author's `LostCreationScenario` did not assert that a directory shard had lost its quorum. It now does, and also moves, sends to and deletes the mailboxes. | It passed 5 of 5 runs. At fc509eb, 4 runs lacked 7 to 9 of 50 names, and one hit finding G. |
| A taken name stays with its new mailbox. | A one-off test recovered with a 0.3.0 client, created half of the 9 lost names anew, recovered, deleted them and recovered again. | As documented at each step |

### Finding

| | Finding | Cause | Resolution |
|---|---|---|---|
| G | At fc509eb, `recover --accept-data-loss` once exited with 1 and reported a leaderless shard whose three replicas were up. | Probably a leadership transfer during the command's single final `status`; the logs were not kept. That code is the same at b5791cd. | Since cf42c4a the command polls eight times. |

## Seventh pass: dc9556b

Another model that had written none of the code repeated the check after the fix for G. Of the 28 scenarios, one failed with H.

| Commit | Cluster | Faults | Messages | Burst messages | Moves | Violations |
|---|---|---|---|---|---|---|
| dc9556b | 6 three-core machines in 3 sites, 12 nodes, TLS | 9 in 610 s | 7,922,821 | 696,320 | 7,704 | 0 |
| fc509eb, then dc9556b | Local, old clients, shared cores | A rolling upgrade with 11 restarts | 103,192 | 296,960 | 4,756 | 5 (I and J) |
| fc509eb, then dc9556b | The same on idle cores, because of J | 16 restarts | 114,493 | 307,200 | 6,054 | 0 |

The six machines logged no error; the destroyed one's earlier log was lost with it. It was away for 54 s.

| Fault | Acknowledgement, s | Move, s |
|---|---|---|
| SIGKILL | 2.2 | 9.0 |
| A pause | 2.6 | 6.3 |
| An isolated machine | 2.7 | 3.4 |
| A machine that cannot send | 2.3 | 3.8 |
| Power loss of one machine | 2.0 | 17.3 |
| Power loss of a site for 18 s (an outage of 43 s) | 32.6 | 37.1 |
| Power loss of all machines (an outage of 38 s) | 13.2 | 17.9 |
| One machine lost and one rebooted; `recover --trust-disks` revived 4 shards in 8.3 s (an outage of 35 s) | 35.2 | 35.7 |
| A seed destroyed and replaced | 2.9 | 14.8 |

### Findings

The three checks are unchanged. The second upgrade does not resolve I, which needs a move at the moment of a failover.

| | Finding | Cause | Resolution |
|---|---|---|---|
| H | With no byte free on all three disks, a send got `TIMEOUT` and `notApplied` instead of `DISK_FULL`. | Unconfirmed: the logs were not kept, and 13 attempts each at dc9556b and fc509eb got `DISK_FULL`. A refusal is a log entry, which then fits only in a preallocated segment. At least two attempts at dc9556b had a growing segment on one node; two such nodes would stop commits. | The manual now states this limit. The scenario can fail again. |
| I | A bulk move that began 7 ms after a SIGTERM ended as `unknown`, and raised two mailboxes' epochs by 2. All nodes had been upgraded. | From the code: `PlacementCalls.ItemMove` moves again if the destination has failed over to outside the target. The documents mentioned four attempts, but not that each can arrive. | Now documented. `check_outcomes` still reports it. |
| J | One acknowledgement wait of 16.1 s | A killed script sender made its first call after 14.1 s. The simulator and two clusters for H ran on the same cores, which was a mistake. | On idle cores the longest wait was 3.8 s. |

### Two simulator seeds

Commit dc9556b changed the simulator after these seeds failed. Their traces show no error in the product.

| Seed | Trace | Verdict |
|---|---|---|
| 1072772 | A heap shortage refused a timer, two runs threw, and the operator skipped the suspended group's message. | The checker missed a documented failure. |
| 1004869 | A new shard's leader lost its disk while a voter downloaded its first snapshot. That voter exited on a failed fsync 247 ms later. | Two of three replicas had a fault, so the shard must wait. The manual gained this case only with dc9556b. |

With the tighter checks below, both seeds and the first 50,000 from 1,000,000 pass.

## Tests that their authors changed after a failure

| Test | Change | Verdict |
|---|---|---|
| `CatalogOutageTest` | Expects exactly the shards without a quorum, instead of one reason | As strict |
| `DeliveryFaultsTest` | Drops only append responses | As strict |
| `DurabilityChecker`, `PlantedBugTest` | Decompress synced records; the planted bug also reports a repeat | As strict |
| `DemoTest` | Seed 3 instead of 1 | Hides nothing: seed 1 is exact too |
| `CrashMatrixTest` | A move may end in `NO_LIVE_NODE` with an unknown outcome if its destination is the victim | Weaker, but the documented behaviour |
| `DiskFaultsTest` | Disks that fill at once may delay sends instead of refusing them; some disk, not each, must refuse a write; a move waits 5 s after space returns | Weaker. Without the wait, the move gets the retryable `DISK_FULL`. |
| `SendOutcomeChecker` | Frames that the network copied are exempt from the `notApplied` check | Weaker; the guarantees now state the reliance on TCP |
| `StorageFaultTest` | Disk limit 640 KiB instead of 256 KiB, checked 30 times instead of once | Weaker bound, following a deliberate change of the snapshot interval; still finds unbounded growth |
| `AdmissionTest` | Drops assignments for each machine in turn instead of for all, where `setController` now waits | As strict; `ControllerChangeTest` covers the wait |
| `ScaleTest` | Counts idle frames over two whole periods instead of 10 s | As strict |
| `TrafficRetentionTest` | Allows two sweeps between moves, in 40 rounds, instead of 24 s in 4 rounds | The old bound was wrong, since a move may miss a sweep. The new one found 6 of 7 planted bugs, including the loss of every tenth sweep, which the old one missed. It accepted moves slowed by 700 ms a chunk, whose missed sweeps it does not count. With an added bound of 16 s on the mean, it finds all 7. |
| `scenario_heap`, the briefcase limit | Expects 90 to 100% of an eighth of the heap instead of a fifth | As strict for the new documented limit: all later assertions are unchanged, and it fails at f5bc72c. It no longer moves a briefcase of a fifth; see [above](#a-briefcase-above-the-new-limit). |
| `scenario_heap`, the shortage | Creates 64 names instead of one, after five consecutive reports of the shortage instead of one; adds a case with six machines | Stricter on names: both cases fail at 694339e. Weaker on timing: it does not check that creations stop within a second. |
| `scenario_controllers` | Pauses a site that leaves the catalog a quorum, instead of a fixed one | As strict: the assertions are the same, and the promise applies only to a change that the catalog saved. |
| `RandomSpecs`, and the `ShardSettings` of scripted tests | Seeds from 1,000,000 take checkpoints; the rest get a threshold of 32 or 64 MiB | As strict: no draw, limit or assertion changed. Seeds 1 to 100,000 do not cover checkpoints. |
| `ReconciliationTest` | Expects a lost creation's name to return, instead of staying lost | Stricter: it also deletes the mailbox. |
| `RefusalRetryTest` | Adds cases with the outcome `unknown` | As strict: the earlier cases still require `notApplied`. |
| `HandlingChecker` | Counts a refused timer as a failed attempt | Weaker: it trusted the product's error text. Each refusal now needs a heap shortage earlier in the simulation and its own completed run that set a timer. |
| `ManualRepairs` | Recovers if a voter never finished its first recovery, instead of only in term 0 | Weaker: it also excused a voter that was stuck without a crash. It now needs term 0 or a crash with that replica. |
| `is_operation_refusal` | Accepts an explained `unknown` during a fault or after 1.5 s | Weaker: on separate machines each recorded fault lasts until the next, so nearly any time qualified. `check_unknown_refusals` now allows a probe two such refusals below 1.5 s per fault. The six machines had none. |

## The weaker checks and findings H and I after 0.4.0

| Item | Resolution |
|---|---|
| H | Reproduced in the simulator, with two causes. A first send waited for the log entry that opens its channel, and only appends reported the full disk. A stalled leader also stepped down if one follower could write, although no quorum could then vote. Both are fixed, and a timed-out `sendMessage` reports its stall. A shard that restarts without any space still has no leader. |
| I | After an arrival the client only locates the mailbox. The price: a move to a site fails with `MOVE_ABORTED` where a second move used to reach another machine of the site. |
| J | No product fault: the sender's process needed 14.1 of the 16.1 s to start. |
| `DiskFaultsTest`, `SendOutcomeChecker`, `StorageFaultTest`, `CrashMatrixTest` | Already replaced; see [test-review.md](test-review.md). |
| `ManualRepairs` | It needs term 0 again. A replica now saves its peers' answers, so a crash during its catch-up needs no operator. |
| `is_operation_refusal` | Removed, because refusals are logged. |
| `scenario_heap`, the shortage | `CreationShortageTest` checks the bound of one second, with a shortage that cannot end by itself. |
| `HandlingChecker` | Unchanged. The first version rejected a documented failure, and the present one needs independent evidence for each refusal. |
| `DiskFaultsTest`, blocked batches | With larger state records the disks had enough spare segments, so one never refused a write. They now refuse overwrites too. The assertions are unchanged. |

## Eighth pass: verdicts and format 2

Another model that had written none of the code added checks of verdicts: watchdogs, commit timing, calls that could hide a
loss, and faulty handlers. The new faults are a slow, a cloned and a replaced machine, and killed workers. All runs had four local
nodes on shared cores, at load averages of 20 to 160, so their waits are not measurements.

| Commit | Seconds | Faults | Messages | Moves | Violations |
|---|---|---|---|---|---|
| ec364b4 | 200 | 4 | 42,696 | 1,650 | 14 false alarms behind relays (L), 1 of `availability` |
| Shortly before f213ca5 | 190 | 3 | 14,973 | 1,088 | 10 false alarms (L, Q), 2 of `availability`, a refused drain (P) |
| b00a48f | 560 | 18 | | | A client exited with R, so the history has no end. The watchdogs were read afterwards: 22 false alarms (Q). |
| b177d34 | 330 | 4 | 94,315 | 2,846 | 13 false alarms (Q), 5 of `availability` |
| 0cc976fe | 560 | 14 | 189,709 | 7,990 | 30 false alarms (Q), 3 of `availability` |

One more run was discarded because the host ran out of memory. No completed run lost, repeated or reordered a message. The last had
154 rounds of commit timing, 213 of cleanup and 62 of faulty handlers, all correct, and each of the 36 silent devices raised its alarm.

In the last two runs, each violation of `availability` was a killed script sender that needed 14 to 21 s to make its first call on the mailbox. The
check is unchanged, and has not passed in this pass: it needs idle cores for the clients.

Of the scenarios, 28 of 29 passed at ec364b4 (U), 27 of 29 at b00a48f (S, T), and 30 of 30 at 0cc976fe.

### Findings

| | Finding | Resolution |
|---|---|---|
| K | A real silence of 2.1 s raised no alarm of a 1 s watchdog if the owner paused for 0.3 s. The timer's wait outlasted the silence. | Fixed for a mailbox's only sender, without HTTP. Open otherwise. |
| L | While a worker restarted, also because of another group's handler, its relays stalled and watchdogs downstream raised alarms. | Fixed |
| M | Simulator seed 150: an attach applied, the mailbox was recreated, and the retry reported `notApplied`. | Fixed according to its author; not rerun here |
| N | A device acknowledged an operator's subscription before its first poll. A first subscriber's acknowledgement took messages from the first group. | Fixed |
| O | A move dropped a named property of a large typed array. | Fixed. A value that cannot be stored still fails only if a commit sees it. |
| P | Another cluster took a drained node's port. `cluster start` accepted the retired node as running, and Python failed for good on that seed. | Python is fixed. `cluster start` after a drain was not checked again. |
| Q | Python devices look silent while a mailbox of their sender has no quorum, and once did during a clone. So does any device whose relay is away for over 30 s. | Open |
| R | After a worker was killed, a correct controller answered `VETOED`. | Fixed in 00ce150; one later fault of that kind passed. |
| S | Nodes with a 256 MiB heap halted with `OutOfMemoryError` in 4 of 4 runs, because results in flight had no bound. | Fixed in 0cc976fe |
| T | After `recover --accept-data-loss`, a client with a cached later epoch never reached some mailboxes, in 3 of 4 runs. | Fixed in 5ed5e08. Its author saw 1 of 8 runs fail in another way, probably because repair now starts before the scenario erases the disks. |
| U | Dead letters reached 12.8 MB under a limit of 8.4 MB, once in 6 runs. The scenario allows 12.6 MB. | Open; the bound is unchanged. |
| V | A `sendMessage` after a recreation failed once with "deleted and created again". Its code was not printed, and `SENDER_EXPIRED` would be correct. | Not reproduced in 500 further trials |

The cause of Q was read from the code. One request carries all mailboxes, so it waits 2 s for an unreachable one. Each timeout then makes
the whole client change nodes, which regularly returns it to the paused node for 2.5 s.

### Reported faults of 0.4.0

The 41 scripts that reproduce them ran at ec364b4 and at 4926152. At the latter, these did not give the expected result as written:

| Script | Result |
|---|---|
| A clock 180 s ahead | Its set-up waits for a healthy cluster, which now reports the clock. Without that wait, no timer is early or missing. |
| A send after a recreation | Finding V. Its delete can also throw `UNREAD_MESSAGES` now. |
| 600 looping groups | `replaceGroup` repairs none in 44 s, and all with `immediate`. |
| 1% dead letters | 32,000 messages/s on a cold cluster, below the target of 50,000 |

A one-off script killed a 0.4.0 cluster under load and during moves. It had timers, dead letters, a suspended group, subscriptions, controllers,
3 MB and Java briefcases, a pending replace and delete, and an HTTP handle. All 196 assertions held twice at ec364b4 and once at 0cc976fe. An
old client and a downgrade were refused with their reason. A run at b177d34 reported expirations of a timer that the first message should
cancel within 30 s, probably because the load started later. The script then recorded the cancellation itself.

### Changed tests

| Test | Verdict |
|---|---|
| `OrderChecker` | Weaker: it no longer looked at uncommitted runs, and still excused a restart at sequence 1 after an expiry. It now checks every run's body and mailbox, and excuses no restart. |
| `MoveFaultsTest`, the hanging handler | It had no lower bound, so a discard after 2 s would pass. It now requires the move to wait. |
| `DiskFaultsTest`, blocked batches | Another fault had replaced the original. It now runs both. |
| `PythonClientTest`, `SandboxTest` | One allowed any number of skipped tests, and the other had lost a refusal's text. Tightened. |
| `RunLimitTest`, `HandlerTest`, two rows of `SandboxTest` | Weaker, like the product: these errors name the handler's line, or none. |
| `BriefcaseTest` | `PagedBriefcaseTest` has its differential property. No test replaces the one that unread keys stay undecoded. |
| `regression-seeds.txt` | Weaker: the draws changed, so the seeds no longer replay their failures. |
| `RefusalRetryTest`, `TimerChecker`, `AtomicCommitChecker`, `ManualRepairs`, `SimulationTest`, both cases of `ClusterClientTest` | Stricter |
| `MoveThrottlingTest` | As strict for the remaining mechanism: one burst must throttle and two must not. |
| `HandlingChecker`, `HeapLimitsTest`, `DeliveryFaultsTest`, `ControllerChangeTest`, `DeleteEffectTest`, `ShardStateTest`, `HttpApiTest`, the tests of `bench` | As strict for the new documented behaviour |
| `SlowFollowerTest` | The original again |
| `CreationShortageTest` | Restores the bound of one second that `scenario_heap` lost. |

## Ninth pass: release 0.5.0 on separate machines

Another model that had written none of the code ran three clusters side by side, each with an eight-core machine for its clients:
five two-core machines with bursts (A), six one-core machines with two nodes each (B), and four two-core machines with two nodes each (C).
In the first round, C began on 031e356, lost power under load and during moves, and continued on the new code with the state of `scenario_upgrade`.

| Round | Faults in each cluster |
|---|---|
| 1 | The 17 kinds of `machine_faults.py`; 14 of them in C |
| 2 | Power loss of a machine, also behind a partition; a freeze; a partition; 20 IOPS; 3% packet loss on all links; 150 ms and 20 Mbit/s for one machine; a full disk; power loss of a site and of all; a destroyed and replaced seed, which B and C first drained |

| Commit | Round | Faults | Messages | Moves | Violations |
|---|---|---|---|---|---|
| c12d8526 | 1 | 48 | 14,120,775 | 16,350 | 23 early alarms, from a wrong check |
| c12d8526 | 2 | 33 | 12,271,043 | 13,067 | 22 of the same, and one call of 63.5 s (Z) |
| 837f5539 | 1 on B and C | 34 | 5,720,587 | 10,313 | 0 |
| 837f5539 | 2 on A and B | 22 | 8,151,114 | 7,559 | One call of 92.8 s (Z) |

The repeat ran its four clusters at once, three of them with six-core clients. Its 665,002 heartbeats raised no false alarm, and all 144 silent devices raised
theirs. Nodes logged errors only for killed workers, and when a clone displaced its original. The 43 scenarios passed at the first attempt, and so did a local
run with two recoveries and five drains.

Of the 22 scripts that reproduce wrong results of 0.4.0, 20 gave the right result as written. The other two did after a change of their set-up: one waits for `healthy` despite a
wrong clock, and one deletes an unread message without `force`. Finding V of the eighth pass recurred in 2 of about 1,000 trials. Its code is `SENDER_EXPIRED`, as documented.

### Findings

| | Finding | Cause | Resolution |
|---|---|---|---|
| W | With Java and JavaScript groups on one shard, nodes kept discarding their shared isolate: 646 errors in 380 s. No check failed for it; it showed only in the logs. | A prefetch indexed the slot table with the marker of a foreign task. | Fixed in d05da26c. Scenarios now fail on a logged error. |
| X | An operator's sender whose name the shared token had taken got `SENDER_EXPIRED` instead of `SENDER_FENCED`. | Its query for the generation was refused. | Fixed in 330271cc |
| Y | Nodes in different PID namespaces with one `/tmp` deleted each other's worker sockets. A rehearsal in namespaces found it by accident. | The cleanup trusted process ids. | Fixed in da7a0872 |
| Z | On one-core machines, groups whose run cannot be stopped were suspended after up to 63.5 s, and 92.8 s in the repeat. Most needed 7 to 41 s. A default `waitUntilHandled` would time out. | Unconfirmed. Each attempt starts a worker at a low priority. The first case had a full core, and the second overlapped a slow disk. | Open: a delay of the faulty group only |

One full disk stopped sends to the shards that its node led for the whole 18 s, although their followers had space. That is documented.

The wrong check compared a heartbeat's time on the client's clock with an alarm's time on the node's. The alarms were up to 45 ms early, and a
separate UDP probe showed those nodes' clocks 6 to 58 ms behind. One more fell into a clock jump of 25 s. The workload now measures each
machine's offset, and the check subtracts it. It excuses only a negative silence during a recorded jump.

Two local runs on five shared cores failed `availability`, because script senders needed 25 to 30 s to start. In one, two devices started too late to send any
heartbeat, and so had no alarm.

## Tenth pass: background work and shared promises

A model that wrote none of the product tested ecac1d8d, e1801dce and 20c8790f on local processes. Up to three clusters shared four cores, so the times are upper bounds.
Its Java clients recorded each send time, and it compared those with the handlers' counts, outputs and alarms. **No message was lost, repeated or reordered in 3.1 million, and none of 110,000 alarms was false or missing**,
within a margin of 0.3 to 0.7 s.

| Load | Faults | Also seen |
|---|---|---|
| 17 moves of 4,000 mailboxes | The source or destination is killed, frozen, stopped, rebooted, erased or full. Some faults came after the move. | Each outcome was true. Another machine's acknowledgements waited at most 377 ms. |
| Deletions of 3,000 moving mailboxes | None, a kill, a freeze | |
| SIGTERM | A second machine is lost after 18 s | `status` was unhealthy throughout, and repair ended after 63 s without the second fault. |
| Retention | Replaced replicas return at once, or freeze for 33 s on their return; then the disks are erased in turn | All history was read. The logs do not show whether a replica reached its 30 s limit. |
| 20,000 groups with one commit in five runs | Kill, freeze, SIGTERM, a reboot of all | Acknowledgements waited 225, 539 and under 150 ms for the first three. |
| Idle senders, and three that take turns, also through a relay and moves | Frozen clients, and up to all machines | |
| Balancing on three one-core machines | A busy loop; the source is killed or frozen meanwhile | Each round moved each mailbox once. |
| New clients of 68 nodes; data of 47bc3f33 | Each machine fails in turn; a reboot of all, then an erased disk | |

`local_run.py` passed its 36 checks with five faults, `bench faults` two seeds, and `bench failover` a kill and a partition at 150 ms. So did 24 reproductions of earlier bugs. A new machine was filled only once the cores were idle.

| Finding | Resolution |
|---|---|
| A machine was lost 20 s after another began a planned reboot. Their shards waited for `recover --trust-disks`, where a repair after 5 s would have avoided that. | Listed as K31 |
| The fault `clone` left the file `superseded`, so its machine stayed down for the rest of a run. | Fixed in the harness |
| A client logs a Netty warning if a connection is reset before its handshake starts. | Open |
| Five changed checks were weaker than they had to be. | Restored. `TimerChecker` still skips replayed groups, of which only the deterministic ones are compared with a twin. |
