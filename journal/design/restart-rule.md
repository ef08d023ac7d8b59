# Restart rule

## Problem

Raft assumes that a disk keeps what it has synced. A restored backup, a lying device or a damaged tail breaks that, and
the node cannot tell. An earlier experiment on MicroRaft, with three fixed replicas and one rolled-back disk at a time,
counted failing seeds of 5,000:

| Variant | Acknowledged entry lost | Two leaders in a term |
|---|---|---|
| No rule | 1,225 | 422 |
| Ask one peer | 1,057 | 121 |
| Ask both, compare the index only | 81 | 0 |
| Ask both, do not adopt the term | 0 | 24 |
| Ask both, adopt the term, compare term and index | 0 | 0 |

That experiment had no membership changes and never created or deleted a replica. `Recovery` extends the last row to
those. It tolerates one member with lost data at a time.

## Extensions

| Case | Rule | Otherwise |
|---|---|---|
| Creation | Every new replica is recovering, unless the caller proves that the shard is younger than the process | A late duplicate of the request, on a disk rolled back to before the replica, votes as if it were new |
| Deletion | A tombstone keeps the term and the membership, and answers queries | A replica with an old membership cannot find the current members |
| Whom a voter asks | Every member, learners included, of the committed membership and of every uncommitted one that it hears of | With only the newest membership, an uncommitted removal hides the node that formed the quorum |
| Whom a learner asks | A quorum of the voters, outside its own failure domain | A replacement would wait for the machine that it replaces, or trust a voter that was rolled back with it |
| Which answer counts | The lowest position of each peer | The latest answer of a busy leader is never reached; the first may name a tail that has vanished |
| Whose position counts | Only that of voters | A learner may hold an uncommitted tail that no electable replica has |
| Commit | The quorum includes the leader's own fsync | A leader could commit on a forgotten ack, crash, and then answer without the entry |
| Commit during a membership change | Nothing commits until the quorum has the membership entry | See below |
| What a learner receives | No entry of a term before one is committed | It could hold the only newest log and refuse the vote that the holder of its uncommitted promotion needs |
| A trusted disk | Answers of peers that have been silent for 3 s are dropped | The replica waits for the uncommitted tail of a lost leader |
| A process restart during the catch-up | The required position is saved with the adopted term, and stays valid with the watermark | The replica waits for a machine that had answered and is now lost |
| A copy of the directory | See [copied-directories.md](../bugs/copied-directories.md) | Two processes vote as one node |
| Forced recovery | It starts a new epoch. Messages of other epochs are dropped, and their replicas are reset. | A returning replica has applied entries that the survivor has overwritten |

The same query spreads committed memberships. It creates the replica on a new member and deletes it on a removed one,
so there is no separate request that could arrive late.

## Failures and wrong guesses

- **A learner that does not know of its promotion.** The MicroRaft adapter lacked the last commit rule and lost
  committed entries in 2 of 5,000 seeds. The leader appended a promotion, committed earlier entries with the promoted
  node alone, and was rolled back. That node still answered as a learner, so its log did not count. The first guess,
  that MicroRaft commits with one of two voters, was wrong; its source and the trace showed that.
- **At most three voters.** The first version replaced a replica by remove, then promote, because two other voters
  intersect every quorum and the rule stays short. But losing a machine in the two-voter window ends the shard. A live
  voter is now replaced through four voters, and a rebooted voter asks all members.
- **Reporting too early.** A learner reported the end of its recovery before that was durable. It was promoted, killed,
  and came back as a recovering voter that waited for a lost machine. The cluster simulator found it.

## Price and limits

- With one member gone and another rebooted, the shard waits. `postrider recover --trust-disks` ends the wait. The
  watermark spares process restarts. On three real processes, with one killed and another restarted without its watermark,
  the command revived all 12 shards in 8.7 s, and all 30 mailboxes had every message.
- A disk rolled back to a time when its replica was the only member has nobody to ask, and starts a second history.

## When repair starts

The wait above lasts until the lost member is replaced, which started after 30 s. It now starts after 5 s of silence, counted
from a lost leader's last append. In the simulator a second machine can then lose power 8 s after the first (`RepairTest`).

- Copying early and promoting late would spare a restarting node its replacement, but a learner is no part of a quorum, and a
  rebooted voter would still wait for the lost member.
- A process replaces nobody in its first 30 s, so machines that start at different times cause no more replacements than before.
