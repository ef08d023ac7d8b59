# The directory gives new mailboxes the sinks and exclusive subscriptions of their globs

## Problem

A sink on `rig/*` covered only the mailboxes that existed. An exclusive reader opened later ones when their leader offered them, by which time
a group had consumed their first messages. With templates, every mailbox is a later one.

## Decision

Each directory shard stores the globs. A creation's log entry carries those that match, and the data shard opens them as it installs the mailbox.
That holds for scripts, handlers and templates alike.

| Question | Choice | Not built, and why |
|---|---|---|
| Where are the globs? | In the directory, which orders all creations | In templates, which would miss other creations. In the data shards, whose set changes. |
| A concurrent creation | Creations wait for an unapplied change, whose entry records the first id that has it. The caller then lists the names, and opens the earlier ones. | |
| A present mailbox refuses | The caller opens the present mailboxes first, then changes the directory, then opens those that appeared meanwhile. [A later opening](../bugs/n303-exclusive-opening-needs-every-mailbox.md) tolerates it. | The directory first. A failed call would leave a glob without a reader, whose backlogs block senders. |
| `allowSubscribe` | The directory's leader asks. After a veto the mailbox lacks that subscription. | Refusing the creation, with which a device's glob could block all creations |
| Late copies | A change has a ticket from its shard, and does not apply after a later change that it could undo. | The versions of templates. A device could choose one that no removal exceeds. |
| Devices | Their globs apply within their token's patterns, after all sinks, and have a limit of their own. | |

With the installation ignoring the globs, the random workload failed in 1 of 39 seeds.
At first the second listing compared locations, so one call opened a moved mailbox twice and undid a deletion in between. Two random seeds showed that.

## Limits

- A name without `*` in a selector is stored only if it is missing at the opening. Otherwise a reader opens its successor when that is offered.
- A revoked device's globs stay until an operator deletes them, like its other subscriptions.
- A forced recovery of a directory shard can lose its globs; opening them again restores them.
