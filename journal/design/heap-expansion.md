# Heap expansion near the peak

## Problem

In `peer` at 4,800,000 messages/s, a short delay fills the queues of entries. Each collection then promotes about 100 MB
instead of 15 MB and misses its pause goal, so G1 shrinks the young generation to 5% of the heap and collects more often.
The old generation grows past the touched 3 GiB, page faults make pauses last 110 to 190 ms, and the queues stay full.

## Measurements

One run per row, with four cores per node, on a machine whose other cores and disk were in use.

| Variant | Largest heap | Pauses above 100 ms | Sustained |
|---|---|---|---|
| 10 ms goal | 10 GiB | 15 in 25 s | No |
| 10 ms goal, young generation of at least 15%, `MinHeapFreeRatio=10` | 3.1 GiB | 2 in 43 s | Yes, with a p99 of 2 s on a saturated disk |
| 5 ms goal, and a thread that maps each expansion with `MADV_POPULATE_WRITE` | 12 GiB | 3 in 40 s, all of them the expansions themselves | No |

## Decision

Nodes with four to seven cores get the 10 ms goal and the larger young generation. A fixed low `MinHeapFreeRatio` would mark a
heap with much live data without end; garbage-collection.md describes the adaptive one. The thread was dropped: it made the whole
heap resident.

In three alternating runs at 4,600,000 messages/s, the nodes' peak resident memory fell from 21-27 GiB to 17-19 GiB. The rate did
not change measurably: neither variant sustained it, with cores to spare.

At higher rates the heap still expanded. Such nodes now copy survivors once, in a young generation of 30% of the initial heap.
A percentage would grow with each expansion and touch it. [peak-throughput.md](../measurements/peak-throughput.md) has the figures.
