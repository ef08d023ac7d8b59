# One account for the heap

## Problem

A node found a shortage by a forced full collection at 85% of its heap, and exempted briefcases up to 1 KiB. A tester (a model) halted
all replicas together with many small briefcases, and saw dozens of elections from the repeated collections and every group suspended.

All runs below have three nodes with one core and a heap of 256 MiB each, and are single runs.

| Load | Before | After |
|---|---|---|
| 16,000 mailboxes with 12 groups, whose briefcases grow to 960 bytes | All three nodes ran out of memory. | Groups pause at 179 MiB. A probe waits 352 ms at most. A full restart takes 7 s, with the same usage. |
| 200,000 creations in one call | All three nodes exited. | `LIMIT_EXCEEDED` for 101,145; the probe waits 230 ms at most; no election |
| Creations to the limit, and then a first message to each of 80,000 mailboxes | | All are handled, with no full collection. |
| 8,000 briefcases of 100 KB, and a kill | 6,147 groups were suspended, and the run did not finish within 120 s. | Groups pause; the failover takes 0.2 s. |
| A timer of 40 s for each of 50,000 messages/s | An `OutOfMemoryError`; acknowledgements stopped for good. | Sends get `BACKLOG_FULL`; no full collection. See "What remains". |

## Design

Every replica charges an estimate of its state to its node (`HeapAccount`, `MailboxSizes`). A mailbox is measured again when a flag says
that its size has changed, and at each sweep. Definitions, params and controllers are counted by reference. Leaders compare the account, and the
followers' reports of theirs, with the levels of `HeapLevel`. Above a level, the size that a mailbox may grow to halves with each 160th of the heap.
The rule has no state, so it gives the same answer after a failover.

| Option | Result |
|---|---|
| Measure with the collector | Removed. Only a full collection is exact, and that outlasts the failure detector. Workers for Java handlers still do, because they hold users' objects. |
| Scan all mailboxes after a number of applied bytes | Removed (`BriefcaseMeter`). It costs time per message, and a few logged bytes can create much state. |
| Charge each object where it is created and dropped | Not built. A missed release would be permanent; a measurement corrects itself. |
| Suspend a group whose growth is refused | Removed. With equal mailboxes that is every group. A pause was rejected [earlier](heap-budget.md) because the rollback ended the measured shortage, which an account does not see. |
| Only pause groups whose timers grow | Not enough: the expirations that would free the space wait behind the messages that need it. Such a mailbox refuses messages 4% earlier. |
| Let `waitUntilHandled` fail for a paused group | Built and removed. Operations are not retried, so a pause of a second would fail the call. |
| Judge a new channel by the size of its mailbox | A test of 16,000 mailboxes could not open its channels. It is judged by the mailbox's other channels. |
| Trust a shard's "has space" for a second | One bulk call passes it entirely. The directory now reserves the bytes of each request. |
| Charge a new group without its briefcase | A bulk creation ended at 72% instead of 60%, with attach handlers paused. A group now includes a small briefcase. The table above is from before that change. |

## Accuracy

With 512 MiB, 60,000 mailboxes with two groups, and `GC.class_histogram`, in MiB above an empty node:

| State | Account | Live |
|---|---|---|
| Idle | 96 | 95 |
| With a channel each | 115 | 109 |
| With briefcases of 960 bytes | 362 | 262 |

The last row charges each briefcase twice, because a leader keeps a copy, and each node led a third. `HeapAccountTest` keeps the estimates honest.

**Cost.** `bench campaign` with 4,000 mailboxes at 150,000 messages/s, alternately: the servers took 9.7, 10.5 and 9.5 us per message before, and
10.5, 9.9 and 9.3 with the account. The difference is below the noise of about 5%.

## With the heap of a small machine

The same loads ran once each on 39144358, with three one-core nodes and 1.5 GiB each, on a busy host. No node ran out of memory, and no group was suspended.

| Load | Result | A probe's longest wait |
|---|---|--:|
| 1,400,000 creations, and a message to each mailbox | Refused after 529,340. No election. | 333 ms |
| 50,000 briefcases of 100 KB, a kill and a forced delete | 40,464 mailboxes pause. No election without the kill. Healthy 1.1 s after the delete. | 205 ms |
| 100,000 mailboxes with 12 groups, whose briefcases grow to 960 bytes | 81,700 mailboxes pause, and a full restart takes 9.6 s. **16 elections** in the 5 s in which the heaps filled; we suspect full collections, but did not log them. | 1,134 ms |
| A timer of 40 s for each of 200,000 messages/s | **Sends get `BACKLOG_FULL` after 20 s, and did not resume in the next 150 s.** Those timers need 8,000,000 slots, and see "What remains". | |

## At a quarter of that heap

Single runs on 6576d6f8, with 384 MiB and the client on the nodes' cores. No node ran out of memory or had an election without a fault.

| Load | Result | A probe's longest wait |
|---|---|--:|
| Creations to the limit, and a message to each mailbox | Refused after about 123,000; all messages handled | 246 ms |
| 8,000 briefcases of 100 KB, a kill and a forced delete | Growth stops at 264 MiB. Healthy after the delete. | 246 ms |
| 25,000 mailboxes with 12 groups of 960 bytes | Growth stops; a full restart takes 6.3 s | 270 ms before the restart |
| A timer of 20 s for each of 60,000 messages/s | **Sends had not resumed after 70 s.** | |

## Workers

The limits of a node's workers add up to several times its machine. A fixed share for them would be small, because secondary nodes already
overcommit the memory. `WorkerMemoryGuard` instead reads what the machine and its control groups have left. It was tested with a
substituted `/proc/meminfo`, and not on a machine that really ran out.

## What remains

- Capacity is lower: about 480,000 idle mailboxes fit in 1.5 GiB by the account's figures, where 772,000 were admitted and about 600,000 worked.
- Timers that fill the heap wait for the refused messages, which may cancel them, and those wait for the timers. No exact order fits in the heap, so after 30 s the timers now expire with `outage`. In one run of that row, sends resumed after 32 s, and all 1,559,998 timers expired. **Each of the 2,000 watchdogs beside them raised a marked false alarm.** A load that stays above the limit stalls again.
- The serial collector still runs a full collection when garbage fills the old generation: 135 to 427 ms at this heap size, at most twice per run above.
- The log's index, topology, incomplete frames and HTTP replies have limits of their own, and count only as a fixed amount or not at all.
- A follower's report is up to 0.6 s old (K35).
