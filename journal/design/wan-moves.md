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
to 400 ms.

We guessed that a sender's first batch exceeded the initial window of 14 KiB, and cut it to 12.5 KiB. The longest pauses were 377 and 259 ms,
against 396 and 400, and moves away still took 175 ms, so the change was dropped.

A trace of the departures, with `ss` and `nstat`, then showed three causes. Each connection starts a move with a congestion window of
ten segments; the receive windows were 2 MB, and each machine retransmitted about 20 segments in the run.

| Cause | Evidence | Change |
|---|---|---|
| The outbox grew after the copy round | A round of 15 KB, then a remainder of 458 KB that took 328 ms | Another round when the outbox has doubled |
| A TLS record of 16 KiB exceeds the initial window, and nothing in it can be decrypted before the second round trip | The remainder took 88 ms, but acknowledgements 175 ms. That is why the shorter batch alone had gained nothing. | Records of 4 KiB for the first 32 KiB after an idle period, and a first batch of 10 KiB. Acknowledgements resume after about 100 ms. |
| The destination repeated sends that the source had delivered | Outboxes of 15 to 40 KB at the departure, with a receiver 2 ms away | Confirmations precede `Depart` in the log. |

Longest pause in milliseconds of each run of 30 moves at 50,000 messages/s, alternating with the old code on the same machines. The
first change aims at moves back and the second at moves away; they were not run apart. The third's gain is within the noise.

| Build | Clients | Old | New |
|---|---|---|---|
| The first two changes | 1 | 367, 536, 496 | 241, 273, 226 |
| All three, and a wait of 10 ms for the outbox to empty (`b6a3360`, removed) | 1 | 345, 628, 416 | 350, 266, 216 |
| All three (chosen) | 1 | 330, 320, 613 | 323, 207, 210 |
| The same | 4 | 260, 183, 248 | 231, 185, 181 |

In the last two rows, moves above 210 ms fell from 28 of 180 to 2. Both were moves back in the first runs on fresh nodes, and we did not trace them.

**A wrong guess.** Half of the moves away still had an output gap of two round trips, and we blamed the repeated sends. With the wait, the
outbox was empty and the first outputs left 15 ms after the arrival, but the gap stayed, and one move at 10,000 messages/s took 212 ms.
`hot-move` observes every 100th message, and one client's first window holds about 80. The gap thus reflects the senders' slow start,
which only padding their connections in advance would avoid. We left the measurement as it is.
