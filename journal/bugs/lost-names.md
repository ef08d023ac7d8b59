# Names after a forced recovery

## Problem

`recover --accept-data-loss` from a stale replica forgets arrivals and creations that the directory still lists. In the
black-box check, 40 of 100 names then timed out for ever, also on a forced delete.

## Decision

After 16 redirects, a forced delete asks the directory to release the name. The directory asks the shard, and removes the name
if the shard has neither the mailbox nor a departure, and the location has not changed meanwhile.

| Rejected | Reason |
|---|---|
| Deciding from a `Locate` without a hint | It may read stale state, and the hint table is bounded, so a departed mailbox could lose its name. |
| Releasing names without a delete | A create would silently replace a lost mailbox with an empty one. |

With the check temporarily run on every lookup, 2,000 simulator seeds passed, so it released no live name there.

## Stale copies

A shard that forgot a departure or a deletion kept an old copy, which no name reached and whose handlers ran. The same check
found about 30 of them.

`recover --accept-data-loss` now ends with two rounds over all data shards (`ClusterReconciliation`, `Reconciler`). In the first,
each shard announces its locations, so that a stale directory cannot make an old copy supersede the current one. In the second,
a shard resolves each mailbox that the directory does not list at its shard and epoch:

| The directory lists | Action |
|---|---|
| Another shard, which serves the mailbox | `DiscardCopy` |
| Another shard with a reservation, departure or deletion | Compare again |
| Another shard that lacks it, before and after that answer | `RaiseEpoch` above the listed epoch |
| This shard at a later epoch | `RaiseEpoch`, or the directory and clients would ignore the next move |
| No such mailbox id | `DiscardCopy` if this shard has accepted data loss and the directory shard never has |

| Rejected | Reason |
|---|---|
| Each new leader of a recovered shard reconciles by itself | It misses the intact shards when the directory is stale, has no barrier between the rounds, and costs lookups at every failover. |
| Discarding with a forced `Delete` | It removes the name and closes the outbox's channels, which the current copy uses, and it has no epoch condition. |
| Discarding whenever the directory has a later epoch | The destination may have lost the arrival too. |
| Pausing handlers until the comparison | A recovered shard would depend on the directory after every failover. |

Old replicas cannot decode the two commands, and reports carry no version, so the client first probes every reachable node.

With the second round temporarily repeated every 0 to 300 ms on every leader, and without the condition on the shard's own data
loss, 5,000 simulator seeds passed and neither command ever took effect. Five of the six cases in `ReconciliationTest` fail
without the reconciliation, and the sixth fails without the condition on the directory. `LostHistoryTest.staleCopyRunsNoHandlerIfTheAnnouncementOfTheLatestOneIsDelayed` fails without the round of announcements.

The black-box check then timed out in 7 of 7 runs, after requests that version 0.2.0 lacks were changed to fail on a disconnect.
A route whose only call had failed kept its dead leader, so every retry failed too. It now forgets that leader.

## Lost creations

A mailbox whose creation the directory lost kept running without a name, and could not be deleted. A further round now precedes
the other two: each shard sends its mailboxes, and a directory shard that has ever accepted data loss lists those whose names are
free (`NameRestorer`). If it lists a stale copy, the announcement corrects that.

The request can be older than a deletion. The directory therefore asks the shard whether it still serves the mailbox, and drops
a candidate whose deletion is reported before that answer. Without either guard, one case of `ReconciliationTest` fails.

| Rejected | Reason |
|---|---|
| Discarding the mailbox | It needs no new command, but destroys acknowledged messages on an intact shard. |
| `ReserveNames` or `ChangeLocations` | The first assigns a new id, and the second ignores an unknown name. |
| Restoring during the announcement | A 0.3.0 client starts that round without checking that the directory's replicas can decode `AddNames`. |
| Taking a name from another mailbox | Either may hold acknowledged messages. |

## Moves that only callers remember

The black-box check later timed out on 3 of 100 names after a successful recovery. The simulator shows that symptom when the
source, the destination and the directory all lose a move. The cluster then agrees on the old epoch, so the reconciliation has
nothing to raise. A caller that had cached the lost epoch ignored the directory for ever, also after a new move reused that epoch.

`MailboxTracker` now tries the directory's location whatever its epoch, after eight consecutive redirects or when the shard is
unreachable. Shards decide ownership, so an outdated location costs only a redirect. Two cases of `ReconciliationTest` fail
without this.

| Rejected | Reason |
|---|---|
| A large epoch step for every mailbox of a recovered shard | It logs a command per mailbox, and needs stored state to happen once per recovery. |
| Reverting at the first redirect | The directory lags in every move, which would add round trips there. |

## Open

- A mailbox whose name belongs to another one stays without a name until that is deleted and the command is repeated.
- If both the directory shard and a data shard have accepted data loss, a lost deletion restores its mailbox.
- A stale copy that moves during the rounds can be missed until the command is repeated. A deleted one is then kept for good.
