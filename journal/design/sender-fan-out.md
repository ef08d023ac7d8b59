# A sender to many shards

Superseded by [cpu-pressure.md](cpu-pressure.md). The limit on small batches was [removed later](../measurements/stream-costs.md).

## Problem

The main job on 300 one-core machines was exact, but had a p99 of 4.3 s. A tenth of a site's mailboxes are remote, on over 100 shards, and most get a few
messages per second. Each such message was a batch of its own. Machines with devices sent 1,880 packets/s and were 93% busy, against 875 and 64% on the others.

## Options

| Option | Verdict |
|---|---|
| A fixed number of batches per second | Not built: it would delay clients that have idle cores. |
| A window of small batches in flight | Not built: a WAN link or a failed shard would fill it. |
| A node of the site forwards the small batches | Not built. It would move the packets to a less busy machine without a wait, so it is the next thing to try. |
| A rate that follows the lateness of the client's timers | Chosen. It has no effect below 1 ms of mean lateness. |

Batches of under 16 messages are twice the excess lateness apart, but wait at most 250 ms. The interval of streams is at least eight times the excess,
rounded down to a power of two and at most 67 ms. Lateness is 2 to 4 ms on a core that is 90% busy.

## Measurements

`bench campaign --remote-devices` on cold machines with two nodes each, and devices on two of every five. Each row is **one** exact run, and times are p50 / p99 in
milliseconds. Builds between a600d98 and 5c63a38 logged slow stages and are named by their changes. Groups of 30 are not always the same machines.

| Machines | Messages/s | Build | Seconds | First period | Second period | While moving, second period |
|---|---|---|---|---|---|---|
| 300 | 2,000,000, power loss | a600d98, **not sustained** | 60 + 60 | 99 / 5,558 | 75 / 4,264 | 718 / 6,533 |
| 120 | 800,000 | The limit, and smoothed destination loads | 30 + 35 | 73 / 3,625 | 56 / 576 | 143 / 1,520 |
| 120 | 800,000 | Also [32 s before a slow leader returns](leadership-return.md#a-saturated-machine) | 30 + 35 | 56 / 465 | 47 / 463 | 133 / 1,942 |
| 300 | 600,000, power loss | The first limit: half the spacing, no longer interval | 50 + 50 | 27 / 201 | 24 / 109 | 47 / 311 |
| 100 | 2,000,000 | The first limit, **not sustained** | 40 + 30 | 2,828 / 30,917 | 762 / 30,196 | 13,156 / 37,749 |
| 30 | 220,000 | No limit | 30 + 40 | 66 / 590 | 57 / 518 | 106 / 337 |
| 30 | 220,000 | The first limit with triple spacing, two batches in flight, entries up to 45 ms apart | 30 + 40 | 55 / 391 | 41 / 253 | 61 / 246 |
| 30 | 220,000 | The same | 25 + 35 | 67 / 506 | 47 / 257 | 92 / 304 |
| 30 | 220,000 | The limit, three batches in flight | 25 + 35 | 59 / 476 | 49 / 239 | 101 / 246 |
| 30 | 220,000 | The same with double spacing and no longer interval | 25 + 35 | 63 / 349 | 51 / 328 | 119 / 319 |
| 30 | 110,000 | a600d98 | 60 + 60 | 33 / 219 | 35 / 396 | 74 / 482 |
| 30 | 110,000 | 87ba874 | 40 + 30 | 33 / 179 | 29 / 108 | 56 / 197 |
| 30 | 110,000 | The first limit | 40 + 30 | 40 / 515 | 32 / 140 | 60 / 196 |
| 30 | 110,000 | The same | 25 + 35 | 39 / 316 | 30 / 364 | 104 / 595 |
| 30 | 110,000 | With triple spacing, two batches in flight, entries up to 45 ms apart | 25 + 35 | 55 / 452 | 47 / 235 | 86 / 411 |
| 30 | 110,000 | The limit, three batches in flight | 25 + 35 | 48 / 748 | 34 / 605 | 117 / 820 |
| 30 | 110,000 | The same with intervals of eight round trips | 25 + 35 | 38 / 328 | 29 / 138 | 50 / 162 |

At 110,000 messages/s the limit hardly applies, and the tail shows where the hot mailbox went. Fewer batches in flight and longer entry intervals cost 17 ms of the
median there, so both were dropped. At 20,000 messages/s per machine, devices and a node do not fit one core; that load was not repeated with the final limit.

## Wrong guesses

- We suspected pings and TLS handshakes in a feedback loop. A saturated client sent 636 batches, 63 other calls and 8 pings per second.
- We expected timers to be late long before saturation. The kernel runs a waking thread early, so the first limit removed only a sixth of the batches.
