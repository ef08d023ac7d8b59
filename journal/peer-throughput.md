# Why `peer` became slower

## Problem

`peer` handled 20% fewer messages than release 0.4.0. [v8-engine.md](v8-engine.md) blamed the worker, but that explained only half of the gap.

## The batch limit

An overloaded cluster used only 8.7 of its 12 cores. A lane has one batch in flight, of at most 12,288 new runs, and by calculation that took
about 40 ms on busy cores. One run each of `3932a30` on a dedicated machine, offered 7.5 million messages/s:

| Variant | Million handled per second | Per CPU second | Cores |
|---|---|---|---|
| Unchanged | 3.34 | 382,000 | 8.7 |
| Java handlers | 5.48 | 486,000 | 11.3 |
| Four times the batch limits | 4.18 | 369,000 | 11.3 |
| The same, always predicting | 4.16 | 387,000 | 10.8 |
| The same, never predicting | 3.96 | 400,000 | 9.9 |
| Never predicting, with commits after 4 s instead of 2 s | 2.56 | 447,000 | 5.7 |

The run limit is now four times as large, and the byte limit three times. The last row probably waited for the disk, because its log was longer.

## Each change's own gain

Worker times are from one isolate with 16,667 mailboxes and batches of 6,000 messages, on a busy machine. Shares are from one profile each.

| Change | Before | After |
|---|---|---|
| Strings and bytes that `onMessage` cannot read are skipped (`projection.js`): `peer`'s worker | About 500 ns per message | 250 to 310 |
| The same: the workers' share of the servers' CPU time | 20% | 13%; the release has 10% |
| The same with the campaign's handlers | 1,200 to 1,400 ns | No measurable gain |
| No prediction while admission delays batches | The pass takes 5.2% of a node, of which 1.9 points only move from apply | 4.3%, so the rule rarely applied in the first 7 s of that overload |
| Groups are queued only when a batch can start: share of queueing and planning | 9.6% | About 9%, within the noise |
| Record codecs write strings, arrays, enums and empty lists without interface calls | | No gain visible in the profile |

Prediction used to stop above 1,024 tasks per batch. It now stops while senders are slowed, because they then wait for throughput. That needs no constant,
but it saves less than the threshold did, under which the pass took 0.8%. Why admission delayed so few batches is not traced.

## Wrong guesses and rejected changes

- The first table made prediction look free, and `30e96f7` predicted at any load. Single runs cannot resolve 3%; the profile could.
- A Proxy at the end of the typed arrays' prototype chain detected named properties. V8 then ran every element store in its runtime: 1,250 ns per
  message instead of 500 for `peer`, and 8,000 instead of 1,350 for the campaign. `--log-ic` named the cause.
- Prefetching a briefcase's boxed number moved its cache miss out of the handler, for a gain within the noise. It could also run a getter.
- A young generation of 1 MiB gained nothing.
- Shared memory was not built. The socket takes 2.9% of a node and at most 16% of a worker, so it can save under 5%.

## What remains

With the batch limit and projection, but still always predicting, `4f851f5` handled 3.45, 3.80 and 4.15 million messages/s. The release handled
4.37, 4.30 and 5.21 in alternate runs. The host was busy in the first two pairs. Both used over 11 cores, so the rest is CPU time per message.

| Share of a node's CPU time, without handlers | `4f851f5` with deferred queueing | Release 0.4.0 |
|---|---|---|
| Prediction | 5% | None |
| Sending batches and reading results | 4% | None |
| Snapshots | About 14% | About 11% |

The profile is otherwise flat. Its largest items are cache misses on inboxes (4.3%) and the mailbox table (3.7%). These differences and the worker explain
about two thirds of the gap. The remainder is not traced.

On 12 cores that the nodes shared with the generator, offered 4 million messages/s, `1388aa2` handled 2.01, 2.39 and 2.45 million. The release handled
2.91, 2.67 and 2.92 in alternate runs. Per CPU second that is 349,000 to 395,000 against 415,000 to 434,000. Other jobs used the same disk.

## Kafka Streams

Alternating searches at `1388aa2` on a dedicated 32-core machine, all exact. Kafka ran without fsync, and only with the commit interval of the earlier
comparison. The host was busy during its first search, so that round favours Postrider. The target of twice the rate is **missed**.

```sh
flags='--server-cpus 0-11 --generator-cpus 12-23 --duration-seconds 10 --json'
benchmarks/kafka-streams/run --commit-intervals-ms 500 --initial-rate 2200000 $flags
bin/postrider bench peer --initial-rate 4200000 $flags
```

| | Million messages/s sustained | Per CPU second | p99 of the worst window, ms |
|---|---|---|---|
| Kafka Streams | 2.14, 2.99, 3.08 | 205,000, 257,000, 285,000 | 1,169, 817, 1,276 |
| Postrider | 4.09, 3.68, 3.98 | 362,000, 380,000, 381,000 | 427, 733, 785 |
| Ratio | 1.9, 1.2, 1.3 | 1.8, 1.5, 1.3 | |
