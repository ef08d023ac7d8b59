# Segment store

## Problem

Every acknowledgement waits for an fsync, a node takes up to 250 MB/s of entries, and most of its 20 replicas are
nearly idle. Earlier measurements on these machines gave 0.25 ms for a 64 KiB write and `fdatasync` in a preallocated
file, and 0.8 to 1.9 ms in a growing one. `docs/storage-format.md` describes the result.

## Decisions

These were reasoned from the figures above, not compared by measurement, unless a figure is given.

| Question | Choice | Rejected |
|---|---|---|
| Files per shard or per loop | One log per event loop, so one `fdatasync` serves all its shards | A log per shard: 20 preallocated files and fsyncs |
| Where term and vote live | In the log, repeated at the start of each segment | A file per shard: a rename and two more fsyncs per vote, and a second file that can disagree with the log |
| Telling a torn tail from corruption | Not attempted. The watermark detects a short tail after a process restart, and after a reboot the restart rule asks the peers anyway. A gap shows at the next segment's checkpoint. | A second, synced commit mark per batch |
| Recycling | The header holds the order and a salt, so reuse needs no rename and no directory fsync | Sequence numbers in file names |
| Partial last block | Pad each batch to 4 KiB | Rewriting the block, which exposes acknowledged data to a torn write |
| Entries up to 256 MiB | The proposer splits them into 512 KiB entries, and the applier joins them | Fragmenting frames, which needs its own retransmission and still blocks the log thread with one huge write |
| Snapshot transfer | The follower pulls byte ranges and verifies the file | The leader pushes chunks, which needs transfer state on both sides |
| Retained messages | Part of the snapshot, with a threshold that grows with it | Snapshots that pin segments: one suspended group would pin the traffic of every shard on the loop |

Padding has a cost at low rates: a batch with one small entry takes 4 KiB. The snapshot trigger therefore counts the
segment space that a shard pins, not only its own bytes.

## What the tests found

- Finished snapshot files stayed open, on both the writing and the downloading side. The open-file check failed 187 of
  the first 200 seeds.
- A node that was removed and added again could apply its own removal while it caught up. After a crash the store then
  held a tombstone with a snapshot and entries that nothing would delete (1 of 1,000 seeds).
- Segments were released only on the 300 ms tick, so disk use followed the write rate as well as the threshold. They
  are now also released after each snapshot.
- Watermarks of deleted directories stayed in tmpfs: about 300 files after half an hour of test runs. Each now has a
  link to its directory, and a starting node deletes those whose link dangles.
- A shard without a quorum cannot snapshot its uncommitted entries, which would pin every later segment. They are
  copied forward, all into one segment, because a checkpoint between the copies would make the replay drop the first.
- A power loss during that copy left the first entries in a later segment than the last ones. The earlier segment was then
  recycled, and the next start found the log damaged. The bug was in two releases; a change of timing made one of the 200 seeds
  reach it. The replay now ignores an incomplete copy (`TornRelocationTest`). Ignoring every incomplete batch would be simpler,
  but existing checkpoints count the entries of such batches.
- The random fault test rarely reaches that bug: it has two shards, relocates only at the compactor's threshold, and lets
  peers repair a damaged log. `StoreCrashRun` tests one store against a model. Of its 200 seeds, 10 fail without that fix, 10
  without its rule for copies, and 2 without its rule for a replaced log. They also fail if segments or snapshots are released
  before the state is durable, or without the directory fsync for a new segment or snapshot, or the files' fsync at start-up.
  They do not notice the removal of the directory fsync at start-up, or the reuse of an open snapshot file (`SnapshotFilePoolTest`).
- `StoreCrashRun` found one more bug, in 115 of 5,000 seeds. A queued read of an entry could outlast the entry's relocation and the
  reuse of its old segment, and then reported an intact log as damaged. With that fix, 500,000 seeds passed.
- In 60,000 seeds whose first restarts used the replay of commit `2e2546d`, the present code read every disk that the old replay
  could read. In 706 the old replay had already lost entries. In 650 of these a restart showed it, and the present code could not
  read the disk either.

Jazzer ran 1,732,117 frames and 7,085 segments (60 s each) without a finding. The segment target is slow because it
uses real files.

## A saturated disk

Above 4,000,000 messages/s, `peer` left a quarter of its cores idle while the disk wrote only 1.0 to 1.5 GB/s. Twelve threads
with 256 KiB direct writes and `fdatasync` got 1.2 to 1.6 GB/s on new blocks and 2.0 to 2.4 GB/s on written ones. Each row is
one run per variant.

| Change | Evidence | Result |
|---|---|---|
| Direct I/O from a huge page | A write from 4 KiB pages gives the device one memory range per page | 0.19 ms per request instead of 0.52 ms, at 1.1 GB/s |
| Snapshot chunks written 512 KiB at a time | By calculation, 40 KB chunks were over half of the requests | Requests fell from 4,700 to 3,100 a second; the rate did not rise without the huge page |
| Both, with the pacing of entry-pacing.md | | 4,800,000 messages/s sustained, at 1.8 GB/s |
| Entries from 128 KiB are read without read-ahead | A lagging follower caused up to 1 GB/s of reads | Read-ahead fetched 3.2 times the needed bytes in a model of these reads. No gain was shown in `peer`, where lagging followers still cause 0.5 GB/s. |
| Preallocation in 256 KiB writes | At 1,000 messages/s, a log write could queue behind megabytes of zeros | p99 of 40 (steal time), 10.0 and 12.4 ms against 13.6, 22 and 36 ms for commit `802ce8f`; not isolated from other changes |
| Preallocation in step with the current segment (`14e68a8`, removed) | At 1,000 messages/s, each run has two or three seconds with a p99 of 25 to 50 ms | Four alternating runs: p99 of 12.8, 12.5, 12.4 and 10.6 ms before, and 12.9, 12.9, 11.4 and 11.4 after. The guess was wrong: in a traced run, each node had one young collection of 26 ms in the window, all within a second. |
| A snapshot threshold of 32 times its size (rejected) | Snapshots are a tenth of the bytes | The growing log wrote only new blocks, at 0.47 GB/s |

Run headers with variable-length integers would save 7% of the bytes by calculation. They need a new command, which a node
of the previous release could not apply, and were not built.

## Open

- A follower whose own disk is filled by a backlog has no room for the snapshot that would free it. It stays behind
  until space is added; the shard continues on the other two.
- Start-up reads and verifies all live segments, and then reads the unapplied entries again.
