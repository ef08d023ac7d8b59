# Move between batches

## Problem

On one-core machines a move added 40 to 50 ms to the messages of a busy mailbox. Its sender lost a batch to a refusal, might have to
connect to the destination, and was refused there again if the batch had other mailboxes too. The last chunk had 100 to 300 KB of events.

## Design

A stream on such machines sends every 17 ms, and `Depart` and the last chunk take about as long. So the source waits for a batch, commits
its runs, departs, and only then acknowledges that batch, with the new location. Each batch tells the source which announced destinations its
sender is still connecting to. Both ends hold a moving mailbox's runs until the departure or arrival has applied, so that they get predictions.

## Measurements

Simulated time, with one sender of 11,000 messages/s and one-way delays of 1.2 to 2.4 ms. Each figure is the highest latency of an output
around a hop in milliseconds, averaged over 30 hops, or 10 in the last column. Without moves the highest latency is 32 ms.

| Variant | One mailbox per batch | Mixed batches | A connection takes 120 ms |
|---|---|---|---|
| Before, with predicted messages (a600d98) | 36 | 46 | 157 |
| Chosen | 32 | 32 | 32 |
| Without waiting for the connection | 31 | 32 | 110 |
| Without waiting for that or a batch | 32 | 34 | 129 |
| Without committing the last batch's runs | 42 | 42 | 41 |
| Without the redirect in the acknowledgement | 33 | 38 | 33 |
| Without holding a part of a mixed batch | 31 | 32 | 31 |

The last row gains nothing here, because the arrival precedes the next batch. It matters when entries are slower than half an interval.

The call that moves a busy mailbox now takes 69 instead of 31 ms. More undisturbed messages therefore count as sent during a move, which
by itself lowers that percentile. The table uses maxima for this reason.

## Failures and wrong guesses

- We planned to redirect when `Depart` is proposed. A sender would keep a location with a higher epoch even if that entry were lost. It would also
  gain nothing on a LAN: a redirect after the commit reaches the sender before the destination has applied the arrival.
- Without the redirect, mixed batches first took 48 ms. The rest of a partly refused batch was too small for an entry of its own, and delayed the
  refusal. Such a rest is now urgent. For the same reason a departure resets the pacer's message rate, whose own gain was not measured.
- `MoveBetweenBatchesTest` counts seven redirects for six moves with 6 of 800 seeds. In the traced one, the sender's next batch left about 1 ms before the redirect arrived,
  and was refused too. The sender had already repeated it at the destination, so that refusal delayed nothing.
  A later run of the same seeds failed for 148, 365 and 737, and all three traces show this crossing. The source cannot prevent it, because the sender's clock starts that batch
  while the redirect is on the wire. The exact count is thus a property of the test's fixed seed, and the test is unchanged.
- Tests that treat every mailbox as busy made idle ones wait 50 ms for batches. The wait now needs 2,400 messages in the last one to two minutes.
