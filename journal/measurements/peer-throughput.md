# Why `peer` became slower

## Problem

`peer` handled 20% fewer messages than release 0.4.0. [v8-engine.md](../design/v8-engine.md) blamed the worker, but that explained only half of the gap.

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

## The gap after projection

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

## Lost code, cache lines and codecs

The figures are CPU milliseconds of all three nodes or workers in 8 s of `peer --rate 3000000`, from one profile each. The nodes shared 12 cores
with the generator, and their data was on tmpfs. Other jobs used the machine's memory, so stages that no change touched varied by 5 to 14%.

| Change | Stage | Before | After |
|---|---|---|---|
| A worker holds its isolate's lock (`1e618120`) | Workers | 8,600, 8,700 | 6,500; 8,700 in a later run with smaller batches |
| A mailbox's hot fields are adjacent, and prefetching reads all their lines (`353f48cc`) | Applying messages | 8,450 | 7,520 |
| The same | Queueing groups | 1,740 | 1,320 |
| Components' codecs are constants (`0da21543`) | Encoding and decoding entries | 1,660 | 1,370 |
| That, and small mailboxes go straight into a chunk (`968fe82e`) | Snapshots | 5,990 | 5,100 |
| Requests leave in buffers of 256 KiB (`9c1b8f6e`) | Sending batches | 1,540 | 1,300 |
| Prefetching for results | Reading results | 600 | 490 |
| One store for each variable-length integer, and prefetching of the right fields | Snapshots | 5,480 | 4,840 |
| Prefetching for silences, and one bulk copy for each message | | | Within the noise |

Without an explicit lock, Javet takes V8's lock for each call. With `--trace-opt`, 5 of 12 isolates never installed a compilation of `runTask`,
and a sixth installed none of 22. With the lock held, all 12 did. We infer that releasing the lock discards the interrupt that installs code.

At `6c7fa955`, two alternating pairs gave 402,000 and 386,000 messages per CPU second, against 374,000 and 366,000 at `4649a677`.
`campaign --rate 1200000` gave 151,000 to 175,000 in six runs at `6c7fa955` or `69981264`, against 146,000 to 157,000 in five. A sixth run of `4649a677`
fell 16 s behind, which is not traced.

| Rejected | Result |
|---|---|
| A snapshot after 14 times its size instead of 5, meant to skip every second checkpoint | 4.12, 5.03 and 5.20 million/s against 4.51, 5.37 and 5.83, with more idle cores. The longer log probably slowed the disk. |
| Never predicting | Saves 2,300 and adds 1,400 to apply, so at most 2% |
| No uncommon traps (`-XX:PerMethodTrapLimit=0`) | The compiler takes about 650 instead of 2,100, and the compiled code about 4% more |
| No on-stack replacement; huge pages for `malloc` | No gain in one run each |
| A separate pass for the mailboxes' fields after the lookup | No difference in four pairs |

The profile of a lookup fits 13 ns for each cache line, and a message causes about two lookups of six lines. The handler's first access to its briefcase takes
2 to 3% of all CPU time. By estimate, shared memory would save 3 to 4%, and a smaller mailbox 1%.

Parity with the release is **not established**. These runs alternated on dedicated machines, and all were exact:

| Commit and method | Million messages/s | Release 0.4.0 | Thousand per CPU second | Release 0.4.0 |
|---|---|---|---|---|
| `6c7fa955`, `--rate 7500000 --duration-seconds 15` | 4.51, 5.37, 5.83 | 5.28, 5.39, 5.81 | 391, 474, 532 | 457, 473, 507 |
| `c7db54d0`, `--initial-rate 4600000 --duration-seconds 6`, in steps of 10% | 4.34, 4.82, 4.82 | 4.34, 5.36, 5.36 | 404, 456, 449 | 408, 465, 462 |
| `69981264`, as the first row, on a busy host | 3.73, 4.60, 4.64 | 5.49, 4.82, 5.60 | 433, 485, 459 | 484, 516, 535 |
| The same again; the host was quiet only in the last pair | 1.08, 2.52, 4.55 | 2.15, 2.58, 4.99 | 166, 263, 413 | 275, 298, 462 |

`ProjectionFuzzTest` compares random handlers with and without their projection. It found that a function stored in a body got the projected
body as `this`. A call of a property now disables the projection, and 2,500 handlers then showed no difference.

## Workers and shared memory

On a shared host, equal runs of the cluster differed by over 20%. So one thread ran two builds in separate class loaders, and alternated between them
after each batch. Equal builds then agreed within 4%, except for snapshots, which sometimes included a collection. Each had 16,667 mailboxes with
log-uniform traffic and cold caches. Figures are ns in three rounds; only the ratio within a row carries over.

