# One entry per batch of the main stream

## Problem

A site's shard gets one large batch every 17 ms, and hundreds of single messages a second from other sites. An entry costs much the same however small it is.
Small batches were meant to [join the stream's entries](batch-once.md), but caused a third of all entries, for two reasons:

- They got an entry once they added up to the traffic of half an entry interval, which is 3 ms.
- Their wait followed the mean gap between all entries with messages, including their own. Each such entry shortened the next wait.

## Design

`StreamTracker` follows only the main stream: the batches with at least half the mean size of that stream's batches. Each of those asks for an entry. Other batches and lazy
commands wait until the stream is overdue, which is 1.25 times its longest recent gap after its last batch. Nothing waits for a stream whose gaps exceed 36 ms.
The rule has no absolute size, so a hot mailbox becomes the main stream of the shard at which it arrives.

Flushed and repeated batches, and those of outboxes, still get an entry at once.

## Gain

See [the measurements](../measurements/stream-costs.md).
