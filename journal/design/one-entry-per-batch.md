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

Flushed and repeated batches, and those of outboxes, still get an entry at once. Two further rules save a second entry per batch:

| Rule | Entries for 120 batches in the simulator |
|---|---|
| An entry waits for its handlers up to half the time for which the stream is awaited, if that exceeds the entry interval. | Not above 130 with handlers of 8 ms |
| An acknowledgement of a mailbox's last message joins the stream. The campaign hardly acknowledges, but the manual's reader does so for each page. | 242 before, and not above 130 |

## A regression

A caller that awaits each call looked like a stream. Its small message waited for its own next one, which lengthened the gap and so the next wait: 100 rounds of a large and a small
message took 2,104 ms instead of 1,286 in the simulator. Now no caller waits for a stream whose last batch had a single message, and the rounds take 1,312 ms.
Ignoring the gaps in which a wait had expired was meant to cover callers with several messages per round too. It made them slower, 2,697 against 2,369 ms, and was dropped.

## Gain

See [the measurements](../measurements/stream-costs.md).
