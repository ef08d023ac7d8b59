# Load generator

## Problem

One generator must serve every scenario and the Kafka Streams comparison, check billions of messages in constant memory,
and see moves that last about 15 ms.

## Decisions

**Constant state per channel.** A message's content is a function of seed, device and sequence number. A channel keeps a
few counters and digests, so the gate stores no messages. Only `faults` writes a full history, at a low rate.

**Sampling moves.** With 1% outputs, a run at a low rate has almost no output inside a move. Two remedies were considered:

| Option | Outcome |
|---|---|
| Send a probe message with each move | Rejected unbuilt. It weights each move equally, while the target weights each message, so the quick moves of cold mailboxes would dilute the p99. |
| Raise the output probability of all messages intended during a move | Chosen. It keeps the weighting and adds nothing at 2,000,000 messages/s. A 30 s run at 200,000 messages/s had 2,570 samples, ten times what 1% gives. |

[lab-campaign.md](lab-campaign.md) has the rule that later replaced this one. Tiny runs still have few samples (10 in 6 s at 5,000 messages/s and 600 moves a minute), so the count is reported.

**Evenly spaced outputs.** Every 100th message of a thread requests an output, instead of a random 1%. This removes the
sampling error from `handledPerSecond`, and the random gaps from the move pause: by calculation, about 9 ms in a 200 ms
window at 500 outputs a second.

**Device processes move their own mailboxes.** If the coordinator made the moves, attributing a message to a move would
compare clocks that differ by more than a move lasts. The cost is that device processes need operator credentials.

**A slow group makes the `hot-move` backlog.** A lagging subscription would be cheaper, but would not show whether a
mailbox whose handlers are behind can move.

## Cost

Profiles of `campaign` with 200,000 mailboxes and one sender thread, offered 700,000 messages/s. Each row is one run on
32 cores with a load average of 65 to 93. No run was sustained, so buffers were full; only the shares are informative.

| Version | Generator CPU per handled message | Sender thread | Client's event loop |
|---|---|---|---|
| One draw at a time | 2.6 us | 33% | 59% |
| Draws in batches of 64, with prefetching | 2.4 us | 24% | 60% |
| The same with huge pages and a 10 ms G1 pause goal | 3.1 us | 22% | 52% |
| The same with ZGC and huge pages | 4.1 us | 18% | 74% |

- Choosing a channel missed the cache three times in a row (alias table, channel array, channel) and took 14% of all
  samples. In batches it takes 3%.
- Wrong guess: that one client carries 700,000 messages/s. Its event loop took about 1.5 us per message, mostly in the
  first accesses to each channel's buffer. The default is now one client per 400,000 messages/s.
- The generator's own G1 pauses were 15 to 180 ms in these runs, and count as latency. The collector comparison is
  inconclusive on so busy a machine, so the JVM's defaults stay.
