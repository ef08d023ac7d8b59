# The deterministic simulator

## Problem

The promises fail in windows of a few milliseconds. Tests on real processes reach few of those windows and cannot replay
them. The checkers need to know what is committed, without test switches in the production code.

## How the checkers observe

| Option | Verdict |
|---|---|
| Only what clients and handlers see | A lost or doubled message shows late, far from its cause, and not at all in a mailbox without a group. `bench faults` does this. |
| A read-only accessor on `DataShard` | Planned first. The most advanced replica may be the one that has just crashed, and a command can add and release state within one entry. |
| A shadow replica | Chosen. The checker applies each entry once, command by command, to its own `ShardState`. It never restores a snapshot, so it is also the reference for replica agreement. |

The shadow shares the appliers with production, so its state is not evidence of correctness. It only says what happened.
The checkers compare that with records that production never sees: the messages that clients sent, the answers that they
got, and the tree of handler runs. Durability is checked by finding a message's id in the bytes that a disk synced.

A crash copies the disk for the next process and lets the old one finish its event on the orphaned original. This gives a
crash between any two disk operations without an exception that production code could catch.

## Does it find bugs?

Bugs planted for this measurement, with the first failing seed from 0:

| Planted bug | First failing seed |
|---|---|
| A snapshot does not capture a mailbox before a command changes it | 6 |
| A move does not copy channels that changed during pre-copy | 13 |
| A restarted replica trusts its disk | 19 |
| The directory answers lookups without confirming its leadership | none in 1,500 |

The last needs a client that asks a replaced leader, within about a second, about a name that has just changed. It led to
`StaleLeaderTest`, and to a partition that separates the servers while clients reach both sides.

Removing the term check on commits changes nothing by itself, because a leader's proposals already end with its term.
The planted bug therefore also makes a leader propose its old commits again. With the term check that variant passes;
without it, two executions mix.

At first a disk was rolled back only while the cluster was fully healthy. That skipped 69% of the attempts, and with them
most cases of the dangerous one, in which another replica lags. Now only the previous loss of data must have been repaired.

## Cost

The aim was 50 ms of CPU per seed. A seed takes about 100 ms for 27,000 events and 10 simulated seconds. The profile is
flat: forming the cluster takes 20%, encoding and decoding records 28%, and no checker more than 3%. Smaller workloads
and clusters cut the events per seed from 34,000 to 27,000. Copying a formed cluster was not tried, because its state
includes closures.

A second profile was as flat. The scripted tests take 130 CPU seconds, of which the JVM's compilers take 40% and so already
use a second core. Parallel JUnit execution (138 s), the parallel collector (137 s) and C1 alone (138 s) saved no CPU time.

## False alarms

Each was taken for an error in a checker. [test-review.md](../measurements/test-review.md) found five corrections too loose, and they were tightened.

- A message's id was split by the end of a segment, so the scan missed it. Bodies now carry it twice.
- An unsynced write that survived a power loss is durable, but had never been reported as synced.
- Skipping a failed `migrateBriefcase` changes the code without a committed run.
- A forced detach also answers a waiting detach without force, with unhandled messages.
- A create whose target is down succeeds if another call has reserved the name, just before that mailbox is installed.
- The first group of a mailbox may start before retained events that are not messages.
- A loss counted as repaired while a dead learner was still a member. A reboot then rightly waits for `recover`.
- The final comparison with the directory began while a deletion was still finishing.

## Duplicates and the outcome "not applied"

In seed 7424 the network copied an append that the client had sent once. The original was refused with `BACKLOG_FULL`,
the copy was accepted 110 ms later, the mailbox was deleted, and the client reported the message as not applied.

TCP cannot do this: a second copy always comes from a retransmission, which the client counts and which makes the
outcome unknown. Treating every refusal as unknown would turn an outbox's first send to a recreated mailbox into a dead
letter. So the checker at first exempted the copied messages, which was a loosened test.

The exemption is gone. A replica now remembers its responses to recent batches, by connection and call id, and gives a copy
the same response. A copy of an accepted batch still goes through the log, so the sequence check remains the only defence
against double delivery and the simulator keeps exercising it. Numbering each transmission would make the filter exact,
but released clients reuse one id for their retransmissions.
