# Checkpoints

## Problem

`peer` ended at 3,500,000 messages/s with a third of its cores idle. After about 30 s the disk slowed from 2 to 1.1-1.8 GB/s. The three
nodes then had 16 GB of log, because a snapshot was due after 12 times its size, and had 27 MB. By calculation, 20 MB of that
were messages whose runs had not yet been committed.

## Evidence

Twelve threads wrote 1 MiB blocks with direct I/O and `fdatasync`, paced at 2.4 GB/s, in a cycle over their files. One run of 75 s each:

| Size of the files | Result |
|---|---|
| 1, 2 or 5 GB | At least 2.3 GB/s in every second after the first |
| 16 GB | 0.2-0.7 GB/s for 5 s on new blocks, and later dips to 1.2 GB/s |

These virtual disks are fast for a small working set. A cache in the host would explain that; we cannot see the host. An earlier trial
with 11 GB had shown nothing, because it ran on a machine whose disk did not slow.

## Options

`bench peer --rate 4700000`, one exact run each on one machine:

| Design | Snapshot, MB | Disk writes, GB/s | Per CPU second | p99, ms |
|---|---|---|---|---|
| Release 0.3.0 | Not recorded | 1.9 until the disk slowed | 778,000, not sustained | 9,314 |
| A snapshot after 3 times its size | 27 | 2.35 | 528,000 | 64 |
| Checkpoints (chosen) | From 8 | 1.85 | 616,000 | 60 |

At a checkpoint the leader commits every group, 1,024 per 10 ms, and then logs an entry without commands. Each replica takes its
snapshot at that entry. Release 0.3.0 applies such an entry as a no-op, so the format is unchanged.

Snapshots that refer to messages in the log were rejected without a trial. They need a new format, and a downloaded snapshot would be incomplete.

## Each change's own gain

| Change | Before | After | Method |
|---|---|---|---|
| Checkpoints (`e41d2f6`) | 3.50, 2.01, 1.86 million/s | 4.66, 2.23, 3.60 | Alternating searches on a dedicated machine. Its host was busy in the last two pairs. |
| A threshold of 32 MiB of log instead of 64 MiB of messages, and 30 further periods after it (`db459e2`) | | | Not timed by itself. We suspected that the search with 2.23 fell below the threshold, so that its log grew again. |
| Busy groups commit last (`7daf2b6`) | 1,684 MB/s | 1,651 MB/s | One run each at 4,200,000/s; the smallest snapshots fell from 8 to 6 MB. |

## Costs

Snapshots take 13% of the CPU time at the peak, because each mailbox is now encoded every 2 s. `campaign` stays below the
threshold. These runs of `campaign --duration-seconds 25` are from `e41d2f6`, on a machine with other work:

| Flags | p99 of release 0.3.0, ms | With checkpoints |
|---|---|---|
| `--rate 3300000` | 82, 138 | 166, 81; 65 with 512 commits per 10 ms, 102 with 256 |
| `--rate 3300000 --crashes 1`, 60 s | 348 | 1,419, not traced |
| `--message-bytes 1000 --rate 600000` | 1,585 | 185 |
| `--mailboxes 2000 --message-bytes 1048576 --rate 450 --output-interval 1` | 99 | 19 |

## What limits the rate now

With Java handlers, an overload gave 8,120,000 messages/s on the disk and 8,630,000 on tmpfs, with 11.3 of 12 cores busy. Kafka's search on
that machine ended at 2,520,000, in a run that failed the gate. No method has over 5.4% of the profile; most of the largest are cache misses.
Client batches of up to 50 or 100 ms, and a period of 3 s, gave 733,000 to 784,000 per CPU second, against 686,000 to 773,000. The disk was slow in
some of those runs, and none is kept. [peak-throughput.md](../measurements/peak-throughput.md) has the earlier designs.

## The same effect on Kafka

Kafka's failed gates were our error: a retention of 125 MB per partition deleted unread input. With 500 MB it was exact, but wrote a working set of
about 20 GB, and its searches ended at 1.66, 1.79 and 1.75 million/s beside our 6.22, 6.22 and 5.60. Earlier searches had reached 2.3, so we did not
use that ratio. The driver now deletes committed input.