| Change | Unit | Before | After |
|---|---|---|---|
| Generated readers decode numbers inline | A `peer` message in the worker | 285, 253, 257 | 245, 222, 224 |
| The same | A campaign message, two groups | 1,244, 1,107, 1,160 | 1,160, 1,035, 1,097 |
| Boxed fields of briefcases are prefetched | A `peer` message in the worker | 171, 161, 158 | 134, 125, 123 |
| The same | A campaign message | 979, 947, 929 | 931, 894, 895 |
| Short prefetching loops, and releases in bulk | Applying a commit | 706, 610, 706 | 612, 528, 627 |
| The same | Applying a message | 90, 86, 95 | 90, 85, 95 |
| Snapshots read less of an idle outbox | A mailbox | 1,689, 1,718, 1,609 | 1,542, 1,522, 1,476 |

The first field prefetch relied on the escape analysis to exclude getters. A computed `__proto__` got past that and ended the isolate. A check after each
task replaced it, and costs 3 ns per message.

Shared memory was profiled once on six server cores. In 6 s, sending batches took 387 ms instead of 882, and the workers' kernel time 361 instead of 968, of about
30,000. That run handled a quarter fewer messages on a busier host, so we estimate the gain at 2%.

The client's prefetch skipped 91 bytes of `SendChannel`, which had grown. The first use of a field there took 4% of a client loop. The fix was not measured alone.

| Rejected | Result |
|---|---|
| Storing a run's messages in one loop with local state | 1.5% of applying them, which is therefore bound by memory |
| Reading a message page before it is written | 9% slower |
| Message pages in huge pages | 1 to 2% slower |
| A call site for each component in generated codecs | No gain |
| 1 MiB or 256 KiB in flight per shard instead of 4 MiB, so that waiting messages join into longer runs | 4.47 and 4.69 million/s against 4.14 and 5.25 on six cores; 3.20 with 256 KiB |
| No concurrent refinement; the parallel collector; other allocation prefetching; AVX2 | Within the noise of single runs |

Clusters with and without the servers' changes ran `campaign` at the same time, on tmpfs. All were exact.

| Nodes and rate | Thousand per CPU second without | With | p99 without, ms | With |
|---|---|---|---|---|
| Three on four cores, 250,000/s | 110, 103, 101, 101 | 123, 104, 101, 104 | 29, 27, 30, 43 | 20, 26, 28, 38 |
| Three with a share of one core each, 60,000/s | 41, 39, 40 | 41, 41, 41 | 15, 13, 13 | 14, 11, 12 |

Parity is still **missed**. These runs alternated on a dedicated machine, with `--server-cpus 0-11 --generator-cpus 12-23 --rate 7000000 --duration-seconds 12`,
and all were exact:

| Commit | Million messages/s | Thousand per CPU second | Cores of the servers | Of the generator |
|---|---|---|---|---|
| `978c30b5`, without the client's fix | 4.08, 4.18, 4.43, 4.67 | 399, 412, 409, 428 | 10.2 to 10.9 | 6.4 to 7.5 |
| Release 0.4.0 | 4.23, 4.60, 5.44, 5.08 | 416, 439, 480, 458 | 10.2 to 11.3 | 5.3 to 6.6 |
| `28747ff5`, on a quiet host | 4.98, 4.84, 5.03, 4.51 | 430, 415, 440, 394 | 11.4 to 11.7 | 7.8 to 8.4 |
| Release 0.4.0 | 5.03, 5.48, 6.06, 5.53 | 433, 475, 528, 483 | 11.5 to 11.6 | 6.6 to 7.2 |

The medians are 11% apart in both series, and were 9% apart before these changes. So the gains above do not show at the peak. Other commits lie between those measurements too.

The following are ns per message from two alternating profiles each, at 4 million messages/s on 12 cores that the nodes shared with the generator.

| Stage | `978c30b5` | Release 0.4.0 |
|---|---|---|
| Workers with their watchdogs | 215, 215 | 156, 167 |
| Sending batches to them | 23, 22 | None |
| Prediction, including the storage that it takes over from apply | 69, 71 | None |
| Snapshots | 160, 149 | 198, 215 |
| The JVM's compiler in the nodes | 50, 47 | 117, 71 |
| All, from the processes' CPU time | 1,724, 1,715 | 1,690, 1,796 |

V8 alone needs 123 to 158 ns in the isolated test. The worker process thus costs about 75 ns more than the release's threads, or 4%, and the totals are equal here.
The gap in an overload with separate generator cores is **not traced**. There are three untested causes:

- Prediction stops only on throttled shards, while the other shards use the same saturated cores.
- A client that shares the servers' cores sees their pressure and sends longer runs, which would hide a cost per run in the table above.
- The generator takes 30 to 40% more CPU time per message than the release's, and shares the memory system. The client's fix did not change that.

Single runs on a busy host, with separate generator cores, did not support the first two. The build handled 3.83 million messages/s, 3.95 without prediction, and 3.72 with also
a sender's interval of 67 ms. The release handled 4.98.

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
