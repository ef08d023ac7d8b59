# The mailbox as the unit of scheduling

## Problem

A changed mailbox was expanded into its groups, which were queued, prefetched a second time and then planned. With two groups and about
1.6 messages per mailbox and batch, this cost more than the handlers.

## Decision

The shared lane's queue holds mailboxes. When a batch starts, it prefetches each once and plans its groups in succession, so their tasks share one copy of the messages and
their decoding. Only a group with a backlog, a deferred task or another lane has a queue entry of its own. While another lane has a worker, changed
mailboxes are expanded at once as before, so that its groups do not wait for the shared lane.

Each group keeps its own task and result, because its offset, commit, failure and time slice are its own.

## Results

Two builds ran at the same time on three one-core nodes, with 6,000 mailboxes, 40,000 messages/s and fixed pacing; one profiled run.

| | Before | After |
|---|--:|--:|
| Dispatching, as a share of the nodes' samples | 7.4% | 6.4% |
| Event loops, ns per message | 13,198 | 12,693 |

`peer` at overload, on 12 cores of a host that made them wait a third of the time, resolved nothing: 1.52, 1.75 and 2.11 million messages/s before, and 0.91, 1.68 and 2.27 after.
On three cores, with a generator on one, which may be the limit, it gave 739, 676 and 720 thousand before, and 690, 659 and 759 after.

## What one record for all groups could still gain

Planning, encoding and completing tasks, without timers, commits and the socket, is now about 5% of such a node's samples, and the worker's task loop about 2% of the total.
One task record would halve a part of that: an estimated 3% of the CPU time per message. It pays only together with one offset for all groups, in a flat table.

## A failure

The mailboxes first got the unused bytes of the continuing groups' budget too, which doubled the size of a failover's batches (`BatchSizeTest`).
