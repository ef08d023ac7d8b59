# Limits in the catalog

**Problem.** Each node read the limits from its own file, and each leader logged its own. A tester (a model) restarted one node with a smaller
`maxBriefcaseBytes`: it joined silently, and one handler passed on two machines and was suspended on the third. No limit could be changed.

**Design.** The catalog has the limits with a version. Its first leader of format 4 takes them from its file, which also covers upgraded clusters.
A node uses the newest revision that it has seen (`NodeLimits`), from one of three sources:

| Source | Covers |
|---|---|
| Its assignment, which it saves | The normal case, and a restart without the catalog |
| The log of one of its shards. A leader logs a revision before any run that had it. | A failover to a node that the catalog has not reached |
| The last chunk of an arriving mailbox | A move to such a node |

A worker gets its limits as arguments, so a change that concerns workers ends them, and their groups repeat their uncommitted runs.
A change is a compare-and-set, so concurrent changes of different limits both apply.

**Rejected.**
- Refusing a node with other limits would keep it out after every change, until its file is edited.
- Ordering changes by tickets, as for controllers, would silently drop the earlier of two concurrent changes.
- Lowering `maxMessageBytes`, `maxNestingDepth` or `maxNameBytes` would turn committed sends into dead letters, and make names unaddressable.
- `handlerTimeoutMs` is copied into each group and into the hash of its creation. After a change, a repeated `createMailbox` would get `GROUP_CONFLICT`.
  Changing it needs groups that store "the default", with a migration that cannot tell the default from an equal explicit value.

**Limits.** If the files of an upgraded cluster differ, that of the catalog's first leader wins. A forced recovery of the catalog can lose the last change, and then
publishes the previous limits under a new version.

**Tests.** `LiveLimitsTest`, `ConfigCommandTest`, and `LimitsChecker` in the random workload.
