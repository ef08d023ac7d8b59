# History: files by mailbox, written when the inbox releases events

Handled messages were gone, so a verdict had no evidence. History must be as durable as its mailbox, stay out of snapshots and moves, cost at most 10% of CPU time,
return a rig's last 200 messages in 100 ms, and later feed a replay of all mailboxes at 2,000,000 messages/s.

## Keep the log's segments, or rewrite by mailbox

Both were measured on the data directories of two campaigns with retention, on one thread with a warm page cache. The log's figures come from a program that
read the remaining segments, decompressed and decoded every entry, and walked its runs. No index over the log was built, so those rows are calculated.

| | Log segments | Files by mailbox |
|---|---|---|
| **15,000 mailboxes, 150,000 messages/s** | | |
| Bytes per message, of 160 as a record | 39, plus an index entry per 1.8 messages | 36, with the index |
| A rig's last 200 | About 10 ms: 110 entries of 85 to 123 us, each a read of its own | 1.3 to 1.5 ms in 40 files |
| All messages, per core | 8.7 to 11.7 million/s, in the order of arrival | 4.8 to 8.8 million/s, by mailbox |
| **200,000 mailboxes, 100,000 messages/s, 6 minutes** | | |
| Bytes per message | 48, plus an index entry per 1.2 messages | 42 |
| A rig's last 200 | About 2.5 ms: 160 entries of 13 to 17 us | 6.8 ms in 233 files |
| All messages, per core | 8.1 to 9.7 million/s | 4.7 to 5.0 million/s |
| **CPU time per message and replica** | Only that of the index, because the leader has compressed the entry | 250 ns: 105 for LZ4, 88 to copy cold records, 57 for the rest |

The guess that the log would be much larger or slower to read was wrong. It lost for other reasons:

- An entry has *offered* messages. Offsets, senders' names, duplicates, refusals, event times, ticks and sends within a shard are decided when it applies. The index would have to
  store those decisions for nearly every message, which is most of a rewrite.
- A segment interleaves all shards of a loop and all their mailboxes. One mailbox with retention would keep everybody's bytes, and neither a delete nor `maxBytes` could free any.
- Segments differ between replicas, and a repair copies one shard.

## Decisions

**The hook is the release, not the acceptance.** History ends exactly where the inbox begins, so a move carries the inbox and nothing else. A commit releases a run of
records (19 and 4.4 on average above), so they come grouped by mailbox. A mailbox without retention pays one null check per commit.

**Every replica writes its own files.** The log has the buffered events until the next snapshot, and the buffer is flushed on the same thread just before that. So durability
needs no protocol. A replicated byte counter names what a file covers, which lets a replica that started from a snapshot see its holes.

**A read proves its own completeness.** The mailbox says which offsets must exist, and whatever no replica covers is a gap. Files are keyed by the readers' offsets, which
jump at a forced recovery, so a file of a lost history can only lack an answer.

**The mailbox carries spans**, each with its shards, size and times: about 25 bytes each, and at most 48. They expire whole, so the first retained offset is replicated state and needs no file.
The owner pushes it to the former shards. Polling by those shards would cost a call per mailbox and former shard in every period.

**Ages use the shards' monotonic clock.** One wrong wall clock, or the restore of last week's backup, would otherwise erase the history.

**Eviction is local.** It cannot wait for a commit, and the other replicas may have space.

## Compression

Blocks of a campaign, 160 bytes per record, on a shared core:

| Codec | ns per record | Bytes |
|---|---|---|
| LZ4 (chosen) | 149 to 188 | 36.4 |
| LZ4 with acceleration 4; 16 | 146 to 149; 150 | 36.6; 42.4 |
| Headers as deltas, then LZ4 on headers and bodies | 135 | 25.9 |
| XOR with the last record of equal length, without its zero bytes | 91 to 93 | 30.7 |
| That, then LZ4 | 172 | 25.0 |

The XOR codec would save a quarter of history's CPU time. It needs the `PEXT` instruction and the optimizing compiler, and a fallback for bodies whose length varies, so it was not built.
It is the first thing to try if the cost must fall.

