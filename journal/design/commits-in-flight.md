# Commits in flight

## Problem

In `scenario_heap.py`, 40 mailboxes each add 100 kB per message on nodes with 256 MiB heaps. After JavaScript moved to V8, three of four
runs had an `OutOfMemoryError`, and in two of them the leader and then its successor halted.

The heap dump of one leader had only 47 MiB of committed briefcases. About 170 MiB was on its way to the log:

| Holder | Cause |
|---|---|
| Result frames of 10 to 20 MiB, from several lanes at once | Only time ended a batch. The node read a result before it could refuse it. |
| The pages of unapplied commits | Handlers never waited for the log. |
| Entry buffers of 19 MiB for commits of 9.5 MiB | The estimate was a few bytes per page too low, so each buffer doubled. |

A second dump had 142 MiB of briefcases. A shortage starts at 85% of the heap, and one commit needed more than the rest.

## Changes

| Change | Bound |
|---|---|
| A batch ends when its results are large. | A 256th of the heap |
| A shard starts no batch while its unapplied commits exceed a window. | A 128th of the heap |
| The worker asks before it sends a large result. The node delays the answer until earlier large results have applied. | One more window per node, plus one result |
| The node refuses a large result unless three copies fit. A task of several runs is then repeated one run at a time. | 85% of the heap |
| The cache of log entries follows the heap. It was 16 MiB per loop, and four times that for unapplied entries. | A 32nd of the heap |
| Unapplied effects count toward the outbox limit, and the outbox toward the limit of a group that has dead letters. | |

The last change is the fix for 12.8 MB of dead letters at a limit of 8.4 MB. In `HeapLimitsTest`, with a slow log and space for four dead
letters, the old scheduler made 102. The other changes were only run together, and their effect on throughput was not measured.

The same load with a Java handler still had an `OutOfMemoryError` in three of three runs: several threads encoded whole briefcases at
once, and each thread's validating reader retained its last one. The encoder now checks the free heap as it writes, and none of five runs
had one. Two of those made dead letters, probably because a failed run freed enough heap to end the shortage before the scheduler saw the
failure. Any refusal during a batch now postpones its failures. Six more runs had no halt and no dead letter, but one logged an
`OutOfMemoryError` that the node survived. Java handlers have since moved to [worker processes](java-worker.md).

A shard without a quorum kept its large result in the node's window, so the large results of all other shards waited until it resigned.
After 250 ms a result now passes the earlier ones, if three copies of all of them fit in the heap.

| Rejected without building it | Reason |
|---|---|
| End a task when its briefcase has grown | The size is known only after encoding. |
| Give the worker a fixed limit for a result | The free heap varies, and lanes would use the limit at the same time. |
| Stop reading the socket at a large frame | A refusal would discard the results of the other tasks too. |
| One window for all commits of a node | Small commits could starve a large one, and one stalled shard would stop all handlers. |
