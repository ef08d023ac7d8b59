# Garbage collection

## Problem

An output passes through up to two nodes and the generator, so pauses of all four JVMs add to its latency, and each
pause leaves a backlog. With G1's 20 ms goal and a 1 GiB initial heap, `campaign` at 2,000,000 messages/s fell behind;
the backlog then survived each collection, and pauses reached 211 ms.

## Measurements

`campaign` at 2,000,000 messages/s on the machine of docs/performance.md, 14 to 20 s windows, all exact. Each row is
one run, so differences below about a third are noise. Rows of one series had the same code and virtual machine.

| Series | Nodes | Generator | Node pauses, ms | p50, ms | p99, ms | Moving p99, ms |
|---|---|---|---|---|---|---|
| 1 | G1, 20 ms goal, 1 GiB initial heap | G1 defaults | 16-211 | 2,363 | 5,026 | 5,112 |
| 1 | ZGC | ZGC | below 5 | 75 | 413 | 596 |
| 2 | G1, 4 GiB young generation, touched | The same | 31-48, every 7 s | 17 | 95 | 137 |
| 2 | ZGC, 8 GiB, touched (8% steal time) | ZGC | below 13 | 38 | 150 | 191 |
| 3 | G1, 768 MiB young, no survivor copies, untouched | ZGC | 15-48 | 16 | 126 | 127 |
| 3 | G1, 10 ms goal, no survivor copies, touched | G1, 512 MiB young | 7-17, every 0.9 s | 18 | 58 | 79 |
| 3 | Parallel, 768 MiB young, touched (disk stalls up to 117 ms) | ZGC | 9-22 | 19 | 171 | 191 |

The runs of series 3 also differed in pacing (journal/design/entry-pacing.md). With generational Shenandoah, the Graal
compiler of JDK 25.0.3 fails to initialize, so no handler runs.

## Decision

G1 with a 5 ms goal ([tail-latency.md](../measurements/tail-latency.md) compares it with 10 ms) and `MaxTenuringThreshold=0`.
By our count of the objects, most survivors are new long-lived
state, chiefly the route of a mailbox's first output, so a pause is proportional to the time since the last one. A large
young generation therefore only trades many short pauses for a few long ones, and ageing only repeats the copy.

ZGC has no pauses, but event loops were about an eighth busier and the median doubled. It has no compressed pointers,
and gets no huge pages under the kernel's default for shared memory. Parallel would eventually stop for a full collection.

Workers now overwrite their copy of a committed briefcase in place, instead of retaining a new array per commit. This
was not measured alone.

## A wrong turn

`-XX:+AlwaysPreTouch` looked free, because it halved the pauses. It also touches every later expansion of the heap inside
the pause: growing from 3 to 6 GiB stopped a node for 2 s, longer than an election timeout. A node fills its initial heap
with arrays at start-up instead.

## Heap growth

At first only 40% of the initial heap was touched. Memory that the virtual machine has not used before costs 2 ms per MiB,
against 0.08 ms otherwise. Once promotion reached untouched regions, pauses grew, G1 answered slow pauses by expanding the
heap, and the larger heap postponed the cycle that would have freed the touched regions. One run each, on 20 busy cores:

| Settings | Node heap | Node pauses | Generator heap | Generator pauses | 2,000,000/s |
|---|---|---|---|---|---|
| 40% touched, default `GCTimeRatio` | 3 to 10.7 GiB | 40-137 ms | Up to 28 GiB | 170-590 ms | Not sustained |
| All touched, low `GCTimeRatio` | 3 GiB | 5-20 ms | 4.6 GiB | 2-28 ms | Sustained |

The cost is that a node with four or more cores has a quarter of its heap resident from the start, instead of a tenth.

At half the campaign's size, in single runs, p99 was 40 ms with a 10 ms goal, 35 ms with 4 ms, 42 ms with one survivor copy,
and 32 ms with a fixed young generation of 1.8 GiB. The last paused for 54 ms during set-up and was worse in a second pair
of runs (71 against 57 ms), so the young generation stays adaptive.

G1 also applies `MinHeapFreeRatio` at the end of marking, before it frees old garbage, so each cycle expanded the heap. After ten
minutes at full load, heaps with 0.8 GiB of live data had 4.7 to 5.5 GiB. `HeapExpansion` sets the ratio to 0 while the old
generation is below a third of the heap; they then had 3.6 to 3.7 GiB. These are single runs, too short to show where it ends.
