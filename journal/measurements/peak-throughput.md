# Peak throughput and overload

## Problem

`peer` sustained a probe at 4,320,000 messages/s, and then failed at 3,500,000 after an overloaded probe. Under overload the
servers used 5 of their 12 cores. We suspected that the host throttled the disk.

## Evidence

The host did not throttle. Three feedback loops kept a node slow once it had fallen behind. We found them by recording the
disk, the collector's log and a profile per second, and comparing each slow second with the median.

| Observation | Cause |
|---|---|
| One node's heap grew from 3 to 10 GiB, with pauses of 170 to 390 ms. | Entries in flight were promoted at their first collection. The expansion was untouched memory, whose page faults lengthened the pauses and so the queues. |
| One node ran at two thirds of its speed for 5 s, with half a core in the kernel under `allocatePage`. | An open snapshot retains pages, so the node needed new ones. It zeroed them under a lock that all four loops share, which made the snapshot last longer. |
| The disk read up to 540 MB/s. | A leader and one follower outran the other follower, which was then served from the saturated disk. |

Twelve threads with direct writes and `fdatasync` give the disk's roofline:

| Blocks | 128 KiB | 256 KiB | 512 KiB | 1 MiB | 2 MiB |
|---|---|---|---|---|---|
| Written before, GB/s | 1.6 | 2.5 | 2.7 | 3.0 | 3.9 |
| New, GB/s | | | 1.5-1.8 | | |

Deleting files discarded their blocks at 1.4 GB/s. Snapshots are a tenth of the bytes, so by these figures they took about
three tenths of the device's time.

## Each change's own gain

`bench peer --handlers java --rate 5000000 --overload`, with all changes except the one in the row. Each figure is one exact run,
on 20 cores of a machine whose other 12 were busy. The released code handled 4,500,000 messages/s in such an overload, with JavaScript.

| Variant | p99 at 5,000,000/s, ms | Handled in overload, per second | Per CPU second in overload |
|---|---|---|---|
| All changes, three runs | 86, 194, 160 | 7,360,000, 7,260,000, 6,840,000 | 713,000, 692,000, 642,000 |
| Snapshot files are not reused | 133 | 6,210,000 | 658,000 |
| No survivor space, half the young generation | 293 | 6,710,000; heaps grew to 5.3 GiB | 626,000 |
| A fixed window of 16 MiB | 106 | 7,140,000 | 675,000 |
| Client batches of a quarter of the round trip, as before | 120 | 7,490,000 | 714,000 |

- Allocating pages outside the lock was measured together with finishing a snapshot after 16 MiB of log, a fixed young generation
  and a smaller least window. At 5,600,000/s, the two runs before them were not sustained, and the one after had a p99 of 281 ms.
- Client batches of a whole round trip (`ba551e5`) looked like a gain in a first pair of runs. That was noise, and they are removed.
- The window shows no gain until a node is disturbed. With one node stopped six times for 250 ms at 5,800,000/s:

| Window | Reads 10 s later | Sustained |
|---|---|---|
| Fixed | 120 and 400 MB/s | 1 of 2 |
| Narrows with the slower follower's lag | None | 2 of 2 |

The window needs no timer and no estimate of the follower's speed. Its floor is 256 KiB per commit, which a quorum with spare
capacity hardly notices. Waiting for the follower outright would let one bad disk set the rate of the shard.

## Why Java handlers do not reach four times Kafka's speed

That needs about 8,600,000 messages/s and 840,000 per CPU second. The profile at 6,000,000/s is flat:

| Stage | Share of the servers' CPU time |
|---|---|
| Applying messages on three replicas | 27% |
| Sockets and frames | 15% |
| Scheduling handlers | 13% |
| Encoding and applying commits | 11% |
| Handler workers | 9% |
| Writing the log and snapshots | 8% |
| Collector and compiler | 8% |
| Encoding snapshots | 5% |

