# Resident memory under churn

## Problem

In an hour of `campaign --churn`, the resident memory of nodes and workers grew from 1.8 to 4.6 GiB. The guess was
[heap expansion](../design/heap-expansion.md). It was wrong: the committed heap did not change.

## Cause

```sh
bin/postrider bench campaign --churn --server-cpus 26-31 --mailboxes 20000 --rate 40000 --moves-per-minute 1000 \
    --warm-up-seconds 20 --duration-seconds 2460 --seed 3 --json
```

Each node has two cores, which it shared with the generator and other jobs. All figures are from single runs. One node, in MiB:

| Minute | Resident | Heap after a collection | Committed heap | Worker |
|---|---|---|---|---|
| 1 | 530 | 123 | 3,080 | 112 |
| 6 | 806 | 383 | 3,080 | 128 |
| 12 | 1,212 | 781 | 3,080 | 141 |

The growth is garbage in the old generation. G1 first marks at 45% of the committed heap, and later at a higher, adaptive threshold.
Until then each promotion touches new memory. Nodes with four or more cores touch their initial heap at the start, which hides this;
the flat hour of release 0.4.0 had such nodes. The JVM's native memory grew by 15 MiB in minutes 2 to 6.

## Options

| Option | Result |
|---|---|
| `-Xms256m` | G1 expanded the heaps after slow pauses, to 856, 840 and 1,024 MiB within 4 minutes, and collected about four times as often. |
| Touch the initial heap of all nodes | Not run. It would be flat at over 9 GiB. |
| A fixed `InitiatingHeapOccupancyPercent` | Not run. A node with more live data would mark without end. |
| Request a marking cycle when the old generation has grown by half (chosen) | See below. |

`MarkingTrigger` requests at most one cycle a minute, above 256 MiB, and only in a heap that was not touched at the start.
It sets `G1PeriodicGCInterval` until the cycle begins, because `HeapGuard` needs `System.gc()` to remain a full collection.

## Not fixed

An hour of c12d852 with the same load still grew: 3.2 GiB after 2 minutes, 3.9 after 20, 4.1 after 40 and 4.5 after 60. Builds saturated its cores in the first minutes, which
probably expanded the heaps. So the trigger's gain is **not shown**.

**A node with one core** still grows. The serial collector of JDK 25 expands the old generation instead of collecting it: with
10,000 mailboxes and 15,000 messages/s, a node went from 275 to 517 MiB in 16 minutes without a full collection. The maximum heap bounds this.
The only remedy is a full collection, and four forced ones paused for 116 to 842 ms on the shared cores.

**Live data** also grew: those collections left 46, 55, 61 and 71 MiB after 2, 6, 12 and 17 minutes. The classes that grew match state with a
retention limit: the channels that relocated devices leave open, forwarding hints (16,384 per shard) and the results of requests.
Their references were not traced, and the run was too short to show them level off.

## The trigger read garbage as live data

In a campaign with 200,000 mailboxes, one node's heap grew from 1.1 to 3.1 GiB in four minutes without a marking cycle. The old pool then reported 3,160 MiB as used, and 3,132 as its usage after the last collection.
G1 updates that figure at every young collection while any candidate region remains. So `MarkingTrigger` saw no growth, and `HeapExpansion` let each cycle expand the heap: to 6.8 GiB, for 1.0 GiB of live data.
Their tests used full collections, which report the right figure. `LiveHeapEstimate` now takes the least usage since the last marking.
