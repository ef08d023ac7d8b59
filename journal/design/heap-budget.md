# Heap budget

Superseded by [the heap account](heap-account.md) in how a shortage is found and what it stops.

Problem: only briefcases and mailboxes were limited per node. `benchmarks/heap-growth.js` grows each other kind of state as a careless
script would. With a 256 MiB heap, five of the seven cases that were tried halted two or three nodes, because every replica holds the same state.

| Case | Before | After |
|---|---|---|
| `timers`: a new name for each request | Two nodes halted | The group is suspended at 214,800 timers. |
| `senders`: never closed | Three nodes halted | `UNAVAILABLE` after 1,120,000 channels |
| `backlog`: one-byte messages | Two nodes halted far below `maxBacklogBytes`, from the array of references | `BACKLOG_FULL` after 2,600,000 |
| `outbox-many`: 200 mailboxes send to one that nobody reads | Two nodes halted | Groups pause. |
| `cycle`: each message causes ten | Two nodes halted | It stalls, and `status` names it. |
| `briefcases-many` | An unrelated 2 KiB briefcase was suspended too. | It continues. |
| `routes`: one sender and one outbox visit short-lived mailboxes | The heap was full after 230,000. | No refusal in 2,805,000, with a 256 MiB client |

## Options

| Option | Result |
|---|---|
| Refuse when an entry applies | Not built: replicas have different heaps, and the log of an earlier release must replay unchanged. The leader refuses before it proposes. |
| A fixed budget for each shard | Not built: it would bound followers exactly, but one mailbox would get a 12th to a 24th of the node's budget. |
| Pause a growing briefcase and resume it after the shortage | Not built: a rollback frees the decoded copy, which ends the shortage, and the resumption decodes all of them at once, again and again. |
| Use the collector's measurement for backlogs and outboxes too | Not built: arrays of references double together, between two measurements. They are counted instead. |
| One shared limit, with a share for each mailbox that halves as the total nears it | Kept. The longest queues stop first without any sorting, and an overshoot by work in flight does not stop the short ones. |
| Outboxes may fill 1.5 times the backlog limit | One unread mailbox left 204 messages for each other mailbox. With 1.125 times, it leaves 209,715. |
| Drop every idle route after minutes | Not built: a transitive `waitUntilHandled` follows routes. Each new route instead checks whether the destinations of two others still exist. |
| Close a sender when it becomes unreachable | Not built: a failure that it has not reported would be lost. The client refuses further senders. |

With routes reclaimed, `routes` still filled the heap after 655,000 mailboxes. The interner kept each route's sender identity for two
minutes, at 7,000 a second. It now also rotates by size.

No error code or problem kind was added, since a client of release 0.1.0 could not decode one.

The timers of a group were scanned at each expiration. With a timer for each request that is quadratic, so groups with more than eight
get an index by due time. Its gain was not measured.

## A run that exhausts the heap

A test sometimes saw line 1 for `for (;;) list.push(new Uint8Array(1e6))`. The run had not been stopped by the watchdog: it got a real
`OutOfMemoryError`, which has no JavaScript frames. On a cluster with 512 MiB heaps the fourth such mailbox halted a node.

| Change | Runs of 400 that exhausted the heap, on overloaded cores |
|---|---|
| None | 100 |
| Force a collection when large arrays fill the old generation. During a concurrent cycle G1 starts none, so the watchdog had no measurement. | At least 12 |
| Also lower the baseline to the current usage on each tick. It had included the previous run's garbage, which a cycle frees unreported. | 0 |

The last change made 31 of 53 runs that create only garbage fail. `totalMemory() - freeMemory()` is two readings, the second waits for a
collection, and the collection resizes the heap. Repeating the first reading left about 1 in 200, when the heap grew and shrank again.
With `MemoryMXBean`, none of 359 failed.

The watchdog is still a separate thread. A run can exhaust a small heap if that thread gets no CPU for about 100 ms.

## Creations on a short node

The black-box check found that a node with a shortage still got new mailboxes. Only the directory's leader checked its own
heap, because a data shard cannot refuse a creation that the directory has logged.

| Option | Result |
|---|---|
| The shard refuses the installation until the shortage ends | The name would be taken, and could be neither used nor deleted. |
| The response to an installation reports the shortage | Each directory shard's first request would still pass. |
| The directory asks the shard before it logs (chosen) | One more round trip, at most once a second per pair of shards. |

The question is an installation without mailboxes, which release 0.2.0 answers with success. A new request would have closed
its connection.

## The briefcase limit

A fifth of the heap allowed for four copies, but a shortage lasts down to two thirds, and a move followed by a replace held
230 MiB for a 51 MiB briefcase. With five clusters on six to eight cores, 22 of 29 runs suspended the group, and 4 ran out of memory.
At an eighth, 25 of 25 pass.

The first explanation was five copies: two replicas, a worker, a commit and a response. We later ran `jcmd GC.class_histogram` in
a loop on three nodes with 256 MiB heaps, for one briefcase of 30 strings of 1 MiB. An empty node has 9 MiB of live byte arrays.
The samples can miss a peak, and the holders come from reading the code, not from a heap dump.

| State | Samples on the leader | Most live byte arrays | Copies | Holders |
|---|---|---|---|---|
| Idle, also after a move, a replace or a read | 6 | 39 MiB | 1 | `Briefcase` and the worker's `LargeBriefcase` share the arrays. |
| A handler has read every key | 1 | 68 MiB | 2 | Also the decoded values |
| During 16 moves | 39, on both ends | 96 MiB | 3 | The replicas of both shards, and chunks in the log and in transit |
| During 20 reads | 10 | 100 MiB | 3 | Also the encoded response |
| During 12 runs that rewrite every key | 52 | 129 MiB | 4 | The old and new values, and the encoding of the log entry |

Followers held at most 76 MiB. We did not measure these operations together, or try to remove a copy.
