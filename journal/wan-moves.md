# Moves across a WAN

## Problem

A move across an 80 ms link may pause for 210 ms. The protocol needs one round trip, but the longest of 30 pauses was 371,
376 and 636 ms at 2,000, 10,000 and 50,000 messages/s. The rest was TCP: a new or idle connection has a receive window of
about 64 KiB, which doubles with each round trip.

An earlier step had removed TCP and TLS handshakes from the first moves, which took 250 to 279 ms: the source names the
destination in its acknowledgements from the start of the move, and the sender connects meanwhile.

## Changes

Each row adds to the one above. Figures are the longest pause in milliseconds of each run of 30 moves, 0.8 s apart, on
four-core virtual machines. The first row had 1.5 s between moves.

| Change | 10,000 messages/s | 50,000 |
|---|---|---|
| None | 376 | 636 |
| The destination holds early batches; a copy round from 12 KiB; 1.5 s for the warm-up | 238, 217 | 314, 369, 313 |
| The source drains for up to 30 ms; senders start with 12 KiB batches | 161 | 593, 426, 374, 330, 373 |
| The drain waits for batches that are already proposed, for up to 70 ms | | 444 |
| The outbox counts toward the round and is copied in it; a drain of up to 50 ms | | 149, 143 |

**Early batches.** A batch that overtook the remainder was refused, and its sender then asked where the mailbox was and
sent it again: two more round trips. `HeldAppendQueue` keeps it for up to 200 ms, unless it also has messages for other
mailboxes.

**Warm-up.** A lookup and a call on two new connections take six round trips, so the limit of 500 ms could end the
warm-up too early. Quiet mailboxes now get the connections too, unless they exist.

**Drain.** Messages that the source accepts just before the departure must cross the link during the pause. If the last
round took 50 ms or more, the source holds new batches until the handlers have consumed the rest. That took 8 to 64 ms, which
would double the pause on a local network. With the small first batches, it brought every move away from the senders
below 150 ms in that row, but for one of 172 ms.

**Outbox.** We blamed the inbox for the moves back, twice. A trace of the departures showed an empty inbox and an outbox
of 0.2 to 1.5 MB: `hot-move` asks for 20,000 outputs/s during a move, and those to the other region stay for a round trip.
Six of 13 such moves had also skipped the round, because the inbox was empty between two bursts. The first round now
carries the outbox, although the remainder replaces it, so that the window has already grown to its size.

## Not taken

- Waiting until the outbox is delivered adds a round trip to the pause when the senders are at the source.
- `SO_RCVBUF` turns off the kernel's tuning, and is capped by a system setting.

## An MTU of 1,500

The runs above had an MTU of 60,000, and so a larger first congestion window. At 1,500, moves at up to 10,000 messages/s are unchanged.
At 50,000, a move away from the senders pauses for two round trips, about 175 ms. Most moves back take one, but 9 of 45 took 258
to 400 ms. We suspect slow start for the remainder, and did not trace it.

We guessed that a sender's first batch exceeded the initial window of 14 KiB, and cut it to 12.5 KiB. The longest pauses were 377 and 259 ms,
against 396 and 400, and moves away still took 175 ms, so the change was dropped.
