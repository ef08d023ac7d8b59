# The pause of a move

## Problem

The first `hot-move` run had a median pause of 278 ms and a maximum of 1,383 ms, against targets of 20 and 50 ms. Its third
variant, with a 64 MiB briefcase, had 24 and 49 ms. The cost was therefore in cold JVMs, not in the protocol.

"Loaded" figures are single runs on 8 cores of a machine with a load average of 30 to 100. They show orders of magnitude
only. "Quiet" figures are from a dedicated 32-core machine.

## Where the time goes

Timestamps in the nodes, 60 moves at 50,000 messages/s, loaded, after the changes below:

| Step | Median ms | First move ms |
|---|---|---|
| `Depart` is proposed and applied; earlier messages are still acknowledged | 1.7 | 3.0 |
| The remainder is encoded and reaches the destination | 1.2 | 4.7 |
| The destination replicates and applies it | 2.9 | 13.6 |
| The first resent message is replicated | 0.9 | 15.3 |
| Longest gap in acknowledgements, over four clients | 10.3 | 75 |
| Longest gap in outputs | 12.8 | 39 |

The floor is two commits and one hop. The rest of the clients' gap is their 2 ms batching interval, the slowest of the four
clients, and any other stall in the 200 ms after the move.

Before the changes, the first three moves paused for 294, 159 and 146 ms (loaded), and later ones for 6 to 44 ms.

## Changes

| Cost inside the pause | Change |
|---|---|
| Loading classes, linking lambdas and building codecs on the event loop, once per JVM | `MoveWarmUp` moves a mailbox between two in-memory shards when a node starts. Class-loading logs then show no class of the move protocol being loaded by a real move. |
| Starting the shared worker and its JavaScript context, and evaluating the code there, once per shard. `prepare` warmed only its own thread's context. | `ArrivalWarmUp` does this before the reservation. |
| A directory lookup and a connection for the first output | `ArrivalWarmUp` locates up to 16 destinations of the outbox. |
| The JavaScript interpreter itself was not compiled after 2,000 sample runs | 20,000 runs, or 500 ms |

Together they brought the first two moves to 53 and 72 ms loaded (the third met a 62 ms collection and took 144 ms), and to
23 to 37 ms quiet. The changes were not timed one by one.

What remains in a first move is the client linking its redirect path (about 10 ms, loaded) and young collections.

## Stop-and-copy against pre-copy

Stop-and-copy is `OutgoingMove.MAX_ROUNDS = 0`. Nine moves each, loaded, all exact; median and longest pause:

| Mailbox | Stop-and-copy | Pre-copy |
|---|---|---|
| 10 s backlog | 2,931 and 4,761 ms | 196 and 365 ms |
| 64 MiB briefcase | 992 and 2,089 ms | 99 and 148 ms |

On the quiet machine both copies take about 250 ms, which stop-and-copy would add to a pause of about 20 ms. Pre-copy
stays. A mailbox below 12 KiB skips the rounds.

## Wrong guesses and options not taken

- The client's window and resend after a redirect: warm moves pause for 4 to 15 ms without any change there.
- More chunks in flight: six already copy about 250 MiB/s on the quiet machine, and each further one queues ahead of other
  mailboxes' messages in the destination's log. Not tried.
- An empty warm-up sample: a hot mailbox always retains messages whose commit is in flight.
- 256 warm-up hops took 10 s on the loaded machine, so a node makes 32, or 2 if it is small.
