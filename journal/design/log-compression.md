# Log compression

## Problem

`campaign` wrote 850 to 1,100 MB/s to one disk. In two of four runs, log writes stalled for up to 58 and 117 ms, and p99
was about 175 ms. A message repeats its keys, and each run has a 24-byte header.

## Measurements

| Option | Result |
|---|---|
| No zero-filling of new segments | 1,100 to 900 MB/s, together with entry pacing. It is now skipped above about 23 MB/s per loop. |
| LZ4 in Java | 260-350 MB/s to compress and 470-890 MB/s to decompress synthetic batches, ratio 4.0 |
| LZ4 through JNI (chosen) | 650-760 MB/s and 2,900-3,100 MB/s |

One run each on one virtual machine, at 2,000,000 messages/s for 20 s:

| Entries | Messages per CPU second | p50, ms | p99, ms | Moving p99, ms |
|---|---|---|---|---|
| Uncompressed | 170,000 | 16.8 | 82 | 129 |
| Compressed | 176,000 | 13.3 | 88 | 91 |
| Compressed, first on the machine, up to 6% steal time | 167,000 | 22.3 | 121 | 190 |

Compression takes 4% of a node's CPU time and saves about as much. Disk traffic fell to 480 MB/s with zero-filling, and
disk stalls became rare in the traces. We expected p99 to fall too, and it did not; see tail-latency.md.

Padding caps the ratio at 4, so that limits on log bytes still bound the work of applying them. The simulator's durability
check searched synced bytes for message bodies, and now also decompresses the records that it finds there.

## On a saturated disk

The entries of `peer` shrink by only 12%. Compressing them always lowered the rate in overload from 8,120,000 to 7,720,000 messages/s.
It pays only while the disk is the limit, which shows in the size of the log's batches: mostly 3 to 5.5 MiB then, and below 2 MiB when the cores are the limit.

One run each at 4,200,000 messages/s offered, with writes capped at 1.5 GB/s:

| Saving of a sixteenth accepted | Handled per second | Per CPU second |
|---|---|---|
| Never | 3,790,000 | 594,000 |
| From batches of 2.5 MiB (chosen) | 4,100,000 | 488,000 |

A threshold of 1.5 MiB lies within the range of saturated cores, where compression makes the overload worse.
