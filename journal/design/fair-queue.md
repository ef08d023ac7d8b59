# Sharing a core between backlogs and other work

## Problem

| Case | Where other mailboxes waited |
|---|---|
| 400,000 messages of 0.1 ms to 200 mailboxes | Only in the lane: a quiet mailbox's message was acknowledged after 10 ms, and handled after 4.1 s. Once deferred, its task followed one time slice of each backlogged group. We had also suspected admission. |
| 166,667 watchdogs expire at once | In every queue. All ticks entered the log together, and their runs, commits, new channels and sends then preceded the messages. Acknowledgements took 2.7 s. |

## Backlogs

A lane whose batches fit their time works as before. After an overfull batch whose runs averaged 10 us, it estimates the cost of a run for each code
(`RunCosts`). A group whose events cost 0.25 ms then waits in `FairQueue`, which fills the end of each batch. The estimates end with the contention.

| Rule | Reason |
|---|---|
| The order is the virtual end time of self-clocked fair queueing. | With round robin, a task of 1 ms would wait for a full slice of each backlog. |
| Costs belong to code, and need three samples. One event is never a backlog. | A sample is 8 ms. Most groups have none, and one may hit a quiet group's only run. |
| A turn for which the worker had no time starts the next batch. | Short tasks that saturate the worker would starve the backlogs. |
| After 131,072 messages to queued groups during one group's wait, batches with such messages wait for admission. Others pass them. | The lag of short tasks slows all senders at the same count. A client's quiet mailbox still shares a batch with its busy ones. |

## Expirations

Fairness among mailboxes cannot help here, because each has one run. Instead, unapplied ticks get the window of [background work](background-work.md),
of at least 256 (`TickWindow`). That paces all later steps. Groups of different code take turns, so a flood delays only timers of its own code.
A message still runs the timers that precede it, and a departure does not wait.
