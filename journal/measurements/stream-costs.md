# What pages, entries and small batches cost

## Question

On one-core machines with packed shards, how many points of CPU do [pushed outputs](../design/pushed-outputs.md) and [one entry per batch](../design/one-entry-per-batch.md) save?
What does a small batch cost beyond its packets, and does batching by CPU pressure help or harm, also under overload? Loopback has neither the cost of packets nor their round trips.

## Method

`bench campaign` on 35 one-core machines with two nodes each. The build was 9e8246d0 with switches that all machines changed together, in turn, within one run.
Each row pools its periods, so loads are comparable to about one point; a p99 is weak evidence. Load is the mean of all machines, in percent of the core and without steal time.
Rates are per machine and second, wake-ups are the times that an event loop was scheduled, and latencies are p50 / p90 / p99 of all outputs in milliseconds. All runs were exact.

## The density of 500 machines

14 sites, `--rate 190000 --mailboxes 14000 --moves-per-minute 350`, and five or six periods of 4 s for each row.

| Variant | Load | Packets | Entries | Flushes | Wake-ups | Latency | Decision |
|---|--:|--:|--:|--:|--:|---|---|
| Pushed outputs, one entry per batch | 40.0 | 740 | 35.9 | 81 | 1,430 | 24 / 39 / 69 | |
| A confirmed request for each page | **43.9** | 857 | 35.0 | 80 | 1,610 | 24 / 39 / 71 | Replaced |
| The earlier rule for small batches | **42.5** | 774 | 47.0 | 105 | 1,542 | 24 / 38 / 62 | Replaced |
| An entry waits for handlers up to half the stream's gap | 39.7 | 740 | 35.1 | 79 | 1,424 | 25 / 39 / 63 | Kept; the gain is within the noise here |
| The batches of outboxes also join the stream | 38.7 | 718 | 30.3 | 69 | 1,369 | 26 / 47 / 100 | No: each hop waits |
| The client reads responses to small batches at a later batch | 39.6 | 736 | 35.9 | 82 | 1,344 | 25 / 42 / 110 | No |
| The client acknowledges each TCP segment at once | 42.5 | 862 | 35.2 | 80 | 1,534 | 25 / 44 / 115 | No |
| `SCHED_BATCH` for all threads; for loops; for the others | 40.1; 40.0; 40.1 | 738; 744; 734 | | | 1,321; 1,425; 1,324 | p99 114; 73; 76 | No |
| No CPU pressure | 39.5 | 742 | 35.3 | 80 | 1,432 | 24 / 38 / 63 | See below |

A machine without devices writes 55 entries a second. The stream causes 38, outboxes and other urgent batches 10, commits 3, and the opening of new routes 3.

## One large machine

The default campaign on 32 cores, in three alternating runs of 25 s, shows no difference beyond the noise.

| Pacing | All messages, p50 / p99 | p99 while moving | Messages per CPU second |
|---|---|---|---|
| The earlier rule | 36 / 85, 28 / 84, 40 / 228 | 91, 119, 341 | 143,000 to 149,000 |
| One entry per batch (465e0dfd) | 32 / 116, 36 / 106, 33 / 96 | 144, 160, 134 | 141,000 to 145,000 |

## CPU pressure

"Late" starts the delay at 0.12 idle cores instead of 0.35. The limiter was `SmallBatchLimiter`, which made small batches wait for up to 750 ms.

