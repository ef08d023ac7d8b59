# Dead letters and replacements that do not wait

## Speed of dead letters

A failing message cost four replication round trips: the commit of the earlier runs, and three attempts. After each, the
scheduler waited for the log, because it could load only the committed briefcase.

Retrying inside the worker would need the fewest round trips, but every engine would implement it. Instead the leader keeps the
unapplied changes of groups with `onError: 'deadLetter'`, and loads the proposed briefcase.

One mailbox, 50,000 messages of which 1% fail, three nodes on six cores of a loaded machine:

| Version | Messages/s, first run on a new cluster | Later runs |
|---|---|---|
| 0.4.0 | 8,400-27,400 | 14,700-15,300 |
| No wait for the log | 44,200-69,000 | Not measured |
| Also: the first failure counts as an attempt, and the next task has at most 256 messages | 28,300 (beside 8,400 for 0.4.0) | 96,300-98,000 |

A dead letter then took four batches: the failure, the earlier runs again, and two attempts. A profile of a cold node was flat, so
only fewer round trips could help. The second attempt now shares its batch with the third and with the following messages, each in a
slot of its own. The scheduler uses such a result only if the task before it failed as predicted, so no engine changed.

| Three cold runs each, alternately, at a load of 35 on 20 cores | Four batches | Two batches |
|---|---|---|
| Messages/s | 21,000, 34,000, 46,000 | 39,000, 60,000, 62,000 |
| CPU time of the worker's thread, ms | 402-651 | 242-440 |

Groups outside the shared lane, or with a briefcase above 64 KiB, still take four.

## Their space

Dead letters shared the limit and the quota of outboxes, so one group with a mistyped destination paused 20,000 healthy groups.
Counting them by group was not enough: they do not drain, and would keep every outbox at its minimum share. They have their own quota.

## Replacing at the cursor

`immediate` is an option, because by default a script must know which code handles the messages that it sent before the call.

Restarting the group at its cursor would give up to 2 s of handled but uncommitted messages to the new code, so the result would
depend on commit timing. Completed runs therefore commit first, and only a run outside the shared lane is abandoned.
600 looping groups were repaired in 69, 140 and 286 ms. In 0.4.0 none was after 44 s.

## Replacing failing code without the option

A pending replacement took over only after the group's third failure. For 600 looping groups that is 30 minutes of timeouts, and
the fault lane pauses between them.

| Evidence that a group is failing | Result |
|---|---|
| Its own timeout | Not built: 10 minutes for 600 groups |
| Its own preemption after 25 ms, and a failure of its code | Used while the code works for other groups with a pending replacement |
| Its own preemption in a probe of 1 ms, and a failure of its code | Used otherwise. 600 groups were repaired in 2.3, 2.4 and 3.1 s. |
| Only a failure of its code | Removed: it took the backlog of a healthy group that was queued behind the loops |

The group must also make no progress for `timeoutMs`. A healthy group with runs of over 1 ms that shares its code and shard with looping ones
can still be misjudged. The new code then handles its backlog. Failures in preemptive lanes are no evidence, because a pause of
the process would then change which code handles the backlog of a group with occasional dead letters.