## Cost

`bench campaign --rate 100000 --hot-rate 8000 --mailboxes 10000 --moves-per-minute 1000 --warm-up-seconds 40 --duration-seconds 30`, with three nodes and the devices on four
cores of a busy machine, alternately without and with `--retention`. The second figure includes 100 reads and the compilation of their code.

| Pair | Server CPU time per message, us | p99, ms | A move's p50, ms | Last 200 messages: p50 / highest, ms |
|---|---|---|---|---|
| 1 | 15.2, 17.3 (+14%) | 17.2, 23.2 | 7.7, 10.8 | 5.4 / 36 |
| 2 | 16.5, 16.9 (+2%) | 25.1, 15.5 | 5.3, 4.7 | 3.8 / 54 |
| 3 | 15.1, 16.4 (+8%) | 9.5, 10.6 | 3.4, 3.5 | 3.3 / 27 |

The mean is 8% and the medians differ by 11%, so the limit of 10% is not shown to hold. The p99s differ less than their noise. In a profile at 150,000 messages/s, history had 4.4% of the servers' time.

Three later pairs of the same command, once retention also sorted the senders' messages and other costs had changed, gave 15.7 and 18.9 us (+21%), 16.5 and 19.5 (+18%), and 16.7 and 18.6 (+11%),
with p99s of 26 and 32, 201 and 32, and 21 and 49 ms. Other programs used those cores at times. **So the limit of 10% is missed.**

One more pair, at 70,000 messages/s on three cores, had a profiler on all nodes for 15 s. It gave 15.6 and 17.5 us (+12%), with p99s of 1,405 and 203 ms, so the first run was disturbed.
Of the second run's 3,573 samples, 652 (18%) were in history's code. Each replica pays this cost:

| Step | Samples |
|---|---|
| Cache misses on the released records, which the inbox already prefetches | 153 |
| Copying them out of the inbox | 86 |
| Copying them into the event buffer and out again | 89 |
| LZ4 | 145 |
| Writing the file | 41 |
| The rest: spans, offsets and blocks | 138 |

No step is half of the cost, and nothing was changed. Copying from the inbox directly to the buffer's pages, and from there directly to the block, would save two of four copies, but only warm ones.
The misses could be avoided only by copying a record while it is being accepted.

Three pairs at 2,000,000 messages/s on 32 cores say nothing: the host withheld about half of the CPU time, and no run was sustained. All were exact. They handled 431,000, 771,000 and
636,000 messages/s without retention, and 359,000, 438,000 and 748,000 with it.

On five cores that nothing else used, and with the same code for archiving, three pairs of the first command took 1.77 and 1.94 cores (+10%), 1.69 and 1.71 (+1%), and 1.59 and 1.81 (+14%).
Their p99s were 22 and 21, 22 and 25, and 26 and 16 ms. The means differ by 8%, which is within the limit but not by more than the noise.

With 200,000 mailboxes at 101,000 messages/s and 20 minutes of history on those cores, a new script read the last 200 messages of 60 random rigs in 33 ms at the median. The first took 314 ms, and four others 107 to 118.

With 200,000 mailboxes at 100,000 messages/s, no timers and 6 minutes of history, on the same four cores, 100 reads of the last 200 messages took 14 ms at the median and at most 129 ms.
The campaign's own p99 was 125 ms. The rigs had 93 messages on average, so most reads searched all 230 files of their shard.  A replica keeps at most 512 files until they have 256 MiB each.

Memory stays flat. With 10,000 mailboxes, 100,000 messages/s and a crash, one node's files grew from 94 MB to 1,297 MB. Its heap after a full collection was 60 MB at the start, 67 to 75 MB
in most later samples and once 92, and its resident size stayed at 700 MB from the third minute. That run was exact.

## For the replay

Records keep their event times, marks and ticks, and only `ExcerptBuilder` filters them. A [replay](replay.md) of one mailbox at a time would not do, because each look-up decompresses
a block of about 200 records for a run of four.
