# Independent check of the last changes before 0.7.0

A model that wrote none of them used them on real processes, on three cores of a busy machine, at commits `68727d9b` to `70bb3526`.
It did not test the new features with partitions, power losses or device tokens.

## Faults

| Check | Result |
|---|---|
| Upgrades from all three releases after SIGTERM, and from 0.6.0 after a kill, under load and during moves | [A site with two machines stopped the catalog of 0.6.0](../bugs/digest-after-upgrade.md#the-same-symptom-in-the-upgrade-from-060). After the fix, exact. |
| The tutorial, the scripting and maintenance pages, the Python example and the three examples of 0.6.0 | They ran, and the pages printed their documented output. Its Java programs were not run. |
| 15 hand-overs: to scripts, Python, HTTP and a buffered device, with moves, a delete, gaps and a missing successor | [A successor that closed without a message](../design/hand-over.md#design) held the mailbox for `maxLagMs`. It is fixed. |
| Eight watchdogs, direct, relayed, with two senders and after a hand-over, while all nodes were down for over 12 s | Exact, without a mark. Their replayed twins had the same alarms. In three, `ctx.location` differed for up to four messages before a failover, which the manual now states. |
| Random timers in JavaScript and Java groups, relays and replays, against a model in the handler. Two runs had failing handlers, moves and a kill, and one a full outage. | 14 groups in each run had the model's order. Behind the relay, `ctx.nowMs` was up to 20 ms off the model for its first messages (N160), and for some at about the time of the outage. Only the first three differences were recorded. |
| A hot group with 485,400 messages, three kills, and a retention of 15 s | 1,841 reads never fell behind an earlier read or effect, and 93 reads of the history named each expired range. |
| Globs with 640 mailboxes of a template, a kill and a restart of all nodes, and with full disks | The sink and the exclusive reader each got all 1,921 messages. With full disks, globs changed and creations were refused. |

## Changed tests

| Change | Verdict |
|---|---|
| The random workload deletes no sink while its glob's call runs | It hid a call that applies twice in one mailbox. That is now N172, with an expected failure. |
| The campaign's devices hand over | The gate is unchanged. Besides the call, the new channel opens at the relocation, so that device's first message no longer includes the opening. |
| The expected failure of seed 97 is gone | The fixing commit ran that seed again without changing the workload or a checker, and added two scripted cases. |

## Reproductions of earlier bugs

Of 132 scripts, 127 passed at `68727d9b` or `8b278e23`, and none showed a regression. Three of those needed a second run, because the first had overloaded cores or missed its set-up.

| Script | Result |
|---|---|
| K8, K33 | They fail, as known. |
| A start without seeds | Its own unpolled subscriptions make `status` unhealthy, which is intended. A copy that awaits only the repair passed in its second run. In the first, on overloaded cores, Python's sends failed before any fault. |
| A forced recovery during a departure | In three runs no move was left when it stopped the destination. Another script of that bug passed. |
| Two replicas on one machine | It needs `nft`, which was not installed. |

The load generators that search for limits were not run.

## Open

- `deleteSink` succeeds if its glob or name matches nothing, so a typing error leaves the sink running.
- A hand-over whose successor never comes marks all later expirations for `idleChannelMinutes`. `status` was healthy 12 s into such a wait.
- The upgrade scenario stops the earlier release before it has compared its states, and so checks no replayed hash.