| Load | Variant | Load | Packets | Entries | Latency |
|---|---|--:|--:|--:|---|
| 14 sites, 540,000/s; three periods of 10 s | Pressure and limiter | 62.4 | 1,063 | 45.1 | 46 / 91 / 208 |
| | Without the limiter | 61.9 | 1,081 | 42.7 | 50 / 107 / 225 |
| | Late | 64.7 | 1,151 | 48.2 | 52 / 111 / 213 |
| | Neither | 66.7 | 1,183 | 56.5 | 54 / 109 / 189 |
| 35 sites, so each machine has devices and leads; 225,000/s; three periods of 8 s | Pressure and limiter | 64.7 | 1,007 | 72.8 | 28 / 89 / 199 |
| | **Without the limiter** | 64.3 | 1,009 | 73.1 | **26 / 72 / 153** |
| | Late | 65.6 | 999 | 74.7 | 25 / 91 / 284 |
| | Late, without the limiter | 65.4 | 1,015 | 74.7 | 25 / 79 / 399 |
| 14 sites, 1,200,000/s; one run of 25 s each | Pressure and limiter | 67 | 918 | | 125 / - / 634 |
| | Late, without the limiter | 70 | 1,059 | | 137 / - / 1,100 |
| | Neither: **not sustained**, at 1,121,000/s | 66 | 963 | | 186 / - / 15,352 |

The limiter saved no CPU time in either comparison, so it is deleted. The longer intervals stay, because they decide whether an overload is sustained.

## What a small batch costs

It needs three packets: the request, the response, and a bare TCP acknowledgement of that, because the connection's next request rarely follows within 40 ms.
The first table prices 120 packets a second at 2.5 points, so a site's 400 small batches cost its 2.5 machines about 10 points each in packets alone.

| Option | Result |
|---|---|
| Fewer wake-ups | Measured above: 6% fewer, and under half a point. The tunnels have woken the core anyway. |
| Fewer responses | Not built. TCP must acknowledge the request anyway. By calculation, holding responses for 500 ms saves a quarter of these packets, and makes that the time of an acknowledgement. |
| Datagrams for small batches and their responses | Not built. They would remove the third packet, an estimated 3 points. They need their own encryption, retransmission and a fallback for firewalls. |
| A shorter path through the event loop | Not built. `perf` shows no Java method above 0.3 points. Of a leader's loop with 22 points, the kernel takes 5, and Netty with TLS about 3. Interface dispatch, type checks and the allocation of lambdas take another 3, which C2 would remove. |

## The tail of hot moves

A second group of 35 machines ran 10ca159a with three hot mailboxes, at 290,000 messages/s and in periods of 6 s. The table takes the highest latency of one hot mailbox's moving messages in one period.

| Run | Variant | Samples | Quartiles | Above 100 ms |
|---|---|--:|---|--:|
| 300 s | Unchanged | 41 | 42, 47, 69 | 7 |
| | **Batches grow by the acknowledged bytes after a move**, instead of by a 16th per response | 41 | 40, 46, 61 | 4 |
| | No pressure on the client's interval | 35 | 42, 51, 91 | 8 |
| | No pressure on entries | 42 | 42, 54, 80 | 8 |
| | Under pressure, other commands than batches have their own budget of entries | 40 | 41, 64, 106 | 11 |
| 170 s | Unchanged | 53 | 41, 51, 82 | 9 |
| | **Faster growth** | 54 | 37, 46, 58 | 3 |

Only the faster growth was kept. In the simulator, a stream of 3 MB/s sends 11 batches instead of 23 in the ten intervals after its move. It follows TCP's slow start, and has not been measured over a slow link. The counts are small, and the runs' p99s while moving, over all variants, were **398 and 661 ms**.

Two machines of one site lost 13 and 25% of their time to the host. They had two fifths of the first run's stalled tasks, and led the source or destination of at least six of its eight slowest moves.
On such machines, tasks of any kind and log writes stalled for a median of 20 ms. Collections above 10 ms took 2 s in all, against 70 s for stalled tasks. Hot mailboxes should avoid machines with steal time.

Without the limiter, these machines sustained 1,200,000 messages/s with 55 / 427 ms, in one run.

## Wrong guesses

- We expected wake-up preemption between our threads and the tunnels to matter. `SCHED_BATCH` removed 2% of the context switches.
- We expected a later onset of the pressure to shorten the tail. It lengthened it where machines were saturated.