| Design, one run each as above | Per CPU second at 5,000,000/s | Handled in overload | Per CPU second in overload |
|---|---|---|---|
| As built | 556,000-571,000 | 6,840,000-7,360,000 | 642,000-713,000 |
| Message pages in huge pages | 543,000 | 6,590,000 | 640,000 |
| Batches of 50 ms and entries of 25 ms; the median latency rose from 42 to 70 ms | 608,000 | 7,040,000 | 688,000 |
| Commits after 4 s or 64 runs | 541,000 | 7,190,000 | 675,000 |
| Followers store entries and apply nothing | 731,000 | 7,230,000 | 875,000 |

The last row is not a usable design, because such a follower cannot take over. It bounds every design in which followers apply
lazily, and its rate is no higher although a third of the cores are idle. The disk then writes 2.6 to 2.9 GB/s, its roofline for
writes of that size, and the generator uses 7 of its 8 cores. The bodies alone, written three times, would need 2.6 GB/s at the target.

## Chains

With three sends per message at 150,000 messages/s, a hop costs 20 microseconds over all replicas. The profile is flat there
too. Log writes, sockets and wake-ups take a third, and that part is per entry, not per message.

## Machines differ

The figures above are from one virtual machine. On dedicated ones of the same type, `bench peer --rate 4500000` gave these, in
three alternating runs on each:

| Machine | Variant | Handled per second | Per CPU second | p99, ms |
|---|---|---|---|---|
| A | Release 0.2.0 | 3,120,000, 3,500,000, 3,490,000 | 528,000, 482,000, 409,000 | 9,749, 8,462, 8,102 |
| A | All changes | 3,710,000, 3,930,000, 3,620,000 | 525,000, 533,000, 480,000 | 5,268, 4,188, 8,970 |
| B | All changes | 4,500,000, 4,530,000, 4,450,000 | 435,000, 417,000, 415,000 | 661, 692, 654 |
| B | A log of 5 snapshots' size instead of 12 (`9d0e82c`, removed) | 4,510,000, 4,480,000, 4,180,000 | 392,000, 409,000, 387,000 | 2,029, 724, 5,145 |

- On A, the disk took the required 1.78 GB/s for up to 20 s. It then fell to 1.2 to 1.4 GB/s while 99% busy, with no reads.
  Twelve `dd` writers alone got 1.5 to 2.6 GB/s there, on 3 GB of files. Our files take 16 GB, so we suspected a write cache in
  the host, and tried the smaller log.
- That experiment ran on B, whose disk never slowed and gave `dd` 2.0 to 3.5 GB/s on 15 GB. The smaller log took 11 GB, wrote 10%
  more and cost 5% more CPU. Whether it would help on A is unknown.
- On B the limit is the CPU: 10.4 to 10.9 of 12 cores.

Six searches per handler language on two more machines all ended at 3,000,000 to 3,800,000 messages/s, like those of release 0.2.0.
"The host did not throttle" was therefore true of one machine only. A search that we traced showed two states of the disk:

| State | Requests per second | Time per request | Time per flush | GB/s |
|---|---|---|---|---|
| Fast | 10,000-13,000 | 0.2 ms | 0.1 ms | 1.6-2.1, at 60 to 80% busy |
| Slow | 1,300-3,000 | 4-13 ms | 2-10 ms | 1.1-1.8, at 100% busy |

The slow state had no reads and no discards. It began about 30 s after the load, also at a fixed rate, which is the age at which Linux
writes back dirty pages. `dd` on 15 GB likewise fell from 3.0 to 2.0 GB/s after 36 s. We cannot see the host, so this is a guess, and
it does not explain the whole gap to `dd`. The log was still growing onto new blocks during the slow state.

Fewer bytes would help on such a disk. Shorter run headers would save 7%, and need a new log command. Writing bodies on two
replicas only would save almost a third, and was rejected without a trial: the loss of one disk would leave a single copy.

The size of the log was the cause; see [checkpoints.md](../design/checkpoints.md).
