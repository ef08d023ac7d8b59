# A site that serves without the others

## Problem

Testers (models) partitioned a site of three machines and restarted its nodes and clients. Although all replicas were local, sends and reads
failed for 24 to 38 of 48 mailboxes, and 10 to 14 of 16 named senders did not open. A site of two machines opened no channel at all. With the
three seeds down, no client started anywhere. Four things needed another site: the lookup, the generation, the controllers and the first address.

## Lookups

| Option | Result |
|---|---|
| A durable copy of the locations on each node or client | It misses every mailbox that this caller has not used, and its ids can be stale. Not built. |
| Ask the site's replicas, followers included | A follower can name a deleted mailbox, so every change would need the rules for cached ids. Not built. |
| Always ask the site as well as the directory | It multiplies the 200,000 lookups of a campaign by the site's shards. Not built. |
| Ask the leaders of the site's shards once the directory shard has been silent for 1.2 s | Chosen. |

A leader that confirms its leadership and serves a name has the mailbox that the directory lists. The answer is therefore as linearizable as
the directory's, and no caller changed. The site never says that a name is absent. A shard builds its index of names at the first such request,
so a connected cluster pays one timer per batch of lookups.

## Generations

| Option | Result |
|---|---|
| A local shard allocates `max(last + 1, wall clock)` | With a slow clock, a rebooted device is fenced by its own dead predecessor until the clock catches up. Not built. |
| Read the mailbox's channel, and replace it by compare-and-set | The instance must remember what it replaced at each mailbox, and an HTTP device passes only one number. Not built. |
| A random provisional generation, ordered by its first open at each mailbox | Chosen. |

The channel stores the highest allocated generation and the last 16 provisional ones that it has fenced, so a late copy of an open, or a loser's retry, is
refused. Safety never depended on the order: each takeover gives a new channel id and continues the numbering. What is lost is the
order between a provisional instance and one that has not yet addressed the mailbox. Across a partition, that order cannot be known without clocks.

The checkers changed accordingly: `OrderChecker` demands the order of opening only between allocated instances, and now also that no instance
returns after another one's message.

A gateway that has restarted cannot verify an allocated generation that a device presents. It accepts one that a clock a day ahead could have produced.
A larger one would fence all later instances, and gets a retryable error.

## Controllers

A restarted voter was meant to count as verified if its disk was current, but the check read the role of a replica that had not started, which is always
`RECOVERING`. Correcting only that would let a restart verify a replica that had never read the controllers. The node therefore saves which
replicas are verified, with the controllers' version, and a replica that starts in recovery loses its entry.

After a reboot, two machines still cannot exclude that one disk is old and the remote replica has later commits. They wait.

## Addresses

Among 400 sites, trying known nodes at random finds a local one after about 400 attempts, so a client has to know its site. Inferring it from round trips was
rejected, because a client measures only the nodes that it already uses. It is declared, or that of the first mailboxes. The file has addresses only, which
the handshake verifies. Its name includes the cluster id and a checksum of the seeds.

Python clients changed nodes only at a failure, so a rolling restart collected them on few machines. Each now ranks its site's nodes by a hash with its own key,
and returns to the first that reaches its first mailbox.

## Results

With sites in network namespaces on one machine, after the nodes of the cut-off site restarted:

| Case | Before | After |
|---|---|---|
| Three machines: failed sends and reads of new Java and Python clients, of 48 | 24 to 38 | 0 |
| Named senders that did not open, of 16 | 10 to 14 | 0 |
| Two machines: failed new channels, of 48 | 48 | 0, also without a seed at the site |
| Two machines that rebooted | 48 | 48, by design |
| All seeds down: failed mailboxes, of 24 | 24 | 0 |
| The busiest of five machines after a rolling restart: share of the Python connections | 53 to 55% | 25% |

The first version also asked the remote sites that a client had used, although its sender had declared a site. When 30 simulated sites reconnected, a process then
received 302 frames on average, against 224 without site lookups. With only the declared site it is 232. Slower rounds, which were the first guess, gave only 283.

`SiteAutonomyCheck` finds the planted bug of a lookup that never asks the site.

The campaign's set-up with 60,000 mailboxes, on three cores of a busy machine, took a median of 5.13 s before (4.10 to 6.18) and 5.40 s after (4.55 to 6.54), in seven alternating
pairs, of which six were slower after. No cause was found: in two further runs, no directory shard counted as silent for the client. It was not measured at full size.
